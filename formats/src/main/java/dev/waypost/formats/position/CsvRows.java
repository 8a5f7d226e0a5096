package dev.waypost.formats.position;

import static java.util.Objects.requireNonNull;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.CsvReader;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.HeaderRule;
import dev.waypost.formats.text.Hemispheres;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.SpelledTime;
import dev.waypost.model.Ids;
import dev.waypost.model.MalformedException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Positions from CSV. A header settles which column holds each field, for the rows below it.
final class CsvRows implements PositionRows {
  private static final Pattern TOTAL =
      Pattern.compile("(?iu)(grand |sub)?(totals?|totale|sum|summe|somme|suma|gesamt|average):?");
  private static final Pattern UNIT = Pattern.compile("(?iu)\\D*(deg|grad|°|lat|lon|wgs).*");

  private final CsvReader csv;
  private final FieldNames<PositionField> names;
  private final PositionOptions options;
  private final Set<String> givenHints = new HashSet<>();
  private List<String> header = List.of();
  private Map<PositionField, Integer> chosen = Map.of();
  private PositionField[] fields = {};
  private int[] columns = {};
  private boolean exported;
  private boolean seeksTime;
  private boolean seeksHemispheres;
  private @Nullable String foundTimeColumn;

  /// @param row the one that will be passed to [#next]
  CsvRows(TextInput text, PositionOptions options, PositionBuilder row) throws IOException {
    this.options = options;
    names = options.names();
    csv =
        new CsvReader(
            text,
            PositionReader.MAX_ROW_CHARS,
            new HeaderRule<>(
                names,
                CsvRows::hasCoordinates,
                CsvRows::canReplace,
                PositionField.OPERATOR,
                List.of(PositionField.DEVICE)));
    csv.findHeader();
    followHeader(row);
  }

  private void followHeader(PositionBuilder row) {
    header = csv.header();
    chosen = names.choose(header);
    names.requireChosen(header);
    require(
        hasCoordinates(chosen.keySet()),
        "found no header with lat and lon columns: name them with --column lat=NAME --column lon=NAME");
    require(
        chosen.containsKey(PositionField.DEVICE) || options.device() != null,
        "found no device column: name it with --column device=NAME, or give every row one with --device ID");
    boolean timed =
        chosen.containsKey(PositionField.TIME) || chosen.containsKey(PositionField.DATE);
    require(
        timed || chosen.containsKey(PositionField.SEQ),
        "found no time or seq column: name one with --column time=NAME or --column seq=NAME");
    seeksTime = !timed && options.isFile() && !options.columns().containsKey(PositionField.TIME);
    seeksHemispheres =
        Stream.of(PositionField.LAT_REF, PositionField.LON_REF)
            .noneMatch(side -> chosen.containsKey(side) || options.columns().containsKey(side));
    if (chosen.containsKey(PositionField.OPERATOR)) {
      row.setOperatorColumn(csv.header().get(chosen.get(PositionField.OPERATOR)));
    }
    exported = PositionCsvWriter.isOwn(header);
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

  boolean hasClusterTimes() {
    return exported && chosen.containsKey(PositionField.CLUSTER_TIME);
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
      var _ = SpelledTime.millis(value, "time", options.times());
      return true;
    } catch (FormatException _) {
      return false;
    }
  }

  @Override
  public boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException {
    if (!nextRecord(refused)) {
      return false;
    }
    if (!header.equals(csv.header())) {
      followHeader(row);
    }
    if (seeksTime) {
      seeksTime = false;
      findTimeColumn();
    }
    if (seeksHemispheres) {
      findHemispheres();
    }
    row.setExactId(exported && csv.isQuoted(chosen.getOrDefault(PositionField.DEVICE, 0)));
    for (int i = 0; i < fields.length; i++) {
      boolean verbatim = exported || (options.exactIds() && fields[i] == PositionField.DEVICE);
      Slice value = verbatim ? csv.verbatimField(columns[i]) : csv.field(columns[i]);
      row.set(fields[i], 0, CsvWriter.unguard(value));
    }
    return true;
  }

  private boolean nextRecord(Consumer<BadRow> refused) throws IOException {
    while (true) {
      try {
        if (!csv.next()) {
          return false;
        }
        if (!csv.mayBeComment() || namesDevice()) {
          return true;
        }
        refused.accept(new BadRow(csv.line(), CsvReader.COMMENT_OR_ROW));
      } catch (FormatException e) {
        refused.accept(new BadRow(csv.line(), String.valueOf(e.getMessage())));
      }
    }
  }

  /// A program comments out no rows. In a file, it takes a device that is known under that id.
  private boolean namesDevice() {
    BiPredicate<String, String> hasDevice = options.hasDevice();
    if (hasDevice == null || options.exactIds()) {
      return true;
    }
    Integer column = names.choose(csv.header()).get(PositionField.OPERATOR);
    String named = column == null || options.onlyThatOperator() ? "" : csv.field(column).toString();
    String operator = named.isEmpty() ? options.operator() : named;
    String device = csv.field(0).toString();
    return isId(operator) && isId(device) && hasDevice.test(operator, device);
  }

  private static boolean isId(String text) {
    try {
      Ids.encode("id", text);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  /// The first row that has a place shows whether its letters have columns with no usual name.
  private void findHemispheres() {
    int lat = requireNonNull(chosen.get(PositionField.LAT));
    int lon = requireNonNull(chosen.get(PositionField.LON));
    seeksHemispheres = csv.field(lat + 1).isEmpty();
    if (Hemispheres.follow(csv, lat, lon)) {
      chosen.put(PositionField.LAT_REF, lat + 1);
      chosen.put(PositionField.LON_REF, lon + 1);
      useChosen();
    }
  }

  @Override
  public BadRow refusal(String cause) {
    String hint = options.isFile() ? hint() : "";
    return new BadRow(csv.line(), givenHints.add(hint) ? cause + hint : cause);
  }

  /// What the row that was refused seems to be. Each hint is given once, since a file may have many
  /// such rows.
  private String hint() {
    if (IntStream.range(0, header.size()).anyMatch(i -> TOTAL.matcher(csv.field(i)).matches())) {
      return ". This looks like a row of totals: delete it";
    }
    List<String> place =
        Stream.of(PositionField.LAT, PositionField.LON)
            .map(field -> csv.field(requireNonNull(chosen.get(field))).toString())
            .toList();
    if (place.stream().allMatch(String::isEmpty)) {
      return ". Its place is left empty: if the receiver had no fix, write false in a column named valid";
    }
    if (place.contains("")) {
      return ". Only one of its lat and lon is filled in";
    }
    return place.stream().allMatch(text -> UNIT.matcher(text).matches())
        ? ". This looks like a row of units or labels: delete it"
        : "";
  }

  private static boolean hasCoordinates(Set<PositionField> named) {
    return named.contains(PositionField.LAT) && named.contains(PositionField.LON);
  }

  private static boolean canReplace(Set<PositionField> own, Set<PositionField> above) {
    return Stream.of(PositionField.OPERATOR, PositionField.DEVICE)
            .filter(above::contains)
            .allMatch(own::contains)
        && Stream.of(PositionField.SEQ, PositionField.TIME, PositionField.DATE)
            .anyMatch(own::contains);
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw FieldNames.badHeader(problem, csv.header());
    }
  }
}
