package dev.waypost.client;

import java.util.concurrent.TimeUnit;

/// Guesses how far a failure has put a caller behind, for one that does not say.
///
/// From a failure on, all the time for which the caller is kept waiting counts, until it has caught
/// up. Steady slowness does not count, or it would stop the waits for missing positions for ever.
/// Thread-safe. Times are by [System#nanoTime].
final class SourceLag {
  /// A call that follows a slower answer may have been waiting for it.
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /// A caller that pauses for this long of its own accord has nothing queued.
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /// Slowness that lasts longer after a failure is steady.
  private static final long RECOVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private long failedNanos;
  private long sentNanos;
  private long answeredNanos;
  private int unanswered;
  private long lagNanos;

  /// The last pause of the caller's before which all its rows had been saved promptly.
  private long usualNanos;

  SourceLag(long nowNanos) {
    failedNanos = nowNanos - RECOVERY_NANOS;
    sentNanos = nowNanos;
    answeredNanos = nowNanos;
  }

  synchronized void onFailure(long nowNanos) {
    failedNanos = nowNanos;
  }

  /// A shard has moved or split, which is a failure only if it holds up the answers.
  synchronized void onMisdirected(long nowNanos) {
    if (nowNanos - answeredNanos > SLOW_NANOS) {
      onFailure(nowNanos);
    }
  }

  synchronized void onAnswered(long nowNanos) {
    unanswered--;
    answeredNanos = nowNanos;
  }

  /// Returns how long the rows of a call may have been waiting, by the time that it got room for
  /// them.
  synchronized long onSend(long calledNanos, long nowNanos) {
    long awaitedNanos = (unanswered > 0 ? nowNanos : answeredNanos) - sentNanos;
    long sinceNanos = Math.max(0, nowNanos - sentNanos);
    long pauseNanos = calledNanos - sentNanos;
    // One that calls again at its usual time has not waited for the answers that a late shard owes.
    boolean keepsTime = unanswered > 0 && Math.abs(pauseNanos - usualNanos) <= usualNanos / 8;
    usualNanos = unanswered == 0 && awaitedNanos <= SLOW_NANOS ? pauseNanos : usualNanos;
    long keptNanos =
        Math.clamp(
            awaitedNanos > SLOW_NANOS && !keepsTime ? awaitedNanos : nowNanos - calledNanos,
            0,
            sinceNanos);
    long freeNanos = sinceNanos - keptNanos;
    boolean recovering = nowNanos - failedNanos < RECOVERY_NANOS;
    lagNanos =
        freeNanos > IDLE_NANOS
            ? 0
            : Math.max(0, lagNanos + (recovering ? keptNanos : 0) - freeNanos);
    sentNanos += sinceNanos;
    unanswered++;
    return Math.max(lagNanos, nowNanos - calledNanos);
  }
}
