package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.START_MILLIS;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.zone;

import dev.waypost.engine.state.Digest;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/// A seeded round east through a row of zones, each visited once: docks, bays and corridors. The
/// truck stops, may sleep there, and has a noisy receiver with a glitch now and then.
final class Round {
  static final int STOPS = 8;
  static final double APART_METERS = 1_500;
  private static final double STEP_METERS = 50;
  private static final long STEP_MILLIS = 5_000;

  /// A place and its true time.
  record Sample(Trip.Place place, long timeMillis) {}

  /// A visit, as it is billed.
  record Stay(String zone, long fromMillis, long toMillis) {}

  final Random random;
  final List<Sample> samples = new ArrayList<>();
  private final List<Zone> zones = new ArrayList<>();
  private long timeMillis = START_MILLIS;

  Round(long seed) {
    random = new Random(Digest.mix(seed, 0));
    double meters = 0;
    for (int stop = 1; stop <= STOPS; stop++) {
      double middle = stop * APART_METERS;
      for (; meters < middle; meters += STEP_METERS) {
        take(meters);
      }
      int kind = random.nextInt(4);
      if (kind == 0) {
        zones.add(
            box("corridor-" + stop, middle + 20, middle + 30)
                .withRules(ZoneRules.DEFAULT.withCrossings(true)));
        continue;
      }
      if (kind == 1) {
        for (int bay = -1; bay <= 1; bay++) {
          zones.add(box("bay-" + stop + "/" + bay, middle + 10 * bay - 5, middle + 10 * bay + 5));
        }
      } else {
        zones.add(box("dock-" + stop, middle - 125, middle + 125));
      }
      int positions = random.nextInt(15, 90);
      for (int i = 0; i < positions; i++) {
        timeMillis += kind == 3 && i == 10 ? random.nextLong(3 * Limits.HOUR) : 0;
        take(middle + (i == 8 && random.nextInt(4) == 0 ? 600 : 0));
      }
    }
    for (int i = 0; i < 40; i++) {
      take(meters + i * STEP_METERS);
    }
  }

  private void take(double meters) {
    Trip.Place place = IN.east(meters + 1.5 * random.nextGaussian());
    samples.add(
        new Sample(
            new Trip.Place(place.lon(), place.lat() + 1.5e-5 * random.nextGaussian()), timeMillis));
    timeMillis += STEP_MILLIS;
  }

  static Zone box(String id, double fromMeters, double toMeters) {
    return zone(
        id,
        Shape.box(
            IN.east(fromMeters).lon(),
            IN.lat() - 0.0002,
            IN.east(toMeters).lon(),
            IN.lat() + 0.0002));
  }

  Trip trip() {
    Trip trip = new Trip();
    trip.edit(zones.toArray(Zone[]::new));
    return trip;
  }

  /// As a sound tracker sends them.
  List<Position> positions() {
    return IntStream.range(0, samples.size())
        .mapToObj(i -> at(samples.get(i).place(), i + 1, samples.get(i).timeMillis()))
        .toList();
  }

  /// Lets our clock run on to the true time of a position.
  Trip reach(Trip trip, int number) {
    return trip.pass(
        Duration.ofMillis(Math.max(0, samples.get(number).timeMillis() - trip.wallMillis)));
  }

  /// Sends each as it is taken, but for those from `from` up to `to`, which come together `lateBy`
  /// positions after that.
  Trip play(List<Position> positions, int from, int to, int lateBy, boolean newestFirst) {
    Trip trip = trip();
    for (int i = 0; i < positions.size(); i++) {
      if (i < from || i >= to) {
        reach(trip, i).send(positions.get(i));
      }
      if (i == to + lateBy) {
        List<Position> backlog = positions.subList(from, to);
        trip.send(newestFirst ? backlog.reversed() : backlog);
      }
    }
    return trip.pass(Duration.ofHours(1));
  }

  Trip play(List<Position> positions) {
    return play(positions, 0, 0, 0, false);
  }

  static List<Stay> stays(List<Alert> alerts) {
    return alerts.stream()
        .filter(alert -> alert.type() == Alert.Type.EXIT)
        .map(exit -> new Stay(exit.zone(), exit.enteredAtMillis(), exit.timeMillis()))
        .toList();
  }
}
