package dev.waypost.formats;

import static dev.waypost.formats.FormatException.quote;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/// Positions from CSV. The header settles, once, which column holds each field.
final class CsvRows implements PositionRows {
  private final CsvReader csv;
  private final PositionNames names;
  private final PositionField[] fields;
  private final int[] columns;

  CsvRows(TextInput text, PositionOptions options) throws IOException {
    csv = new CsvReader(text, PositionReader.MAX_ROW_CHARS);
    names = new PositionNames(options.columns());
    boolean found = csv.findHeader(this::hasCoordinates);
    Map<PositionField, Integer> chosen = choose(csv.header());
    options
        .columns()
        .forEach(
            (field, name) ->
                require(
                    name.isEmpty() || chosen.containsKey(field),
                    "no column is named " + quote(name)));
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
    Map<PositionField, Integer> chosen = choose(header);
    return chosen.containsKey(PositionField.LAT) && chosen.containsKey(PositionField.LON);
  }

  /// The best-named column for each field, and of equals the first.
  private Map<PositionField, Integer> choose(List<String> header) {
    Map<PositionField, Integer> chosen = new EnumMap<>(PositionField.class);
    Map<PositionField, Integer> ranks = new EnumMap<>(PositionField.class);
    for (int column = 0; column < header.size(); column++) {
      PositionNames.Match match = names.find(header.get(column));
      if (match != null && match.rank() < ranks.getOrDefault(match.field(), Integer.MAX_VALUE)) {
        ranks.put(match.field(), match.rank());
        chosen.put(match.field(), column);
      }
    }
    return chosen;
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new FormatException(problem + ". The columns are " + Names.list(csv.header()));
    }
  }
}
