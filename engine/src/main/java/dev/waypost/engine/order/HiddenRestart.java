package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;

/// Puts in order the late backlog of an outage in which the counter restarted, when the new count
/// had passed the old one by the outage's end. The positions after it were then taken for the old
/// count's, so the backlog has no epoch of its own, and only its times give its order.
final class HiddenRestart {
  private HiddenRestart() {}

  /// Whether a position's time can place it in an outage. It cannot if the device may have shown
  /// that time before, by a clock that was ahead.
  static boolean goesByTime(Device device, Fix fix) {
    return !fix.byTime && !(device.has(Device.REPEATS) && device.repeats().runOf(fix) != null);
  }

  /// Whether a backlog has positions of a count that began during its outage.
  static boolean isShownBy(Backlog backlog, Outage outage) {
    return outage.overrun || backlog.lowest().compareTo(outage.after) <= 0;
  }

  /// Whether an outage lasted so much longer than its numbers explain that the old count may have
  /// run on beyond them.
  static boolean mayLieAbove(Device device, Outage outage) {
    long usualMillis = device.usualIntervalMillis();
    double countedMillis = (double) (outage.next.seq - outage.after.seq()) * usualMillis;
    return !device.has(Device.BY_TIME)
        && outage.after.epoch() == outage.next.epoch
        && outage
            .next
            .mark()
            .mayBeCountedUpToSince((long) (outage.after.timeMillis() + countedMillis), usualMillis);
  }

  /// Whether a backlog starts so long after its outage that lower numbers may be yet to come.
  static boolean mayLieBelow(Device device, Backlog backlog, Outage outage) {
    Mark lowest = backlog.lowest();
    long usualMillis = device.usualIntervalMillis();
    return !device.has(Device.BY_TIME)
        && usualMillis > 0
        && (lowest.timeMillis() - outage.after.timeMillis()) / usualMillis
            > outage.after.seq() / 2 + Limits.QUIET_INTERVALS + lowest.seq() - outage.after.seq();
  }

  /// Moves all of a backlog to one that is ordered by time, with only the first copy of each
  /// position. A position's rank there stands in for its epoch, which is that of the outage.
  static Backlog byTime(Backlog backlog, Spill spill) {
    Set<Fix> all =
        new TreeSet<>(
            Comparator.<Fix>comparingLong(fix -> fix.timeMillis).thenComparingLong(fix -> fix.seq));
    backlog.release(() -> Mark.END, () -> false, all::add, spill);
    Backlog sorted = new Backlog();
    for (Fix fix : all) {
      fix.epoch = sorted.size();
      sorted.add(fix, spill);
    }
    return sorted;
  }
}
