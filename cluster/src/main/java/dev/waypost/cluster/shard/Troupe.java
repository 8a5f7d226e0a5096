package dev.waypost.cluster.shard;

import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Made-up vehicles for a [Rehearsal], which park in a catalog's zones and drive about near them.
/// Their trackers differ in what they send, and their links lose, delay and repeat a little. A few
/// sleep. Some may be out of reach at first, and then upload what they have stored.
final class Troupe {
  static final int PERIOD_MILLIS = 5_000;

  private static final double E7_A_METER = 90;

  private static final int SLEEP_PERIODS = 8;
  private static final int POSITIONS_BEFORE_OUTAGE = 6;
  private static final int OUTAGE_POSITIONS = 150;
  private static final int UPLOAD_POSITIONS = 30;

  /// How a vehicle that has been out of reach catches up.
  private enum Upload {
    OLDEST_FIRST,
    LIVE_FIRST,
    NEWEST_FIRST
  }

  private final class Vehicle {
    final String operator;
    final String name;
    final int kind = random.nextInt(20);
    final double noiseMeters = random.nextDouble(1, 12);
    final int homeLatE7;
    final int homeLonE7;
    long seq = random.nextInt(10) == 0 ? random.nextInt(100_000) : 0;
    double northMeters;
    double eastMeters;
    double heading = random.nextDouble(Math.TAU);
    double speedMps = random.nextInt(3) == 0 ? 0 : random.nextDouble(2, 25);
    final Upload upload = Upload.values()[random.nextInt(Upload.values().length)];
    final List<Position> stored = new ArrayList<>(0);
    @Nullable Position delayed;

    /// For so many more periods.
    int asleep;

    Vehicle(String operator, String name, Bounds zone) {
      this.operator = operator;
      this.name = name;
      homeLatE7 = random.nextInt(zone.southE7(), zone.northE7() + 1);
      boolean wraps = zone.westE7() == -Ground.HALF_TURN_E7 && zone.eastE7() == Ground.HALF_TURN_E7;
      homeLonE7 = wraps ? zone.eastE7() : zone.westE7() / 2 + zone.eastE7() / 2;
    }

    Position next(long millis) {
      if (random.nextInt(15) == 0) {
        speedMps = speedMps > 0 ? 0 : random.nextDouble(2, 25);
      }
      boolean turnsHome = random.nextInt(8) == 0;
      heading =
          turnsHome ? Math.atan2(-eastMeters, -northMeters) : random.nextGaussian(heading, 0.2);
      northMeters += Math.cos(heading) * speedMps * PERIOD_MILLIS / 1000;
      eastMeters += Math.sin(heading) * speedMps * PERIOD_MILLIS / 1000;
      double noise = random.nextInt(300) == 0 ? 30 * noiseMeters : noiseMeters / 2;
      return new Position(
          operator,
          name,
          kind % 2 == 0 ? Position.ABSENT : 1,
          kind == 0 ? Position.ABSENT : ++seq,
          millis - random.nextInt(200),
          place(homeLatE7, random.nextGaussian(northMeters, noise), 900_000_000),
          place(homeLonE7, random.nextGaussian(eastMeters, noise), 1_799_999_999),
          kind % 5 == 1 ? Position.UNKNOWN : Position.accuracyDm(noiseMeters),
          kind % 5 == 2 ? Position.UNKNOWN : Position.speedDmps(speedMps),
          Position.ABSENT,
          kind % 3 == 0 ? Position.ABSENT : millis);
    }

    void send(long millis, PositionWriter out) {
      asleep = asleep == 0 && speedMps == 0 && random.nextInt(200) == 0 ? SLEEP_PERIODS : asleep;
      if (asleep > 0) {
        asleep--;
        return;
      }
      Position position = next(millis);
      if (!isWanted.test(position)) {
        return;
      }
      Position overtaken = delayed;
      int luck = random.nextInt(200);
      delayed = luck < 2 ? position : null;
      if (luck > 2) {
        out.add(position);
      }
      if (luck > 197) {
        out.add(position);
      }
      if (overtaken != null) {
        out.add(overtaken);
      }
    }

    /// Sends its first few positions, long ago, and stores those up to the present.
    void goOutOfReach(long millis, PositionWriter out) {
      for (int i = -POSITIONS_BEFORE_OUTAGE; i < OUTAGE_POSITIONS; i++) {
        Position position = next(millis - (long) (OUTAGE_POSITIONS - i) * PERIOD_MILLIS);
        if (i < 0) {
          out.add(position);
        } else if (random.nextInt(200) > 0) {
          stored.add(position);
        }
      }
    }

    void upload(long millis, PositionWriter out) {
      if (upload == Upload.OLDEST_FIRST) {
        stored.add(next(millis));
      } else {
        send(millis, out);
      }
      int count = Math.min(UPLOAD_POSITIONS, stored.size());
      int from = upload == Upload.NEWEST_FIRST ? stored.size() - count : 0;
      List<Position> part = stored.subList(from, from + count);
      (upload == Upload.NEWEST_FIRST ? part.reversed() : part).forEach(out::add);
      part.clear();
    }
  }

  private final RandomGenerator random;
  private final Predicate<Position> isWanted;
  private final List<Vehicle> vehicles = new ArrayList<>();

  /// @param homes the vehicles are at home in the first so many revisions
  /// @param isWanted a live position that fails it is lost
  Troupe(
      Revisions revisions,
      int homes,
      int size,
      RandomGenerator random,
      Predicate<Position> isWanted) {
    this.random = random;
    this.isWanted = isWanted;
    for (int i = 0; i < size; i++) {
      int revision = random.nextInt(homes);
      if (!revisions.deleted(revision)) {
        vehicles.add(
            new Vehicle(revisions.operator(revision), "v" + i, revisions.bounds(revision)));
      }
    }
  }

  /// Has one vehicle in so many go out of reach.
  void cutOff(int oneIn, long millis, PositionWriter out) {
    vehicles.stream()
        .filter(_ -> random.nextInt(oneIn) == 0)
        .forEach(vehicle -> vehicle.goOutOfReach(millis, out));
  }

  /// Writes the positions of one of so many parts of the vehicles, for their next period.
  ///
  /// @param backlog gets what those send that were cut off, or is null while they still are
  void send(
      int part, int parts, long millis, PositionWriter live, @Nullable PositionWriter backlog) {
    for (int i = part; i < vehicles.size(); i += parts) {
      Vehicle vehicle = vehicles.get(i);
      if (vehicle.stored.isEmpty()) {
        vehicle.send(millis, live);
      } else if (backlog == null) {
        vehicle.stored.add(vehicle.next(millis));
      } else {
        vehicle.upload(millis, backlog);
      }
    }
  }

  private static int place(int homeE7, double meters, int mostE7) {
    return Math.clamp(homeE7 + (long) (meters * E7_A_METER), -mostE7, mostE7);
  }
}
