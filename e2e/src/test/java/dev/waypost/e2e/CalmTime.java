package dev.waypost.e2e;

import java.time.Duration;

/// A stopwatch that stands while a fault is being inflicted.
final class CalmTime {
  private Duration earlier = Duration.ZERO;
  private long sinceNanos = System.nanoTime();
  private boolean isCalm = true;

  synchronized void setCalm(boolean calm) {
    earlier = elapsed();
    sinceNanos = System.nanoTime();
    isCalm = calm;
  }

  synchronized Duration elapsed() {
    return isCalm ? earlier.plusNanos(System.nanoTime() - sinceNanos) : earlier;
  }
}
