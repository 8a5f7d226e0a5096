package dev.waypost.server.ingest;

import java.time.Duration;

/// Paces a way in that saves a stream one batch at a time. The shards would take it for a sender
/// that waits for each answer, and log for it as often as they could. All periods on a node end
/// together, so that their batches share entries.
public final class StreamPeriods {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private StreamPeriods() {}

  /// When the batch after one that was saved then is due, by [System#nanoTime].
  public static long endAfter(long savedNanos) {
    return savedNanos + PERIOD.toNanos() - Math.floorMod(savedNanos, PERIOD.toNanos());
  }
}
