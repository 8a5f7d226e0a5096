package dev.waypost.formats.value;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/// The form that nearly every time takes, `2027-01-05T10:41:05[.fraction](Z|+01:00)`, read and
/// written several times faster than `java.time` does it. Tests hold both ways to `java.time`.
final class IsoTime {
  /// What [#parse] gives for any other spelling, valid or not.
  static final long OTHER = Long.MIN_VALUE;

  private static final int SECONDS_END = 19;
  private static final int MILLIS_PER_DAY = 86_400_000;
  private static final byte[] TEMPLATE =
      "0000-00-00T00:00:00.000Z".getBytes(StandardCharsets.US_ASCII);

  private IsoTime() {}

  static long parse(Slice text) {
    int length = text.length();
    if (length <= SECONDS_END
        || text.charAt(4) != '-'
        || text.charAt(7) != '-'
        || (text.charAt(10) != 'T' && text.charAt(10) != ' ')
        || text.charAt(13) != ':'
        || text.charAt(16) != ':') {
      return OTHER;
    }
    int at = SECONDS_END;
    int millis = 0;
    if (text.charAt(at) == '.') {
      for (int weight = 100; ++at < length && Numbers.isDigit(text.charAt(at)); weight /= 10) {
        millis += weight * (text.charAt(at) - '0');
      }
    }
    long offsetMinutes = offsetMinutes(text, at);
    int year = digits(text, 0, 4, 9999);
    int month = digits(text, 5, 7, 12);
    int day = digits(text, 8, 10, 31);
    int hour = digits(text, 11, 13, 23);
    int minute = digits(text, 14, 16, 59);
    int second = digits(text, 17, 19, 59);
    if (offsetMinutes == OTHER
        || (year | hour | minute | second) < 0
        || month < 1
        || day < 1
        || day > Month.of(month).length(Year.isLeap(year))) {
      return OTHER;
    }
    long days = LocalDate.of(year, month, day).toEpochDay();
    return (((days * 24 + hour) * 60 + minute - offsetMinutes) * 60 + second) * 1000 + millis;
  }

  /// As [Instant#toString].
  static String format(long epochMillis) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochMillis, MILLIS_PER_DAY));
    if (date.getYear() < 0 || date.getYear() > 9999) {
      return Instant.ofEpochMilli(epochMillis).toString();
    }
    int millis = Math.floorMod(epochMillis, MILLIS_PER_DAY);
    byte[] text = TEMPLATE.clone();
    put(text, 4, date.getYear());
    put(text, 7, date.getMonthValue());
    put(text, 10, date.getDayOfMonth());
    put(text, 13, millis / 3_600_000);
    put(text, 16, millis / 60_000 % 60);
    put(text, 19, millis / 1000 % 60);
    put(text, 23, millis % 1000);
    int length = millis % 1000 == 0 ? SECONDS_END + 1 : text.length;
    text[length - 1] = 'Z';
    return new String(text, 0, length, StandardCharsets.ISO_8859_1);
  }

  private static long offsetMinutes(Slice text, int at) {
    int length = text.length() - at;
    if (length == 1 && text.charAt(at) == 'Z') {
      return 0;
    }
    if (length != 6
        || (text.charAt(at) != '+' && text.charAt(at) != '-')
        || text.charAt(at + 3) != ':') {
      return OTHER;
    }
    int hours = digits(text, at + 1, at + 3, 17);
    int minutes = digits(text, at + 4, at + 6, 59);
    return (hours | minutes) < 0
        ? OTHER
        : (text.charAt(at) == '-' ? -1L : 1L) * (hours * 60 + minutes);
  }

  /// The number that these characters spell, or -1 if there is none up to `max`.
  private static int digits(Slice text, int from, int to, int max) {
    int value = 0;
    for (int i = from; i < to; i++) {
      char c = text.charAt(i);
      if (!Numbers.isDigit(c)) {
        return -1;
      }
      value = value * 10 + (c - '0');
    }
    return value <= max ? value : -1;
  }

  /// Writes the digits of `value` so that they stop just before `end`.
  private static void put(byte[] text, int end, int value) {
    int at = end;
    for (int rest = value; rest > 0; rest /= 10) {
      text[--at] = (byte) ('0' + rest % 10);
    }
  }
}
