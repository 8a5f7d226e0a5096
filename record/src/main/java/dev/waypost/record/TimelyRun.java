package dev.waypost.record;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.store.Visit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The visits that a track would have had if none of its positions had been held up, as a
/// [TrackRun] has found them.
///
/// @param visits with the episodes of an engine that began at the track's first position
/// @param status the device at the end, unless it was retired
/// @param lastDoubtMillis the time of the last position that the engine did not take as it came
/// @param awaitedMillis the gaps at the track's end that the engine had yet to give up, or after
///   which it believed no position
/// @param decidedMillis up to when no position that came straight after the last could change them
record TimelyRun(
    List<Visit> visits,
    @Nullable DeviceStatus status,
    long lastDoubtMillis,
    long awaitedMillis,
    long decidedMillis) {
  /// That of a track with no position.
  static final TimelyRun EMPTY = new TimelyRun(List.of(), null, Long.MIN_VALUE, 0, Long.MAX_VALUE);

  /// What became of a track after its last position.
  enum Ending {
    /// There is more of it.
    CUT,
    /// Nothing has come up to the present.
    SILENCE,
    /// Its file has ended, and with that every wait.
    END_OF_FILE
  }

  /// The unobserved time that one of its visits lacks, and that the live engine may have counted.
  long awaitedIn(Visit visit) {
    return visit.exitedAtMillis() == null ? awaitedMillis : 0;
  }

  TimelyRun with(List<Visit> others) {
    return new TimelyRun(others, status, lastDoubtMillis, awaitedMillis, decidedMillis);
  }
}
