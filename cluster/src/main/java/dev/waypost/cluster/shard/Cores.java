package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/// Lets as many entries be applied at once as the node has cores. More would only take the
/// processor from heartbeats and, in a cold JVM, from the compiler. Owners go first, since senders
/// and readers wait for them, but every fourth turn is a follower's if one is waiting.
public final class Cores {
  enum Role {
    /// Elected, but still applying what came before.
    TAKING_OVER,
    OWNER,
    FOLLOWER
  }

  interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private static final int FOLLOWERS_TURN = 4;

  /// No entry of a takeover should take longer.
  private static final Duration TAKEOVER_STEP = Duration.ofMillis(300);

  private static final Duration SURPLUS_LASTS = Duration.ofSeconds(1);
  private static final Duration LOAD_POLL = Duration.ofMillis(20);

  private final Semaphore loading = new Semaphore(1);
  private final Queue<Semaphore> owners = new ArrayDeque<>();
  private final Queue<Semaphore> followers = new ArrayDeque<>();
  private int free;
  private int turn;
  private volatile long surplusNanos = System.nanoTime() - SURPLUS_LASTS.toNanos();
  private long takeoverNanos = System.nanoTime() - TAKEOVER_STEP.toNanos();

  public Cores(int count) {
    free = count;
  }

  /// Waits for a turn. A replica that is taking over needs none, since its shard stands still, and
  /// soon every sender with it.
  Turn turnFor(Role role) {
    if (role == Role.TAKING_OVER) {
      return this::noteTakeover;
    }
    acquire(role == Role.OWNER);
    return this::release;
  }

  /// Waits for a turn to load an engine, which takes seconds. Followers go one at a time.
  Turn turnToLoad(Supplier<Role> role) {
    while (role.get() == Role.FOLLOWER) {
      if (loading.tryAcquire()) {
        return loading::release;
      }
      LockSupport.parkNanos(LOAD_POLL.toNanos());
    }
    return this::noteTakeover;
  }

  /// Some owner here has more waiting than it can log.
  public void noteSurplus() {
    surplusNanos = System.nanoTime();
  }

  public boolean hasSurplus() {
    return System.nanoTime() - surplusNanos < SURPLUS_LASTS.toNanos();
  }

  public synchronized boolean someoneTakesOver() {
    return System.nanoTime() - takeoverNanos < TAKEOVER_STEP.toNanos();
  }

  private synchronized void noteTakeover() {
    takeoverNanos = System.nanoTime();
  }

  private void acquire(boolean owner) {
    Semaphore granted = new Semaphore(0);
    synchronized (this) {
      if (free > 0) {
        free--;
        return;
      }
      (owner ? owners : followers).add(granted);
    }
    granted.acquireUninterruptibly();
  }

  public synchronized boolean someAreIdle() {
    return free > 0;
  }

  private synchronized void release() {
    turn = (turn + 1) % FOLLOWERS_TURN;
    boolean follower = owners.isEmpty() || (turn == 0 && !followers.isEmpty());
    Semaphore next = (follower ? followers : owners).poll();
    if (next == null) {
      free++;
    } else {
      next.release();
    }
  }
}
