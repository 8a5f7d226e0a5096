package dev.waypost.engine.track;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/// A noise-free path round one rectangular zone, and how many episodes it should give. Distances
/// are metres; the zone runs east from x = 0, and is centred on y = 0.
enum Situation {
  PARKED_ON_THE_EDGE(200, 200, 0, 1),
  PARKED_INSIDE(200, 200, 1, 1),
  PARKED_OUTSIDE(200, 200, 0, 0),
  AT_A_SMALL_DOCK(20, 8, 1, 1),
  DRIVING_THROUGH(200, 200, 1, 1),
  DRIVING_PAST(200, 200, 0, 0),
  PARKS_JUST_OUTSIDE_AND_RETURNS(200, 200, 2, 2),
  CREEPING_IN(200, 200, 1, 1);

  private static final double ACCELERATION_MPS2 = 1.2;

  final double lengthMeters;
  final double widthMeters;
  final int leastEpisodes;
  final int mostEpisodes;

  Situation(double lengthMeters, double widthMeters, int leastEpisodes, int mostEpisodes) {
    this.lengthMeters = lengthMeters;
    this.widthMeters = widthMeters;
    this.leastEpisodes = leastEpisodes;
    this.mostEpisodes = mostEpisodes;
  }

  /// The y of the whole path. `clearMeters` is a distance that the noise does not reach.
  double north(double clearMeters) {
    return this == DRIVING_PAST ? widthMeters / 2 + clearMeters : 0;
  }

  /// The x of the path at each second. Stops last at least `stayS`.
  List<Double> east(RandomGenerator random, double clearMeters, int stayS) {
    List<Double> path = new ArrayList<>(List.of(-1500 - random.nextDouble(200)));
    switch (this) {
      case PARKED_ON_THE_EDGE -> drive(path, random.nextDouble(-4, 4), 15, 2 * stayS);
      case PARKED_INSIDE -> drive(path, Math.min(100, clearMeters), 15, stayS);
      case PARKED_OUTSIDE -> drive(path, -clearMeters, 15, stayS);
      case AT_A_SMALL_DOCK -> drive(path, 10, 15, stayS / 4);
      case DRIVING_THROUGH, DRIVING_PAST -> {
        drive(path, 1500, 25, 0);
        return path;
      }
      case PARKS_JUST_OUTSIDE_AND_RETURNS -> {
        drive(path, 60, 15, stayS / 6);
        drive(path, -25, 5, stayS / 6);
        drive(path, 60, 5, stayS / 6);
      }
      case CREEPING_IN -> {
        drive(path, -100, 15, 20);
        while (path.getLast() < 90) {
          drive(path, path.getLast() + random.nextDouble(4, 14), 2, random.nextInt(10, 60));
        }
        drive(path, 100, 2, stayS / 6);
      }
    }
    drive(path, -1500, 15, stayS / 10);
    return path;
  }

  private static void drive(List<Double> path, double to, double topMps, int thenWaitS) {
    double speed = 0;
    for (double at = path.getLast(); at != to; path.add(at)) {
      double left = Math.abs(to - at);
      speed =
          Math.min(
              Math.min(topMps, speed + ACCELERATION_MPS2), Math.sqrt(2 * ACCELERATION_MPS2 * left));
      at = left <= speed ? to : at + Math.copySign(speed, to - at);
    }
    for (int s = 0; s < thenWaitS; s++) {
      path.add(to);
    }
  }
}
