package dev.waypost.fleet.truth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.waypost.fleet.world.District;
import dev.waypost.fleet.world.Fence;
import dev.waypost.fleet.world.Lot;
import dev.waypost.fleet.world.Outline;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.fleet.world.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;

class TruthTest {
  private static final GeometryFactory JTS = new GeometryFactory();

  private final Territory world =
      new Territory(
          Scenario.of(Workload.PORT, 11, 0.0001, 600_000)
              .under(new Scenario.Conditions(null, 200, 0, false)));

  @Test
  void depthsAgreeWithJts() {
    District district = world.districts().getFirst();
    Random random = new Random(1);
    for (Lot lot : lots(district)) {
      Outline outline = district.fence(lot).revisions().getFirst().outline();
      Geometry shape = toJts(outline);
      assertThat(shape.isValid()).isTrue();
      assertThat(outline.depthMeters(lot.x(), lot.y())).isPositive();
      for (int i = 0; i < 10; i++) {
        double x = lot.x() + random.nextGaussian() * lot.radiusMeters();
        double y = lot.y() + random.nextGaussian() * lot.radiusMeters();
        Point point = JTS.createPoint(new Coordinate(x, y));
        double expected =
            outline.radiusMeters() == 0 && shape.covers(point)
                ? shape.getBoundary().distance(point)
                : outline.radiusMeters() - shape.distance(point);
        assertThat(outline.depthMeters(x, y)).isCloseTo(expected, within(1e-6));
        assertThat(expected)
            .isLessThanOrEqualTo(lot.radiusMeters() - Math.hypot(x - lot.x(), y - lot.y()) + 1e-6);
      }
    }
  }

  /// The truth skips most zones and most of each track. This looks at all of both.
  @Test
  void visitsAgreeWithBruteForce() {
    int clearVisits = 0;
    for (Vehicle device : world.devices().filter(device -> device.number() < 6).toList()) {
      List<TrueVisit> visits = Truth.visits(world, device);
      for (Lot lot : lots(device.district())) {
        Fence fence = device.district().fence(lot);
        clearVisits +=
            compare(
                device,
                fence,
                visits.stream().filter(visit -> visit.zone().equals(fence.zone())).toList());
      }
    }
    assertThat(clearVisits).isGreaterThan(100);
  }

  @Test
  void theRedrawChangesTheAnswerForEveryDeviceOfTheLargestOperator() {
    Territory redraw = new Territory(Scenario.of(Workload.REDRAW, 4, 0.001, 120_000));
    List<Vehicle> devices =
        redraw
            .devices()
            .filter(device -> device.operator().equals(Territory.LARGEST_OPERATOR))
            .toList();

    assertThat(devices)
        .allMatch(
            device -> Truth.visits(redraw, device).getLast().kind() == TrueVisit.Kind.REDRAWN);
    assertThat(devices.stream().filter(device -> device.lastSeq() < 12).count())
        .as("silent")
        .isBetween(40L, 100L);
  }

  private static int compare(Vehicle device, Fence fence, List<TrueVisit> visits) {
    TruePath track = new TruePath(device);
    Tolerances tolerances = Tolerances.of(device);
    List<TrueVisit> clear = new ArrayList<>();
    int deepInARow = 0;
    for (int i = 0; i < track.size; i++) {
      long millis = track.timeMillis(i);
      double depth = fence.revisions().getFirst().outline().depthMeters(track.xs[i], track.ys[i]);
      List<TrueVisit> current =
          visits.stream()
              .filter(visit -> visit.nearFromMillis() <= millis && millis <= visit.nearToMillis())
              .toList();
      if (depth >= -tolerances.noiseMeters()) {
        assertThat(current).hasSize(1);
      }
      deepInARow =
          depth >= tolerances.noiseMeters() && millis <= tolerances.horizonMillis()
              ? deepInARow + 1
              : 0;
      if (deepInARow > 0) {
        assertThat(current.getFirst().kind()).isIn(TrueVisit.Kind.CLEAR, TrueVisit.Kind.BRIEF);
      }
      if (deepInARow == 7 && !clear.contains(current.getFirst())) {
        clear.add(current.getFirst());
      }
    }
    assertThat(visits.stream().filter(visit -> visit.kind() == TrueVisit.Kind.CLEAR).toList())
        .isEqualTo(clear);
    return clear.size();
  }

  private static List<Lot> lots(District district) {
    List<Lot> lots =
        new ArrayList<>(
            IntStream.range(0, district.census().zones()).mapToObj(district::lot).toList());
    if (!district.isPort()) {
      lots.add(district.townLot());
    }
    return lots;
  }

  private static Geometry toJts(Outline outline) {
    int vertices = outline.vertices();
    boolean ring = outline.radiusMeters() == 0;
    Coordinate[] points =
        IntStream.range(0, ring ? vertices + 1 : vertices)
            .mapToObj(i -> new Coordinate(outline.x(i % vertices), outline.y(i % vertices)))
            .toArray(Coordinate[]::new);
    if (ring) {
      return JTS.createPolygon(points);
    }
    return vertices == 1 ? JTS.createPoint(points[0]) : JTS.createLineString(points);
  }
}
