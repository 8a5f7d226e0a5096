package dev.waypost.cli;

import dev.waypost.formats.value.DateOrder;
import dev.waypost.formats.value.TimeReader;
import java.time.DateTimeException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/// Settles the times that a file leaves ambiguous.
final class TimeFlags {
  @Option(
      names = "--timezone",
      paramLabel = "ZONE",
      order = 40,
      description = "For times that give none: UTC, Europe/Warsaw or -07:00.")
  private @Nullable ZoneId zone;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy|ymd",
      order = 41,
      description = "For dates such as 01/02/2024 or 250724.")
  private @Nullable DateOrder dateOrder;

  static ZoneId zone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException e) {
      throw new TypeConversionException(
          "'" + text + "' is not a time zone such as UTC, Europe/Warsaw or -07:00");
    }
  }

  TimeReader times() {
    return new TimeReader(zone, dateOrder);
  }
}
