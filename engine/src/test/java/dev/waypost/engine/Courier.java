package dev.waypost.engine;

import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.List;
import java.util.function.UnaryOperator;

/// A van on a [Road] whose positions come as they are taken, told one stretch after another.
final class Courier {
  final Road road = new Road();

  /// When its next position is taken, and how far along the road it is.
  double second;

  double meters;
  double intervalSeconds;
  private final boolean counts;
  private long seq = 1;

  Courier(double meters, double intervalSeconds, boolean counts) {
    this.meters = meters;
    this.intervalSeconds = intervalSeconds;
    this.counts = counts;
  }

  /// Draws a zone that reaches so far to each side of a place, with a linger of 3 minutes.
  Courier zone(String id, double middle, double reach) {
    road.zone(id, middle - reach, middle + reach, ZoneRules.DEFAULT.withLingerMillis(180_000));
    return this;
  }

  /// Drives at 12 m/s and brakes at 1.5 m/s², and takes no position at the end.
  Courier driveTo(double goal) {
    double mps = 0;
    double left = Math.abs(goal - meters);
    for (int step = 1; left > 0; step++) {
      mps = Math.min(Math.min(12, mps + 1.5), Math.sqrt(3 * left));
      left = Math.max(0, left - mps);
      meters = goal - Math.copySign(left, goal - meters);
      if (left > 0 && step % intervalSeconds == 0) {
        report(meters, 1, p -> p);
      }
    }
    return this;
  }

  Courier stand(int count) {
    return report(meters, count, p -> p);
  }

  /// Takes positions, with their noise, that put it somewhere.
  Courier report(double at, int count, UnaryOperator<Position> change) {
    for (int i = 0; i < count; i++) {
      Position position = change.apply(road.at(seq++, second, at));
      road.arrives(second, counts ? position : Trip.withoutSeq(position));
      second += intervalSeconds;
    }
    return this;
  }

  /// Takes positions that all have the same coordinates.
  Courier repeat(double at, int count) {
    Trip.Place place = new Trip.Place(Trip.IN.east(at + 0.37).lon(), Trip.IN.lat() + 1.23e-5);
    return report(at, count, p -> Trip.at(place, p.seq(), p.timeMillis()));
  }

  Courier sleep(double seconds) {
    second += seconds;
    return this;
  }

  /// All its alerts so far, as `enter depot`.
  List<String> log() {
    return alerts().stream().map(alert -> alert.type().label() + " " + alert.zone()).toList();
  }

  List<Alert> alerts() {
    return road.play().seconds(4).alerts();
  }

  long millis() {
    return Trip.START_MILLIS + Math.round(1_000 * second);
  }
}
