package dev.waypost.engine;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// A [Trip] on a road due east, told by the second at which each position is taken and arrives.
final class Road {
  final Trip trip = new Trip();
  private final Random noise = new Random(1);
  private final SortedMap<Long, List<Position>> requests = new TreeMap<>();

  /// Draws a zone across the road, between so many metres along it.
  Road zone(String id, double from, double to, ZoneRules rules) {
    Shape box = Shape.box(Trip.IN.east(from).lon(), 50, Trip.IN.east(to).lon(), 50.002);
    Zone zone = Trip.zone(id, box).withRules(rules);
    trip.edit(zone);
    return this;
  }

  /// Draws zones in the middle half of each stretch, and returns their ids.
  List<String> zones(int count, double stretchMeters) {
    List<String> ids = IntStream.range(0, count).mapToObj(i -> "z" + i).toList();
    for (int i = 0; i < count; i++) {
      zone(ids.get(i), (i + 0.25) * stretchMeters, (i + 0.75) * stretchMeters, ZoneRules.DEFAULT);
    }
    return ids;
  }

  /// A position with a metre of noise.
  Position at(long seq, double second, double meters) {
    Trip.Place place =
        new Trip.Place(
            Trip.IN.east(noise.nextGaussian(meters, 1)).lon(),
            Trip.IN.lat() + noise.nextGaussian() / Journey.METERS_PER_DEGREE);
    return Trip.at(place, seq, millis(second));
  }

  /// Positions that arrive at the same time are one request.
  void arrives(double second, Position position) {
    requests.computeIfAbsent(millis(second), _ -> new ArrayList<>()).add(position);
  }

  private static long millis(double second) {
    return Trip.START_MILLIS + Math.round(1_000 * second);
  }

  /// Sends everything, and lets no more time pass.
  Trip play() {
    requests.forEach(
        (millis, rows) -> trip.pass(Duration.ofMillis(millis - trip.wallMillis)).send(rows));
    requests.clear();
    return trip;
  }

  /// Those of a type, once every wait has ended.
  List<Alert> alerts(Alert.Type type) {
    return play().seconds(4).seconds(100).seconds(100).alerts().stream()
        .filter(alert -> alert.type() == type)
        .toList();
  }

  /// The zones that it has left, in order.
  List<String> visited() {
    return alerts(Alert.Type.EXIT).stream()
        .map(exit -> exit.zone() + (exit.has(Alert.LATE) ? " late" : ""))
        .toList();
  }
}
