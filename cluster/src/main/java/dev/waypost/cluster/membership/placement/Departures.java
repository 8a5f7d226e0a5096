package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/// Says to whom an owner that must leave gives its group. Thread-safe. Times are by
/// [System#nanoTime].
final class Departures {
  /// A follower with no room or time to judge is never ready.
  static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Wait(long term, long sinceNanos) {}

  private final Map<String, Wait> waits = new HashMap<>();

  /// The first that is ready or, once it has been asked for long enough, the first of all.
  synchronized Optional<NodeId> successor(
      String group, long term, List<NodeId> candidates, Predicate<NodeId> isReady, long nowNanos) {
    Wait wait =
        waits.merge(group, new Wait(term, nowNanos), (old, now) -> old.term == term ? old : now);
    boolean givesUp = nowNanos - wait.sinceNanos >= PATIENCE.toNanos();
    return candidates.stream()
        .filter(isReady)
        .findFirst()
        .or(() -> candidates.stream().filter(_ -> givesUp).findFirst());
  }
}
