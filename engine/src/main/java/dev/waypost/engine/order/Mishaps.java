package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Trait;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Knows what any link does now and then to a sound device's positions: it repeats one, or delays
/// one. [Intake] and [Placement] come to the same answers, but take many times as long.
final class Mishaps {
  private static final int SOUND = Device.STARTED | Device.PLACED;

  private static final int UNUSUAL =
      Device.BUSY | Device.BY_TIME | Device.DOUBT | Device.LEAP | Device.BLIND;

  private Mishaps() {}

  /// Whether a position repeats one of its device's last few, and ends no silence.
  static boolean isRepeat(Device device, Fix fix) {
    return (fix.seq == device.seq() ? isLast(device, fix) : isJustBeforeLast(device, fix))
        && (fix.epoch == ABSENT || fix.epoch == device.epoch())
        && fix.arrivedAt - device.heardAt() <= Limits.CLOCK_TOLERANCE_MILLIS
        && (device.has(Device.LEDGER)
            ? device.follows(Provision.POSITIONS_IN_STEP_GO_BY_NUMBER)
            : Trait.TIMELESS.of(device) == 0)
        && isSound(device, fix);
  }

  private static boolean isLast(Device device, Fix fix) {
    return fix.seq == device.believedSeq()
        && fix.timeMillis == device.timeMillis()
        && fix.latE7 == device.latE7()
        && fix.lonE7 == device.lonE7()
        && !device.has(Device.SUSPECTS);
  }

  /// The filter must know the place, or [Hearing] would miss a device whose counter and clock
  /// stick.
  private static boolean isJustBeforeLast(Device device, Fix fix) {
    long behind = device.seq() - fix.seq;
    return behind > 0
        && behind <= Limits.SMALL_GAP_POSITIONS
        && behind <= Integer.numberOfTrailingZeros(device.missed())
        && device.usualIntervalMillis() > 0
        && Intervals.addUpTo(device.intervals(), (int) behind, device.timeMillis() - fix.timeMillis)
        && TrackFilter.remembers(device.row(), device.filterAt(), fix.latE7, fix.lonE7);
  }

  /// Whether nothing is held or in doubt, and a position has a counter, a time and a fix.
  static boolean isSound(Device device, Fix fix) {
    return (device.flags() & (SOUND | UNUSUAL)) == SOUND
        && fix.ownTime
        && !fix.byTime
        && !Tracker.isUnusable(device, fix);
  }

  /// The remembered hole that lacks only this position, by number, time and place.
  static @Nullable Slot holeFilledBy(Device device, Ledger ledger, Run position) {
    List<Run> judged = ledger.judged;
    int index = judged.size() - 1;
    while (index > 0 && judged.get(index).firstSeq > position.lastSeq + 1) {
      index--;
    }
    if (index == 0 || Copies.source(ledger, position) != null) {
      return null;
    }
    Run before = judged.get(index - 1);
    Run after = judged.get(index);
    Rhythm rhythm = Habits.rhythm(device);
    return after.outage != 0
            && position.isTimed()
            && rhythm.isNext(before, position)
            && rhythm.isNext(position, after)
            && rhythm.adjoins(before, position)
            && rhythm.adjoins(position, after)
            && before.metersTo(position) + position.metersTo(after)
                <= 2 * (before.metersTo(after) + Trail.NOISE_METERS)
        ? new Slot(before, after)
        : null;
  }
}
