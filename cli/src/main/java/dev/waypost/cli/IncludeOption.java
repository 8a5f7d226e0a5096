package dev.waypost.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// What is to go with each alert or visit.
final class IncludeOption {
  @Option(
      names = "--include",
      paramLabel = "zone",
      description =
          "Add zone_properties: the zone's name, tags and other properties, as they were then.")
  private @Nullable String value;

  @Nullable String value() {
    return value;
  }
}
