package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/// A seeded truck that goes to and fro along a row of zones for six minutes. Its receiver may be
/// noisy, and its link fails about twice a minute.
final class Shuttle {
  private static final int SECONDS = 360;
  private static final double ROAD_METERS = 7_160;

  final List<Position> positions = new ArrayList<>();

  private final Random random;
  private final int intervalS;

  Shuttle(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    intervalS = oneOf(1, 1, 2, 3);
    drive(oneOf(0, 2, 5));
  }

  static List<Zone> zones() {
    List<Zone> zones = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      zones.add(Zone.of(OPERATOR, "z" + i, Town.box(716 * i, 5_000, 716 * i + 430, 6_000)));
    }
    zones.add(Zone.of(OPERATOR, "wide", Town.box(1_650, 5_000, 5_550, 6_000)));
    return zones;
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }

  private void drive(int noise) {
    double east = random.nextDouble(ROAD_METERS);
    double speed = 0;
    double wanted = 0;
    for (int i = 0, until = 0; i < SECONDS / intervalS; i++) {
      if (i >= until) {
        until = i + random.nextInt(5, 31);
        wanted = east <= 0 ? 20 : east >= ROAD_METERS ? -20 : 15 * random.nextInt(-2, 3);
      }
      speed += Math.clamp(wanted - speed, -3.0 * intervalS, 3.0 * intervalS);
      east += speed * intervalS;
      double glitch =
          random.nextInt(100) == 0
              ? (random.nextBoolean() ? 1 : -1) * random.nextDouble(72, 716)
              : 0;
      positions.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              i + 1L,
              START_MILLIS + SECOND * intervalS * i,
              Town.lat(5_500 + noise * random.nextGaussian()),
              Town.lon(east + glitch + noise * random.nextGaussian())));
    }
  }

  /// Each backlog comes in two parts, up to a minute late. Most are not waited for.
  List<Delivery> withBacklogs() {
    List<Delivery> all = new ArrayList<>(Delivery.timely(positions));
    for (int i = 9; i < positions.size() - 30; i++) {
      if (random.nextInt(25) < intervalS) {
        int end = i + oneOf(1, 1, 2, 3, 6, 25 / intervalS);
        Delivery next = all.get(end);
        if (random.nextInt(10) < 7) {
          all.set(end, new Delivery(next.position().withFloor(end + 1L), next.millis()));
        }
        long millis = next.millis() + SECOND * oneOf(1, 5, 10, 20, 45);
        int cut = random.nextInt(i, end + 1);
        long[] more = {oneOf(0, 0, 3, 8), oneOf(0, 0, 3, 8)};
        for (; i < end; i++) {
          all.set(i, new Delivery(positions.get(i), millis + SECOND * more[i < cut ? 0 : 1]));
        }
      }
    }
    return all;
  }
}
