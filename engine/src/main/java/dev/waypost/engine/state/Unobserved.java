package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.tick.Limits;

/// The time in which a device was not heard: gaps that were given up, and silences. The row keeps
/// the total in tenths of a second, and an episode the total at its start.
public final class Unobserved {
  private Unobserved() {}

  /// Whether so long between two positions is over a minute and three usual intervals.
  public static boolean isSilence(Device device, long millis) {
    if (millis <= Limits.MINUTE || device.isV1()) {
      return false;
    }
    long usual = Intervals.likelyMillis(device.intervals());
    return usual > 0 && millis > Limits.QUIET_INTERVALS * usual;
  }

  /// Adds the time before a position, if it is known.
  public static void add(Device device, long endMillis, long millis) {
    long known = Math.max(0, millis);
    if (device.isV1() || !device.has(Device.INSIDE)) {
      device.addUnobservedDs(tenths(known));
      Trait.UNOBSERVED_REST.set(device, 0);
      return;
    }
    // What rounding leaves is carried over, or a stay's many gaps would add up their errors.
    long carried = known + ((byte) (Trait.UNOBSERVED_REST.of(device) << 1) >> 1);
    device.addUnobservedDs(tenths(carried));
    Trait.UNOBSERVED_REST.set(device, carried - 100 * Math.floorDiv(carried + 50, 100));
    if (device.has(Device.PINS)) {
      // An edit may have opened episodes in this time, and what came before is not theirs.
      device.episodesToChange().skipUnobserved(endMillis - 100L * tenths(carried), endMillis);
    }
  }

  /// How much of a gap came before an edit that falls in it. An episode that the edit opens has the
  /// part after it, so for that one it is the rest that is rounded.
  public static int partOf(
      Device device, int gapDs, long beforeMillis, long afterMillis, boolean opens) {
    if (device.isV1()) {
      return (int) Math.min(gapDs, beforeMillis / 100);
    }
    boolean whole = Math.abs(beforeMillis + afterMillis - 100L * gapDs) <= 100;
    long part = opens && whole ? gapDs - tenths(afterMillis) : (beforeMillis + 50) / 100;
    return (int) Math.min(gapDs, Math.max(0, part));
  }

  /// What an alert that is presumed at `atMillis` has of a silence that is still going on.
  public static long ofPresentSilence(Device device, long enteredAtMillis, long atMillis) {
    long silence = Math.max(atMillis - device.timeMillis(), device.now() - device.heardAt());
    return isSilence(device, silence)
        ? 100L * tenths(Math.max(0, atMillis - Math.max(enteredAtMillis, device.timeMillis())))
        : 0;
  }

  static int tenths(long millis) {
    return (int) Math.floorDiv(millis + 50, 100);
  }
}
