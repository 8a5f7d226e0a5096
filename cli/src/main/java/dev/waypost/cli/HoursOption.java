package dev.waypost.cli;

import dev.waypost.model.HoursFilter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Which alerts to take, by their zones' opening hours.
final class HoursOption {
  @Option(
      names = "--hours",
      paramLabel = "in|out",
      description =
          "Only alerts in, or out of, their zones' opening hours. A zone with none passes both.")
  private @Nullable String label;

  HoursFilter filter() {
    return HoursFilter.named(label);
  }
}
