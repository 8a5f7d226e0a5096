package dev.waypost.formats.zone;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.position.PositionField;
import dev.waypost.formats.text.CsvReader;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.HeaderRule;
import dev.waypost.formats.text.Hemispheres;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import dev.waypost.geo.shape.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;

/// Zones from CSV, one a row: a shape as WKT or GeoJSON, or a centre. Other columns become
/// properties, as text.
final class CsvDrafts implements ZoneDraft.Source {

  /// Deeper than any real shape, and shallow enough for the WKT parser's recursion.
  private static final int MAX_NESTING = 16;

  private static final Pattern WGS84_PREFIX = Pattern.compile("(?i)^SRID=4326;");

  private final CsvReader csv;
  private final FieldNames<ZoneField> names;
  private List<String> header = List.of();
  private Map<ZoneField, Integer> columns = Map.of();
  private Map<PositionField, Integer> sides = Map.of();
  private final WKTReader wkt = new WKTReader(Geometries.FACTORY);

  CsvDrafts(TextInput text, FieldNames<ZoneField> names) throws IOException {
    csv =
        new CsvReader(
            text,
            ZoneDraft.MAX_SHAPE_CHARS,
            new HeaderRule<>(
                names,
                CsvDrafts::hasShape,
                CsvDrafts::canReplace,
                ZoneField.OPERATOR,
                List.of(ZoneField.ID, ZoneField.NAME)));
    this.names = names;
    boolean found = csv.findHeader();
    names.requireChosen(csv.header());
    if (!found) {
      throw FieldNames.badHeader(
          "this is not GeoJSON or KML, and as CSV it has no header with a WKT column or with lat and lon:"
              + " name them with --property geometry=NAME, or --property lat=NAME --property lon=NAME",
          csv.header());
    }
    wkt.setFixStructure(true);
  }

  private static boolean hasShape(Set<ZoneField> named) {
    return named.contains(ZoneField.GEOMETRY)
        || (named.contains(ZoneField.LAT) && named.contains(ZoneField.LON));
  }

  /// Every column's name goes into the zones. A line that is taken for labels gets the file
  /// refused, which is the safer mistake.
  private static boolean canReplace(Set<ZoneField> own, Set<ZoneField> above) {
    return own.size() > above.size() && own.containsAll(above);
  }

  @Override
  public @Nullable ZoneDraft next() throws IOException {
    ZoneDraft draft = null;
    try {
      if (!nextRow()) {
        return null;
      }
      if (!header.equals(csv.header())) {
        header = csv.header();
        columns = names.choose(header);
        sides = PositionField.NAMES.with(Map.of()).choose(header);
      }
      draft = new ZoneDraft(csv.line());
      draft.dotMayGroup =
          csv.isSemicolonSeparated()
              || Numbers.hasDecimalComma(value(ZoneField.LAT))
              || Numbers.hasDecimalComma(value(ZoneField.LON));
      readProperties(draft);
      draft.geometry =
          value(ZoneField.GEOMETRY).isEmpty()
              ? centre()
              : shape(value(ZoneField.GEOMETRY).toString());
    } catch (FormatException e) {
      draft = draft != null ? draft : new ZoneDraft(csv.line());
      draft.fault =
          String.valueOf(e.getMessage())
              .replaceFirst(
                  "^the row is longer than .*",
                  "$0: a zone may have "
                      + Shape.MAX_VERTICES
                      + " vertices, and 1.8 MB with its properties");
    }
    return draft;
  }

  private boolean nextRow() throws IOException {
    boolean found = csv.next();
    if (found && csv.mayBeComment()) {
      throw new FormatException(CsvReader.COMMENT_OR_ROW);
    }
    return found;
  }

  private void readProperties(ZoneDraft draft) {
    List<Integer> shapeColumns = new ArrayList<>();
    for (ZoneField field : List.of(ZoneField.GEOMETRY, ZoneField.LAT, ZoneField.LON)) {
      shapeColumns.add(columns.getOrDefault(field, -1));
    }
    for (int column = 0; column < csv.header().size(); column++) {
      String name = csv.header().get(column);
      Slice value = CsvWriter.unguard(csv.field(column));
      if (!name.isEmpty()
          && !value.isEmpty()
          && !shapeColumns.contains(column)
          && !draft.properties.has(name)) {
        draft.put(name, value.toString());
      }
    }
  }

  private Slice value(ZoneField field) {
    return csv.field(column(field));
  }

  private int column(ZoneField field) {
    return columns.getOrDefault(field, Integer.MAX_VALUE);
  }

  private @Nullable Geometry centre() {
    if (value(ZoneField.LAT).isEmpty() || value(ZoneField.LON).isEmpty()) {
      return null;
    }
    boolean lettered = Hemispheres.follow(csv, column(ZoneField.LAT), column(ZoneField.LON));
    double lat = degrees(ZoneField.LAT, PositionField.LAT_REF, "NS", lettered);
    double lon = degrees(ZoneField.LON, PositionField.LON_REF, "EW", lettered);
    return Geometries.FACTORY.createPoint(Geometries.point(lon, lat));
  }

  /// @param lettered whether its hemisphere is in the next column, unless another is named so
  private double degrees(
      ZoneField field, PositionField side, String hemispheres, boolean lettered) {
    long e7 = Numbers.degreesE7(value(field), field.label(), hemispheres);
    int sideColumn = sides.getOrDefault(side, lettered ? column(field) + 1 : Integer.MAX_VALUE);
    return Hemispheres.signed(e7, field.label(), csv.field(sideColumn), hemispheres) / 1e7;
  }

  private Geometry shape(String text) throws IOException {
    try {
      if (text.startsWith("{")) {
        try (JsonParser json = LenientJson.FACTORY.createParser(text)) {
          json.nextToken();
          Geometry geometry = new GeoJsonGeometry().read(json).build();
          requireEnd(text, (int) json.currentLocation().getCharOffset());
          return geometry;
        }
      }
      requireBounded(text);
      Geometry read = wkt.read(WGS84_PREFIX.matcher(text).replaceFirst(""));
      List<Geometry> parts = new ArrayList<>();
      for (int i = 0; i < read.getNumGeometries() && !read.isEmpty(); i++) {
        parts.add(read.getGeometryN(i));
      }
      return Geometries.combine(parts);
    } catch (JsonProcessingException e) {
      throw new FormatException(LenientJson.cause(e));
    } catch (ParseException | IllegalArgumentException e) {
      throw new FormatException(
          FormatException.quote(text)
              + " is not WKT in WGS 84: "
              + FormatException.quote(String.valueOf(e.getMessage())));
    }
  }

  private static void requireBounded(String text) {
    long vertices = 1 + text.chars().filter(c -> c == ',').count();
    if (vertices > GeoJsonGeometry.MAX_KEPT) {
      throw ZoneDraft.tooManyVertices(vertices);
    }
    int depth = 0;
    for (int i = 0; i < text.length(); i++) {
      depth += text.charAt(i) == '(' ? 1 : text.charAt(i) == ')' ? -1 : 0;
      if (depth > MAX_NESTING) {
        throw new FormatException("its WKT is nested more than " + MAX_NESTING + " deep");
      }
      if (depth == 0 && text.charAt(i) == ')') {
        requireEnd(text, i + 1);
      }
    }
  }

  /// The parsers stop after one whole geometry.
  private static void requireEnd(String text, int end) {
    String rest = text.substring(end).strip();
    if (!rest.isEmpty() && !rest.equals(";")) {
      throw new FormatException(
          FormatException.quote(rest)
              + " follows its shape: check the brackets, or join several shapes in a MULTIPOLYGON");
    }
  }
}
