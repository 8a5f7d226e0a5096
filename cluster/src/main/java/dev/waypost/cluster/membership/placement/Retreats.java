package dev.waypost.cluster.membership.placement;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// When this node may give a group up again for being slow. Each time leaves the group with no
/// owner for a second or more, so one that keeps coming back is kept for longer and longer. Times
/// are by [System#nanoTime].
final class Retreats {
  private static final long FIRST_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();

  private record Last(long nanos, long pauseNanos) {}

  private final Map<String, Last> byGroup = new ConcurrentHashMap<>();

  boolean allows(String group, long nowNanos) {
    Last last = byGroup.get(group);
    return last == null || nowNanos - last.nanos >= last.pauseNanos;
  }

  void note(String group, long nowNanos) {
    Last last = byGroup.get(group);
    long pauseNanos =
        last != null && nowNanos - last.nanos < 2 * last.pauseNanos
            ? Math.min(2 * last.pauseNanos, LONGEST_PAUSE_NANOS)
            : FIRST_PAUSE_NANOS;
    byGroup.put(group, new Last(nowNanos, pauseNanos));
  }
}
