package dev.waypost.geo.shape;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;

/// The ground that a zone covers: valid, rounded to 1e-7 degrees, cut at the antimeridian, and held
/// in the form that [ShapeCursor] reads. Immutable. Equal shapes have equal bytes.
public final class Shape {
  public static final int MAX_VERTICES = 100_000;
  public static final double MAX_RADIUS_METERS = 2_000_000;

  public enum Kind {
    /// Polygons, with holes.
    AREA,
    /// Everything within a radius of one or more points.
    CIRCLE,
    /// Everything within a radius of one or more lines.
    CORRIDOR
  }

  private static final GeometryFactory DEGREES = new GeometryFactory();

  private final byte[] bytes;

  public Shape(byte[] bytes) {
    this.bytes = bytes;
  }

  /// Checks, repairs and wraps a geometry whose x is longitude and y latitude. Reading back the
  /// result of [#toGeometry] gives an equal shape.
  ///
  /// @param radiusMeters needed by points and lines; NaN for none
  /// @param warnings told of each repair
  /// @throws InvalidZoneException if the shape could never match, or is over a limit
  public static Shape of(Geometry geometry, double radiusMeters, Consumer<String> warnings) {
    return ShapeIntake.shape(geometry, radiusMeters, warnings);
  }

  /// As the other form, dropping warnings.
  public static Shape of(Geometry geometry, double radiusMeters) {
    return of(geometry, radiusMeters, _ -> {});
  }

  public static Shape circle(double lon, double lat, double radiusMeters) {
    return of(DEGREES.createPoint(new Coordinate(lon, lat)), radiusMeters);
  }

  public static Shape box(double west, double south, double east, double north) {
    return of(DEGREES.toGeometry(new Envelope(west, east, south, north)), Double.NaN);
  }

  public Kind kind() {
    return cursor().kind();
  }

  /// NaN for an area.
  public double radiusMeters() {
    ShapeCursor cursor = cursor();
    return cursor.kind() == Kind.AREA ? Double.NaN : cursor.radiusMeters();
  }

  public Bounds bounds() {
    return cursor().bounds();
  }

  /// For single questions. Streams of positions go through a [ZoneProbe].
  public boolean contains(int lonE7, int latE7) {
    return new ShapeTests(cursor()).contains(lonE7, latE7);
  }

  /// The same ground with outlines counterclockwise and holes clockwise, as RFC 7946 has them.
  public Shape wound() {
    ShapeCursor cursor = cursor();
    return cursor.isWound()
        ? this
        : ShapeEncoder.encode(Kind.AREA, 0, cursor.chains().stream().map(Chain::wound).toList());
  }

  /// For comparing: equal for areas that differ only in the winding, starts and order of rings.
  public Shape normalized() {
    if (kind() != Kind.AREA) {
      return this;
    }
    List<List<Chain>> polygons = new ArrayList<>();
    for (Chain ring : cursor().chains()) {
      if (!ring.hole()) {
        polygons.add(new ArrayList<>());
      }
      polygons.getLast().add(ring.wound().fromCorner());
    }
    polygons.forEach(rings -> rings.subList(1, rings.size()).sort(Chain.ORDER));
    polygons.sort(Comparator.comparing(List::getFirst, Chain.ORDER));
    return ShapeEncoder.encode(Kind.AREA, 0, polygons.stream().flatMap(List::stream).toList());
  }

  /// The polygons, centres or centre lines, in degrees.
  public Geometry toGeometry() {
    ShapeCursor cursor = cursor();
    List<Geometry> parts = new ArrayList<>();
    List<LinearRing> rings = new ArrayList<>();
    for (Chain chain : cursor.chains()) {
      Coordinate[] points = Antimeridian.unambiguous(chain).coordinates(1e7);
      switch (cursor.kind()) {
        case CIRCLE -> parts.add(DEGREES.createPoint(points[0]));
        case CORRIDOR -> parts.add(DEGREES.createLineString(points));
        case AREA -> {
          if (!chain.hole()) {
            finishPolygon(rings, parts);
          }
          rings.add(DEGREES.createLinearRing(points));
        }
      }
    }
    finishPolygon(rings, parts);
    return DEGREES.buildGeometry(parts);
  }

  private static void finishPolygon(List<LinearRing> rings, List<Geometry> parts) {
    if (!rings.isEmpty()) {
      LinearRing shell = rings.removeFirst();
      parts.add(DEGREES.createPolygon(shell, rings.toArray(LinearRing[]::new)));
      rings.clear();
    }
  }

  public byte[] bytes() {
    return bytes;
  }

  public ShapeCursor cursor() {
    return new ShapeCursor().open(MemorySegment.ofArray(bytes), 0);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Shape shape && Arrays.equals(bytes, shape.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return kind() == Kind.AREA ? toGeometry().toText() : radiusMeters() + " m of " + toGeometry();
  }
}
