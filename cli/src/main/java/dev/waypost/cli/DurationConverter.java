package dev.waypost.cli;

import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Reads `250ms`, `60s`, `1.5m`, `2h` or `30d`. A bare number is seconds.
final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern FORM = Pattern.compile("(\\d+(?:\\.\\d+)?) *(ms|s|m|h|d|)");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  @Override
  public Duration convert(String text) {
    Matcher parts = FORM.matcher(text.strip());
    if (!parts.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 250ms, 60s, 20m, 2h or 30d");
    }
    return Duration.ofMillis(
        Math.round(
            Double.parseDouble(parts.group(1)) * UNIT_MILLIS.getOrDefault(parts.group(2), 1_000L)));
  }
}
