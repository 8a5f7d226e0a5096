package dev.waypost.formats;

import static dev.waypost.formats.FormatException.quote;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/// Reads times: ISO 8601, numbers since 1970, and the spellings of [SpelledTime].
///
/// @param zone for times that give none; without it they are refused
/// @param dateOrder for dates that do not show theirs; without it they are refused
public record Times(@Nullable ZoneId zone, @Nullable DateOrder dateOrder) {
  /// Reads only what has one meaning.
  public static final Times UNAMBIGUOUS = new Times(null, null);

  /// Numbers below this are seconds, and others milliseconds.
  private static final long SECONDS_BELOW = 100_000_000_000L;

  private static final long NOT_ISO = Long.MIN_VALUE;

  /// Milliseconds since 1970 of an unambiguous time.
  ///
  /// @throws FormatException if it is not one
  public static long parseMillis(String text) {
    return UNAMBIGUOUS.millis(text, "time");
  }

  /// ISO 8601 in UTC, with milliseconds only if there are any.
  public static String format(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }

  /// Milliseconds since 1970. `name` says in a refusal which value it was.
  public long millis(String text, String name) {
    return millis(Slice.of(text).trim(), name);
  }

  long millis(Slice text, String name) {
    long iso = isoUtc(text);
    if (iso != NOT_ISO) {
      return iso;
    }
    long thousandths = Numbers.plain(text, 3);
    if (thousandths != Numbers.NOT_PLAIN) {
      return thousandths < SECONDS_BELOW * 1000 ? thousandths : thousandths / 1000;
    }
    Numbers.requireAllDigits(text, name);
    String spelled = text.toString();
    if (spelled.contains(":") || spelled.contains("T")) {
      return SpelledTime.millis(spelled, name, this);
    }
    BigDecimal number;
    try {
      number = Numbers.decimal(text, name, false);
    } catch (FormatException notANumber) {
      throw new FormatException(
          name
              + " "
              + quote(text)
              + " is not a date with a time of day, such as 2027-01-05T10:41:05Z");
    }
    boolean seconds = number.compareTo(BigDecimal.valueOf(SECONDS_BELOW)) < 0;
    return Numbers.saturated(seconds ? number.movePointRight(3) : number);
  }

  /// The common `2027-01-05T10:41:05[.123]Z`, without allocating; else [#NOT_ISO].
  private static long isoUtc(Slice text) {
    int length = text.length();
    if (length < 20
        || text.charAt(length - 1) != 'Z'
        || text.charAt(4) != '-'
        || text.charAt(7) != '-'
        || text.charAt(10) != 'T'
        || text.charAt(13) != ':'
        || text.charAt(16) != ':') {
      return NOT_ISO;
    }
    int year = digits(text, 0, 4);
    int month = digits(text, 5, 7);
    int day = digits(text, 8, 10);
    int hour = digits(text, 11, 13);
    int minute = digits(text, 14, 16);
    int second = digits(text, 17, 19);
    int millis =
        length == 20 ? 0 : length == 24 && text.charAt(19) == '.' ? digits(text, 20, 23) : -1;
    if ((year | hour | minute | second | millis) < 0
        || hour > 23
        || minute > 59
        || second > 59
        || month < 1
        || month > 12
        || day < 1
        || day > Month.of(month).length(Year.isLeap(year))) {
      return NOT_ISO;
    }
    long days = LocalDate.of(year, month, day).toEpochDay();
    return (((days * 24 + hour) * 60 + minute) * 60 + second) * 1000 + millis;
  }

  /// The number that these characters spell, or -1.
  private static int digits(Slice text, int from, int to) {
    int value = 0;
    for (int i = from; i < to; i++) {
      char c = text.charAt(i);
      if (!Numbers.isDigit(c)) {
        return -1;
      }
      value = value * 10 + (c - '0');
    }
    return value;
  }
}
