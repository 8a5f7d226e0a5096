package dev.waypost.formats.zone;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/// Writes zones as GeoJSON Features that [ZoneReader] reads back to the same zones. Rings are wound
/// as RFC 7946 asks.
public final class GeoJson {
  private GeoJson() {}

  /// A generator for [#writeLine]. Closing it flushes `out` and leaves it open.
  public static JsonGenerator generator(OutputStream out) throws IOException {
    return LenientJson.generator(out);
  }

  public static void writeLine(Zone zone, int revision, JsonGenerator json) throws IOException {
    write(zone, revision, json);
    json.writeRaw('\n');
  }

  /// One zone a line, with no revisions.
  public static void writeLines(List<Zone> zones, OutputStream out) throws IOException {
    try (JsonGenerator json = generator(out)) {
      for (Zone zone : zones) {
        writeLine(zone, 0, json);
      }
    }
  }

  /// A zone on its way to a node, which is told if the id comes from the name. Its revision shows
  /// that a repeated id has been checked, and is meant.
  public static void writeLine(ZoneReader.Entry entry, JsonGenerator json) throws IOException {
    json.writeStartObject();
    if (entry.naming() != null) {
      json.writeStringField(ZoneIds.BY_SHAPE, entry.naming().byShape());
    }
    markPlainData(entry.zone(), json);
    writeMembers(entry.zone(), Math.max(1, entry.revision()), json);
    json.writeEndObject();
    json.writeRaw('\n');
  }

  /// @param revision written beside the id, where it cannot meet a user's property; 0 for none
  public static void write(Zone zone, int revision, JsonGenerator json) throws IOException {
    json.writeStartObject();
    writeMembers(zone, revision, json);
    json.writeEndObject();
  }

  /// For a revision in a history. See [LaterRules].
  public static void markPlainData(Zone zone, JsonGenerator json) throws IOException {
    for (LaterRules rules : LaterRules.plainIn(zone)) {
      json.writeBooleanField(rules.mark, true);
    }
  }

  /// The inside of the Feature, for a caller that adds members of its own.
  public static void writeMembers(Zone zone, int revision, JsonGenerator json) throws IOException {
    json.writeStringField("type", "Feature");
    json.writeStringField("id", zone.id());
    if (revision > 0) {
      json.writeNumberField("revision", revision);
    }
    json.writeFieldName("properties");
    writeProperties(zone, json);
    Shape shape = zone.shape();
    if (shape == null) {
      json.writeNullField("geometry");
      return;
    }
    Geometry geometry = shape.wound().toGeometry();
    json.writeObjectFieldStart("geometry");
    json.writeStringField("type", geometry.getGeometryType());
    json.writeFieldName("coordinates");
    StringBuilder coordinates = new StringBuilder(32 * geometry.getNumPoints());
    appendCoordinates(geometry, coordinates);
    json.writeRawValue(coordinates.toString());
    json.writeEndObject();
  }

  /// The `properties` of its Feature.
  public static String properties(Zone zone) {
    var text = new ByteArrayOutputStream();
    try (JsonGenerator json = generator(text)) {
      writeProperties(zone, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString(StandardCharsets.UTF_8);
  }

  private static void writeProperties(Zone zone, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField(ZoneField.OPERATOR.label(), zone.operator());
    Shape shape = zone.shape();
    if (shape != null && shape.radiusMeters() > 0) {
      writeNumber(ZoneField.RADIUS_M, shape.radiusMeters(), json);
    }
    ZoneRules rules = zone.rules();
    if (rules.lingerMillis() != null) {
      writeNumber(ZoneField.LINGER_S, rules.lingerMillis() / 1000.0, json);
    }
    if (rules.exitMarginMeters() != null) {
      writeNumber(ZoneField.EXIT_MARGIN_M, rules.exitMarginMeters(), json);
    }
    if (rules.crossings() != null) {
      json.writeBooleanField(ZoneField.CROSSINGS.label(), rules.crossings());
    }
    if (rules.lingerWhenSilent()) {
      json.writeBooleanField(ZoneField.LINGER_WHEN_SILENT.label(), true);
    }
    if (rules.silentAfterMillis() != null) {
      writeNumber(ZoneField.SILENT_AFTER_S, rules.silentAfterMillis() / 1000.0, json);
    }
    if (rules.speedingAboveMps() != null) {
      writeNumber(ZoneField.SPEEDING_ABOVE_MPS, rules.speedingAboveMps(), json);
    }
    if (rules.terms().openingHours() != null) {
      json.writeFieldName(ZoneField.OPENING_HOURS.label());
      json.writeRawValue(rules.terms().openingHours());
    }
    if (rules.terms().locked()) {
      json.writeBooleanField(ZoneField.LOCKED.label(), true);
    }
    if (zone.effectiveAtMillis() != null) {
      json.writeStringField(
          ZoneField.EFFECTIVE_AT.label(), TimeReader.format(zone.effectiveAtMillis()));
    }
    if (zone.effectiveUntilMillis() != null) {
      json.writeStringField(
          ZoneField.EFFECTIVE_UNTIL.label(), TimeReader.format(zone.effectiveUntilMillis()));
    }
    if (rules.onlyDevices() != null) {
      json.writeArrayFieldStart(ZoneField.ONLY_DEVICES.label());
      for (String device : rules.onlyDevices()) {
        json.writeString(device);
      }
      json.writeEndArray();
    }
    // The kept properties are a JSON object already; its members follow ours.
    String kept = zone.propertiesJson();
    if (kept.length() > 2) {
      json.writeRaw(',');
      json.writeRaw(kept.substring(1, kept.length() - 1));
    }
    json.writeEndObject();
  }

  private static void writeNumber(ZoneField field, double value, JsonGenerator json)
      throws IOException {
    json.writeFieldName(field.label());
    json.writeNumber(BigDecimal.valueOf(value).stripTrailingZeros().toPlainString());
  }

  private static void appendCoordinates(Geometry geometry, StringBuilder out) {
    if (geometry instanceof Point point) {
      appendPoint(point.getCoordinate(), out);
      return;
    }
    out.append('[');
    switch (geometry) {
      case GeometryCollection parts -> {
        for (int i = 0; i < parts.getNumGeometries(); i++) {
          appendCoordinates(parts.getGeometryN(i), out.append(i > 0 ? "," : ""));
        }
      }
      case Polygon polygon -> {
        appendCoordinates(polygon.getExteriorRing(), out);
        for (int i = 0; i < polygon.getNumInteriorRing(); i++) {
          appendCoordinates(polygon.getInteriorRingN(i), out.append(','));
        }
      }
      default -> {
        Coordinate[] points = geometry.getCoordinates();
        for (int i = 0; i < points.length; i++) {
          appendPoint(points[i], out.append(i > 0 ? "," : ""));
        }
      }
    }
    out.append(']');
  }

  private static void appendPoint(Coordinate point, StringBuilder out) {
    Numbers.appendDecimal(out.append('['), Math.round(point.x * 1e7), 7);
    Numbers.appendDecimal(out.append(','), Math.round(point.y * 1e7), 7).append(']');
  }
}
