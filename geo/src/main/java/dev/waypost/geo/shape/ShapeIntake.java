package dev.waypost.geo.shape;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.UnaryUnionNG;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/// Turns a geometry as somebody drew it into a [Shape], or says why it cannot be one. JTS does the
/// repairs, on coordinates scaled to whole units of 1e-7 degrees.
final class ShapeIntake {
  static final GeometryFactory E7 = new GeometryFactory();
  static final PrecisionModel WHOLE_UNITS = new PrecisionModel(1);

  /// Ten turns of a scrolled map. Anything farther is a projected coordinate.
  private static final double MAX_LON = 3_600;

  /// Each turn is cut out separately.
  private static final int MOST_TURNS = 3;

  /// Up to this size a ring is checked directly, several times faster than by JTS.
  private static final int SMALL_RING = 64;

  private ShapeIntake() {}

  static Shape shape(Geometry geometry, double radiusMeters, Consumer<String> warnings) {
    List<Geometry> parts = new ArrayList<>();
    addParts(geometry, parts);
    if (parts.isEmpty()) {
      throw new InvalidZoneException("the geometry has no coordinates");
    }
    int dimension = parts.getFirst().getDimension();
    long vertices = 0;
    for (Geometry part : parts) {
      if (part.getDimension() != dimension) {
        throw new InvalidZoneException(
            "the geometry mixes polygons, lines or points; make a zone of each kind");
      }
      int rings = part instanceof Polygon polygon ? 1 + polygon.getNumInteriorRing() : 0;
      vertices += part.getNumPoints() - rings;
    }
    if (vertices > Shape.MAX_VERTICES) {
      throw new InvalidZoneException(
          "it has " + vertices + " vertices, and the limit is " + Shape.MAX_VERTICES);
    }
    List<?> paths = LinearComponentExtracter.getLines(geometry);
    if (paths.stream()
        .anyMatch(path -> Antimeridian.hasDoubtfulEdge(((Geometry) path).getCoordinates()))) {
      warnings.accept(
          "an edge spans more than 180 degrees and was taken across the antimeridian; add a vertex to send it the other way");
    }
    if (dimension == 2) {
      if (!Double.isNaN(radiusMeters)) {
        warnings.accept("radius_m has no effect on a polygon and was dropped");
      }
      return ShapeEncoder.encode(Shape.Kind.AREA, 0, rings(parts, warnings));
    }
    checkRadius(radiusMeters, dimension == 0 ? "a point" : "a line");
    List<Chain> lines = new ArrayList<>();
    for (Geometry part : parts) {
      lines.addAll(Antimeridian.cutLine(scaled(part)));
    }
    return ShapeEncoder.encode(
        dimension == 0 ? Shape.Kind.CIRCLE : Shape.Kind.CORRIDOR, radiusMeters, lines);
  }

  private static void addParts(Geometry geometry, List<Geometry> parts) {
    if (geometry instanceof GeometryCollection) {
      for (int i = 0; i < geometry.getNumGeometries(); i++) {
        addParts(geometry.getGeometryN(i), parts);
      }
    } else if (!geometry.isEmpty()) {
      parts.add(geometry);
    }
  }

  private static void checkRadius(double radiusMeters, String what) {
    if (Double.isNaN(radiusMeters)) {
      throw new InvalidZoneException(what + " has no area; give it a radius_m");
    }
    if (radiusMeters <= 0 || radiusMeters > Shape.MAX_RADIUS_METERS) {
      throw new InvalidZoneException(
          "radius_m must be above 0 and at most "
              + plain(Shape.MAX_RADIUS_METERS)
              + ", not "
              + plain(radiusMeters));
    }
  }

  private static List<Chain> rings(List<Geometry> parts, Consumer<String> warnings) {
    Polygon[] polygons = new Polygon[parts.size()];
    for (int i = 0; i < polygons.length; i++) {
      polygons[i] = unwrapped((Polygon) parts.get(i));
    }
    Polygon first = polygons[0];
    if (polygons.length == 1
        && first.getNumInteriorRing() == 0
        && first.getNumPoints() <= SMALL_RING
        && Antimeridian.inRange(first)) {
      Chain ring = Chain.of(first.getExteriorRing().getCoordinates(), false);
      if (ring.isSimpleRing()) {
        return List.of(ring);
      }
    }
    Geometry all = E7.createMultiPolygon(polygons);
    if (Arrays.stream(polygons)
        .anyMatch(
            polygon -> polygon.getEnvelopeInternal().getWidth() > MOST_TURNS * Ground.TURN_E7)) {
      throw new InvalidZoneException(
          "the outline goes round the Earth more than " + MOST_TURNS + " times");
    }
    if (!Intricacy.isTooHigh(all)) {
      return chains(repaired(all, warnings));
    }
    List<Chain> given = Antimeridian.inRange(all) ? chains(all) : List.of();
    List<Chain> joined = RingSweep.union(given);
    if (joined == null || joined.isEmpty()) {
      throw new InvalidZoneException(
          "the outline crosses or touches itself or the antimeridian, and is too intricate to repair: the limit is "
              + Intricacy.MOST_PAIRS
              + " pairs of edges whose boxes overlap; are its vertices in order?");
    }
    if (joined.size() == given.size()) {
      return given;
    }
    warnings.accept("joined the parts that lie inside others");
    return joined;
  }

  private static List<Chain> chains(Geometry polygons) {
    List<Geometry> parts = new ArrayList<>();
    addParts(polygons, parts);
    List<Chain> rings = new ArrayList<>();
    for (Geometry part : parts) {
      Polygon polygon = (Polygon) part;
      rings.add(chain(polygon.getExteriorRing(), false));
      for (int i = 0; i < polygon.getNumInteriorRing(); i++) {
        rings.add(chain(polygon.getInteriorRingN(i), true));
      }
    }
    if (rings.isEmpty()) {
      throw new InvalidZoneException("the polygon has no area");
    }
    return rings;
  }

  private static Chain chain(LinearRing ring, boolean hole) {
    return Antimeridian.unambiguous(Chain.of(ring.getCoordinates(), hole));
  }

  private static Geometry repaired(Geometry polygons, Consumer<String> warnings) {
    TopologyValidationError flaw = new IsValidOp(polygons).getValidationError();
    if (flaw == null && Antimeridian.inRange(polygons)) {
      return polygons;
    }
    if (flaw != null) {
      Tangles.check(polygons);
    }
    List<Geometry> pieces = new ArrayList<>();
    for (int i = 0; i < polygons.getNumGeometries(); i++) {
      addParts(onMap((Polygon) polygons.getGeometryN(i)), pieces);
    }
    if (pieces.isEmpty()) {
      return E7.createPolygon();
    }
    if (flaw != null) {
      Coordinate at = flaw.getCoordinate();
      warnings.accept(
          "repaired the polygon, keeping every lobe: "
              + flaw.getMessage().toLowerCase(Locale.ROOT)
              + " at "
              + place(Math.rint(at.x) / 1e7, Math.rint(at.y) / 1e7));
    }
    return flaw == null ? union(pieces) : EarlierRepair.orElse(polygons, union(pieces));
  }

  /// Each ring is brought onto the map by itself, since a hole may straddle its outline's seam. A
  /// hole that misses its outline is taken for another part.
  private static Geometry onMap(Polygon polygon) {
    Geometry outline = onMap(polygon.getExteriorRing());
    PreparedGeometry prepared = PreparedGeometryFactory.prepare(outline);
    List<Geometry> holes = new ArrayList<>();
    List<Geometry> parts = new ArrayList<>();
    for (int i = 0; i < polygon.getNumInteriorRing() && !outline.isEmpty(); i++) {
      Geometry hole = onMap(polygon.getInteriorRingN(i));
      addParts(hole, prepared.intersects(hole) ? holes : parts);
    }
    addParts(
        holes.isEmpty()
            ? outline
            : areaOf(OverlayNG.overlay(outline, union(holes), OverlayNG.DIFFERENCE, WHOLE_UNITS)),
        parts);
    return E7.buildGeometry(parts);
  }

  private static Geometry onMap(LinearRing ring) {
    Geometry area = Lobes.of(ring);
    return area.isEmpty() || Antimeridian.inRange(area) ? area : union(Antimeridian.cutArea(area));
  }

  static Geometry union(List<Geometry> areas) {
    return areas.isEmpty()
        ? E7.createPolygon()
        : areaOf(UnaryUnionNG.union(areas, E7, WHOLE_UNITS));
  }

  /// Without the lines that slivers collapse to.
  private static Geometry areaOf(Geometry overlaid) {
    return E7.createMultiPolygon(
        GeometryFactory.toPolygonArray(PolygonExtracter.getPolygons(overlaid)));
  }

  private static Polygon unwrapped(Polygon polygon) {
    LinearRing shell = ring(Antimeridian.unwrapRing(scaled(polygon.getExteriorRing())));
    List<LinearRing> holes = new ArrayList<>();
    for (int i = 0; i < polygon.getNumInteriorRing(); i++) {
      if (!polygon.getInteriorRingN(i).isEmpty()) {
        Coordinate[] hole = Antimeridian.unwrapRing(scaled(polygon.getInteriorRingN(i)));
        holes.add(ring(Antimeridian.movedInto(shell.getEnvelopeInternal(), hole)));
      }
    }
    return E7.createPolygon(shell, holes.toArray(LinearRing[]::new));
  }

  private static LinearRing ring(Coordinate[] points) {
    Coordinate[] padded = Arrays.copyOf(points, Math.max(4, points.length));
    Arrays.fill(padded, points.length, padded.length, points[0]);
    return E7.createLinearRing(padded);
  }

  /// The checked coordinates in whole units, without repeats.
  private static Coordinate[] scaled(Geometry geometry) {
    Coordinate[] degrees = geometry.getCoordinates();
    Coordinate[] points = new Coordinate[degrees.length];
    for (int i = 0; i < points.length; i++) {
      double lon = degrees[i].x;
      double lat = degrees[i].y;
      points[i] = new Coordinate(Math.rint(lon * 1e7), Math.rint(lat * 1e7));
      if (!Double.isFinite(lon) || !Double.isFinite(lat)) {
        throw new InvalidZoneException(place(lon, lat) + " is not a place");
      }
      if (Math.abs(lon) > MAX_LON || Math.abs(points[i].y) > Ground.POLE_E7) {
        throw new InvalidZoneException(
            Math.abs(lon) <= 90 && Math.abs(lat) <= 180
                ? place(lon, lat) + " has a latitude beyond 90; longitude must come first"
                : place(lon, lat)
                    + " is not a longitude and latitude; convert projected coordinates to WGS 84");
      }
    }
    return CoordinateArrays.removeRepeatedPoints(points);
  }

  private static String place(double lon, double lat) {
    return "(" + plain(lon) + ", " + plain(lat) + ")";
  }

  private static String plain(double value) {
    return Math.abs(value) < 1e15
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
