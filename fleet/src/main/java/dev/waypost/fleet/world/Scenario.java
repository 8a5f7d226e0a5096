package dev.waypost.fleet.world;

import org.jspecify.annotations.Nullable;

/// Everything that decides what a fleet does. Times in the simulator count from the run's start.
///
/// @param scale 1 is 4M devices and 20M zones
/// @param eventMillis when the redraw is made and the storm's backlog is let go
/// @param intervalMillis how often each device reports
/// @param sky the sky of every device, or null for each workload's own mix
/// @param portZones zones in the port, whatever the scale
/// @param editsPerSecond a steady flow of small redraws, on top of the workload
/// @param punctual no position comes after its wait, as promise 6 requires
public record Scenario(
    Workload workload,
    long seed,
    double scale,
    long durationMillis,
    long eventMillis,
    int intervalMillis,
    @Nullable Sky sky,
    int portZones,
    double editsPerSecond,
    boolean punctual) {
  public static final int USUAL_INTERVAL_MILLIS = 5_000;
  public static final int USUAL_PORT_ZONES = 5_000;

  public Scenario {
    require(scale > 0 && scale <= 100, "the scale must be above 0 and at most 100");
    require(durationMillis > 0, "the duration must be above 0");
    require(eventMillis >= 0, "the event cannot come before the start");
    require(intervalMillis >= 100, "the interval must be at least 100 ms");
    require(portZones > 0, "the port needs at least one zone");
    require(editsPerSecond >= 0, "the rate of edits cannot be negative");
  }

  /// A workload with its usual settings, and its disaster half-way.
  public static Scenario of(Workload workload, long seed, double scale, long durationMillis) {
    return new Scenario(
        workload,
        seed,
        scale,
        durationMillis,
        durationMillis / 2,
        USUAL_INTERVAL_MILLIS,
        null,
        USUAL_PORT_ZONES,
        0,
        false);
  }

  /// The same run, cut short.
  public Scenario endingAt(long endMillis) {
    return new Scenario(
        workload,
        seed,
        scale,
        endMillis,
        eventMillis,
        intervalMillis,
        sky,
        portZones,
        editsPerSecond,
        punctual);
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
