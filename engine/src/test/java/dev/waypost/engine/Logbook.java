package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.state.Digest;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/// A seeded van with a sound clock. It uploads trips to one customer, and a few positions from some
/// of its rests. Its counter may restart at each, and some uploads may be overtaken.
final class Logbook {
  private enum Count {
    NONE,
    RESTARTS,
    GOES_ON,
    NAMES_ITS_EPOCH
  }

  private static final double CUSTOMER_METERS = 700;

  private final Random random;
  private final Count count;
  private final Road road = new Road().zone("customer", CUSTOMER_METERS, 90_000, ZoneRules.DEFAULT);
  private final List<List<Position>> uploads = new ArrayList<>();
  private final Set<Position> atCustomer = new HashSet<>();
  private final boolean retires;

  Logbook(long seed) {
    random = new Random(Digest.mix(seed, 7));
    count = Count.values()[(int) (seed % Count.values().length)];
    boolean overtakes = random.nextInt(3) > 0;
    boolean returns = random.nextInt(3) > 0;
    retires = random.nextInt(4) == 0;
    drive(oneOf(2, 10, 10, 30, 60), random.nextInt(3, 8), returns);
    for (int i = uploads.size() - 2; overtakes && i > 0; i--) {
      if (random.nextInt(uploads.get(i).size() < 5 ? 2 : 8) == 0) {
        List<Position> late = uploads.remove(i);
        uploads.add(Math.min(uploads.size(), i + random.nextInt(1, 3)), late);
      }
    }
  }

  private void drive(int interval, int parts, boolean returns) {
    boolean reboots = count == Count.RESTARTS || count == Count.NAMES_ITS_EPOCH;
    double second = -86_400;
    double home = 0;
    long seq = 0;
    int epoch = 0;
    for (int part = 0; part < parts; part++) {
      second += part == 0 ? 0 : oneOf(300, 1_800, 5_400);
      if (part > 0 && reboots && random.nextInt(4) > 0) {
        seq = 0;
        epoch++;
      }
      List<Double> way =
          part > 0 && part < parts - 1 && random.nextInt(3) == 0
              ? Collections.nCopies(oneOf(1, 1, 2, 4), home)
              : way(home, interval, returns);
      home = way.getLast();
      List<Position> upload = new ArrayList<>();
      for (double meters : way) {
        second += interval;
        seq++;
        Position position =
            road.at(count == Count.NONE ? ABSENT : seq, second, meters + random.nextGaussian());
        upload.add(count == Count.NAMES_ITS_EPOCH ? position.withEpoch(epoch) : position);
        if (meters > CUSTOMER_METERS + 10) {
          atCustomer.add(upload.getLast());
        }
      }
      uploads.add(upload);
    }
  }

  private List<Double> way(double from, int interval, boolean returns) {
    double step = interval * (random.nextBoolean() ? 12 : 20);
    int parked = 3 * random.nextInt(3);
    double far = random.nextDouble(1_000, 2_500);
    double to = returns ? 0 : random.nextDouble(-2_000, 300);
    List<Double> way = new ArrayList<>(Collections.nCopies(parked + 1, from));
    while (way.getLast() < far) {
      way.add(way.getLast() + step);
    }
    way.addAll(Collections.nCopies(random.nextInt(1, 6), way.getLast()));
    while (way.getLast() > to) {
      way.add(Math.max(to, way.getLast() - step));
    }
    way.addAll(Collections.nCopies(parked, to));
    return way;
  }

  Trip trip() {
    return road.trip;
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }

  /// Whether each trip that was the newest when it came has an `enter` that is not late, and no
  /// such alert goes back in time.
  boolean isJudgedRightly() {
    List<Long> enters = play();
    long newest = 0;
    for (List<Position> upload : uploads) {
      long from = upload.getFirst().timeMillis();
      long to = upload.getLast().timeMillis();
      if (from > newest
          && upload.stream().anyMatch(atCustomer::contains)
          && enters.stream().noneMatch(millis -> from <= millis && millis <= to)) {
        return false;
      }
      newest = Math.max(newest, to);
    }
    return enters.equals(enters.stream().sorted().distinct().toList());
  }

  private List<Long> play() {
    Trip trip = road.trip.strict();
    for (List<Position> upload : uploads) {
      trip.send(upload);
      tick(oneOf(1, 5, 7, 25, 70, 200));
      if (retires && random.nextInt(4) == 0) {
        tick(70);
        trip.engine.retire(Trip.OPERATOR, Trip.TRUCK);
        tick(1);
      }
    }
    return trip.seconds(4).seconds(100).seconds(100).seconds(4_000).alerts().stream()
        .filter(alert -> alert.type() == Alert.Type.ENTER && !alert.has(Alert.LATE))
        .map(Alert::timeMillis)
        .toList();
  }

  private void tick(int seconds) {
    for (int i = 0; i < seconds; i++) {
      road.trip.seconds(1);
    }
  }
}
