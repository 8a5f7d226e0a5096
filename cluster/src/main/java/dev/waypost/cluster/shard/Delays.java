package dev.waypost.cluster.shard;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/// The operators whose positions an owner has lately held up, and until when that stops their
/// waits. Times are by [System#nanoTime].
final class Delays {
  /// Stands for every operator.
  static final String EVERYONE = "";

  /// Beyond this many, naming them costs more than it gains.
  static final int MAX_NAMED = 256;

  private final Map<String, Long> untilNanos = new HashMap<>();

  void add(Set<String> operators, long endNanos) {
    boolean few = untilNanos.size() + operators.size() <= MAX_NAMED;
    for (String operator : few ? operators : Set.of(EVERYONE)) {
      untilNanos.merge(operator, endNanos, (old, end) -> end - old > 0 ? end : old);
    }
  }

  Set<String> at(long nowNanos) {
    untilNanos.values().removeIf(end -> end - nowNanos < 0);
    return untilNanos.containsKey(EVERYONE) ? Set.of(EVERYONE) : Set.copyOf(untilNanos.keySet());
  }
}
