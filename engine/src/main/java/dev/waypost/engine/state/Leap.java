package dev.waypost.engine.state;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// A position whose time is much further on than the device's rhythm and our own clock explain. The
/// device may have been silent, or the time may be wild. Only the next position can tell, so this
/// one waits for it.
///
/// @param missing how many positions were given up before it
/// @param waitMillis how long the next may take to come
public record Leap(Fix fix, long missing, long waitMillis) {
  /// The rows of a recording follow each other at once. But by a file's own clock, and from a live
  /// device, the next position comes no sooner than it is taken.
  public static Leap of(World world, Device device, Fix fix, long missing) {
    boolean live =
        device.has(Device.KEEPS_TIME)
            && device.timeMillis() <= world.wallMillis + Limits.SECOND
            && fix.timeMillis > world.wallMillis + CLOCK_TOLERANCE_MILLIS;
    long intervals =
        live || !world.hasTrueClock ? Limits.QUIET_INTERVALS * device.usualIntervalMillis() : 0;
    return new Leap(fix.copy(), missing, Math.max(Limits.SMALL_GAP_WAIT_MILLIS, intervals));
  }

  /// Whether a position's time, which is not yet the device's, is a leap.
  public static boolean isShownBy(World world, Device device, Fix fix, long missing) {
    long step = fix.timeMillis - device.timeMillis();
    long usual = device.usualIntervalMillis();
    long explained;
    if (fix.byTime) {
      // The next is later by definition, so all that it can show is that there is one.
      explained =
          usual == 0
              ? Limits.WILD_TIME_MILLIS
              : Math.max(Limits.FUTURE_TIME_MILLIS, Limits.QUIET_INTERVALS * usual);
    } else if (usual == 0) {
      explained = Limits.FUTURE_TIME_MILLIS;
    } else {
      double intervals = (double) missing + Limits.QUIET_INTERVALS;
      explained = (long) Math.min(intervals * usual, Limits.WILD_TIME_MILLIS);
    }
    boolean sawItPass =
        fix.vouched
            || (world.hasTrueClock
                && device.has(Device.PLACED)
                && step <= fix.arrivedAt - device.heardAt() + CLOCK_TOLERANCE_MILLIS);
    return step > explained + CLOCK_TOLERANCE_MILLIS && fix.ownTime && !fix.refuted && !sawItPass;
  }

  /// Whether it is more than a time zone or a short recording's silence explains.
  public boolean isTooFarToGoAlone(Device device) {
    return device.usualIntervalMillis() > 0
        && fix.timeMillis - device.timeMillis() > Limits.FUTURE_TIME_MILLIS;
  }

  /// Whether the next position goes on from the time before the leap.
  public boolean isUndoneBy(Fix next, long beforeMillis) {
    long back = fix.timeMillis - next.timeMillis;
    long onward = next.timeMillis - beforeMillis;
    return next.ownTime && onward >= -CLOCK_TOLERANCE_MILLIS && back > onward;
  }

  /// Whether it goes on from the leap.
  public boolean isBorneOutBy(Fix next) {
    return next.ownTime
        && next.timeMillis >= fix.timeMillis - CLOCK_TOLERANCE_MILLIS
        && !Times.isWild(next.timeMillis, fix.timeMillis);
  }

  public long deadline(Device device) {
    return device.waitStart(fix.arrivedAt) + waitMillis;
  }

  void writeTo(ByteWriter out) {
    fix.writeTo(out);
    out.varint(missing).varint(waitMillis);
  }

  static Leap readFrom(ByteReader in) {
    return new Leap(Fix.readFrom(in), in.varint(), in.varint());
  }
}
