package dev.waypost.server.sink;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// A node's lines to one [Endpoint]. Safe for any thread.
///
/// A receiver that is busy would only be slowed by more connections, and the busiest would get all
/// that every node may open. So once it has many, a request waits for one of those, for as long as
/// they keep coming free. If they do not, they hang, and must hold up no other sink.
final class LinePool {
  /// @param lines up to so many, no request waits
  /// @param silence nor does one if no line has come free for this long
  /// @param longestWait nor any for longer than this
  record Limits(int lines, Duration silence, Duration longestWait) {
    static final Limits USUAL = new Limits(1_024, Duration.ofMillis(200), Duration.ofSeconds(2));
  }

  /// A request's place in the queue.
  private static final class Turn {
    final CompletableFuture<PostLine> line = new CompletableFuture<>();
  }

  private final Limits limits;

  /// The last to be freed is the first to be taken, so those that a burst has left over expire.
  private final Deque<PostLine> free = new ArrayDeque<>();

  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();
  private int lines;
  private boolean dropped;
  private volatile long freedNanos = System.nanoTime();

  LinePool(Limits limits) {
    this.limits = limits;
  }

  /// A line, or null if the caller is to open one, which then counts until [#onClosed].
  @Nullable PostLine take() throws InterruptedException {
    var turn = new Turn();
    synchronized (this) {
      for (PostLine line = free.pollLast(); line != null; line = free.pollLast()) {
        if (line.isOpen()) {
          return line;
        }
      }
      if (lines < limits.lines) {
        lines++;
        return null;
      }
      waiting.add(turn);
    }
    try {
      await(turn.line);
    } catch (InterruptedException e) {
      if (!leave(turn, 0)) {
        onFree(turn.line.join());
      }
      throw e;
    }
    return leave(turn, 1) ? null : turn.line.join();
  }

  private void await(CompletableFuture<PostLine> turn) throws InterruptedException {
    long endNanos = System.nanoTime() + limits.longestWait.toNanos();
    while (!turn.isDone()) {
      long nowNanos = System.nanoTime();
      long leftNanos =
          Math.min(endNanos - nowNanos, freedNanos + limits.silence.toNanos() - nowNanos);
      if (leftNanos <= 0) {
        return;
      }
      try {
        var _ = turn.get(leftNanos, NANOSECONDS);
      } catch (ExecutionException | TimeoutException _) {
        // Others may have got lines meanwhile.
      }
    }
  }

  /// False if it has been given a line.
  private synchronized boolean leave(Turn turn, int opening) {
    boolean left = waiting.remove(turn);
    lines += left ? opening : 0;
    return left;
  }

  synchronized void onFree(PostLine line) {
    freedNanos = System.nanoTime();
    if (!waiting.isEmpty()) {
      waiting.removeFirst().line.complete(line);
    } else if (dropped) {
      line.close();
    } else {
      free.addLast(line);
    }
  }

  synchronized void onClosed() {
    lines--;
  }

  /// Closes the lines that have rested too long, and returns whether it has none of any kind. It
  /// then keeps none any more, so it can be dropped though a request has just found it.
  synchronized boolean tidy(long nowNanos) {
    while (!free.isEmpty() && (free.getFirst().isDue(nowNanos) || !free.getFirst().isOpen())) {
      free.removeFirst().close();
    }
    dropped = lines == 0 && waiting.isEmpty();
    return dropped;
  }
}
