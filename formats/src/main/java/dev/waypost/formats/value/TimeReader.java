package dev.waypost.formats.value;

import static dev.waypost.formats.FormatException.quote;

import dev.waypost.formats.FormatException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Reads times: ISO 8601, numbers since 1970, and the spellings of [SpelledTime].
///
/// @param zone for times that give none; without it they are refused
/// @param dateOrder for dates that do not show theirs; without it they are refused
public record TimeReader(@Nullable ZoneId zone, @Nullable DateOrder dateOrder) {
  /// Reads only what has one meaning.
  public static final TimeReader UNAMBIGUOUS = new TimeReader(null, null);

  /// Numbers below this are seconds, and others milliseconds.
  private static final long SECONDS_BELOW = 100_000_000_000L;

  /// As milliseconds, 20260302081000 is in the year 2612, and 260302081000 before GPS began.
  private static final Pattern DATE_AND_TIME =
      Pattern.compile("(20\\d{6}|(?:[0-2]\\d|3[01])[0-3]\\d{3})([0-2]\\d[0-5]\\d[0-6]\\d)");

  private static final Pattern DAY = Pattern.compile("(20\\d\\d)(0[1-9]|1[0-2])([0-3]\\d)");

  /// Zero, or the seconds or milliseconds of a time from 2001 to 2045.
  private static final Pattern SINCE_1970 =
      Pattern.compile("0|(1\\d|2[0-3])\\d{8}(\\d{3})?(\\.\\d+)?");

  /// A spreadsheet's numbers for the days from 2000 to 2100, in thousandths.
  private static final long FIRST_DAY_NUMBER = 36_526_000;

  private static final long LAST_DAY_NUMBER = 73_051_000;

  /// Milliseconds since 1970 of an unambiguous time.
  ///
  /// @throws FormatException if it is not one
  public static long parseMillis(String text) {
    return UNAMBIGUOUS.millis(text, "time");
  }

  /// ISO 8601 in UTC, with milliseconds only if there are any.
  public static String format(long millis) {
    return IsoTime.format(millis);
  }

  /// As [#millis(String, String)], but a day such as `2027-01-05` stands for its first moment, also
  /// where a change of clocks skips or repeats its midnight. A number that may have been meant as a
  /// year, a month or anything else is refused, since a bound can decide what is erased.
  public long boundMillis(String typed, String name) {
    String text = Slice.of(typed).trim().toString();
    Matcher digits = DAY.matcher(text);
    String day = digits.matches() ? digits.replaceFirst("$1-$2-$3") : text;
    if (!day.matches("\\d{4}-\\d\\d-\\d\\d")) {
      if (!text.contains(":") && !text.contains("T") && !isPlainlyATime(text)) {
        throw new FormatException(
            name
                + " "
                + quote(text)
                + " is not a day such as 2027-01-05, or a time such as 2027-01-05T10:41:05Z");
      }
      return typedMillis(Slice.of(text), name);
    }
    try {
      return TimeZones.startMillis(LocalDate.parse(day), zone == null ? ZoneOffset.UTC : zone);
    } catch (DateTimeParseException _) {
      throw new FormatException(name + " " + quote(text) + " is not a day such as 2027-01-05");
    }
  }

  private static boolean isPlainlyATime(String number) {
    return DATE_AND_TIME.matcher(number).matches()
        || (SINCE_1970.matcher(number).matches() && !DAY.matcher(number).lookingAt());
  }

  /// For a time in a file or a flag, where a number may be a date written as digits.
  public long typedMillis(Slice text, String name) {
    if (text.length() == 12 || text.length() == 14) {
      Matcher digits = DATE_AND_TIME.matcher(text);
      if (digits.matches()) {
        return SpelledTime.millis(digits.replaceFirst("$1T$2"), name, this);
      }
    }
    if (text.length() > 4 && text.charAt(text.length() - 4) == 'e') {
      Numbers.requireAllDigits(text.toString().toUpperCase(Locale.ROOT), name);
    }
    return millis(text, name);
  }

  /// Refuses a number that may be a day, such as 20270105 or a spreadsheet's 46392.445, since as
  /// seconds it falls in 1970.
  public static void requireNoDay(Slice text, String name) {
    long thousandths = Numbers.plain(Slice.of(text.toString().replace(',', '.')), 3);
    if ((thousandths >= FIRST_DAY_NUMBER && thousandths < LAST_DAY_NUMBER)
        || DAY.matcher(text).matches()) {
      throw new FormatException.Unsettled(
          name
              + " "
              + quote(text)
              + " could be a day or seconds since 1970: write that column as dates with times, such as 2027-01-05T10:41:05Z");
    }
  }

  /// Milliseconds since 1970. `name` says in a refusal which value it was.
  public long millis(String text, String name) {
    return millis(Slice.of(text).trim(), name);
  }

  public long millis(Slice text, String name) {
    long iso = IsoTime.parse(text);
    if (iso != IsoTime.OTHER) {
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
}
