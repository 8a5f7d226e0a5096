package dev.waypost.engine.sequence;

import dev.waypost.engine.tick.Limits;

/// What must have happened if one [Run] comes right after another. See [Rhythm#link].
///
/// @param missing how many positions lie between them, as far as that can be told
/// @param stepMillis how far the clock goes on between them, or 0 if either has no time
/// @param rebooted whether the device began a new count, and so was not watching in between
public record Link(Kind kind, long missing, long stepMillis, Hole hole, boolean rebooted) {
  public Link(Kind kind, long missing, long stepMillis, Hole hole) {
    this(kind, missing, stepMillis, hole, false);
  }

  /// Between two positions that follow each other as they should.
  public static final Link NEXT = new Link(Kind.COUNTS_ON, 0, 0, Hole.NONE);

  public enum Kind {
    COUNTS_ON,
    /// A new epoch that needs no proof: the counter wrapped, or the sender says so.
    ROLLS_OVER,
    /// The counter or, with none, the clock is further on than it can have run.
    LEAPS,
    /// The counter went back while the clock went on.
    RESTARTS,
    /// Nothing went on, just as in a replay.
    RELAPSES
  }

  /// Whether a backlog may belong between them.
  public enum Hole {
    NONE,
    /// There was time for one, or for the counter to restart and reach its number again.
    POSSIBLE,
    /// Many positions are known to be missing.
    OUTAGE
  }

  public boolean keepsEpoch() {
    return kind == Kind.COUNTS_ON || kind == Kind.LEAPS;
  }

  /// Whether neither the counter nor the clock went wrong.
  public boolean isPlain() {
    return (kind == Kind.COUNTS_ON || kind == Kind.ROLLS_OVER) && stepMillis >= 0;
  }

  /// Whether some positions are missing, but no more than a small gap always may.
  public boolean lacksFew() {
    return missing > 0 && missing <= Limits.SMALL_GAP_POSITIONS;
  }

  /// Whether nothing can lie between them.
  public boolean isClosed() {
    return missing == 0 && hole == Hole.NONE;
  }
}
