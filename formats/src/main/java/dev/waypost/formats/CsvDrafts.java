package dev.waypost.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.waypost.geo.shape.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  private final Map<ZoneField, Integer> columns;
  private final WKTReader wkt = new WKTReader(Geometries.FACTORY);

  CsvDrafts(TextInput text, FieldNames<ZoneField> names) throws IOException {
    csv = new CsvReader(text, ZoneDraft.MAX_SHAPE_CHARS);
    boolean found = csv.findHeader(header -> hasShape(names.choose(header)));
    names.requireChosen(csv.header());
    if (!found) {
      throw FieldNames.badHeader(
          "this is not GeoJSON or KML, and as CSV it has no header with a WKT column or with lat and lon:"
              + " name them with --property geometry=NAME, or --property lat=NAME --property lon=NAME",
          csv.header());
    }
    columns = names.choose(csv.header());
    wkt.setFixStructure(true);
  }

  private static boolean hasShape(Map<ZoneField, Integer> columns) {
    return columns.containsKey(ZoneField.GEOMETRY)
        || (columns.containsKey(ZoneField.LAT) && columns.containsKey(ZoneField.LON));
  }

  @Override
  public @Nullable ZoneDraft next() throws IOException {
    ZoneDraft draft = null;
    try {
      if (!csv.next()) {
        return null;
      }
      draft = new ZoneDraft(csv.line());
      draft.dotMayGroup = csv.isSemicolonSeparated();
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
    return csv.field(columns.getOrDefault(field, Integer.MAX_VALUE));
  }

  private @Nullable Geometry centre() {
    if (value(ZoneField.LAT).isEmpty() || value(ZoneField.LON).isEmpty()) {
      return null;
    }
    double lat = Numbers.degreesE7(value(ZoneField.LAT), "lat", "NS") / 1e7;
    double lon = Numbers.degreesE7(value(ZoneField.LON), "lon", "EW") / 1e7;
    return Geometries.FACTORY.createPoint(Geometries.point(lon, lat));
  }

  private Geometry shape(String text) throws IOException {
    try {
      if (text.startsWith("{")) {
        try (JsonParser json = Json.FACTORY.createParser(text)) {
          json.nextToken();
          return new GeoJsonGeometry().read(json).build();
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
      throw new FormatException(Json.cause(e));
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
    }
  }
}
