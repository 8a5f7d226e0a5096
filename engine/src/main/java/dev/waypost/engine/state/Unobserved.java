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
      device.episodesToChange().skipUnobserved(endMillis - known, endMillis);
    }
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
