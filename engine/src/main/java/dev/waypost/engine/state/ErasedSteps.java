package dev.waypost.engine.state;

import java.util.function.IntPredicate;

/// Ends a device's open stays just before a position carries them over an erased period. The shard
/// knows those periods, so this is no part of the engine's state.
public interface ErasedSteps {
  /// Whether there is such a stay, if the device's next position has this time.
  boolean endsStays(Device device, long nextMillis);

  /// @param isEndedByEdit by its revision, whether a stay is about to get an exit that an edit may
  ///   date before the period
  void endStays(Device device, long nextMillis, IntPredicate isEndedByEdit);
}
