package dev.waypost.testing;

import java.util.Random;

/// The seed of the tests that draw a new one at each run. `-Dwaypost.seed=N` replays a run.
public final class Seeds {
  private static final long SEED = Long.getLong("waypost.seed", new Random().nextLong());

  static {
    System.out.println("To replay this module's random tests, add -Dwaypost.seed=" + SEED);
  }

  private Seeds() {}

  public static long ofThisRun() {
    return SEED;
  }
}
