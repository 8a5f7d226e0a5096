package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.random.RandomGenerator;

/// Says when a round ends, and whether the standby may rest in the next. Times are by
/// [System#nanoTime].
///
/// A round is the stretch of log between two checkpoints. A standby that rests leaves the newest
/// entries unjudged, as many as a takeover has time for, and skips them when the checkpoint comes.
/// So on a busy shard rounds end as soon as a checkpoint is worth its cost.
final class Rounds {
  /// The standby judges all of one round in this many, so that its end is compared too.
  static final int ROUNDS_PER_CHECK = 16;

  /// With the rounds between checks, this bounds how long a wrong owner goes unnoticed.
  private static final Duration LONGEST = Duration.ofSeconds(90);

  /// Rest begins only after a round within this share of that, so that it does not come and go.
  private static final double MARGIN = 0.8;

  /// A checkpoint takes some syncs and messages however small it is.
  private static final Duration LEAST_WORK = Duration.ofMillis(400);

  /// With fewer, the archive's tracks would be too short to pack.
  private static final int LEAST_POSITIONS_PER_DEVICE = 8;

  /// About twice the CPU that a byte of checkpoint takes to write and to send to two followers.
  private static final long LEAST_WORK_NANOS_PER_CHECKPOINT_BYTE = 20;

  /// With [Rest#ALWAYS].
  private static final Duration FORCED_LENGTH = Duration.ofMillis(1_500);

  private static final int FORCED_ROUNDS_PER_CHECK = 4;

  /// What the owner's replica has done and holds.
  ///
  /// @param workNanos all its time spent applying entries
  /// @param positions all that it has applied
  record Load(long workNanos, long positions, int devices, long checkpointBytes) {
    static final Load NONE = new Load(0, 0, 0, 0);
  }

  private final Rest rest;
  private final RandomGenerator random;
  private boolean resting;
  private int rested;
  private long endedNanos;

  /// Brings the second check forward, so that the standbys of a node do not all judge together.
  private int headStart;

  /// Where the round began or, on a quiet shard, where we last began to count anew.
  private Load start = Load.NONE;

  private long startNanos;

  /// Lengthens each round a little, so that the shards of a node do not checkpoint together.
  private double stretch;

  Rounds(Rest rest, Load load, long nowNanos, RandomGenerator random) {
    this.rest = rest;
    this.random = random;
    headStart = rest == Rest.AUTO ? random.nextInt(ROUNDS_PER_CHECK - 1) : 0;
    endedNanos = nowNanos;
    begin(load, nowNanos);
  }

  boolean standbyRests() {
    return resting;
  }

  /// Whether a checkpoint now would let the standby skip enough to pay for it.
  boolean isFull(Load load, long nowNanos) {
    if (load.positions() == 0 && !resting) {
      // The first round begins with the first position.
      endedNanos = nowNanos;
      startNanos = nowNanos;
    }
    if (nowNanos - startNanos > LONGEST.toNanos()) {
      resting = false;
      begin(load, nowNanos);
    }
    long positions = load.positions() - start.positions();
    long leastWorkNanos =
        Math.max(
            LEAST_WORK.toNanos(), load.checkpointBytes() * LEAST_WORK_NANOS_PER_CHECKPOINT_BYTE);
    return switch (rest) {
      case NEVER -> false;
      case ALWAYS -> positions > 0 && nowNanos - startNanos >= stretch * FORCED_LENGTH.toNanos();
      case AUTO ->
          positions > 0
              && (resting || nowNanos - startNanos <= MARGIN * LONGEST.toNanos())
              && load.workNanos() - start.workNanos() >= stretch * leastWorkNanos
              && positions >= stretch * load.devices() * LEAST_POSITIONS_PER_DEVICE;
    };
  }

  /// A checkpoint has been ordered, for whatever reason.
  ///
  /// @param confirmed a standby is judging this round to its end
  void onEnd(Load load, boolean confirmed, long nowNanos) {
    rested = resting ? rested + 1 : headStart;
    headStart = resting ? 0 : headStart;
    resting =
        rest != Rest.NEVER
            && (resting || (confirmed && nowNanos - endedNanos <= MARGIN * LONGEST.toNanos()))
            && rested + 1 < (rest == Rest.ALWAYS ? FORCED_ROUNDS_PER_CHECK : ROUNDS_PER_CHECK);
    endedNanos = nowNanos;
    begin(load, nowNanos);
  }

  private void begin(Load load, long nowNanos) {
    start = load;
    startNanos = nowNanos;
    stretch = random.nextDouble(1, 1.15);
  }
}
