package dev.waypost.engine.order;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Outskirts;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.World;
import dev.waypost.model.Provision;
import java.util.Arrays;
import java.util.function.IntPredicate;

/// The visits of a late backlog that end only in a zone's exit margin, where the device still is.
/// It may yet go back in, which would make one stay of both. So such a visit waits until the device
/// has left too. If it enters instead, its own episode stands for the stay.
final class OpenEnds {
  private final World world;
  private final Device twin;
  private final Transitions twinTransitions;
  private final Outskirts outskirts;

  /// @param twin the one that judges backlogs, with `twinTransitions`
  OpenEnds(World world, Device twin, Transitions twinTransitions) {
    this.world = world;
    this.twin = twin;
    this.twinTransitions = twinTransitions;
    outskirts = new Outskirts(world);
  }

  /// Takes those in some zones from the twin, which has judged an outage's backlog, and notes them.
  void setAside(Device device, Outage outage, IntPredicate zones) {
    if (!twin.has(Device.IN_MARGIN)
        || outage.hasWaitedOut
        || !world.has(Provision.LATE_VISITS_END_WHEN_THE_DEVICE_HAS_LEFT)) {
      return;
    }
    Episodes open = twin.episodesToChange();
    for (int revision :
        Arrays.stream(open.inMargin(), 0, open.inMarginCount()).sorted().toArray()) {
      int zone = world.revisions.zone(revision);
      boolean droveOut = twinTransitions.isLeaving(twin, zone);
      if (zones.test(zone)
          && goesOn(device, outage, zone, droveOut)
          && !Harvest.hasVisitedSince(world, device, outage, zone)) {
        outage.openEnds.add(new Outage.OpenEnd(zone, droveOut));
        open.removeInMargin(revision);
        open.close(open.find(zone));
      }
    }
    twin.episodesChanged();
  }

  /// Whether any of an outage's has no more to wait for.
  boolean isAnyOver(Device device, Outage outage) {
    for (Outage.OpenEnd end : outage.openEnds) {
      if (outage.hasWaitedOut
          || end.zone() < 0
          || !goesOn(device, outage, end.zone(), end.droveOut())) {
        return true;
      }
    }
    return false;
  }

  private boolean goesOn(Device device, Outage outage, int zone, boolean droveOut) {
    Episodes own = device.episodes();
    return (own == null || own.find(zone) == Episodes.NONE)
        && (!device.has(Device.PLACED)
            || outage.next.compareTo(device.believedMark()) > 0
            || outskirts.keepStay(device, zone, droveOut));
  }

  /// Ends an outage's wait for them for good, if the time for that has come.
  void endWaitBy(Outage outage, long now) {
    outage.hasWaitedOut |=
        now >= outage.openUntil() && world.has(Provision.LATE_VISITS_END_WHEN_THE_DEVICE_HAS_LEFT);
  }
}
