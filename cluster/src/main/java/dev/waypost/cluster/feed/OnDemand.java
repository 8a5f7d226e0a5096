package dev.waypost.cluster.feed;

import java.time.Duration;

/// Repeats a step on a virtual thread, for as long as some reader has lately wanted its results.
final class OnDemand {
  private static final Duration UNUSED = Duration.ofSeconds(10);

  interface Step {
    void run() throws InterruptedException;
  }

  private final String name;
  private final Step step;
  private final Runnable onRest;
  private long usedNanos;
  private boolean running;

  /// `onRest` runs when the steps stop, before any can start again.
  OnDemand(String name, Step step, Runnable onRest) {
    this.name = name;
    this.step = step;
    this.onRest = onRest;
  }

  synchronized void use() {
    usedNanos = System.nanoTime();
    if (!running) {
      running = true;
      Thread.ofVirtual().name(name).start(this::run);
    }
  }

  private void run() {
    try {
      while (goesOn()) {
        step.run();
      }
    } catch (InterruptedException _) {
      rest();
    } catch (RuntimeException | Error e) {
      rest();
      throw e;
    }
  }

  /// The next reader starts the steps again.
  private synchronized void rest() {
    running = false;
    onRest.run();
  }

  private synchronized boolean goesOn() {
    if (System.nanoTime() - usedNanos >= UNUSED.toNanos()) {
      rest();
    }
    return running;
  }
}
