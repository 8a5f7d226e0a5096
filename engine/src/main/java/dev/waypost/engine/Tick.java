package dev.waypost.engine;

import java.util.Set;

/// Everything that the engine knows of the world at one log entry.
///
/// @param wallMillis the owner's wall clock, which dates arrivals and may jump
/// @param elapsedMillis monotonic time since the previous tick, which waits run on
/// @param catalogVersion the version in force, which the engine's catalog must already hold
/// @param allPaused whether the elapsed time was our own delay, so that no wait runs down
/// @param pausedOperators the operators for whom alone it was
public record Tick(
    long wallMillis,
    long elapsedMillis,
    long catalogVersion,
    boolean allPaused,
    Set<String> pausedOperators) {
  /// A tick in which every wait runs.
  public static Tick of(long wallMillis, long elapsedMillis, long catalogVersion) {
    return new Tick(wallMillis, elapsedMillis, catalogVersion, false, Set.of());
  }
}
