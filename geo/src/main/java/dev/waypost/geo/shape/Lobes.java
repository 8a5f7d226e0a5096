package dev.waypost.geo.shape;

import static dev.waypost.geo.shape.ShapeIntake.E7;
import static dev.waypost.geo.shape.ShapeIntake.WHOLE_UNITS;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.index.intervalrtree.SortedPackedIntervalRTree;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/// All that a ring winds round, however it crosses or retraces itself. JTS's own repair buffers by
/// zero, and on a retraced edge that falls back to ever coarser grids.
final class Lobes {
  /// Bounds the work on a comb that touches itself at every tooth.
  private static final long MOST_EDGE_TESTS = 50_000_000;

  private final Coordinate[] points;
  private final SortedPackedIntervalRTree edgesByLatitude = new SortedPackedIntervalRTree();
  private long edgeTests;

  private Lobes(Coordinate[] points) {
    this.points = points;
    for (int i = 1; i < points.length; i++) {
      Envelope box = new Envelope(points[i - 1], points[i]);
      edgesByLatitude.insert(box.getMinY(), box.getMaxY(), i);
    }
  }

  /// A valid area in whole units, which may be empty.
  static Geometry of(LinearRing ring) {
    Polygon plain = E7.createPolygon(ring);
    if (plain.isValid()) {
      return plain;
    }
    Polygonizer faces = new Polygonizer();
    faces.add(OverlayNG.overlay(ring, E7.createLineString(), OverlayNG.UNION, WHOLE_UNITS));
    Lobes lobes = new Lobes(ring.getCoordinates());
    List<Geometry> kept = new ArrayList<>();
    for (Object face : faces.getPolygons()) {
      if (lobes.windsRound(((Polygon) face).getInteriorPoint().getCoordinate())) {
        kept.add(((Polygon) face).norm());
      }
    }
    // JTS finds the faces in an order that depends on their objects' identities.
    kept.sort(Geometry::compareTo);
    return ShapeIntake.union(kept);
  }

  /// Counts the edges to the east of a place: those that go north, less those that go south.
  private boolean windsRound(Coordinate place) {
    int[] winding = {0};
    edgesByLatitude.query(
        place.y,
        place.y,
        end -> {
          Coordinate from = points[(Integer) end - 1];
          Coordinate to = points[(Integer) end];
          int north = Boolean.compare(to.y > place.y, from.y > place.y);
          winding[0] += Orientation.index(from, to, place) == north ? north : 0;
          edgeTests++;
        });
    if (edgeTests > MOST_EDGE_TESTS) {
      throw new InvalidZoneException(
          "the outline crosses or touches itself, and is too intricate to repair; are its vertices in order?");
    }
    return winding[0] != 0;
  }
}
