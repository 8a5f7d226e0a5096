package dev.waypost.engine.recall;

import dev.waypost.geo.shape.Ground;
import java.util.List;

/// Where a device said that it was, at a time by its own clock, and when by ours that came.
public record Sighting(long timeMillis, int latE7, int lonE7, long arrivalMillis) {
  private static final double NOISE_METERS = 50;
  private static final double FASTEST_MPS = 100;

  /// Gateways cut degrees down to six or five decimals.
  private static final List<Integer> UNITS_E7 = List.of(1, 10, 100);

  /// Whether two have the very same place, or one has the other's with fewer decimals.
  boolean hasPlaceOf(Sighting other) {
    long apart =
        Math.max(Math.abs((long) latE7 - other.latE7), Math.abs((long) lonE7 - other.lonE7));
    return UNITS_E7.stream()
        .anyMatch(unit -> apart < unit && (isRound(unit) || other.isRound(unit)));
  }

  boolean cameBefore(Sighting other) {
    return arrivalMillis < other.arrivalMillis;
  }

  /// Whether it cannot lie on the way between two others.
  boolean isFarFrom(Sighting from, Sighting to) {
    return Math.min(from.metersTo(this), to.metersTo(this)) > NOISE_METERS + from.metersTo(to);
  }

  /// Whether no vehicle could have come here between two others, which follow one another in time.
  public boolean isOutOfReach(Sighting from, Sighting to) {
    double seconds = (to.timeMillis - from.timeMillis) / 1000.0;
    return seconds > 0
        && isFarFrom(from, to)
        && from.metersTo(this) + metersTo(to) > NOISE_METERS + FASTEST_MPS * seconds;
  }

  private boolean isRound(int unit) {
    return latE7 % unit == 0 && lonE7 % unit == 0;
  }

  private double metersTo(Sighting other) {
    return Ground.meters(lonE7, latE7, other.lonE7, other.latE7);
  }
}
