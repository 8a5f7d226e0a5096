package dev.waypost.engine.order;

import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Halves;

/// A move over the ground, in metres.
record Shift(double east, double north) {
  static Shift between(long from, long to) {
    int lon = Halves.low(from);
    int lat = Halves.high(from);
    long eastE7 = (long) Halves.low(to) - lon;
    boolean overDateLine = Math.abs(eastE7) > 1_800_000_000L;
    return new Shift(
        Long.signum(overDateLine ? -eastE7 : eastE7) * Ground.meters(lon, lat, Halves.low(to), lat),
        Integer.signum(Halves.high(to) - lat) * Ground.meters(lon, lat, lon, Halves.high(to)));
  }

  Shift times(double factor) {
    return new Shift(east * factor, north * factor);
  }

  Shift minus(Shift other) {
    return new Shift(east - other.east, north - other.north);
  }

  /// Its direction, anticlockwise from the east.
  double radians() {
    return StrictMath.atan2(north, east);
  }

  double meters() {
    return Math.sqrt(east * east + north * north);
  }
}
