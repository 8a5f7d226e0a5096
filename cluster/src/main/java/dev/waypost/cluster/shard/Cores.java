package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Lets as many entries be applied at once as the node has cores. More would only take the
/// processor from heartbeats and, in a cold JVM, from the compiler. They take turns, so a standby
/// keeps pace with its owner on a node that has no time to spare.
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

  /// No entry of a takeover should take longer.
  private static final Duration TAKEOVER_STEP = Duration.ofMillis(300);

  private static final Duration SURPLUS_LASTS = Duration.ofSeconds(1);
  private static final Duration LOAD_POLL = Duration.ofMillis(20);

  private final Speed speed = new Speed();
  private final int count;
  private final CheckpointTurns checkpoints;
  private final Semaphore loading;
  private final Semaphore turns;
  private final Set<Thread> holders = ConcurrentHashMap.newKeySet();
  private volatile long surplusNanos = System.nanoTime() - SURPLUS_LASTS.toNanos();
  private volatile long liveLateNanos = surplusNanos;
  private long takeoverNanos = System.nanoTime() - TAKEOVER_STEP.toNanos();

  public Cores(int count) {
    this.count = count;
    checkpoints = new CheckpointTurns(count);
    turns = new Semaphore(count, true);
    loading = new Semaphore(Math.max(1, count / 2));
  }

  Speed speed() {
    return speed;
  }

  CheckpointTurns checkpoints() {
    return checkpoints;
  }

  int count() {
    return count;
  }

  /// Waits for a turn. A replica that is taking over needs none, since its shard stands still, and
  /// soon every sender with it.
  Turn turnFor(Role role) {
    if (role == Role.TAKING_OVER) {
      return this::noteTakeover;
    }
    turns.acquireUninterruptibly();
    holders.add(Thread.currentThread());
    return () -> {
      holders.remove(Thread.currentThread());
      turns.release();
    };
  }

  /// Runs a wait for the disk. If this thread has a [#turnFor], another may use it meanwhile.
  void awaitAside(Runnable wait) {
    if (!holders.contains(Thread.currentThread())) {
      wait.run();
      return;
    }
    turns.release();
    try {
      wait.run();
    } finally {
      turns.acquireUninterruptibly();
    }
  }

  /// A turn for one of the [Helpers], if one is free and nobody waits. A follower's leave the last
  /// to the owners, since loading one slice can take a cold node longer than an alert may.
  @Nullable Turn spareTurn(Role role) {
    int kept = role == Role.FOLLOWER ? 1 : 0;
    return !isAwaited() && turns.availablePermits() > kept && turns.tryAcquire()
        ? turns::release
        : null;
  }

  boolean isAwaited() {
    return turns.hasQueuedThreads();
  }

  /// Waits for a turn to load an engine, which takes seconds. Followers leave half the cores to the
  /// rest.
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
  ///
  /// @param live whether live positions are among those that it keeps waiting
  public void noteSurplus(boolean live) {
    surplusNanos = System.nanoTime();
    liveLateNanos = live ? surplusNanos : liveLateNanos;
  }

  Admission.Pressure pressure(double load) {
    return new Admission.Pressure(isLiveLate() || hasSurplus(), isLiveLate(), load, speed.isCold());
  }

  /// A shard that is being taken over keeps its live positions waiting too.
  public boolean isLiveLate() {
    return someoneTakesOver() || System.nanoTime() - liveLateNanos < SURPLUS_LASTS.toNanos();
  }

  /// Whether the node has time to have its code compiled, and a use for that.
  public boolean isColdAndIdle() {
    return count > 1 && speed.isCold() && speed.isIdle() && !isLiveLate();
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
}
