package dev.waypost.formats;

import static dev.waypost.formats.FormatException.quote;

import java.math.BigDecimal;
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

  /// As [#millis(String, String)], but a day such as `2027-01-05` stands for its start.
  public long boundMillis(String text, String name) {
    return millis(
        text.matches("\\d{4}-\\d\\d-\\d\\d") ? text + "T00:00" + (zone == null ? "Z" : "") : text,
        name);
  }

  /// Milliseconds since 1970. `name` says in a refusal which value it was.
  public long millis(String text, String name) {
    return millis(Slice.of(text).trim(), name);
  }

  long millis(Slice text, String name) {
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
