package dev.waypost.formats.zone;

import static dev.waypost.formats.FormatException.quote;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Numbers;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Ids;
import dev.waypost.model.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;

/// Reads zones from GeoJSON, KML, KMZ or CSV, gzipped or not. The content decides the format.
///
/// A bad zone throws [FormatException] with its line, its name and the cause. Warnings, such as for
/// a repaired ring, come in file order on the calling thread.
public final class ZoneReader implements Closeable {
  private static final int BATCH_POINTS = 200_000;
  private static final int BATCH_ZONES = 8192;

  /// Properties of this size can take the memory of a point.
  private static final int CHARS_PER_POINT = 4;

  private static final int MAX_FAULTS_LISTED = 5;

  /// A zone, and what an export says of it.
  ///
  /// @param revision 0 if the file does not say
  /// @param editedAtMillis when it was saved, in an export of history
  /// @param pending whether it stood in another Feature's `pending`
  /// @param naming null unless its id was made of its name
  public record Entry(
      Zone zone,
      int revision,
      @Nullable Long editedAtMillis,
      boolean pending,
      @Nullable Naming naming) {}

  /// The ids that a name can give: itself to the first zone that has it, and `byShape` to others.
  public record Naming(String name, String byShape) {}

  private final TextInput text;
  private final ZoneOptions options;
  private final Consumer<String> warnings;
  private final FieldNames<ZoneField> names;
  private final MisspeltRules misspelt;
  private final ZoneDraft.Source source;
  private final ZoneIds ids = new ZoneIds();
  private final KeptEnds ends = new KeptEnds();

  private ZoneReader(TextInput text, ZoneOptions options, Consumer<String> warnings)
      throws IOException {
    this.text = text;
    this.options = options;
    this.warnings = warnings;
    names = ZoneField.NAMES.with(options.properties());
    misspelt = new MisspeltRules(names);
    int first = text.skipBlanks();
    if (first == '<') {
      source = new KmlDrafts(text, warnings);
    } else if (first == TextInput.END || first == '\u001e' || LenientJson.isAhead(text)) {
      source = new GeoJsonDrafts(text);
    } else {
      source = new CsvDrafts(text, names);
    }
  }

  public static ZoneReader open(InputStream in, ZoneOptions options, Consumer<String> warnings)
      throws IOException {
    TextInput text = TextInput.open(in);
    try {
      return new ZoneReader(text, options, warnings);
    } catch (IOException | RuntimeException e) {
      text.close();
      throw e;
    }
  }

  public static List<Zone> readAll(InputStream in, ZoneOptions options, Consumer<String> warnings)
      throws IOException {
    try (ZoneReader reader = open(in, options, warnings)) {
      List<Zone> zones = new ArrayList<>();
      for (List<Zone> batch = reader.nextBatch(); !batch.isEmpty(); batch = reader.nextBatch()) {
        zones.addAll(batch);
      }
      return zones;
    }
  }

  /// The next few thousand zones, in file order; empty at the end. Checking shapes is most of the
  /// work, and is spread over the common pool.
  public List<Zone> nextBatch() throws IOException {
    return nextEntries().stream().map(Entry::zone).toList();
  }

  /// As [#nextBatch].
  public List<Entry> nextEntries() throws IOException {
    List<Entry> zones = new ArrayList<>();
    while (zones.isEmpty()) {
      List<Reading> batch = readDrafts();
      if (batch.isEmpty()) {
        break;
      }
      batch.parallelStream().forEach(Reading::build);
      List<String> faults = new ArrayList<>();
      for (Reading reading : batch) {
        if (reading.entry != null) {
          zones.add(ends.carryOver(reading.entry));
          reading.notes.forEach(note -> warnings.accept(reading.describe(note)));
        } else if (reading.draft.attached) {
          warnings.accept(
              reading.describe(reading.draft.fault + " (in an inner KMZ, and skipped)"));
        } else {
          faults.add(reading.describe(Objects.toString(reading.draft.fault)));
        }
      }
      report(faults);
    }
    return zones;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private List<Reading> readDrafts() throws IOException {
    List<Reading> batch = new ArrayList<>();
    int points = 0;
    while (points < BATCH_POINTS && batch.size() < BATCH_ZONES) {
      ZoneDraft draft = source.next();
      if (draft == null) {
        break;
      }
      points += draft.geometry == null ? 0 : draft.geometry.getNumPoints();
      points += draft.propertyChars / CHARS_PER_POINT;
      batch.add(new Reading(draft));
    }
    return batch;
  }

  private void report(List<String> faults) {
    if (options.skipInvalid()) {
      faults.forEach(fault -> warnings.accept(fault + " (skipped)"));
    } else if (!faults.isEmpty()) {
      int listed = Math.min(faults.size(), MAX_FAULTS_LISTED);
      String more =
          listed < faults.size() ? "\nand at least " + (faults.size() - listed) + " more" : "";
      throw new FormatException(
          String.join("\n", faults.subList(0, listed))
              + more
              + (options.id() == null
                  ? "; --skip-invalid leaves bad zones out and uses the rest"
                  : ""));
    }
  }

  /// A draft on its way to a zone. Ids depend on file order, so construction is sequential;
  /// [#build] may run on any thread.
  private final class Reading {
    final ZoneDraft draft;
    final ZoneProperties properties;
    final String operator;
    final List<String> notes = new ArrayList<>();
    final @Nullable String id;
    @Nullable Naming naming;
    @Nullable Entry entry;

    Reading(ZoneDraft draft) {
      this.draft = draft;
      properties = new ZoneProperties(draft, names, options);
      draft
          .properties
          .fieldNames()
          .forEachRemaining(
              name -> misspelt.check(name, rule -> properties.text(rule) != null, notes::add));
      // An export has each id as it is stored.
      ZoneSpelling spelling =
          draft.revision > 0 && options.spelling().equals(ZoneSpelling.USUAL)
              ? ZoneSpelling.AS_GIVEN
              : options.spelling();
      String named = properties.text(ZoneField.OPERATOR);
      operator =
          named == null || named.equals(options.operator())
              ? options.operator()
              : spelling.operator(named);
      String found = options.id() != null ? null : findId();
      id = found == null ? options.id() : spelling.id(operator, found);
      if (naming != null) {
        naming =
            new Naming(spelling.id(operator, naming.name), spelling.id(operator, naming.byShape));
      }
    }

    private @Nullable String findId() {
      String own = draft.id == null || draft.id.isBlank() ? null : draft.id;
      String property = properties.text(ZoneField.ID);
      if (property != null && (own == null || options.properties().containsKey(ZoneField.ID))) {
        // Tables often have an "id" column that nobody filled in properly.
        if (!ids.claim(operator, property)
            && properties.text(ZoneField.EFFECTIVE_AT) == null
            && !draft.deletes) {
          notes.add(
              "it replaces an earlier zone with this id; --property id=NAME takes ids from elsewhere");
        }
        return property;
      }
      if (own != null && !options.properties().containsKey(ZoneField.ID)) {
        claimOwn(own);
        naming = ZoneIds.naming(draft.idByShape);
        return own;
      }
      Geometry geometry = draft.geometry;
      if (geometry == null) {
        return null;
      }
      naming = ZoneIds.naming(properties.text(ZoneField.NAME), geometry);
      return ids.assign(operator, naming, geometry);
    }

    /// Layers that were merged into one file often each number their zones from the start. A state
    /// that has a date or a revision, or deletes, is plainly meant to follow the earlier one.
    private void claimOwn(String own) {
      boolean repeated = !ids.claim(operator, own);
      boolean another =
          ids.claimPlace(operator, own, properties.text(ZoneField.NAME), draft.geometry);
      boolean follows =
          draft.revision > 0
              || draft.deletes
              || draft.pending
              || properties.text(ZoneField.EFFECTIVE_AT) != null;
      if (repeated && another && !follows && draft.fault == null) {
        draft.fault =
            "an earlier zone of another name and shape has this id: give each its own, or take ids from elsewhere with --property id=NAME";
      }
    }

    void build() {
      try {
        entry =
            draft.fault == null
                ? new Entry(toZone(), draft.revision, editedAtMillis(), draft.pending, naming)
                : null;
      } catch (MalformedException | IllegalArgumentException e) {
        draft.fault = e.getMessage();
      }
    }

    /// Other programs may use the name too.
    private @Nullable Long editedAtMillis() {
      return draft.isFromHistory()
          ? options.times().millis(Objects.requireNonNull(draft.editedAt), "edited_at")
          : null;
    }

    private Zone toZone() {
      if (id == null || (draft.geometry == null && !draft.deletes)) {
        throw new FormatException(
            draft.deletes
                ? "a null geometry deletes a zone, and needs its id"
                : "it has no geometry");
      }
      if (options.onlyThatOperator() && !operator.equals(options.operator())) {
        throw new FormatException(
            "its operator "
                + quote(operator)
                + " is not the one acted for, "
                + quote(options.operator())
                + ": remove that property, or give --property operator=");
      }
      Ids.encode("operator", FormatException.requireDecoded(operator, "operator"));
      Ids.encode("id", FormatException.requireDecoded(id, "id"));
      Numbers.requireAllDigits(id, "id");
      Shape shape = draft.geometry == null ? null : shape(draft.geometry);
      Long untilMillis = properties.millis(ZoneField.EFFECTIVE_UNTIL);
      return new Zone(
          operator,
          id,
          shape,
          rules(),
          properties.millis(ZoneField.EFFECTIVE_AT),
          FormatException.requireDecoded(properties.keptJson(), "a property in"),
          untilMillis);
    }

    /// An export has each device as it is stored.
    private ZoneRules rules() {
      boolean exact =
          draft.revision > 0
              || (source instanceof GeoJsonDrafts && options.spelling().takesJsonAsExact());
      return exact && !properties.devicesAreTyped()
          ? properties.rules()
          : TypedDevices.spelled(properties.rules(), notes::add);
    }

    private Shape shape(Geometry geometry) {
      boolean isArea = geometry.getDimension() == 2;
      double radiusMeters = properties.radiusMeters(isArea);
      if (!isArea && Double.isNaN(radiusMeters)) {
        throw new FormatException(
            "a "
                + geometry.getGeometryType()
                + " has no area: give it radius_m, or give --radius METRES for all that lack one");
      }
      return Shape.of(geometry, radiusMeters, notes::add);
    }

    String describe(String cause) {
      String name = id != null ? id : properties.text(ZoneField.NAME);
      return "line "
          + draft.line
          + ": "
          + (name == null ? "" : "zone " + quote(name) + ": ")
          + cause;
    }
  }
}
