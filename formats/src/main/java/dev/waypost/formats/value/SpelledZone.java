package dev.waypost.formats.value;

import dev.waypost.formats.FormatException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// What follows a time of day: an offset, a zone's name, or both. An offset settles the time, and a
/// name beside it only describes it, as in Go's `+0200 CEST` and JavaScript's `GMT+0200 (Central
/// European Summer Time)`.
final class SpelledZone {
  private static final String UTC = "(?:Z|UTC?|GMT)";
  private static final String OFFSET = "[-+]\\d\\d?(?::?\\d\\d)?";

  /// Go repeats the offset where a zone has no name, and may add its monotonic clock.
  private static final Pattern SETTLED =
      Pattern.compile(
          "(?i)(?=Z|UT|GMT|[-+])%s? ?(?<offset>%s)? ?(?<name>[A-Z]{1,5}|%s|\\([^)]+\\)|\\[[^]]+])??(?: m=[-+][\\d.]+)?"
              .formatted(UTC, OFFSET, OFFSET));

  private static final Pattern REGION = Pattern.compile("\\[?(\\w+/[-+\\w/]+|UTC)]?");

  private SpelledZone() {}

  /// @throws DateTimeException if it is no zone
  /// @throws FormatException with the rest of a sentence, if it has two meanings
  static ZoneId of(String text) {
    Matcher settled = SETTLED.matcher(text);
    if (settled.matches()) {
      ZoneOffset offset = offset(settled.group("offset"));
      String name = settled.group("name");
      if (name != null && contradicts(name, offset, settled.group("offset") != null)) {
        throw new FormatException("names two time zones");
      }
      return offset;
    }
    Matcher region = REGION.matcher(text);
    if (region.matches()) {
      return ZoneId.of(region.group(1));
    }
    if (text.matches("[A-Z]{2,4}T")) {
      throw new FormatException("names its zone by letters that others may share: add its offset");
    }
    throw new DateTimeException(text);
  }

  private static boolean contradicts(String name, ZoneOffset offset, boolean offsetIsGiven) {
    if (name.matches("(?i)" + UTC)) {
      return !offset.equals(ZoneOffset.UTC);
    }
    return name.matches(OFFSET)
        ? !offset.equals(offset(name))
        : !offsetIsGiven && Character.isLetter(name.charAt(0));
  }

  private static ZoneOffset offset(@Nullable String text) {
    return text == null
        ? ZoneOffset.UTC
        : ZoneOffset.of(text.replaceFirst("^([-+])(\\d:)", "$10$2"));
  }
}
