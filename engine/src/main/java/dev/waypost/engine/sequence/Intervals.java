package dev.waypost.engine.sequence;

/// A device's last four intervals in one word, newest lowest. Each is a 16-bit float: 5 bits of
/// shift and 11 of value, rounded down, and never zero.
public final class Intervals {
  private static final int VALUE_BITS = 11;
  private static final int VALUE_MASK = (1 << VALUE_BITS) - 1;

  private Intervals() {}

  public static long push(long word, long millis) {
    long bounded = Math.clamp(millis, 1, 1L << 40);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(bounded) - VALUE_BITS);
    return word << Short.SIZE | (long) shift << VALUE_BITS | bounded >>> shift;
  }

  /// The most that the newest can have been, or the least.
  public static long newestMillis(long word, boolean most) {
    return millis(word) + (most ? millis(word) >>> (VALUE_BITS - 1) : 0);
  }

  /// Whether so many of the newest may have taken this long together.
  public static boolean addUpTo(long word, int count, long spanMillis) {
    long least = 0;
    long most = 0;
    for (int i = 0; i < count; i++) {
      least += newestMillis(word >>> (i * Short.SIZE), false);
      most += newestMillis(word >>> (i * Short.SIZE), true);
    }
    return least <= spanMillis && spanMillis <= most;
  }

  /// Puts another in place of the one that ended `sinceMillis` before the newest did, if that is
  /// among them and took `millis`.
  public static long replace(long word, long sinceMillis, long millis, long otherMillis) {
    for (int i = 0; i < Long.SIZE / Short.SIZE; i++) {
      int shift = i * Short.SIZE;
      if (addUpTo(word, i, sinceMillis) && addUpTo(word >>> shift, 1, millis)) {
        return (word & ~(0xffffL << shift)) | push(0, otherMillis) << shift;
      }
    }
    return word;
  }

  /// The median of the last three, or 0 until there have been four.
  public static long usualMillis(long word) {
    if (word >>> (3 * Short.SIZE) == 0) {
      return 0;
    }
    // These floats are in the same order as their bits.
    int a = (char) word;
    int b = (char) (word >>> Short.SIZE);
    int c = (char) (word >>> (2 * Short.SIZE));
    return millis(Math.max(Math.min(a, b), Math.min(Math.max(a, b), c)));
  }

  /// The same or, until then, the shortest so far. 0 if there has been none.
  public static long likelyMillis(long word) {
    long usual = usualMillis(word);
    return usual > 0 ? usual : shortestMillis(word);
  }

  /// The shortest of the last four, or 0 if there has been none.
  public static long shortestMillis(long word) {
    return shortestMillis(word, 0);
  }

  /// The same, of those that are no shorter than `leastMillis`.
  public static long shortestMillis(long word, long leastMillis) {
    long shortest = 0;
    for (long rest = word; rest != 0; rest >>>= Short.SIZE) {
      if (millis(rest) >= leastMillis) {
        shortest = shortest == 0 ? millis(rest) : Math.min(shortest, millis(rest));
      }
    }
    return shortest;
  }

  /// How many of the last four are within `slackMillis` of a time.
  public static int countNear(long word, long millis, long slackMillis) {
    int count = 0;
    for (long rest = word; rest != 0; rest >>>= Short.SIZE) {
      count += Math.abs(millis(rest) - millis) <= slackMillis ? 1 : 0;
    }
    return count;
  }

  public static long longestMillis(long word) {
    long longest = 0;
    for (long rest = word; rest != 0; rest >>>= Short.SIZE) {
      longest = Math.max(longest, millis(rest));
    }
    return longest;
  }

  /// How many positions are missing between two so far apart. None, if the interval is 0.
  public static long missingIn(long intervalMillis, long spanMillis) {
    return intervalMillis == 0
        ? 0
        : Math.max(0, (spanMillis + intervalMillis / 2) / intervalMillis - 1);
  }

  private static long millis(long word) {
    return (word & VALUE_MASK) << ((word & 0xffff) >>> VALUE_BITS);
  }
}
