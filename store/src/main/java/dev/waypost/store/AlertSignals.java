package dev.waypost.store;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/// Wakes those who wait for an operator's alerts, and no others.
public final class AlertSignals {
  private static final String ANY_OPERATOR = "";

  private final Map<String, CountDownLatch> waiting = new ConcurrentHashMap<>();

  /// Opens at the next alert of this operator, or of any if null. Take it before reading.
  public CountDownLatch next(@Nullable String operator) {
    return waiting.computeIfAbsent(
        operator == null ? ANY_OPERATOR : operator, _ -> new CountDownLatch(1));
  }

  public void signal(Set<String> operators) {
    if (!waiting.isEmpty()) {
      open(ANY_OPERATOR);
      operators.forEach(this::open);
    }
  }

  public void signalAll() {
    signal(waiting.keySet());
  }

  private void open(String operator) {
    CountDownLatch latch = waiting.remove(operator);
    if (latch != null) {
      latch.countDown();
    }
  }
}
