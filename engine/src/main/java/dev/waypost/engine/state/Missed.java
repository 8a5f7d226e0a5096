package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.model.Provision;

/// A few bits' memory of which numbers were given up, to tell a late position from a duplicate. Bit
/// `i` stands for the `seq` that is `i + 1` below the last one judged. With no `seq`, [Bursts] has
/// them instead.
public final class Missed {
  private Missed() {}

  /// Notes a position that follows `skipped` given-up numbers, or as many beats.
  public static void note(Device device, Fix fix, long skipped) {
    if (Bursts.areTold(device, fix)) {
      Bursts.note(device, fix.timeMillis - device.timeMillis(), skipped);
    } else {
      device.setMissed(after(device.missed(), skipped));
    }
  }

  /// Whether the number before the last one judged never came.
  static boolean lastStepSkipped(Device device) {
    return (device.missed() & 1) != 0;
  }

  private static int after(int bits, long skipped) {
    return skipped >= Integer.SIZE - 1 ? -1 : bits << (skipped + 1) | ((1 << skipped) - 1);
  }

  /// Whether a number above this one of the present count is remembered as given up.
  public static boolean anyAfter(Device device, long seq) {
    long count = Math.clamp(device.seq() - seq - 1, 0, Integer.SIZE);
    return (device.missed() & ((1L << count) - 1)) != 0;
  }

  /// Whether a `seq` of the present count has a bit.
  public static boolean remembers(Device device, long seq) {
    boolean ofBeats =
        device.has(Device.BY_TIME) && device.follows(Provision.UNEVEN_STEPS_ARE_OBSERVED);
    return device.seq() - seq <= (ofBeats ? 0 : Integer.SIZE);
  }

  /// Whether a `seq` below the last is remembered as given up.
  public static boolean has(Device device, long seq) {
    return remembers(device, seq) && (device.missed() >>> (device.seq() - seq - 1) & 1) != 0;
  }

  /// Whether such a `seq` was given up. It is so only once.
  public static boolean take(Device device, long seq) {
    int bit = seq < device.seq() ? 1 << (device.seq() - seq - 1) : 0;
    boolean missed = (device.missed() & bit) != 0;
    device.setMissed(device.missed() & ~bit);
    return missed;
  }
}
