package dev.waypost.server.sink;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Keeps a shard's alerts from being sent by a node that only thinks that it owns the shard, as
/// after a freeze or behind a cut link. The true owner may have erased them. Safe for any thread.
final class OwnerLease {
  /// Shorter than any election.
  static final Duration LASTS = Duration.ofMillis(500);

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Supplier<Future<Boolean>> confirm;
  private final LongSupplier nanoClock;
  private final ReentrantLock asking = new ReentrantLock();

  /// When the last question that was answered with yes was put.
  private volatile long askedNanos;

  /// @param confirm asks a majority whether this node still owns the shard
  OwnerLease(Supplier<Future<Boolean>> confirm, LongSupplier nanoClock) {
    this.confirm = confirm;
    this.nanoClock = nanoClock;
    askedNanos = nanoClock.getAsLong() - LASTS.toNanos();
  }

  /// Returns once the node is known to have owned the shard at most [#LASTS] before the call.
  void await() throws InterruptedException {
    long sinceNanos = nanoClock.getAsLong() - LASTS.toNanos();
    if (askedNanos - sinceNanos > 0) {
      return;
    }
    asking.lockInterruptibly();
    try {
      while (askedNanos - sinceNanos <= 0) {
        long nowNanos = nanoClock.getAsLong();
        if (isConfirmed()) {
          askedNanos = nowNanos;
        } else {
          Thread.sleep(PAUSE);
        }
      }
    } finally {
      asking.unlock();
    }
  }

  private boolean isConfirmed() throws InterruptedException {
    try {
      return confirm.get().get();
    } catch (ExecutionException _) {
      return false;
    }
  }
}
