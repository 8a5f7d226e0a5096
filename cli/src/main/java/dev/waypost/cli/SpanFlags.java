package dev.waypost.cli;

import dev.waypost.formats.value.TimeReader;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// A span of time.
class SpanFlags {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "From this time, or the start of this day (2027-01-01).")
  private @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Until just before this time, or the start of this day.")
  private @Nullable String to;

  @Option(
      names = "--timezone",
      paramLabel = "ZONE",
      defaultValue = "UTC",
      description = "For times and days that give none. Default: UTC.")
  private ZoneId zone;

  @Nullable String from() {
    return resolve(from, "--from");
  }

  @Nullable String to() {
    return resolve(to, "--to");
  }

  /// Reads the value of another flag in the same way.
  @Nullable String resolve(@Nullable String text, String flag) {
    return text == null
        ? null
        : TimeReader.format(new TimeReader(zone, null).boundMillis(text, flag));
  }
}
