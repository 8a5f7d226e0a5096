package dev.waypost.geo.shape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.waypost.geo.Scene;
import dev.waypost.geo.Seeds;
import java.util.Random;
import java.util.stream.LongStream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicMask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineSegment;

/// Holds the exact tests to JTS and GeographicLib.
class ShapeOracleTest {
  static LongStream seeds() {
    return Seeds.fresh(30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void areasHoldAndMeetExactlyWhatJtsSays(long seed) {
    Scene scene = new Scene(seed);
    for (int i = 0; i < 10; i++) {
      Shape shape = scene.shape();
      assertThat(Shape.of(shape.toGeometry(), shape.radiusMeters()))
          .as("seed %d", seed)
          .isEqualTo(shape);
      if (shape.kind() != Shape.Kind.AREA) {
        continue;
      }
      Geometry whole = inWholeUnits(shape);
      ShapeTests tests = new ShapeTests(shape.cursor());
      assertThat(whole.isValid()).as("seed %d: %s", seed, shape).isTrue();
      for (int j = 0; j < 200; j++) {
        int[] p = scene.point();
        boolean inside = SimplePointInAreaLocator.isContained(new Coordinate(p[0], p[1]), whole);
        assertThat(tests.contains(p[0], p[1]))
            .as("seed %d: %d, %d", seed, p[0], p[1])
            .isEqualTo(inside);
        int[] q = scene.point();
        if (j % 10 == 0 && !inside && !tests.contains(q[0], q[1])) {
          Geometry step = new LineSegment(p[0], p[1], q[0], q[1]).toGeometry(Scene.FACTORY);
          assertThat(tests.crossedBy(p[0], p[1], q[0], q[1]))
              .as("seed %d", seed)
              .isEqualTo(whole.intersects(step));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void distancesAgreeWithGeographicLib(long seed) {
    Scene scene = new Scene(seed);
    for (int i = 0; i < 6; i++) {
      Shape shape = scene.shape();
      boolean area = shape.kind() == Shape.Kind.AREA;
      ShapeTests tests = new ShapeTests(shape.cursor());
      for (int j = 0; j < 3 && shape.toGeometry().getNumPoints() < 16; j++) {
        int[] p = area ? scene.near(scene.point(), scene.stepE7()) : scene.rim(shape);
        double toEdges = metersToEdges(shape, p);
        if (toEdges > 2_000_000) {
          continue;
        }
        double outside = area ? toEdges : Math.max(0, toEdges - shape.radiusMeters());
        double expected = area && tests.contains(p[0], p[1]) ? 0 : outside;
        double tolerance = 0.01 + toEdges * 3e-5;
        assertThat(tests.metersOutside(p[0], p[1], expected + 2 * tolerance))
            .as("seed %d: %d, %d from %s", seed, p[0], p[1], shape)
            .isCloseTo(expected, within(tolerance));
        assertThat(tests.within(p[0], p[1], expected + 2 * tolerance)).isTrue();
        if (expected > 2 * tolerance) {
          assertThat(tests.within(p[0], p[1], expected - 2 * tolerance))
              .as("seed %d", seed)
              .isFalse();
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void repairKeepsEverythingThatARingWindsRound(long seed) {
    Random random = new Random(seed);
    Coordinate[] points = new Coordinate[random.nextInt(4, 14)];
    for (int i = 0; i < points.length; i++) {
      points[i] = new Coordinate(10 + random.nextDouble(0.01), 50 + random.nextDouble(0.01));
    }
    var ring = Scene.closed(points);
    Shape shape = Shape.of(Scene.FACTORY.createPolygon(ring), Double.NaN);
    for (int i = 0; i < 300; i++) {
      int lon = 100_000_000 + random.nextInt(100_000);
      int lat = 500_000_000 + random.nextInt(100_000);
      Coordinate p = new Coordinate(lon / 1e7, lat / 1e7);
      if (ring.distance(Scene.FACTORY.createPoint(p)) > 3e-7) {
        assertThat(shape.contains(lon, lat))
            .as("seed %d: %s in %s", seed, p, ring)
            .isEqualTo(winding(ring.getCoordinates(), p) != 0);
      }
    }
  }

  private static int winding(Coordinate[] ring, Coordinate p) {
    int winding = 0;
    for (int i = 0; i + 1 < ring.length; i++) {
      int side = Orientation.index(ring[i], ring[i + 1], p);
      if ((ring[i].y <= p.y) != (ring[i + 1].y <= p.y) && (side > 0) == (ring[i].y <= p.y)) {
        winding += side;
      }
    }
    return winding;
  }

  private static Geometry inWholeUnits(Shape shape) {
    Geometry geometry = shape.toGeometry();
    for (Coordinate point : geometry.getCoordinates()) {
      point.x = Math.rint(point.x * 1e7);
      point.y = Math.rint(point.y * 1e7);
    }
    geometry.geometryChanged();
    return geometry;
  }

  /// Samples each edge ever more finely round its nearest sample.
  private static double metersToEdges(Shape shape, int[] p) {
    double best = Double.POSITIVE_INFINITY;
    for (Chain chain : shape.cursor().chains()) {
      Coordinate[] points = chain.coordinates(1e7);
      for (int i = 0; i + 1 < points.length; i++) {
        LineSegment edge = new LineSegment(points[i], points[i + 1]);
        double middle = 0.5;
        for (double step = 0.25; step * edge.getLength() > 1e-9 || step == 0.25; step /= 2) {
          double around = middle;
          double nearest = Double.POSITIVE_INFINITY;
          for (int k = -2; k <= 2; k++) {
            double along = Math.clamp(around + k * step, 0, 1);
            Coordinate q = edge.pointAlong(along);
            double meters =
                Geodesic.WGS84.Inverse(p[1] / 1e7, p[0] / 1e7, q.y, q.x, GeodesicMask.DISTANCE).s12;
            middle = meters < nearest ? along : middle;
            nearest = Math.min(nearest, meters);
          }
          best = Math.min(best, nearest);
        }
      }
    }
    return best;
  }
}
