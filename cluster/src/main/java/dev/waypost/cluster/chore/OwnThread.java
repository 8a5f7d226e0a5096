package dev.waypost.cluster.chore;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// A schedule that no other chore can hold up, and whose every round wakes a thread.
final class OwnThread implements Schedule {
  private final Semaphore wakeUps = new Semaphore(0);
  private final Thread thread;
  private volatile boolean stopped;

  OwnThread(String name, Duration pause, Runnable round) {
    thread = Thread.ofPlatform().daemon().name(name).start(() -> repeat(pause, round));
  }

  private void repeat(Duration pause, Runnable round) {
    while (!stopped) {
      round.run();
      try {
        if (wakeUps.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS)) {
          wakeUps.drainPermits();
        }
      } catch (InterruptedException _) {
        // It was meant for the last round alone.
      }
    }
  }

  @Override
  public void wake() {
    wakeUps.release();
  }

  @Override
  public void stop() {
    stopped = true;
    wake();
  }

  @Override
  public void awaitEnd(Duration patience) throws InterruptedException {
    thread.join(patience);
  }
}
