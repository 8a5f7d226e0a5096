package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;

/// The time in which a device was not heard: gaps that were given up, and silences. The row keeps
/// the total in tenths of a second, with what rounding has left, and an episode both at its start.
public final class Unobserved {
  /// Positions that are closer than this may be parts of one report.
  private static final long BURST_MILLIS = 900;

  /// A step may be this much longer for times that are rounded to seconds.
  private static final long ROUNDING_MILLIS = 2 * Limits.SECOND;

  /// Of its last four intervals, so many must agree for a device to have a beat.
  private static final int ON_BEAT = 3;

  private static final int SLACK_PARTS = 10;

  private Unobserved() {}

  /// Whether so long between two positions is over a minute and three usual intervals.
  public static boolean isSilence(Device device, long millis) {
    if (millis <= Limits.MINUTE) {
      return false;
    }
    long usual = Intervals.likelyMillis(device.intervals());
    if (usual < BURST_MILLIS && device.follows(Provision.UNEVEN_STEPS_ARE_OBSERVED)) {
      usual = Math.max(usual, Intervals.shortestMillis(device.intervals(), BURST_MILLIS));
    }
    return usual > 0 && millis > Limits.QUIET_INTERVALS * usual;
  }

  /// For a step that seems to lack positions: whether it does. If only its length says so, the
  /// device must have kept a beat, and have missed it, other than as it does after each burst.
  public static boolean isGap(Device device, Fix fix, long millis) {
    if (!(fix.byTime || Habits.measuresGapsByTime(device))
        || !device.follows(Provision.UNEVEN_STEPS_ARE_OBSERVED)) {
      return true;
    }
    long beat = device.usualIntervalMillis();
    long slack = beat / SLACK_PARTS;
    return beat >= BURST_MILLIS
        && millis > 3 * beat / 2 + ROUNDING_MILLIS
        && Math.min(millis % beat, beat - millis % beat) <= slack + ROUNDING_MILLIS
        && Intervals.countNear(device.intervals(), beat, slack) >= ON_BEAT
        && !(fix.byTime && Bursts.paused(device));
  }

  /// Adds the time before a position, if it is known.
  public static void add(Device device, long endMillis, long millis) {
    long known = Math.max(0, millis);

    // What rounding leaves is carried over, or a stay's many gaps would add up their errors.
    long carried = known + carried(device);
    device.addUnobservedDs(tenths(carried));
    Trait.UNOBSERVED_REST.set(device, carried - 100 * Math.floorDiv(carried + 50, 100));
    if (device.has(Device.PINS)) {
      // An edit may have opened episodes in this time, and what came before is not theirs.
      device.episodesToChange().skipUnobserved(endMillis - known, endMillis);
    }
  }

  /// Adds a sleep that has only now come to light to the episodes that were open when it ended.
  public static void insertSleep(Device device, long endMillis, long millis) {
    int tenths = tenths(millis);
    device.addUnobservedDs(tenths);
    if (device.has(Device.INSIDE)) {
      device.episodesToChange().antedate(endMillis, millis);
      device.episodesToChange().skipUnobserved(endMillis - 100L * tenths, endMillis);
    }
  }

  private static int carried(Device device) {
    return (byte) (Trait.UNOBSERVED_REST.of(device) << 1) >> 1;
  }

  /// Gives a position the total so far.
  public static void stamp(Device device, Fix fix) {
    fix.unobservedDs = device.unobservedDs();
    fix.unobservedRest = (byte) restOf(device, fix.unobservedDs);
  }

  /// What rounding has left of a total, if that is the present one, and else 0.
  public static int restOf(Device device, int totalDs) {
    return totalDs != device.unobservedDs() ? 0 : carried(device);
  }

  /// The part of a total, with what rounding has left of it, that came after a pair opened.
  public static long since(Episodes episodes, int pair, int totalDs, long restMillis) {
    long restsMillis = restMillis - episodes.openingUnobservedRest(pair);
    return 100L * (totalDs - episodes.openingUnobservedDs(pair))
        + 100 * Math.floorDiv(restsMillis + 50, 100);
  }

  /// How much of a gap came before an edit that falls in it. An episode that the edit opens has the
  /// part after it, so for that one it is the rest that is rounded.
  public static int partOf(
      Device device, int gapDs, long beforeMillis, long afterMillis, boolean opens) {

    boolean whole = isWhole(gapDs, beforeMillis + afterMillis);
    long part = opens && whole ? gapDs - tenths(afterMillis) : (beforeMillis + 50) / 100;
    return (int) Math.min(gapDs, Math.max(0, part));
  }

  /// Whether a gap is all of a step.
  public static boolean isWhole(int gapDs, long stepMillis) {
    return Math.abs(stepMillis - 100L * gapDs) <= 100;
  }

  /// What an alert that is presumed at `atMillis` has of a silence that is still going on.
  public static long ofPresentSilence(Device device, long enteredAtMillis, long atMillis) {
    long silence = Math.max(atMillis - device.timeMillis(), device.now() - device.heardAt());
    long millis = Math.max(0, atMillis - Math.max(enteredAtMillis, device.timeMillis()));
    return isSilence(device, silence) ? millis : 0;
  }

  public static int tenths(long millis) {
    return (int) Math.floorDiv(millis + 50, 100);
  }
}
