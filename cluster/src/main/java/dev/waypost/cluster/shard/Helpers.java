package dev.waypost.cluster.shard;

import dev.waypost.engine.slice.Workers;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Lends one replica's slices the node's free [Cores], when an entry is long or others wait behind
/// it. A calm entry stays on the thread that applies it. A helper takes only a turn that nobody
/// waits for, and gives it back after any slice if somebody does.
final class Helpers implements Workers {
  /// A calm entry of a full shard takes a little less.
  static final Duration LONG = Duration.ofMillis(30);

  /// Waking a thread is not worth it for less.
  static final Duration SHORT = Duration.ofMillis(1);

  private final Cores cores;
  private final Executor threads;
  private final LongSupplier nanoClock;
  private final Supplier<Cores.Role> role;
  private final BooleanSupplier isBehind;
  private final AtomicLong lentNanos = new AtomicLong();

  /// @param threads starts each task at once
  /// @param isBehind whether entries are waiting to be applied
  Helpers(
      Cores cores,
      Executor threads,
      LongSupplier nanoClock,
      Supplier<Cores.Role> role,
      BooleanSupplier isBehind) {
    this.cores = cores;
    this.threads = threads;
    this.nanoClock = nanoClock;
    this.role = role;
    this.isBehind = isBehind;
  }

  /// The time that other threads have worked since the last call.
  long takeLentNanos() {
    return lentNanos.getAndSet(0);
  }

  @Override
  public void forEach(int count, IntConsumer task) {
    if (count == 1) {
      task.accept(0);
    } else {
      new Job(count, task).lead((isBehind.getAsBoolean() ? SHORT : LONG).toNanos());
    }
  }

  @Override
  public Workers atOnce() {
    return (count, task) -> new Job(count, task).lead(0);
  }

  private final class Job {
    private final int count;
    private final IntConsumer task;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger helping = new AtomicInteger();
    private final CountDownLatch unfinished;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Job(int count, IntConsumer task) {
      this.count = count;
      this.task = task;
      unfinished = new CountDownLatch(count);
    }

    /// Calls for help once the tasks so far show that all would take one thread so long.
    void lead(long longNanos) {
      long startNanos = nanoClock.getAsLong();
      boolean isLong = longNanos == 0;
      for (int number = take(), done = 1; number < count; number = take(), done++) {
        if (isLong) {
          callHelpers();
        }
        run(number);
        isLong = isLong || (nanoClock.getAsLong() - startNanos) * count / done >= longNanos;
      }
      awaitHelpers();
    }

    private int take() {
      return next.getAndIncrement();
    }

    private void callHelpers() {
      while (helping.get() < count - next.get()) {
        Cores.Turn turn = cores.spareTurn(role.get());
        if (turn == null) {
          return;
        }
        helping.incrementAndGet();
        try {
          threads.execute(() -> help(turn));
        } catch (RejectedExecutionException | OutOfMemoryError _) {
          turn.close();
          return;
        }
      }
    }

    private void help(Cores.Turn turn) {
      try (turn) {
        for (int number; !cores.isAwaited() && (number = take()) < count; ) {
          long startNanos = nanoClock.getAsLong();
          attempt(number);
          lentNanos.addAndGet(nanoClock.getAsLong() - startNanos);
          unfinished.countDown();
        }
      } finally {
        helping.decrementAndGet();
      }
    }

    private void run(int number) {
      attempt(number);
      unfinished.countDown();
    }

    private void attempt(int number) {
      try {
        if (failure.get() == null) {
          task.accept(number);
        }
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      }
    }

    /// The slices are not the caller's again until then, whatever interrupts it.
    private void awaitHelpers() {
      boolean interrupted = false;
      while (unfinished.getCount() > 0) {
        try {
          unfinished.await();
        } catch (InterruptedException _) {
          interrupted = true;
        }
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
      switch (failure.get()) {
        case RuntimeException e -> throw e;
        case Error e -> throw e;
        case null, default -> {}
      }
    }
  }
}
