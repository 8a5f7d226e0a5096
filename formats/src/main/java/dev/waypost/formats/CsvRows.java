package dev.waypost.formats;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Positions from CSV. The header settles, once, which column holds each field.
final class CsvRows implements PositionRows {
  private final CsvReader csv;
  private final FieldNames<PositionField> names;
  private final Times times;
  private final Map<PositionField, Integer> chosen;
  private PositionField[] fields = {};
  private int[] columns = {};
  private boolean seeksTime;
  private @Nullable String foundTimeColumn;

  /// @param row the one that will be passed to [#next]
  CsvRows(TextInput text, PositionOptions options, PositionBuilder row) throws IOException {
    times = options.times();
    csv = new CsvReader(text, PositionReader.MAX_ROW_CHARS);
    names = PositionField.NAMES.with(options.columns());
    boolean found = csv.findHeader(this::hasCoordinates);
    chosen = names.choose(csv.header());
    names.requireChosen(csv.header());
    require(
        found,
        "found no header with lat and lon columns: name them with --column lat=NAME --column lon=NAME");
    require(
        chosen.containsKey(PositionField.DEVICE) || options.device() != null,
        "found no device column: name it with --column device=NAME, or give every row one with --device ID");
    boolean timed =
        chosen.containsKey(PositionField.TIME) || chosen.containsKey(PositionField.DATE);
    require(
        timed || chosen.containsKey(PositionField.SEQ),
        "found no time or seq column: name one with --column time=NAME or --column seq=NAME");
    seeksTime =
        !timed && options.hasDevice() != null && !options.columns().containsKey(PositionField.TIME);
    if (chosen.containsKey(PositionField.OPERATOR)) {
      row.setOperatorColumn(csv.header().get(chosen.get(PositionField.OPERATOR)));
    }
    useChosen();
  }

  private void useChosen() {
    fields = chosen.keySet().toArray(PositionField[]::new);
    columns = chosen.values().stream().mapToInt(Integer::intValue).toArray();
  }

  /// The column that is read as the time for what it holds, though its name does not say so.
  @Nullable String foundTimeColumn() {
    return foundTimeColumn;
  }

  private void findTimeColumn() {
    int[] found =
        IntStream.range(0, csv.header().size())
            .filter(
                column ->
                    !chosen.containsValue(column) && isDateAndTime(csv.field(column).toString()))
            .toArray();
    if (found.length == 1) {
      foundTimeColumn = csv.header().get(found[0]);
      chosen.put(PositionField.TIME, found[0]);
      useChosen();
    }
  }

  /// A bare number could be anything.
  private boolean isDateAndTime(String value) {
    try {
      var _ = SpelledTime.millis(value, "time", times);
      return true;
    } catch (FormatException _) {
      return false;
    }
  }

  @Override
  public boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException {
    while (true) {
      try {
        if (!csv.next()) {
          return false;
        }
        if (seeksTime) {
          seeksTime = false;
          findTimeColumn();
        }
        for (int i = 0; i < fields.length; i++) {
          row.set(fields[i], 0, CsvWriter.unguard(csv.field(columns[i])));
        }
        return true;
      } catch (FormatException e) {
        refused.accept(refusal(String.valueOf(e.getMessage())));
      }
    }
  }

  @Override
  public BadRow refusal(String cause) {
    return new BadRow(csv.line(), cause);
  }

  private boolean hasCoordinates(List<String> header) {
    Map<PositionField, Integer> named = names.choose(header);
    return named.containsKey(PositionField.LAT) && named.containsKey(PositionField.LON);
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw FieldNames.badHeader(problem, csv.header());
    }
  }
}
