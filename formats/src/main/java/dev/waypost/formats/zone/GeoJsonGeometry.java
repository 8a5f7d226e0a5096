package dev.waypost.formats.zone;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.formats.FormatException;
import dev.waypost.geo.shape.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/// Collects the members of a GeoJSON geometry, which come in any order. Reading never stops at a
/// fault, so the parser ends up in the right place; [#build] reports it.
final class GeoJsonGeometry {
  /// Points, and arrays of them, past this are counted and not kept. It leaves room for rings'
  /// repeated ends.
  static final int MAX_KEPT = 2 * Shape.MAX_VERTICES;

  /// WGS 84, and the ETRS89, NAD83 and GDA degrees that are within two metres of it.
  private static final Pattern DEGREES =
      Pattern.compile("(?i)^WGS[ _-]?(19)?84$|CRS:?84|\\b(4326|4979|4258|4269|4283|7844)\\b");

  private final GeoJsonGeometry outermost;
  private final List<GeoJsonGeometry> parts = new ArrayList<>();
  private String type = "";

  /// A [Coordinate], or lists of them nested to any depth.
  private @Nullable Object coordinates;

  private @Nullable FormatException wrongCrs;
  private long points;
  private long groups;

  GeoJsonGeometry() {
    outermost = this;
  }

  private GeoJsonGeometry(GeoJsonGeometry outermost) {
    this.outermost = outermost;
  }

  /// Reads the object that the parser stands at the start of.
  GeoJsonGeometry read(JsonParser json) throws IOException {
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      readMember(name, json);
    }
    return this;
  }

  /// Reads the value that the parser stands on, or passes over it if it is none of a geometry's.
  void readMember(String name, JsonParser json) throws IOException {
    boolean array = json.currentToken() == JsonToken.START_ARRAY;
    if (name.equals("type") && json.currentToken() == JsonToken.VALUE_STRING) {
      type = json.getText();
    } else if (name.equals("coordinates") && array) {
      coordinates = readArray(json);
    } else if (name.equals("crs") && json.currentToken() == JsonToken.START_OBJECT) {
      JsonNode crs = new BoundedTree(json).read();
      try {
        requireDegrees(crs);
      } catch (FormatException e) {
        outermost.wrongCrs = e;
      }
    } else if (name.equals("geometries") && array) {
      while (json.nextToken() != JsonToken.END_ARRAY) {
        if (json.currentToken() == JsonToken.START_OBJECT && ++outermost.groups <= MAX_KEPT) {
          parts.add(new GeoJsonGeometry(outermost).read(json));
        } else {
          outermost.groups = MAX_KEPT + 1;
          json.skipChildren();
        }
      }
    } else {
      json.skipChildren();
    }
  }

  String type() {
    return type;
  }

  boolean hasContent() {
    return coordinates != null || !parts.isEmpty();
  }

  static void requireDegrees(JsonNode crs) {
    JsonNode properties = crs.path("properties");
    String system = properties.path("name").asText(properties.path("code").asText());
    if (!system.isEmpty() && !DEGREES.matcher(system).find()) {
      throw new FormatException(
          "the coordinates are in "
              + FormatException.quote(system)
              + ", not WGS 84 degrees: convert them, for example with ogr2ogr -t_srs EPSG:4326");
    }
  }

  Geometry build() {
    if (wrongCrs != null) {
      throw wrongCrs;
    }
    if (points > MAX_KEPT) {
      throw ZoneDraft.tooManyVertices(points);
    }
    if (groups > MAX_KEPT) {
      throw misshapen();
    }
    return switch (type.toLowerCase(Locale.ROOT)) {
      case "point" -> Geometries.FACTORY.createPoint(point(coordinates));
      case "linestring" -> Geometries.line(each(coordinates, this::point));
      case "polygon" -> polygon(coordinates);
      case "multipoint" ->
          Geometries.combine(each(coordinates, p -> Geometries.FACTORY.createPoint(point(p))));
      case "multilinestring" ->
          Geometries.combine(each(coordinates, l -> Geometries.line(each(l, this::point))));
      case "multipolygon" -> Geometries.combine(each(coordinates, this::polygon));
      case "geometrycollection" ->
          Geometries.combine(parts.stream().map(GeoJsonGeometry::build).toList());
      default ->
          throw new FormatException(
              "geometry type "
                  + FormatException.quote(type)
                  + " is not Polygon, MultiPolygon, Point or LineString");
    };
  }

  private Object readArray(JsonParser json) throws IOException {
    JsonToken token = json.nextToken();
    if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
      return readPoint(json);
    }
    List<Object> items = new ArrayList<>();
    for (; token != JsonToken.END_ARRAY; token = json.nextToken()) {
      Object item =
          token == JsonToken.START_ARRAY ? readArray(json) : json.skipChildren().currentToken();
      if (item instanceof Coordinate
          ? outermost.points <= MAX_KEPT
          : ++outermost.groups <= MAX_KEPT) {
        items.add(item);
      }
    }
    return items;
  }

  /// Anything but a number gives NaN, which [#point] refuses. Altitudes are passed over.
  private Coordinate readPoint(JsonParser json) throws IOException {
    outermost.points++;
    Coordinate point = new Coordinate(Double.NaN, Double.NaN);
    for (int axis = 0; json.currentToken() != JsonToken.END_ARRAY; axis++) {
      if (axis < 2) {
        JsonToken token = json.currentToken();
        boolean numeric = token.isNumeric() || token == JsonToken.VALUE_STRING;
        point.setOrdinate(axis, numeric ? json.getValueAsDouble(Double.NaN) : Double.NaN);
      }
      json.skipChildren().nextToken();
    }
    return point;
  }

  private Polygon polygon(@Nullable Object rings) {
    return Geometries.polygon(each(rings, ring -> Geometries.ring(each(ring, this::point))));
  }

  private Coordinate point(@Nullable Object item) {
    if (item instanceof Coordinate point) {
      return Geometries.point(point.x, point.y);
    }
    throw misshapen();
  }

  private <T> List<T> each(@Nullable Object items, Function<Object, T> convert) {
    if (!(items instanceof List<?> list)) {
      throw misshapen();
    }
    List<T> converted = new ArrayList<>(list.size());
    for (Object item : list) {
      converted.add(convert.apply(item));
    }
    return converted;
  }

  private FormatException misshapen() {
    return new FormatException(
        "its coordinates are not nested as a " + type + "'s should be: check the brackets");
  }
}
