package dev.waypost.engine.pipeline;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.order.LateVisits;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.PairTimes;
import dev.waypost.engine.state.Retired;
import dev.waypost.engine.state.World;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;

/// Retires devices: judges all that they have sent, closes their episodes, and frees their rows.
final class Retirement {
  private final Pipeline pipeline;
  private final World world;
  private final Device device;

  Retirement(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    device = new Device(world);
  }

  /// Returns false if the tick had no room for all of the device's held positions.
  ///
  /// @param undatedVersion the last whose undated revisions it meets
  boolean retire(byte[] key, long undatedVersion) {
    if (!pipeline.table.find(key, device)) {
      return true;
    }
    try {
      pipeline.waits.endAll(device);
      if (device.has(Device.SUSPECTS | Device.TENTATIVE) && isJudged()) {
        boolean wasTentative = device.has(Device.TENTATIVE);
        pipeline.tracker.presume(device);
        if (wasTentative) {
          fireHeldLingers();
        }
      }
    } catch (RuntimeException e) {
      pipeline.onFault(device, e);
    }
    boolean judged = isJudged();
    if (judged) {
      pipeline.lateVisits.smallGaps.open(device);
      closeEpisodes(undatedVersion);
      device.unplace();
      PairTimes.unpinAll(device);
      device.drop(Device.EXTRAS & ~(Retired.SEQUENCE_EXTRAS | Device.PINS));
      device.dropSuspects();
      pipeline.waits.countWaiting(device);
    }
    world.meter.chargePriced(device, Meter.WAKE_WORK);
    if (judged) {
      pipeline.table.retire(device);
    }
    return judged;
  }

  private boolean isJudged() {
    return !device.has(Device.GAPS) && !LateVisits.isInterrupted(device);
  }

  /// A pair keeps an older revision for as long as its device is silent.
  private int inForce(int revision, long undatedVersion) {
    Revisions revisions = world.revisions;
    int now =
        revisions.governing(
            revisions.zone(revision),
            new ZoneView().set(world.version, undatedVersion, device.presentMillis()));
    return now > revision && world.jobs.appliesTo(device, now) ? now : revision;
  }

  /// For the zones that the device may have been leaving, and is now taken to be in.
  private void fireHeldLingers() {
    Episodes open = device.episodes();
    if (open != null) {
      for (int zone : open.zones()) {
        pipeline.transitions.lingerAtLastPlace(device, zone, device.believedSeq(), 0);
      }
      pipeline.transitions.end();
    }
  }

  private void closeEpisodes(long undatedVersion) {
    if (device.episodes() == null) {
      return;
    }
    Transitions transitions = pipeline.transitions;
    Episodes episodes = device.episodesToChange();
    boolean revised = false;
    for (int pair = episodes.next(Episodes.NONE);
        pair != Episodes.NONE;
        pair = episodes.next(pair)) {
      // An edit may have opened it after the last position.
      long millis = Math.max(device.believedTimeMillis(), episodes.enteredAtMillis(pair));
      transitions.atLastPlace(device, millis, 0, device.believedSeq(), Alert.RETIRED);
      int revision = inForce(episodes.revision(pair), undatedVersion);
      revised |= revision != episodes.revision(pair);
      transitions.exit(device, episodes, pair, revision, 0);
    }
    transitions.end();
    device.episodesChanged();
    if (revised) {
      // If the device comes back with a backlog, that must meet no older revision.
      device.setView(
          world.version,
          world.undatedBy(world.version),
          Math.max(device.viewTimeMillis(), device.presentMillis()));
    }
  }
}
