package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.Seeds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final double TOWN_DEGREES = 0.05;
  private static final int ZONES = 300;

  /// Two for each length that an id may have, which differ only in their last byte.
  private static final int DEVICES = 512;

  private final long seed = Seeds.ofThisRun();
  private final Random random = new Random(seed);
  private final CatalogWriter zones = CatalogWriter.inMemory();

  private final class Vehicle {
    final String id;
    final double stepDegrees = random.nextBoolean() ? 0 : random.nextDouble(0.001);
    double lat = 52 + random.nextDouble(TOWN_DEGREES);
    double lon = 21 + random.nextDouble(TOWN_DEGREES);
    double heading;
    long seq;

    Vehicle(int number) {
      id = "x".repeat(number / 2) + number % 2;
    }

    Position next(long timeMillis) {
      heading += random.nextInt(10) == 0 ? random.nextGaussian() : 0;
      lat += stepDegrees * Math.cos(heading);
      lon += stepDegrees * Math.sin(heading);
      double errorDegrees = random.nextInt(30) == 0 ? 0.001 : 0.00003;
      return Position.of(
          "acme", id, ++seq, timeMillis, lat + errorDegrees * random.nextGaussian(), lon);
    }
  }

  /// The second engine forgets its clearances at each round, so it leaves other positions for the
  /// second pass, and it has no batch to reorder.
  @Test
  void aBatchGivesTheSameBytesAsItsPositionsOneByOneFromACheckpoint() throws IOException {
    zones.edit(START_MILLIS, IntStream.range(0, ZONES).mapToObj(this::zone).toList());
    List<Vehicle> fleet = IntStream.range(0, DEVICES).mapToObj(Vehicle::new).toList();
    Engine batched = new Engine(zones.catalog());
    Engine single = new Engine(zones.catalog());
    for (int round = 1; round <= 40; round++) {
      long nowMillis = START_MILLIS + round * 5_000L;
      long version = zones.edit(nowMillis - 2_500, List.of(zone(random.nextInt(ZONES))));
      PositionWriter writer = new PositionWriter();
      for (int i = 0; i < 2 * DEVICES; i++) {
        writer.add(fleet.get(i < DEVICES ? i : random.nextInt(DEVICES)).next(nowMillis + i * 4L));
      }
      byte[] rows = writer.toByteArray();
      AlertWriter together = new AlertWriter();
      batched.apply(Tick.of(nowMillis, 5_000, version), rows, 0, rows.length, together);

      AlertWriter apart = new AlertWriter();
      single = restored(single);
      single.apply(Tick.of(nowMillis, 5_000, version), rows, 0, 0, apart);
      for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
        single.apply(Tick.of(nowMillis, 0, version), rows, row.offset(), row.length(), apart);
      }
      assertThat(together.toByteArray()).as("seed %d", seed).isEqualTo(apart.toByteArray());
    }
    assertThat(batched.count(Counter.ALERTS)).isGreaterThan(500);
    assertThat(List.of(batched.count(Counter.DEVICES), single.count(Counter.DEVICES)))
        .containsOnly((long) DEVICES);
  }

  private Zone zone(int number) {
    double radiusMeters = number < 3 ? 6_000 : random.nextDouble(20, 250);
    return Zone.of(
        "acme",
        "z" + number,
        Shape.circle(
            21 + random.nextDouble(TOWN_DEGREES),
            52 + random.nextDouble(TOWN_DEGREES),
            radiusMeters));
  }

  private Engine restored(Engine engine) throws IOException {
    var bytes = new ByteArrayOutputStream();
    engine.capture().writeTo(bytes);
    return Engine.restore(
        zones.catalog(), Spill.HEAP, new ByteArrayInputStream(bytes.toByteArray()), SlotRange.ALL);
  }
}
