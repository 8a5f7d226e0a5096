package dev.waypost.engine;

import java.util.List;
import java.util.Random;

/// A vehicle that brakes, stands, pulls away and takes bends, with a receiver that has some noise.
final class Van {
  private static final long SLICE_MILLIS = 200;
  private static final double METER_EAST = Trip.IN.east(1).lon() - Trip.IN.lon();

  private final Random random;
  private final double cruisingMps;
  private double east;
  private double north;
  private double heading;
  private double bendLeft;
  private double mps;

  Van(Random random) {
    this.random = random;
    cruisingMps = random.nextDouble(6, 33);
  }

  /// Returns whether it moved in that time.
  boolean go(long millis, boolean stops) {
    boolean moved = false;
    for (long left = millis; left > 0; left -= SLICE_MILLIS) {
      double seconds = Math.min(left, SLICE_MILLIS) / 1000.0;
      double push = stops ? -2.5 : random.nextGaussian(1, 2);
      mps = Math.clamp(mps + push * seconds, 0, cruisingMps);
      bendLeft = random.nextDouble(40) < seconds ? random.nextDouble(-2, 2) : bendLeft;
      double most = mps == 0 ? 0 : seconds * Math.min(0.5, 4 / mps);
      double turn = Math.max(-most, Math.min(bendLeft, most));
      heading += turn;
      bendLeft -= turn;
      east += mps * seconds * Math.cos(heading);
      north += mps * seconds * Math.sin(heading);
      moved |= mps > 0;
    }
    return moved;
  }

  /// Where its receiver puts it, which is over a metre from all the `earlier` places.
  Trip.Place measure(List<Trip.Place> earlier) {
    for (double noise = 1.5; ; noise += 0.05) {
      Trip.Place place =
          new Trip.Place(
              Trip.IN.east(random.nextGaussian(east, noise)).lon(),
              Trip.IN.lat() + random.nextGaussian(north, noise) / Journey.METERS_PER_DEGREE);
      if (earlier.stream().allMatch(other -> meters(place, other) > 1)) {
        return place;
      }
    }
  }

  private static double meters(Trip.Place one, Trip.Place other) {
    return Math.hypot(
        (one.lon() - other.lon()) / METER_EAST,
        (one.lat() - other.lat()) * Journey.METERS_PER_DEGREE);
  }
}
