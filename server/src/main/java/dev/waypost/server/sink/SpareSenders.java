package dev.waypost.server.sink;

import java.util.HashMap;
import java.util.Map;

/// Counts the threads that a node's webhooks use beyond one for each lane. Nobody waits for one,
/// and an operator gets no more than it leaves free. Safe for any thread.
final class SpareSenders {
  static final int COUNT = 1_024;

  private final Map<String, Integer> heldByOperator = new HashMap<>();
  private int free = COUNT;

  synchronized boolean tryTake(String operator) {
    if (heldByOperator.getOrDefault(operator, 0) >= free) {
      return false;
    }
    heldByOperator.merge(operator, 1, Integer::sum);
    free--;
    return true;
  }

  synchronized void giveBack(String operator) {
    heldByOperator.computeIfPresent(operator, (_, held) -> held == 1 ? null : held - 1);
    free++;
  }
}
