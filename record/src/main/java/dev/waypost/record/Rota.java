package dev.waypost.record;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;

/// Shares one thread's time equally among the operators that have jobs, however long each job is.
public final class Rota<J> {
  private final class Share {
    final Deque<J> jobs = new ArrayDeque<>();
    long usedMillis;
    long turns;
  }

  private final Map<String, Share> shares = new HashMap<>();
  private final PriorityQueue<Share> waiting =
      new PriorityQueue<>(
          Comparator.<Share>comparingLong(share -> share.usedMillis)
              .thenComparingLong(share -> share.turns));

  /// Replaces all jobs. An operator that had none begins level with the one that has used least.
  public void refill(List<J> jobs, Function<J, String> operatorOf) {
    long least = waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().usedMillis;
    for (Share share : shares.values()) {
      share.jobs.clear();
      share.usedMillis = Math.max(0, share.usedMillis - least);
      share.turns = 0;
    }
    jobs.forEach(
        job -> shares.computeIfAbsent(operatorOf.apply(job), _ -> new Share()).jobs.add(job));
    shares.values().removeIf(share -> share.jobs.isEmpty());
    waiting.clear();
    waiting.addAll(shares.values());
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /// The next job. Its operator gets no other until it has been [charged][#charge].
  public J take() {
    return waiting.remove().jobs.remove();
  }

  public void charge(String operator, long millis) {
    Share share = shares.get(operator);
    if (share != null) {
      share.usedMillis += millis;
      share.turns++;
      if (!share.jobs.isEmpty()) {
        waiting.add(share);
      }
    }
  }
}
