package dev.waypost.cli;

import dev.waypost.formats.PositionField;
import dev.waypost.formats.PositionOptions;
import dev.waypost.formats.Times;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Settles what a file of positions leaves unsaid.
final class PositionFlags {
  @Option(
      names = "--device",
      paramLabel = "ID",
      order = 20,
      description = "The device of rows that name none, and of GPX tracks.")
  private @Nullable String device;

  @Option(
      names = "--column",
      paramLabel = "FIELD=NAME",
      order = 21,
      description =
          "Read a field from this column, such as device=veh or speed_kmh=speed. With no NAME, ignore the field.")
  private Map<PositionField, String> columns = new EnumMap<>(PositionField.class);

  PositionOptions applyTo(PositionOptions options, Times times) {
    return options.withDevice(device).withColumns(columns).withTimes(times);
  }
}
