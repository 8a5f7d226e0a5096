package dev.waypost.engine.clock;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Fingerprint;
import dev.waypost.engine.state.Gap;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;

/// Tells backlog from a restart when a position's `seq` lies in an open gap or a remembered outage,
/// but its time does not. That is so when the device has corrected its clock since it took it.
public final class Holes {
  /// A live position is timed no further ahead than this by a clock that agrees with ours.
  static final long SKEW_MILLIS = 3 * Limits.SECOND;

  private Holes() {}

  /// Whether a position, which still has the sender's epoch, is backlog of any hole.
  static boolean isFilledBy(World world, Device device, Fix fix, long epoch) {
    Mark mark = new Mark(epoch, fix.seq, fix.timeMillis);
    Gap gap = device.has(Device.GAPS) ? device.gaps().around(mark) : null;
    if (gap != null && gap.kind() == Gap.Kind.FIRST_HEARD) {
      return precedesFirst(world, device, fix, gap.before()) && !goesOnFromUpload(device, fix, gap);
    }
    if (gap != null) {
      return fits(world, device, fix, gap.after(), gap.before(), gap.kind() == Gap.Kind.OUTAGE);
    }
    Outage outage = device.has(Device.OUTAGES) ? device.outages().around(mark) : null;
    return outage != null && isFilledBy(world, device, fix, outage);
  }

  /// Whether a position is from the part of a fast clock's backlog that has been judged already. A
  /// count that began since the correction would show our time.
  static boolean isSentAgain(World world, Device device, Fix fix, long epoch) {
    return device.has(Device.STARTED)
        && epoch == device.epoch()
        && fix.seq <= device.seq()
        && fix.timeMillis <= device.timeMillis()
        && isInOurFuture(world, fix.timeMillis);
  }

  /// Whether a position with a lower `seq` than the first so far was taken before it, by a clock
  /// that ran ahead: it is timed before that one, or in our future while the device shows our time.
  private static boolean precedesFirst(World world, Device device, Fix fix, Mark first) {
    long topAgeMillis = world.wallMillis - device.top().timeMillis();
    return fix.timeMillis < first.timeMillis()
        || (isNotLive(world, device, fix)
            && topAgeMillis <= SKEW_MILLIS + Limits.SMALL_GAP_WAIT_MILLIS);
  }

  /// Whether a position is of a count that began just after the held ones, which came faster than
  /// they were taken. Their times then only pass through our present, and show no corrected clock.
  private static boolean goesOnFromUpload(Device device, Fix fix, Gap gap) {
    Mark top = device.top();
    long takenMillis = top.timeMillis() - gap.before().timeMillis();
    return countsUpFromBelow(device, fix, gap.after())
        || (fix.seq < Fingerprint.HIGH
            && takenMillis > 2 * (fix.arrivedAt - gap.openedAt())
            && fix.timeMillis - top.timeMillis() <= Limits.CLOCK_TOLERANCE_MILLIS);
  }

  /// Whether a position is timed in our future, and the device's highest is not.
  private static boolean isNotLive(World world, Device device, Fix fix) {
    return isInOurFuture(world, fix.timeMillis) && !isInOurFuture(world, device.top().timeMillis());
  }

  private static boolean isInOurFuture(World world, long timeMillis) {
    return world.hasTrueClock && timeMillis > world.wallMillis + SKEW_MILLIS;
  }

  /// Whether a position whose `seq` lies in an outage is its backlog, whatever its time.
  public static boolean isFilledBy(World world, Device device, Fix fix, Outage outage) {
    // The device's only count can have used this number at no other time.
    boolean overtaken =
        !device.has(Device.EPOCHS)
            && fix.timeMillis > outage.next.timeMillis
            && fix.timeMillis < device.top().timeMillis();
    return fits(
        world, device, fix, outage.after, outage.next.mark(), outage.hasUnread() || overtaken);
  }

  private static boolean fits(
      World world, Device device, Fix fix, Mark after, Mark before, boolean expected) {
    if (fix.byTime
        || fix.seq < Fingerprint.HIGH
        || after.epoch() != before.epoch()
        || countsUpFromBelow(device, fix, after)) {
      return false;
    }
    boolean onOldClock =
        after.isInRhythmWith(
            fix,
            device.usualIntervalMillis(),
            Math.max(0, fix.timeMillis - after.timeMillis()) / 8);
    boolean wentBack = before.timeMillis() < after.timeMillis();
    return expected
        || isNotLive(world, device, fix)
        || wentBack
        || (onOldClock
            && before.timeMillis() < fix.timeMillis
            && wasCutShort(device, after, before))
        || Timeline.isBlind(device, fix);
  }

  /// Whether a hole spans less time than its positions took.
  private static boolean wasCutShort(Device device, Mark after, Mark before) {
    double takenMillis = (double) (before.seq() - after.seq() - 1) * device.usualIntervalMillis();
    return before.timeMillis() - after.timeMillis() < takenMillis;
  }

  /// Whether a position goes on from a restart that began below the hole.
  private static boolean countsUpFromBelow(Device device, Fix fix, Mark after) {
    return device.has(Device.STRAYS)
        && device.strays().stream()
            .anyMatch(
                stray ->
                    stray.seq <= Math.max(1, after.seq()) && stray.timeMillis <= fix.timeMillis);
  }
}
