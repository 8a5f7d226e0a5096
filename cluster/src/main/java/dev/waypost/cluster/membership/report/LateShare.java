package dev.waypost.cluster.membership.report;

import java.time.Duration;

/// For how much of the last seconds a node's shards have kept positions waiting. Thread-safe.
final class LateShare {
  /// With this, a stall of under 4 s does not reach a half.
  private static final Duration MEMORY = Duration.ofSeconds(6);

  /// A node that was frozen knows nothing of that time.
  private static final Duration LONGEST_STEP = Duration.ofMillis(500);

  private long lookedNanos;
  private double share;

  LateShare(long nowNanos) {
    lookedNanos = nowNanos;
  }

  synchronized void look(boolean late, long nowNanos) {
    double stepNanos = Math.min(nowNanos - lookedNanos, LONGEST_STEP.toNanos());
    lookedNanos = nowNanos;
    double now = late ? 1 : 0;
    share = now + (share - now) * Math.exp(-stepNanos / MEMORY.toNanos());
  }

  synchronized double get() {
    return share;
  }
}
