package dev.waypost.comparisons;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/** A Polygon or MultiPolygon feature. {@code number} is its place in the file, from 0. */
record PeerZone(int number, String id, String operator, Geometry shape) {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  static List<PeerZone> read(Path dir) throws IOException {
    ObjectMapper json = new ObjectMapper();
    List<PeerZone> zones = new ArrayList<>();
    try (BufferedReader in = Files.newBufferedReader(dir.resolve("zones.ndjson"))) {
      for (String line; (line = in.readLine()) != null; ) {
        if (line.isBlank()) continue;
        JsonNode feature = json.readTree(line);
        zones.add(
            new PeerZone(
                zones.size(),
                feature.required("id").asText(),
                feature.requiredAt("/properties/operator").asText().intern(),
                shape(feature.required("geometry"))));
      }
    }
    return zones;
  }

  private static Geometry shape(JsonNode geometry) {
    JsonNode coordinates = geometry.required("coordinates");
    String type = geometry.required("type").asText();
    return switch (type) {
      case "Polygon" -> polygon(coordinates);
      case "MultiPolygon" ->
          FACTORY.createMultiPolygon(
              coordinates.valueStream().map(PeerZone::polygon).toArray(Polygon[]::new));
      default -> throw new IllegalArgumentException("not a polygon: " + type);
    };
  }

  private static Polygon polygon(JsonNode rings) {
    return FACTORY.createPolygon(
        ring(rings.get(0)),
        rings.valueStream().skip(1).map(PeerZone::ring).toArray(LinearRing[]::new));
  }

  private static LinearRing ring(JsonNode points) {
    return FACTORY.createLinearRing(
        points
            .valueStream()
            .map(p -> new Coordinate(p.get(0).asDouble(), p.get(1).asDouble()))
            .toArray(Coordinate[]::new));
  }
}
