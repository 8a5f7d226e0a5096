package dev.waypost.cluster.chore;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/// Brings the process's [Ticker] its ticks. Two threads take them in turn, so one is always waiting
/// for the next, and neither has to wake the other. One that is held up is replaced.
final class Metronome {
  private static final int THREADS = 2;

  private static final Executor POOL =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("chores").factory());

  static final Ticker TICKER = new Metronome().start();

  private final Ticker ticker = new Ticker(System::nanoTime, POOL);
  private long claimedTick = Long.MIN_VALUE;
  private int sleepers;

  private Metronome() {}

  private Ticker start() {
    POOL.execute(this::keepTime);
    return ticker;
  }

  private void keepTime() {
    while (sleepUntilATick()) {
      ticker.tick();
    }
  }

  /// Returns false at once if enough others do.
  private boolean sleepUntilATick() {
    long nanos;
    synchronized (this) {
      if (sleepers == THREADS) {
        return false;
      }
      sleepers++;
      claimedTick = Math.max(claimedTick, Ticker.tickAt(System.nanoTime())) + 1;
      nanos = claimedTick * Ticker.TICK.toNanos();
    }
    for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
    boolean isLast;
    synchronized (this) {
      isLast = --sleepers == 0;
    }
    if (isLast) {
      callRelief();
    }
    return true;
  }

  private void callRelief() {
    try {
      POOL.execute(this::keepTime);
    } catch (OutOfMemoryError _) {
      // The system has no thread to give. This one goes on alone, and asks again at the next tick.
    }
  }
}
