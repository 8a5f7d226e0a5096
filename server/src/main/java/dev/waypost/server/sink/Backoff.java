package dev.waypost.server.sink;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/// Tries one delivery until it succeeds, with pauses that double.
final class Backoff {
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 60_000;

  /// The most of a receiver's `Retry-After` that is heeded.
  private static final long LONGEST_REQUESTED_MILLIS = 3_600_000;

  /// A try that failed, in words for the sink's status.
  static final class Failure extends Exception {
    private final Duration retryAfter;
    private final boolean gone;

    Failure(String cause) {
      this(cause, Duration.ZERO, false);
    }

    Failure(String cause, Duration retryAfter, boolean gone) {
      super(cause, null, false, false);
      this.retryAfter = retryAfter;
      this.gone = gone;
    }

    /// Whether the receiver has asked for nothing more.
    boolean isGone() {
      return gone;
    }
  }

  @FunctionalInterface
  interface Attempt {
    void run() throws Failure, InterruptedException;
  }

  @FunctionalInterface
  interface Listener {
    void failed(Failure failure);
  }

  private Backoff() {}

  static void untilDone(Attempt attempt, Listener listener) throws InterruptedException {
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      try {
        attempt.run();
        return;
      } catch (Failure failure) {
        listener.failed(failure);
        long requested = Math.min(failure.retryAfter.toMillis(), LONGEST_REQUESTED_MILLIS);
        Thread.sleep(Math.max(requested, ThreadLocalRandom.current().nextLong(pause / 2, pause)));
      }
    }
  }
}
