package dev.waypost.formats.position;

import static dev.waypost.formats.FormatException.quote;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.value.DateOrder;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.SpelledTime;
import dev.waypost.formats.value.TimeReader;
import java.time.LocalDate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads the times of one input's rows, and learns from the earlier how the later are meant. Only a
/// file is refused for a doubt, since a tracker's message that is refused is lost.
final class RowTimes {
  /// A time of day written as HHMMSS.
  private static final int CLOCK_DIGITS = 6;

  /// Beside a date, a smaller number is not seconds since 1970.
  private static final long FIRST_SECOND_BESIDE_A_DATE = 100_000_000;

  private static final Pattern DAY_NUMBER =
      Pattern.compile("(4(?:3[2-9]|[4-9]\\d)\\d\\d)(?:[.,]0+)?");
  private static final LocalDate DAY_ZERO = LocalDate.of(1899, 12, 30);

  private final boolean isFile;
  private TimeReader times;
  private boolean sawTime;
  private boolean sawClockDigits;
  private boolean sawPlainTime;

  RowTimes(PositionOptions options) {
    isFile = options.isFile();
    times = options.times();
  }

  long millis(Slice text, String name) {
    if (isFile && !sawTime) {
      // A file that counts seconds from 0 comes to these numbers later.
      TimeReader.requireNoDay(text, name);
    }
    long millis = isFile ? times.typedMillis(text, name) : times.millis(text, name);
    sawTime = true;
    sawPlainTime |= name.equals("time") && startsWithYear(text);
    learnDateOrder(text);
    return millis;
  }

  /// A time beside a date, which it needs only if it is a time of day.
  long millis(String given, Slice time) {
    String date = isFile ? unlessDayNumber(given) : given;
    String clock = clock(time);
    if (!SpelledTime.isTimeOfDay(clock)) {
      return millis(time, "time");
    }
    long millis = SpelledTime.millis(date + " " + clock, "time", times);
    sawPlainTime |= startsWithYear(date) && clock.contains(":");
    learnDateOrder(date);
    return millis;
  }

  /// A spreadsheet's day number as a date. Those from 2018 to 2036 cannot be a date of six digits
  /// that has lost its leading zero, since their second and third digits make no month or day.
  private static String unlessDayNumber(String date) {
    Matcher number = DAY_NUMBER.matcher(date);
    return number.matches() ? DAY_ZERO.plusDays(Long.parseLong(number.group(1))).toString() : date;
  }

  /// Whether some row's time was in a form that leaves no doubt. A doubtful one is then a stray,
  /// and says nothing of its column.
  boolean arePlain() {
    return sawPlainTime;
  }

  /// Or with a number since 1970.
  private static boolean startsWithYear(CharSequence text) {
    return text.length() > 6 && Numbers.isDigit(text.charAt(1)) && Numbers.isDigit(text.charAt(2));
  }

  /// Puts back the leading zeros that a spreadsheet drops from 093418.00.
  private String clock(Slice time) {
    String text = time.toString();
    long tenths = Numbers.plain(Slice.of(text.replace(',', '.')), 1);
    if (tenths < 0 || tenths >= 10 * FIRST_SECOND_BESIDE_A_DATE) {
      return text;
    }
    int digits = (int) text.chars().takeWhile(Character::isDigit).count();
    sawClockDigits |= digits == CLOCK_DIGITS || digits == CLOCK_DIGITS - 1;
    if (isFile && (digits > CLOCK_DIGITS || !(sawClockDigits || tenths == 0))) {
      throw new FormatException.Unsettled(
          "time "
              + quote(text)
              + " does not show its hours, minutes and seconds: write that column as 10:41:05 or 104105");
    }
    boolean isClock = sawClockDigits || digits == text.length();
    return isClock ? "0".repeat(Math.max(0, CLOCK_DIGITS - digits)) + text : text;
  }

  /// After 31/03/2026, a file's 01/04/2026 has one reading too.
  private void learnDateOrder(CharSequence date) {
    if (times.dateOrder() == null) {
      DateOrder shown = SpelledTime.orderShownBy(date);
      times = shown == null ? times : new TimeReader(times.zone(), shown);
    }
  }
}
