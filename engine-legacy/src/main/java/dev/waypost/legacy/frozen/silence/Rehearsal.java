package dev.waypost.legacy.frozen.silence;

import dev.waypost.legacy.frozen.episode.Transitions;
import dev.waypost.legacy.frozen.judge.Judge;
import dev.waypost.legacy.frozen.judge.Tracker;
import dev.waypost.legacy.frozen.state.Device;
import dev.waypost.legacy.frozen.state.World;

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
    aside.rows.extras[0] = null;
    copy.set(Device.EXTRAS, false);

    if (device.has(Device.PINS)) {
      copy.pins().putAll(device.pins());
      copy.pairTimes().addAll(device.pairTimes());
      copy.extras(Device.PINS).pinnedAt = device.pinnedAt();
    }
    tracker.presume(copy);
    return copy;
  }

  /// Whether the last call of [#presumed] took an alert to get there.
  boolean raisedAlert() {
    return aside.alerts.alerts() > 0;
  }
}
