package dev.waypost.cluster.limit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/// Lets a crowd of virtual threads through a few at a time, in order. Those threads share one queue
/// with everyone's, so a thousand that are all ready would delay each step of all others.
///
/// Work that waits for a dead node must not hold up the line for as long, so one more goes through
/// at short intervals whatever happens. Safe for any thread.
public final class Turnstile {
  private static final Duration LONGEST_TURN = Duration.ofMillis(20);

  /// Ends a turn.
  public interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Lock line = new ReentrantLock(true);
  private final Semaphore places;

  Turnstile(int atOnce) {
    places = new Semaphore(atOnce);
  }

  Turn enter() throws InterruptedException {
    line.lockInterruptibly();
    try {
      return places.tryAcquire(LONGEST_TURN.toNanos(), NANOSECONDS) ? places::release : () -> {};
    } finally {
      line.unlock();
    }
  }
}
