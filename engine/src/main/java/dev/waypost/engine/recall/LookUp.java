package dev.waypost.engine.recall;

import dev.waypost.engine.tick.Limits;
import java.util.List;

/// Asks whether some held positions, whose times their device has had before, have themselves come
/// before. A [Comparison] answers it.
///
/// @param sinceMillis by our clock, none of them came before this, unless as an earlier copy
/// @param originalsSinceMillis by our clock, when the track that they would be copies from began to
///   come, or [Limits#NEVER] if nothing follows from their not being saved
/// @param run stands for the run that they are in. It is negative if they are in none yet
/// @param size how many of that run's positions, or of those in none, will have been looked up
/// @param intervalMillis the device's usual one, or 0
/// @param byNumber they have no times, so their numbers stand in for those, here and in each
///   [Sighting]. Their originals came after `originalsSinceMillis`
/// @param needsContradiction a position that only lies off the way shows no other clock
/// @param held in the order of their times, and at least one
public record LookUp(
    String operator,
    String device,
    long sinceMillis,
    long originalsSinceMillis,
    long run,
    int size,
    long intervalMillis,
    boolean byNumber,
    boolean needsContradiction,
    List<Sighting> held) {
  /// So many are looked up at once: over an hour's, at one a second.
  public static final int MOST_POSITIONS = 4_096;

  /// Whether each of them is to have a [Verdict] of its own.
  public boolean isOfEach() {
    return run < 0;
  }

  /// The earliest time of a saved position that bears on the answer.
  public long fromMillis() {
    return held.getFirst().timeMillis() - reachMillis();
  }

  /// Just after the latest.
  public long toMillis() {
    return held.getLast().timeMillis() + reachMillis() + 1;
  }

  /// Two positions that are no further apart in time show where the device was between them.
  long reachMillis() {
    long spanMillis = held.getLast().timeMillis() - held.getFirst().timeMillis();
    long stepMillis =
        (held.size() == 1 || isOfEach()) ? intervalMillis : spanMillis / (held.size() - 1);
    return Math.max(Limits.SMALL_GAP_SPAN_MILLIS, Limits.QUIET_INTERVALS * stepMillis);
  }
}
