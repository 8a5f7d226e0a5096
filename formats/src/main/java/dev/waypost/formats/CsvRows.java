package dev.waypost.formats;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/// Positions from CSV. The header settles, once, which column holds each field.
final class CsvRows implements PositionRows {
  private final CsvReader csv;
  private final FieldNames<PositionField> names;
  private final PositionField[] fields;
  private final int[] columns;

  CsvRows(TextInput text, PositionOptions options) throws IOException {
    csv = new CsvReader(text, PositionReader.MAX_ROW_CHARS);
    names = PositionField.NAMES.with(options.columns());
    boolean found = csv.findHeader(this::hasCoordinates);
    Map<PositionField, Integer> chosen = names.choose(csv.header());
    names.requireChosen(csv.header());
    require(
        found,
        "found no header with lat and lon columns: name them with --column lat=NAME --column lon=NAME");
    require(
        chosen.containsKey(PositionField.DEVICE) || options.device() != null,
        "found no device column: name it with --column device=NAME, or give every row one with --device ID");
    require(
        chosen.containsKey(PositionField.SEQ)
            || chosen.containsKey(PositionField.TIME)
            || chosen.containsKey(PositionField.DATE),
        "found no time or seq column: name one with --column time=NAME or --column seq=NAME");
    fields = chosen.keySet().toArray(PositionField[]::new);
    columns = chosen.values().stream().mapToInt(Integer::intValue).toArray();
  }

  @Override
  public boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException {
    while (true) {
      try {
        if (!csv.next()) {
          return false;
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
    Map<PositionField, Integer> chosen = names.choose(header);
    return chosen.containsKey(PositionField.LAT) && chosen.containsKey(PositionField.LON);
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw FieldNames.badHeader(problem, csv.header());
    }
  }
}
