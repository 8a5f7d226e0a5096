package dev.waypost.cluster.membership.placement;

import java.time.Duration;

/// Keeps splits out of an overload, where they would add to it. One that lasts is no passing storm,
/// and more shards may be its only cure. Times are by [System#nanoTime].
public final class Overload {
  /// An overload has ended once no node has shown it for this long.
  static final Duration CALM = Duration.ofSeconds(5);

  static final Duration LONGEST_WAIT = Duration.ofMinutes(3);

  private long beganNanos;
  private long seenNanos;

  public Overload(long nowNanos) {
    seenNanos = nowNanos - CALM.toNanos();
  }

  public boolean barsSplits(boolean overloaded, long nowNanos) {
    if (overloaded) {
      beganNanos = nowNanos - seenNanos >= CALM.toNanos() ? nowNanos : beganNanos;
      seenNanos = nowNanos;
    }
    return nowNanos - seenNanos < CALM.toNanos() && nowNanos - beganNanos < LONGEST_WAIT.toNanos();
  }
}
