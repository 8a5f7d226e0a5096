package dev.waypost.formats.zone;

import dev.waypost.formats.FormatException;
import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/// Builds JTS geometries from the points of any format, closing rings that were left open.
final class Geometries {
  static final GeometryFactory FACTORY = new GeometryFactory();

  private Geometries() {}

  static LineString line(List<Coordinate> points) {
    if (points.size() < 2) {
      throw new FormatException("a line needs 2 points, and this one has " + points.size());
    }
    return FACTORY.createLineString(points.toArray(Coordinate[]::new));
  }

  static LinearRing ring(List<Coordinate> points) {
    List<Coordinate> closed = new ArrayList<>(points);
    if (!points.isEmpty() && !points.getFirst().equals2D(points.getLast())) {
      closed.add(points.getFirst());
    }
    if (closed.size() < 4) {
      throw new FormatException("a ring with fewer than 3 corners has no area");
    }
    return FACTORY.createLinearRing(closed.toArray(Coordinate[]::new));
  }

  /// The first ring is the outline, and the rest are holes.
  static Polygon polygon(List<LinearRing> rings) {
    if (rings.isEmpty()) {
      throw new FormatException("a polygon has no ring");
    }
    return FACTORY.createPolygon(
        rings.getFirst(), rings.subList(1, rings.size()).toArray(LinearRing[]::new));
  }

  /// One geometry of all the parts. Points beside an area are labels, and are dropped. Beside a
  /// line they are circles, which are corridors of no length.
  static Geometry combine(List<? extends Geometry> parts) {
    int dimension = parts.stream().mapToInt(Geometry::getDimension).max().orElse(-1);
    List<Geometry> kept = new ArrayList<>();
    for (Geometry part : parts) {
      if (part.getDimension() == dimension) {
        for (int i = 0; i < part.getNumGeometries(); i++) {
          kept.add(part.getGeometryN(i));
        }
      } else if (part.getDimension() == 1) {
        throw new FormatException("it mixes areas and lines: make them separate zones");
      } else if (dimension == 1) {
        for (Coordinate centre : part.getCoordinates()) {
          kept.add(line(List.of(centre, centre)));
        }
      }
    }
    if (kept.isEmpty()) {
      throw new FormatException("its geometry is empty");
    }
    return FACTORY.buildGeometry(kept);
  }

  /// JTS refuses to close a ring on NaN, with a message that helps nobody.
  static Coordinate point(double lon, double lat) {
    if (!Double.isFinite(lon) || !Double.isFinite(lat)) {
      throw new FormatException("a coordinate is not a finite number");
    }
    return new Coordinate(lon, lat);
  }
}
