package dev.waypost.engine.silence;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.model.Provision;

/// Tries out believing a quiet device's suspects and settling its `Tentatives`, on a copy of the
/// device.
///
/// When a silence ends a wait depends on our clock, and so on our failures. If the suspects were
/// believed without an alert, that would still change the device's track and so later alerts, with
/// nothing marked `presumed` to show for it. So they are believed only when that raises an alert.
/// Otherwise they stay, as [Device#QUIET], for the next position to rule on.
final class Rehearsal {
  private final World world;
  private final World aside;
  private final Tracker tracker;

  private final Device copy;

  Rehearsal(World world) {
    this.world = world;
    aside = world.aside();
    tracker = new Tracker(aside, new Judge(aside, new Transitions(aside)));
    copy = new Device(aside).moveTo(0);
  }

  /// The device as it would be with no suspects left, good until the next call. It is the device
  /// itself if there are none.
  Device presumed(Device device) {
    aside.alerts.clear();
    if (!device.has(Device.SUSPECTS | Device.TENTATIVE)) {
      return device;
    }
    aside.version = world.version;
    aside.rows.copy(world.rows, device.index(), 0);
    aside.rows.extras.set(0, null);
    aside.rows.notes.clear(0);
    copy.set(Device.EXTRAS, false);

    if (device.has(Device.PINS)) {
      copy.pins().putAll(device.pins());
      copy.pairTimes().addAll(device.pairTimes());
      copy.extras(Device.PINS).pinnedAt = device.pinnedAt();
    }
    if (device.has(Device.OVERTAKEN) && world.has(Provision.REHEARSALS_HEED_LATE_VISITS)) {
      Outages own = device.outages();
      own.lateExits.forEach((zone, note) -> copy.outages().lateExits.put(zone, Spill.HEAP, note));
      own.lateRevisions.forEach(
          (zone, note) -> copy.outages().lateRevisions.put(zone, Spill.HEAP, note));
    }
    tracker.presume(copy);
    return copy;
  }

  /// Whether the last call of [#presumed] took an alert to get there.
  boolean raisedAlert() {
    return aside.alerts.alerts() > 0;
  }
}
