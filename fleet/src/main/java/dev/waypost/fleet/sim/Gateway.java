package dev.waypost.fleet.sim;

import dev.waypost.model.PositionWriter;

/// One ordered stream of positions. Its times count from the run's start. For one thread at a time.
public interface Gateway {
  /// Adds every position that is due before `untilMillis` and has not been given yet.
  ///
  /// @param startMillis the run's start since 1970, which dates the positions
  void emit(long untilMillis, long startMillis, PositionWriter out);

  /// Whether nothing more will come.
  boolean isDone();

  /// Takes no position timed from then on. What is already under way still comes.
  void endAt(long endMillis);

  /// Whether its devices are the storm's.
  boolean carriesStorm();
}
