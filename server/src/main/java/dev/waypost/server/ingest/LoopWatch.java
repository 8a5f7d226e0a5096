package dev.waypost.server.ingest;

import dev.waypost.cluster.delay.Holdup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/// Counts as our delay the time for which an event loop leaves its clients' sockets unread.
///
/// [Credit] knows of a request only once a loop has read it. A loop that is starved of CPU, or is
/// loading the classes for its first request, can take seconds to do that while the rest of the
/// node answers as usual. Nobody can tell whose positions lie there, so it holds up everyone.
///
/// Thread-safe.
public final class LoopWatch {
  /// A new connection's request takes about this many turns of a loop to reach [Credit].
  private static final int TURNS = 4;

  private final LongSupplier clock;
  private final List<Loop> loops = new ArrayList<>();

  /// `clock` gives nanoseconds.
  public LoopWatch(LongSupplier clock) {
    this.clock = clock;
  }

  /// For a loop that has begun to serve clients.
  public synchronized void watch(Executor loop) {
    loops.add(new Loop(loop));
  }

  /// To be called before the loops are shut down.
  public synchronized void stop() {
    loops.clear();
  }

  /// Returns what the loops are holding up. To be called as often as [Credit#tick].
  public synchronized List<Holdup> tick() {
    long nowNanos = clock.getAsLong();
    long delayNanos = 0;
    for (Loop loop : loops) {
      delayNanos = Math.max(delayNanos, loop.look(nowNanos));
    }
    return Holdup.ofAnyone(delayNanos, nowNanos);
  }

  private final class Loop {
    private final Executor executor;

    /// How long each of the last probes waited for its turn.
    private final long[] waitedNanos = new long[TURNS];

    private int newest;
    private long askedNanos;
    private volatile long ranNanos;
    private volatile boolean waiting;

    Loop(Executor executor) {
      this.executor = executor;
    }

    /// Returns how long a request may have lain unread.
    long look(long nowNanos) {
      boolean stalled = waiting;
      waitedNanos[newest] = (stalled ? nowNanos : ranNanos) - askedNanos;
      long delayNanos = LongStream.of(waitedNanos).sum();
      if (!stalled) {
        newest = (newest + 1) % TURNS;
        askedNanos = nowNanos;
        waiting = true;
        executor.execute(this::onTurn);
      }
      return delayNanos;
    }

    private void onTurn() {
      ranNanos = clock.getAsLong();
      waiting = false;
    }
  }
}
