package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.random.RandomGenerator;

/// Says whether a shard's standby judges, or copies checkpoints. Times are by [System#nanoTime].
///
/// A round is the stretch of log between two checkpoints. It is full once judging it costs more
/// than copying a checkpoint. If loading a checkpoint and judging a full round fit the [#BUDGET],
/// the standby copies. Otherwise it judges every entry.
final class Rounds {
  /// The most work that a standby should have to do when it is elected.
  static final Duration BUDGET = Duration.ofSeconds(1);

  /// The standby judges one round in this many, so that digests are still compared.
  static final int ROUNDS_PER_CHECK = 16;

  /// With the rounds between checks, this bounds how long a wrong owner goes unnoticed.
  private static final Duration LONGEST = Duration.ofSeconds(60);

  /// Copying begins only within this share of the bounds, so that it does not come and go.
  private static final double MARGIN = 0.8;

  /// A checkpoint takes some syncs and messages however small it is.
  private static final Duration LEAST_WORK = Duration.ofMillis(400);

  /// A full round waits this long for the followers to copy the one before.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  /// With fewer, the archive's tracks would be too short to pack.
  private static final int LEAST_POSITIONS_PER_DEVICE = 8;

  /// About what a byte of checkpoint takes to load, and twice what it takes to write and send.
  private static final long NANOS_PER_CHECKPOINT_BYTE = 20;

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
  private boolean copying;
  private int copied;
  private long startNanos;
  private long notFullNanos;
  private Load start = Load.NONE;

  /// Lengthens each round a little, so that the shards of a node do not checkpoint together.
  private double stretch;

  Rounds(Rest rest, Load load, long nowNanos, RandomGenerator random) {
    this.rest = rest;
    this.random = random;
    begin(load, nowNanos);
  }

  boolean standbyCopies() {
    return copying;
  }

  /// Whether a standby that copies would have too much to do, were it elected now.
  boolean isOverBudget(Load load) {
    return copying && takeoverNanos(load) > BUDGET.toNanos();
  }

  /// Returns whether the round ends now, with a checkpoint.
  ///
  /// @param ready the followers hold the last checkpoint, and a standby that judges is in step
  boolean endsRound(Load load, boolean ready, long nowNanos) {
    boolean full = isFull(load, nowNanos);
    notFullNanos = full ? notFullNanos : nowNanos;
    double share = copying ? 1 : MARGIN;
    boolean tooLong =
        (copying && full)
            ? nowNanos - notFullNanos > LONGEST_WAIT.toNanos()
            : (takeoverNanos(load) > share * BUDGET.toNanos()
                || nowNanos - startNanos > share * LONGEST.toNanos());
    if (tooLong) {
      copying = false;
      begin(load, nowNanos);
      return false;
    }
    if (!full || !ready) {
      return false;
    }
    copied = copying ? copied + 1 : 0;
    copying = copied + 1 < (rest == Rest.ALWAYS ? FORCED_ROUNDS_PER_CHECK : ROUNDS_PER_CHECK);
    begin(load, nowNanos);
    return true;
  }

  private long takeoverNanos(Load load) {
    return load.workNanos()
        - start.workNanos()
        + load.checkpointBytes() * NANOS_PER_CHECKPOINT_BYTE;
  }

  private boolean isFull(Load load, long nowNanos) {
    long positions = load.positions() - start.positions();
    long leastWorkNanos =
        Math.max(LEAST_WORK.toNanos(), load.checkpointBytes() * NANOS_PER_CHECKPOINT_BYTE);
    return switch (rest) {
      case NEVER -> false;
      case ALWAYS -> positions > 0 && nowNanos - startNanos >= stretch * FORCED_LENGTH.toNanos();
      case AUTO ->
          load.workNanos() - start.workNanos() >= stretch * leastWorkNanos
              && positions >= stretch * load.devices() * LEAST_POSITIONS_PER_DEVICE;
    };
  }

  private void begin(Load load, long nowNanos) {
    start = load;
    startNanos = nowNanos;
    notFullNanos = nowNanos;
    stretch = random.nextDouble(1, 1.2);
  }
}
