package dev.waypost.cluster.shard;

import java.time.Duration;

/// Says when an owner writes a checkpoint for the sake of its heir. A node that has just started
/// replays hardly faster than a busy log grows, but can jump to a checkpoint. An heir gets one such
/// jump, so that one which is stuck costs its owner nothing more. For one thread. Times are by
/// [System#nanoTime].
final class HeadStart {
  /// A warm node has replayed most of a round by then.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /// Writing, sending and loading a checkpoint take about half as long.
  private static final Duration WORTH_A_JUMP = Duration.ofSeconds(12);

  private long unneededNanos;
  private boolean given;

  HeadStart(long nowNanos) {
    unneededNanos = nowNanos;
  }

  /// @param behindMicros how much of the log an heir that judges has yet to, beyond the newest
  ///   checkpoint; -1 if there is no such heir
  boolean isWanted(long behindMicros, long nowNanos) {
    if (behindMicros < 0) {
      unneededNanos = nowNanos;
      given = false;
    }
    return !given
        && nowNanos - unneededNanos >= PATIENCE.toNanos()
        && behindMicros * 1_000 >= WORTH_A_JUMP.toNanos();
  }

  void onOrdered() {
    given = true;
  }
}
