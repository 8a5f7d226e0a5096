package dev.waypost.cli;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.position.PositionField;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.value.TimeReader;
import java.io.IOException;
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

  /// It keeps apart ids that differ only in characters that do not show. It is off since
  /// spreadsheets add those by mistake, which splits a device in two. Turn it on if trackers really
  /// send such ids. See journal/bugs/k21-no-break-space-makes-two-devices.md.
  @Option(
      names = "--exact-ids",
      order = 22,
      description =
          "Take device ids letter for letter, as trackers' are. Default: those that look the same are one.")
  private boolean exactIds;

  /// @param options for the operator and the ids
  PositionReader open(InputFile file, PositionOptions options, TimeReader times)
      throws IOException {
    var reader =
        PositionReader.open(
            file.stream(),
            options.withDevice(device).withColumns(columns).withTimes(times).withExactIds(exactIds),
            file::complain);
    if (reader.isEmpty()) {
      throw new FormatException("it holds no positions");
    }
    return file.isLive() ? reader : reader.rereadableBy(file::reopen);
  }

  /// Call at the end of the file.
  ///
  /// @param otherwise what dates a row that has no time
  void warnOfTimes(InputFile file, PositionReader reader, String otherwise) {
    reader.warnings().forEach(file::warn);
    if (reader.untimedRows() > 0 && !"".equals(columns.get(PositionField.TIME))) {
      file.warn(
          "found no time in %s, dated instead by %s. If a column holds it, name that with --column time=NAME"
              .formatted(Words.count(reader.untimedRows(), "row"), otherwise));
    }
  }
}
