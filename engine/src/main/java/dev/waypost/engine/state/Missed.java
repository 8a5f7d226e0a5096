package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;

/// One word's memory of a device's recent given-up gaps, to count a late position apart from a
/// duplicate. With `seq`, bit `i` stands for the position `i + 1` before the last one judged. With
/// none, the word is the last gap: its end in milliseconds, then its length in tenths of a second.
public final class Missed {
  private static final int LENGTH_BITS = 20;
  private static final long MAX_LENGTH = (1L << LENGTH_BITS) - 1;

  private Missed() {}

  /// The word after the next position in sequence.
  public static long afterNext(long word) {
    return word << 1;
  }

  /// Whether the number before the last one judged never came.
  static boolean lastStepSkipped(long word) {
    return (word & 1) != 0;
  }

  /// The word after a position that follows `missing` given-up ones.
  public static long after(long word, Mark last, Fix fix, long missing) {
    if (fix.byTime) {
      long length = last.isOrigin() ? MAX_LENGTH : (fix.seq - last.seq()) / 100;
      return missing == 0 ? word : fix.seq << LENGTH_BITS | Math.min(length, MAX_LENGTH);
    }
    if (last.isOrigin() || missing >= Long.SIZE - 1) {
      return -1;
    }
    return word << (missing + 1) | ((1L << missing) - 1);
  }

  /// Whether the word reaches back to a position, which is then a copy unless [#take] takes it.
  public static boolean wouldRemember(Device device, Fix fix) {
    if (!device.has(Device.PLACED)) {
      return false;
    }
    return fix.byTime
        ? fix.seq >= device.missed() >> LENGTH_BITS
        : fix.epoch == device.epoch() && device.seq() - fix.seq <= Long.SIZE;
  }

  /// Whether a position behind the last one judged was given up on. It is so only once.
  public static boolean take(Device device, Fix fix) {
    long word = device.missed();
    if (fix.byTime) {
      long before = (word >> LENGTH_BITS) - fix.seq;
      return before > 0 && before < (word & MAX_LENGTH) * 100;
    }
    long back = device.seq() - fix.seq - 1;
    if (fix.epoch != device.epoch() || back < 0 || back >= Long.SIZE) {
      return false;
    }
    device.setMissed(word & ~(1L << back));
    return (word >>> back & 1) != 0;
  }
}
