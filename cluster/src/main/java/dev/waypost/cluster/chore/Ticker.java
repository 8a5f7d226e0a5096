package dev.waypost.cluster.chore;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The schedules of many chores. Waking a thread costs more than most rounds do, so all the brief
/// ones that are due at a tick run in turn on one thread, the briefest first. A round that is
/// woken, or whose chore has lately been slow, gets a thread to itself. See
/// `journal/chores-on-one-tick.md`.
///
/// A brief chore may block all the same. Whoever brings the next tick then gives a thread to each
/// round that is still waiting, so none is over a tick late. Any thread may call.
final class Ticker {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);
  private static final long BRIEF_NANOS = Duration.ofMillis(2).toNanos();

  /// A long round counts for a part in so many less after each later one.
  private static final int FORGETTING = 8;

  private final LongSupplier nanoTime;
  private final Executor threads;
  private final NavigableSet<Entry> pausing =
      new TreeSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.dueTick)
              .thenComparingLong(entry -> entry.number));

  /// The brief rounds of the last tick that have yet to begin.
  private final Queue<Entry> waiting = new ArrayDeque<>();

  private long added;

  /// @param threads must never make a task wait
  Ticker(LongSupplier nanoTime, Executor threads) {
    this.nanoTime = nanoTime;
    this.threads = threads;
  }

  /// Its first round begins at once. A pause may be up to a tick shorter than is asked.
  Schedule add(String name, Duration pause, Runnable round) {
    Entry entry;
    synchronized (this) {
      entry = new Entry(added++, name, pause.toNanos(), round);
    }
    entry.runApart();
    return entry;
  }

  /// To be called at each multiple of [#TICK], even if the last call has not returned.
  void tick() {
    takeDue().forEach(Entry::runApart);
    for (Entry next = takeWaiting(); next != null; next = takeWaiting()) {
      next.run();
    }
  }

  /// Lines up the brief rounds, and returns the others.
  private synchronized List<Entry> takeDue() {
    List<Entry> apart = new ArrayList<>(waiting);
    waiting.clear();
    List<Entry> brief = new ArrayList<>();
    long now = tickAt(nanoTime.getAsLong());
    while (!pausing.isEmpty() && pausing.first().dueTick <= now) {
      Entry due = pausing.removeFirst();
      (due.longestNanos <= BRIEF_NANOS ? brief : apart).add(due);
    }
    brief.sort(Comparator.comparingLong(entry -> entry.longestNanos));
    waiting.addAll(brief);
    return apart;
  }

  private synchronized @Nullable Entry takeWaiting() {
    return waiting.poll();
  }

  static long tickAt(long nanos) {
    return Math.floorDiv(nanos, TICK.toNanos());
  }

  /// The ticker's lock covers what changes in it.
  private final class Entry implements Schedule {
    final long number;
    long dueTick;
    long longestNanos;

    private final String name;
    private final long pauseNanos;
    private final Runnable round;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile boolean lacksThread;
    private boolean isWoken;
    private boolean isStopped;

    Entry(long number, String name, long pauseNanos, Runnable round) {
      this.number = number;
      this.name = name;
      this.pauseNanos = pauseNanos;
      this.round = round;
    }

    /// If the system has no thread to give, the round is due again at the next tick.
    void runApart() {
      try {
        threads.execute(this::runUnderItsName);
        lacksThread = false;
      } catch (OutOfMemoryError | RuntimeException e) {
        if (!lacksThread) {
          LOG.error("Cannot {} until a thread can be started: {}", name, e.toString());
        }
        lacksThread = true;
        putOff();
      }
    }

    private void runUnderItsName() {
      Thread thread = Thread.currentThread();
      String usual = thread.getName();
      thread.setName(name);
      run();
      thread.setName(usual);
    }

    private void putOff() {
      synchronized (Ticker.this) {
        if (isStopped) {
          ended.countDown();
        } else {
          dueTick = tickAt(nanoTime.getAsLong()) + 1;
          pausing.add(this);
        }
      }
    }

    void run() {
      long startNanos = nanoTime.getAsLong();
      if (begin()) {
        round.run();
      }
      var _ = Thread.interrupted(); // It was meant for this round alone.
      if (end(startNanos, nanoTime.getAsLong())) {
        runApart();
      }
    }

    private boolean begin() {
      synchronized (Ticker.this) {
        isWoken = false;
        return !isStopped;
      }
    }

    /// Returns whether the next round is due at once.
    private boolean end(long startNanos, long endNanos) {
      synchronized (Ticker.this) {
        longestNanos = Math.max(endNanos - startNanos, longestNanos - longestNanos / FORGETTING);
        if (isStopped) {
          ended.countDown();
        } else if (!isWoken) {
          dueTick = tickAt(endNanos + pauseNanos);
          pausing.add(this);
        }
        return isWoken && !isStopped;
      }
    }

    /// Returns false if a round has begun, or has been given a thread.
    private boolean leaveLine() {
      return pausing.remove(this) || waiting.remove(this);
    }

    @Override
    public void wake() {
      synchronized (Ticker.this) {
        isWoken = true;
        if (!leaveLine()) {
          return;
        }
      }
      runApart();
    }

    @Override
    public void stop() {
      synchronized (Ticker.this) {
        isStopped = true;
        if (leaveLine()) {
          ended.countDown();
        }
      }
    }

    @Override
    public void awaitEnd(Duration patience) throws InterruptedException {
      var _ = ended.await(patience.toNanos(), TimeUnit.NANOSECONDS);
    }
  }
}
