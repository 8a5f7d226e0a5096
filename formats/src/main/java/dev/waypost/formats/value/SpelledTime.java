package dev.waypost.formats.value;

import static dev.waypost.formats.FormatException.quote;
import static java.lang.Integer.parseInt;

import dev.waypost.formats.FormatException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// A date and a time of day as spreadsheets, databases and loggers spell them. Guesses neither the
/// time zone nor which number is the month.
public final class SpelledTime {
  private static final int MAX_CHARS = 120;
  private static final Pattern WHOLE =
      Pattern.compile(
          "(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? )?(?<date>.+?)(?:T|,? (?:AT )?)"
              + "(?<clock>\\d{1,2}:\\d\\d(?::\\d\\d)?|\\d{6})(?:[.,](?<fraction>\\d{1,9})\\d*)?"
              + " ?(?:(?<half>[AP])\\.?M\\.?)? ?(?<zone>[-+(\\[A-Z].*)?",
          Pattern.CASE_INSENSITIVE);

  /// As C, Java, `date` and Git write it: `May 4 06:17:43 UTC 2026`, `May 4 06:17:43 2026 +0200`.
  private static final Pattern YEAR_AFTER_CLOCK =
      Pattern.compile(
          "(.*[A-Za-z] \\d\\d?) (\\d\\d:\\d\\d:[\\d.]+(?: \\S+){0,2}) (\\d{4})( \\S+)?");

  private static final Pattern SEPARATORS = Pattern.compile("[-/., ]+");
  private static final Pattern BLANKS = Pattern.compile("\\h+");
  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d{1,2}:\\d\\d|\\d{6}([.,Z+-]|$)");

  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d\\d?)[-/ ](\\d\\d?)[-/ ]\\d{4}(?!\\d)");
  private static final int MONTHS = 12;

  private SpelledTime() {}

  /// The order that a date such as 14/03/2026 shows by a number which is no month, else null.
  public static @Nullable DateOrder orderShownBy(CharSequence date) {
    // ISO 8601 and numbers, the usual times, leave here without allocating.
    if (date.length() < 3
        || (Character.isDigit(date.charAt(1)) && Character.isDigit(date.charAt(2)))) {
      return null;
    }
    Matcher numbers = YEAR_LAST.matcher(date);
    if (!numbers.lookingAt()) {
      return null;
    }
    if (parseInt(numbers.group(1)) > MONTHS) {
      return DateOrder.DMY;
    }
    return parseInt(numbers.group(2)) > MONTHS ? DateOrder.MDY : null;
  }

  public static boolean isTimeOfDay(String text) {
    return TIME_OF_DAY.matcher(text).lookingAt();
  }

  public static long millis(String text, String name, TimeReader times) {
    try {
      return parse(text, times);
    } catch (FormatException.Unsettled order) {
      throw new FormatException.Unsettled(name + " " + quote(text) + " " + order.getMessage());
    } catch (FormatException ambiguous) {
      throw new FormatException(name + " " + quote(text) + " " + ambiguous.getMessage());
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      throw new FormatException(
          name + " " + quote(text) + " is not a time such as 2027-01-05T10:41:05Z");
    }
  }

  private static long parse(String text, TimeReader times) {
    if (text.length() > MAX_CHARS) {
      throw new DateTimeException(text);
    }
    String spaced = BLANKS.matcher(text).replaceAll(" ");
    Matcher yearLate = YEAR_AFTER_CLOCK.matcher(spaced);
    Matcher parts =
        WHOLE.matcher(yearLate.matches() ? yearLate.replaceFirst("$1 $3 $2$4") : spaced);
    if (!parts.matches()) {
      throw new DateTimeException(text);
    }
    ZoneId zone = parts.group("zone") == null ? times.zone() : SpelledZone.of(parts.group("zone"));
    String day = parts.group("date").toUpperCase(Locale.ROOT);
    LocalDate date = date(day, times.dateOrder());
    if (date == null) {
      requireSomeOrder(day);
      throw new FormatException.Unsettled(
          "does not show the order of day, month and year: give --date-order dmy, mdy or ymd"
              + (zone == null ? ", and --timezone" : ""));
    }
    LocalDateTime local = date.atTime(clock(parts));
    if (zone == null) {
      throw new FormatException(
          "has no time zone: add Z or an offset, or give --timezone, such as UTC or Europe/Warsaw");
    }
    List<ZoneOffset> offsets = TimeZones.rulesOf(zone).getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new FormatException(
          "falls in a change of clocks in "
              + zone
              + ": add its offset, or give that as --timezone");
    }
    return local.toInstant(offsets.getFirst()).toEpochMilli();
  }

  /// No flag settles a receiver's 00/00/00.
  private static void requireSomeOrder(String text) {
    for (DateOrder order : DateOrder.values()) {
      try {
        var _ = date(text, order);
        return;
      } catch (DateTimeException _) {
        // The next order may fit.
      }
    }
    throw new DateTimeException(text);
  }

  private static LocalTime clock(Matcher parts) {
    String digits = parts.group("clock").replace(":", "");
    digits = digits.length() % 2 == 1 ? "0" + digits : digits;
    int hour = parseInt(digits, 0, 2, 10);
    if (parts.group("half") != null && hour <= 12) {
      hour = hour % 12 + (parts.group("half").equalsIgnoreCase("P") ? 12 : 0);
    }
    int second = digits.length() == 6 ? parseInt(digits, 4, 6, 10) : 0;
    String fraction = parts.group("fraction");
    int nanos = fraction == null ? 0 : parseInt(fraction + "0".repeat(9 - fraction.length()));
    // A leap second counts as the second before it, as it does in java.time.
    return LocalTime.of(hour, parseInt(digits, 2, 4, 10), second == 60 ? 59 : second, nanos);
  }

  /// Null if the order is neither shown nor given.
  private static @Nullable LocalDate date(String text, @Nullable DateOrder given) {
    String[] parts = SEPARATORS.split(separated(text, given), 0);
    if (parts.length != 3) {
      throw new DateTimeException(text);
    }
    DateOrder order = order(text, parts, given);
    return switch (order) {
      case null -> null;
      case YMD -> date(parts[0], parts[1], parts[2]);
      case DMY -> date(parts[2], parts[1], parts[0]);
      case MDY -> date(parts[2], parts[0], parts[1]);
    };
  }

  /// Puts separators into 20250724 and 250724.
  private static String separated(String text, @Nullable DateOrder given) {
    boolean yearLast = given == DateOrder.DMY || given == DateOrder.MDY;
    if (!text.chars().allMatch(Character::isDigit)) {
      return text;
    }
    String groups = text.length() == 8 && !yearLast ? "(....)(..)(..)" : "(..)(..)(....|..)";
    return text.replaceFirst("^" + groups + "$", "$1-$2-$3");
  }

  private static @Nullable DateOrder order(String text, String[] parts, @Nullable DateOrder given) {
    if (!parts[0].isEmpty() && Character.isLetter(parts[0].charAt(0))) {
      return DateOrder.MDY;
    }
    if (parts[0].length() == 4) {
      return DateOrder.YMD;
    }
    if (given != null) {
      return given;
    }
    // Nobody writes the month first with dots, or before its own name.
    boolean dayFirst =
        Character.isLetter(parts[1].charAt(0)) || (text.contains(".") && parts[2].length() == 4);
    boolean eitherWay = parts[2].length() == 4 && parts[0].equals(parts[1]);
    return dayFirst || eitherWay ? DateOrder.DMY : orderShownBy(text);
  }

  private static LocalDate date(String year, String month, String day) {
    return LocalDate.of(
        parseInt(year) + (year.length() == 2 ? 2000 : 0), month(month), parseInt(day));
  }

  private static Month month(String text) {
    for (Month month : Month.values()) {
      if (text.length() >= 3 && month.name().startsWith(text)) {
        return month;
      }
    }
    return Month.of(parseInt(text));
  }
}
