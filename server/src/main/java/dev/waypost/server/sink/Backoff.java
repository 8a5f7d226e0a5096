package dev.waypost.server.sink;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/// The pauses between one lane's tries, which double for as long as they fail.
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

    /// Of two, the one that asks for the longer pause.
    Failure orLonger(Failure other) {
      return other.retryAfter.compareTo(retryAfter) > 0 ? other : this;
    }

    /// Whether the receiver has asked for nothing more.
    boolean isGone() {
      return gone;
    }
  }

  /// The length of the last pause, or 0 if the last try succeeded.
  private long pauseMillis;

  boolean isFailing() {
    return pauseMillis > 0;
  }

  void reset() {
    pauseMillis = 0;
  }

  void pauseAfter(Failure failure) throws InterruptedException {
    pauseMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
    long requested = Math.min(failure.retryAfter.toMillis(), LONGEST_REQUESTED_MILLIS);
    long own = ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis);
    Thread.sleep(Math.max(requested, own));
  }
}
