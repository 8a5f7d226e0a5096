package dev.waypost.cli;

import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;

/// Judges a small simulated fleet for a few seconds, while the node opens its files.
/// It stands in for `Main` as the jar's main class.
public final class WarmUp {
  public static void main(String[] args) throws Exception {
    if (Boolean.getBoolean("waypost.warm-up")) {
      Thread.ofPlatform().daemon().name("warm-up").start(WarmUp::run);
    }
    Main.main(args);
  }

  private static void run() {
    try {
      var world = new World(Scenario.of(Workload.DAY, 1, 0.0005, 600_000));
      var offline = new Offline(new Fleet(world, Slice.WHOLE, 1), 1_767_225_600_000L);
      for (int pass = 0; pass < 8; pass++) {
        offline.judge(_ -> {});
      }
      System.err.println("Warmed up at " + java.time.Instant.now());
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}
