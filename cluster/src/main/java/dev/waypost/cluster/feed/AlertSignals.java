package dev.waypost.cluster.feed;

import dev.waypost.store.ShardHistory;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Wakes readers when a replica on this node logs alerts for their operator, and no others.
public final class AlertSignals {
  private static final String ANY_OPERATOR = "";

  private final Map<String, CountDownLatch> waiting = new ConcurrentHashMap<>();
  private final Consumer<Set<String>> listener = this::signal;

  /// Makes sure that this history's alerts are signalled.
  public void watch(ShardHistory history) {
    history.onAlerts(listener);
  }

  /// Opens at the next alert of this operator, or of any if null. Take it before reading.
  public CountDownLatch next(@Nullable String operator) {
    return waiting.computeIfAbsent(
        operator == null ? ANY_OPERATOR : operator, _ -> new CountDownLatch(1));
  }

  private void signal(Set<String> operators) {
    if (!waiting.isEmpty()) {
      open(ANY_OPERATOR);
      operators.forEach(this::open);
    }
  }

  private void open(String operator) {
    CountDownLatch latch = waiting.remove(operator);
    if (latch != null) {
      latch.countDown();
    }
  }
}
