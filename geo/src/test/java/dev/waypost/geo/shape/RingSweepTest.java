package dev.waypost.geo.shape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.valid.IsSimpleOp;

class RingSweepTest {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  /// On so small a grid, rings often touch, overlap along an edge or run north and south.
  @Test
  void agreesWithJtsOnWhatTouchesAndWhatIsCovered() {
    Random random = new Random(1);
    int joined = 0;
    for (int round = 0; round < 30_000; round++) {
      List<Polygon> polygons = new ArrayList<>();
      List<Chain> chains = new ArrayList<>();
      List<LinearRing> rings = new ArrayList<>();
      for (int size = 16; size > 0; size -= random.nextInt(3, 12)) {
        LinearRing shell = ring(random, size);
        LinearRing[] holes =
            random.nextBoolean()
                ? new LinearRing[] {ring(random, size / 2 + 1)}
                : new LinearRing[0];
        polygons.add(FACTORY.createPolygon(shell, holes));
        for (LinearRing ring : Stream.concat(Stream.of(shell), Arrays.stream(holes)).toList()) {
          rings.add(ring);
          chains.add(Chain.of(ring.getCoordinates(), !ring.equals(shell)));
        }
      }
      if (rings.stream()
          .anyMatch(ring -> CoordinateArrays.hasRepeatedPoints(ring.getCoordinates()))) {
        continue;
      }
      Geometry lines = FACTORY.createMultiLineString(rings.toArray(LinearRing[]::new));
      List<Chain> union = RingSweep.union(chains);
      assertThat(union != null)
          .as("%s", polygons)
          .isEqualTo(IsSimpleOp.isSimple(lines) && polygons.stream().allMatch(Polygon::isValid));
      if (union != null) {
        Geometry wanted = FACTORY.buildGeometry(polygons).union();
        Geometry got = ShapeEncoder.encode(Shape.Kind.AREA, 0, union).toGeometry();
        assertThat(got.isValid()).as("%s", polygons).isTrue();
        assertThat(got.getArea() * 1e14)
            .as("%s", polygons)
            .isCloseTo(wanted.getArea(), org.assertj.core.data.Offset.offset(1e-6));
        joined += union.size() < chains.size() ? 1 : 0;
      }
    }
    assertThat(joined).isGreaterThan(200);
  }

  @Test
  void twentyThousandNestedPartsAreTheOutermost() {
    Polygon[] parts =
        IntStream.rangeClosed(1, 20_000)
            .mapToObj(
                i ->
                    (Polygon)
                        FACTORY.toGeometry(new Envelope(-i / 1e5, i / 1e5, -i / 1e5, i / 1e5)))
            .toArray(Polygon[]::new);
    assertThat(Shape.of(FACTORY.createMultiPolygon(parts), Double.NaN))
        .isEqualTo(Shape.box(-0.2, -0.2, 0.2, 0.2));
  }

  @Test
  void aStarOfTheMostVerticesIsTakenUnlessItNeedsRepair() {
    Coordinate[] star = new Coordinate[Shape.MAX_VERTICES + 1];
    for (int i = 0; i < star.length; i++) {
      double angle = 2 * Math.PI * (i % Shape.MAX_VERTICES) / Shape.MAX_VERTICES;
      double degrees = i % 2 == 0 ? 10 : 1;
      star[i] = new Coordinate(degrees * Math.cos(angle), degrees * Math.sin(angle));
    }
    assertThat(Shape.of(FACTORY.createPolygon(star), Double.NaN).contains(0, 0)).isTrue();
    star[5] = new Coordinate(-5, 0.001);
    assertThatThrownBy(() -> Shape.of(FACTORY.createPolygon(star), Double.NaN))
        .hasMessageContaining("too intricate");
  }

  @Test
  void anOutlineThatKeepsCirclingTheEarthIsRefused() {
    Coordinate[] helix =
        IntStream.rangeClosed(0, 9_000)
            .mapToObj(i -> new Coordinate(i % 3 * 120 - 120, i % 9_000 / 200.0))
            .toArray(Coordinate[]::new);
    assertThatThrownBy(() -> Shape.of(FACTORY.createPolygon(helix), Double.NaN))
        .hasMessageContaining("round the Earth");
  }

  private static LinearRing ring(Random random, int size) {
    int corners = random.nextInt(3, 7);
    double turn = (random.nextBoolean() ? 2 : -2) * Math.PI / corners;
    Coordinate[] points = new Coordinate[corners + 1];
    int east = random.nextInt(8) == 0 ? 25 : 0;
    for (int i = 0; i < corners; i++) {
      points[i] =
          new Coordinate(
              Math.rint(east + size * Math.cos(i * turn)) + random.nextInt(-1, 2),
              Math.rint(size * Math.sin(i * turn)) + random.nextInt(-1, 2));
    }
    points[corners] = points[0];
    return FACTORY.createLinearRing(points);
  }
}
