package dev.waypost.cluster.raft;

import java.time.Duration;

/// The pauses after checkpoints that fail, since each try captures the whole state. They double,
/// but stay short: a full disk is freed only by a checkpoint. Safe for any thread.
final class CheckpointRetries {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

  private long pauseNanos;
  private long failedNanos;

  synchronized boolean isDue(long nowNanos) {
    return pauseNanos == 0 || nowNanos - failedNanos >= pauseNanos;
  }

  synchronized void onFailure(long nowNanos) {
    failedNanos = nowNanos;
    pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos());
  }

  synchronized void onSuccess() {
    pauseNanos = 0;
  }
}
