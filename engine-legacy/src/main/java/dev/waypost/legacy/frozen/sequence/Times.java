package dev.waypost.legacy.frozen.sequence;

import static dev.waypost.legacy.frozen.tick.Limits.WILD_TIME_MILLIS;

import java.time.Instant;

/// What two of a device's times say of each other.
public final class Times {
  /// A receiver that has yet to learn the date gives 1970, 1980 or 2000.
  private static final long FIRST_DATE_MILLIS =
      Instant.parse("2001-01-01T00:00:00Z").toEpochMilli();

  /// A silence that our own clock or the next position bears out is believed up to this long.
  public static final long LONGEST_SILENCE_MILLIS = 10 * WILD_TIME_MILLIS;

  private Times() {}

  public static boolean isWild(long timeMillis, long knownMillis) {
    return Math.abs(timeMillis - knownMillis) > WILD_TIME_MILLIS;
  }

  /// Whether a time is from a receiver that has yet to learn the date.
  public static boolean isUndated(long timeMillis) {
    return timeMillis < FIRST_DATE_MILLIS;
  }

  /// Whether a time is the first that a receiver gives after it has learned the date.
  public static boolean isFirstDated(long timeMillis, long knownMillis) {
    return knownMillis < FIRST_DATE_MILLIS
        && timeMillis >= FIRST_DATE_MILLIS
        && timeMillis - knownMillis > LONGEST_SILENCE_MILLIS;
  }
}
