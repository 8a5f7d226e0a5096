package dev.waypost.engine;

import java.util.Random;

/// A vehicle on a grid of streets, so many metres from where it set out.
record Car(double east, double north, double heading, double mps) {
  /// It changes its speed all the time, and now and then turns a corner.
  Car after(long seconds, Random town) {
    Car car = this;
    for (long second = 0; second < seconds; second++) {
      double speed = Math.clamp(car.mps + town.nextGaussian(), 2, 25);
      double way = car.heading + (town.nextInt(40) == 0 ? Math.PI * (town.nextInt(2) - 0.5) : 0);
      car =
          new Car(car.east + speed * Math.cos(way), car.north + speed * Math.sin(way), way, speed);
    }
    return car;
  }
}
