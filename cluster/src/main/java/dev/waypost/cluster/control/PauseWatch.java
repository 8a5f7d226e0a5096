package dev.waypost.cluster.control;

import dev.waypost.cluster.chore.Chore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// Has a node that has just started, or was paused, fetch what it missed of the control tables. The
/// requests that lay in its sockets would otherwise overtake that news. Thread-safe.
public final class PauseWatch implements AutoCloseable {
  /// A shorter pause goes unnoticed, so [Control#spread] waits it out.
  static final Duration NOTICED = Duration.ofSeconds(1);

  private static final Duration LOOK = Duration.ofMillis(100);

  /// A node that is paused over and over must still answer.
  private static final int MOST_PAUSES_AWAITED = 3;

  private final Control control;
  private final LongSupplier nanoClock;
  private final Chore looking;
  private volatile CompletableFuture<Void> caughtUp;
  private volatile long lookedNanos;

  public PauseWatch(Control control, LongSupplier nanoClock) {
    this.control = control;
    this.nanoClock = nanoClock;
    lookedNanos = nanoClock.getAsLong();
    caughtUp = catchUp();
    looking = new Chore("watch for pauses", LOOK, this::look);
  }

  /// Returns at once, but for one [Control#catchUp] after each pause. An event loop may call it: to
  /// its clients, the pause only lasts that much longer.
  public void awaitNews() {
    for (int i = 0; i < MOST_PAUSES_AWAITED && isBehind(); i++) {
      look();
      caughtUp.join();
    }
  }

  @Override
  public void close() {
    looking.close();
  }

  private boolean isBehind() {
    return wasPaused(nanoClock.getAsLong()) || !caughtUp.isDone();
  }

  private boolean wasPaused(long nowNanos) {
    return nowNanos - lookedNanos > NOTICED.toNanos();
  }

  private synchronized void look() {
    long nowNanos = nanoClock.getAsLong();
    if (wasPaused(nowNanos)) {
      caughtUp = catchUp();
    }
    lookedNanos = nowNanos;
  }

  /// A node that is cut off goes on with its own copy. A virtual thread would wait its turn behind
  /// all else that has just thawed.
  private CompletableFuture<Void> catchUp() {
    return CompletableFuture.runAsync(
            control::catchUp, Thread.ofPlatform().daemon().name("catch up")::start)
        .exceptionally(_ -> null);
  }
}
