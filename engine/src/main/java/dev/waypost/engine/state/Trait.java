package dev.waypost.engine.state;

import java.util.Arrays;

/// The small numbers that share one word of a [DeviceRow], which an ordinary position does not
/// touch. All start at zero.
public enum Trait {
  /// The time of the device's first position. See [Fingerprint].
  ORIGIN_SECONDS(32),

  /// 0 if that position is unknown, and else its `seq` plus one, up to 3.
  ORIGIN_SEQ(2),

  ORIGIN_PLACE(12),

  /// A hash of the place of its highest position, unless that one took the short way.
  TOP_PLACE(6),

  /// What rounding has left of its unobserved time, in milliseconds and two's complement.
  UNOBSERVED_REST(7),

  /// How often its counter has skipped with no position missing. See [Habits].
  SKIPS(2),

  /// Outages in a row of which nothing came.
  UNFILLED(2),

  /// 1 once it has sent a backlog after a live position.
  FILLS(1);

  private static final int[] SHIFTS =
      Arrays.stream(values())
          .mapToInt(
              trait -> Arrays.stream(values(), 0, trait.ordinal()).mapToInt(t -> t.bits).sum())
          .toArray();

  private final int bits;

  Trait(int bits) {
    this.bits = bits;
  }

  public long of(Device device) {
    return fit(device.traits() >>> SHIFTS[ordinal()]);
  }

  /// The low bits of a value, as many as are kept.
  public long fit(long value) {
    return value & ((1L << bits) - 1);
  }

  public void set(Device device, long value) {
    device.setTraits(device.traits() ^ (of(device) ^ fit(value)) << SHIFTS[ordinal()]);
  }
}
