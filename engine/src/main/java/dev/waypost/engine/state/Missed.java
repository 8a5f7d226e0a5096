package dev.waypost.engine.state;

/// A few bits' memory of which numbers were given up, to tell a late position from a duplicate. Bit
/// `i` stands for the `seq` that is `i + 1` below the last one judged.
public final class Missed {
  private Missed() {}

  /// Whether the number before the last one judged never came.
  static boolean lastStepSkipped(Device device) {
    return (device.missed() & 1) != 0;
  }

  /// The bits after a position that follows `skipped` given-up numbers.
  public static int after(int bits, long skipped) {
    return skipped >= Integer.SIZE - 1 ? -1 : bits << (skipped + 1) | ((1 << skipped) - 1);
  }

  /// Whether a number above this one of the present count is remembered as given up.
  public static boolean anyAfter(Device device, long seq) {
    long count = Math.clamp(device.seq() - seq - 1, 0, Integer.SIZE);
    return (device.missed() & ((1L << count) - 1)) != 0;
  }

  /// Whether a `seq` of the present count has a bit.
  public static boolean remembers(Device device, long seq) {
    return device.seq() - seq <= Integer.SIZE;
  }

  /// Whether such a `seq` was given up. It is so only once.
  public static boolean take(Device device, long seq) {
    int bit = seq < device.seq() ? 1 << (device.seq() - seq - 1) : 0;
    boolean missed = (device.missed() & bit) != 0;
    device.setMissed(device.missed() & ~bit);
    return missed;
  }
}
