package dev.waypost.geo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.locationtech.jts.geom.Coordinate;

/// Holds steps and margins among dense edges to the exact tests. Vertices and places lie on a
/// coarse lattice, so that steps often start on edges, run along them and pass through vertices.
class PatchTest {
  private static final int SPAN_E7 = 24_000;

  /// The corner of four cells, at several latitudes.
  private static final int[][] CORNERS = {
    {309 << 17, 3_964 << 17}, {0, 0}, {-5_000 << 17, -6_050 << 17}
  };

  static LongStream seeds() {
    return Seeds.fresh(8);
  }

  private record Yard(Random random, int[] corner, int latticeE7) {
    int[] point() {
      return near(new int[] {corner[0] + SPAN_E7 / 3, corner[1] + SPAN_E7 / 3}, SPAN_E7 / 2);
    }

    int[] near(int[] point, int reachE7) {
      return Arrays.stream(point)
          .map(e7 -> Math.floorDiv(e7 + random.nextInt(-reachE7, reachE7), latticeE7) * latticeE7)
          .toArray();
    }

    /// Mostly tangled rings, which are repaired into several polygons, some with holes.
    Shape shape() {
      int[] centre = point();
      int kind = random.nextInt(60);
      if (kind == 0) {
        return Shape.circle(centre[0] / 1e7, centre[1] / 1e7, random.nextDouble(5, 80));
      }
      Coordinate[] ring = new Coordinate[kind == 1 ? 30 : random.nextInt(4, 9)];
      for (int i = 0; i < ring.length - 1; i++) {
        int[] vertex = near(centre, kind == 2 ? 900_000 : kind % 2 == 0 ? SPAN_E7 : SPAN_E7 / 6);
        ring[i] = new Coordinate(vertex[0] / 1e7, vertex[1] / 1e7);
      }
      ring[ring.length - 1] = ring[0];
      try {
        return Shape.of(Scene.FACTORY.createPolygon(ring), Double.NaN);
      } catch (InvalidZoneException _) {
        return shape();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithTheExactTests(long seed) {
    Random random = new Random(seed);
    Yard yard =
        new Yard(random, CORNERS[random.nextInt(3)], new int[] {1, 64, 512}[random.nextInt(3)]);
    CatalogWriter writer = CatalogWriter.inMemory(new IndexOptions(() -> Long.MAX_VALUE, 0, 10));
    OperatorZones operator = writer.catalog().operator("acme");
    ZoneProbe probe = writer.catalog().newProbe();
    ZoneProbe exact = writer.catalog().newProbe();
    int firstZones = random.nextBoolean() ? 25 : 120;
    int zones = 0;
    for (int step = 0; step < 1_500; step++) {
      if (step % 300 == 0) {
        // All but the first few are added too late for the patches.
        List<Zone> more = new ArrayList<>();
        while (more.size() < (step == 0 ? firstZones : 2)) {
          more.add(Zone.of("acme", "z" + zones++, yard.shape()));
        }
        writer.edit(step, more);
      }
      int count = zones;
      int[] from = yard.point();
      int[] to = yard.near(from, 1 << random.nextInt(8, 13));
      IntPredicate was = zone -> exact.contains(zone, from[0], from[1]);
      IntPredicate is = zone -> exact.contains(zone, to[0], to[1]);

      probe.move(
          operator, ZoneView.saved(writer.catalog().version()), from[0], from[1], to[0], to[1]);

      assertThat(probe.entered().toArray())
          .as("seed %d", seed)
          .isEqualTo(select(count, is.and(was.negate())));
      assertThat(probe.left().toArray())
          .as("seed %d", seed)
          .isEqualTo(select(count, was.and(is.negate())));

      int[] clear = yard.near(to, 1 << random.nextInt(4, 11));
      if (Clearance.covers(probe.clearance(), 0, to[0], to[1], clear[0], clear[1])) {
        assertThat(select(count, zone -> exact.contains(zone, clear[0], clear[1])))
            .as("seed %d", seed)
            .isEqualTo(select(count, is));
      }

      int[] outside = select(count, is.negate());
      double[] meters =
          Arrays.stream(outside).mapToDouble(zone -> margin(exact, zone, to, random)).toArray();
      int[] within = new int[outside.length];
      probe.inMargins(outside, meters, outside.length, to[0], to[1], within);
      int[] expected = new int[outside.length];
      Arrays.setAll(expected, i -> exact.inMargin(outside[i], to[0], to[1], meters[i]) ? 1 : 0);
      assertThat(within).as("seed %d", seed).isEqualTo(expected);
    }
  }

  /// Half of them are within centimetres of the true distance.
  private static double margin(ZoneProbe exact, int zone, int[] at, Random random) {
    double meters = exact.metersOutside(zone, at[0], at[1], 40);
    return Double.isFinite(meters) && random.nextBoolean()
        ? Math.max(0, meters + random.nextGaussian() * 0.05)
        : random.nextDouble(40);
  }

  private static int[] select(int zones, IntPredicate test) {
    return IntStream.range(0, zones).filter(test).toArray();
  }
}
