package dev.waypost.engine.tick;

import java.util.Map;
import java.util.Set;

/// Everything that the engine knows of the world at one log entry.
///
/// @param wallMillis the owner's wall clock, which dates arrivals and may jump
/// @param elapsedMillis monotonic time since the previous tick, which waits run on. It leaves out
///   our own delays to the whole shard
/// @param catalogVersion the version in force, which the engine's catalog must already hold
/// @param delays the operators whose positions we were holding up
/// @param backlogPausedOperators those whose old positions alone we were refusing. Waits for a
///   backlog start again once that ends, and waits for live positions run as usual
public record Tick(
    long wallMillis,
    long elapsedMillis,
    long catalogVersion,
    Map<String, Delay> delays,
    Set<String> backlogPausedOperators,
    Portion backlog,
    Allowance allowance) {
  /// The part of a tick's work that is backlog.
  ///
  /// @param rowBytes how much at the end of the rows has queued as backlog, whatever its age
  /// @param heldPositions once this many held positions have been judged, a long backlog whose wait
  ///   is over waits on for a later tick
  public record Portion(int rowBytes, long heldPositions) {
    /// For an engine that has no live positions to be prompt for.
    public static final Portion UNMETERED = new Portion(0, Long.MAX_VALUE);
  }

  /// Stands for every operator among the delayed or paused.
  public static final String EVERYONE = "";

  /// A position that is older than this when it comes is backlog.
  public static final long BACKLOG_AGE_MILLIS = 30_000;

  /// No sender gives up on a cluster that stops for less.
  public static final long SHORTEST_OUTAGE_MILLIS = 2_000;

  /// A tick with no limit on its work.
  public Tick(
      long wallMillis,
      long elapsedMillis,
      long catalogVersion,
      Map<String, Delay> delays,
      Set<String> backlogPausedOperators,
      Portion backlog) {
    this(
        wallMillis,
        elapsedMillis,
        catalogVersion,
        delays,
        backlogPausedOperators,
        backlog,
        Allowance.UNMETERED);
  }

  public Tick within(Allowance other) {
    return new Tick(
        wallMillis, elapsedMillis, catalogVersion, delays, backlogPausedOperators, backlog, other);
  }

  public Tick with(Portion other) {
    return new Tick(
        wallMillis,
        elapsedMillis,
        catalogVersion,
        delays,
        backlogPausedOperators,
        other,
        allowance);
  }

  /// A tick in which every wait runs.
  public static Tick of(long wallMillis, long elapsedMillis, long catalogVersion) {
    return new Tick(
        wallMillis, elapsedMillis, catalogVersion, Map.of(), Set.of(), Portion.UNMETERED);
  }
}
