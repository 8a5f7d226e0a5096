package dev.waypost.engine.recall;

import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Position;
import java.util.List;

/// Where a device said that it was, at a time by its own clock, and when by ours that came.
///
/// @param count the [low bits][#countOf] of its `seq`, or [#UNCOUNTED]
public record Sighting(long timeMillis, int latE7, int lonE7, long arrivalMillis, int count) {
  /// It has no `seq`, or that is to have no say.
  public static final int UNCOUNTED = -1;

  /// A count fits in so many bits, with its sign.
  static final int COUNT_BITS = 24;

  private static final double NOISE_METERS = 50;
  private static final double FASTEST_MPS = 100;

  /// Gateways cut degrees down to six or five decimals.
  private static final List<Integer> UNITS_E7 = List.of(1, 10, 100);

  public Sighting(long timeMillis, int latE7, int lonE7, long arrivalMillis) {
    this(timeMillis, latE7, lonE7, arrivalMillis, UNCOUNTED);
  }

  /// Enough of a `seq` to order positions that are near in time.
  public static int countOf(long seq) {
    return seq == Position.ABSENT ? UNCOUNTED : (int) seq & ((1 << (COUNT_BITS - 1)) - 1);
  }

  /// Whether two are different positions, whose numbers and times put them in the same order.
  boolean agreesWith(Sighting other) {
    int later = (count - other.count) << (Integer.SIZE - COUNT_BITS + 1);
    return count != UNCOUNTED
        && other.count != UNCOUNTED
        && later != 0
        && Integer.signum(later) != Long.signum(other.timeMillis - timeMillis);
  }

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

  /// Whether no vehicle could have been at both.
  boolean isTooFarFrom(Sighting other) {
    return metersTo(other)
        > NOISE_METERS + FASTEST_MPS * Math.abs(timeMillis - other.timeMillis) / 1000;
  }

  /// Whether the way between two others is much longer through it.
  boolean isOffTheWay(Sighting from, Sighting to) {
    return from.metersTo(this) + metersTo(to) > NOISE_METERS / 2 + 1.5 * from.metersTo(to);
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
