package dev.waypost.server.api;

import dev.waypost.cluster.limit.LimitException;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.server.problem.Problem;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// One reader's pages of a query. A page is fetched in steps, each once there is memory for it, so
/// asking for a long page costs nothing until there is that much to give.
final class Pager<T> implements AutoCloseable {
  /// Gives up to about `limit` items from a cursor.
  interface Query<T> {
    Page<T> page(@Nullable String cursor, int limit);
  }

  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration PAUSE = Duration.ofMillis(250);

  /// @param page gives null if the step failed, which is then taken again in its turn
  private record Ahead<T>(String cursor, CompletableFuture<@Nullable Page<T>> page) {}

  private final Query<T> query;
  private final ToIntFunction<T> count;
  private final long bytesPerItem;
  private final int stepItems;
  private final Readers.Reader reader;
  private @Nullable Ahead<T> ahead;

  /// @param limit the most items that a page will be asked for
  /// @param count how many items a step holds
  Pager(
      Readers readers,
      @Nullable String operator,
      int limit,
      long bytesPerItem,
      ToIntFunction<T> count,
      Query<T> query) {
    this.query = query;
    this.count = count;
    this.bytesPerItem = bytesPerItem;
    stepItems = readers.pageSize(operator, limit, bytesPerItem);
    reader = readers.open(operator, stepItems * bytesPerItem);
  }

  /// The steps of a page of `limit` items, or of fewer if the operator has no memory for more.
  Page<List<T>> page(@Nullable String cursor, int limit) {
    List<T> steps = new ArrayList<>();
    String next = cursor;
    for (int items = 0; ; ) {
      int wanted = Math.min(stepItems, limit - items);
      Page<T> step = query.page(next, wanted);
      steps.add(step.items());
      next = step.cursor();
      int got = count.applyAsInt(step.items());
      items += got;
      reader.hold(items * bytesPerItem);
      // A short step is one that a filter has thinned, and those could go on for long.
      if (next == null
          || items >= limit
          || got < wanted
          || !reader.tryHold((items + (long) stepItems) * bytesPerItem)) {
        return new Page<>(steps, next);
      }
    }
  }

  /// One step, for an export that goes on to the end. The shards read the next while this one is
  /// written, if there is memory for both.
  Page<List<T>> step(@Nullable String cursor, BooleanSupplier isUnderWay) {
    Page<T> early = ahead != null && ahead.cursor.equals(cursor) ? ahead.page.join() : null;
    ahead = null;
    Page<List<T>> step =
        early != null && reader.tryHold(count.applyAsInt(early.items()) * bytesPerItem)
            ? new Page<>(List.of(early.items()), early.cursor())
            : persisting(() -> page(cursor, stepItems), isUnderWay);
    String next = step.cursor();
    long items = step.items().stream().mapToInt(count).sum();
    if (next != null && reader.tryHold((items + stepItems) * bytesPerItem)) {
      ahead =
          new Ahead<>(
              next,
              CompletableFuture.<@Nullable Page<T>>supplyAsync(
                      () -> query.page(next, stepItems), Thread::startVirtualThread)
                  .exceptionally(_ -> null));
    }
    return step;
  }

  /// A refusal would cut off an export that is under way, so a step that meets a busy shard or a
  /// failover is tried again.
  static <R> R persisting(Supplier<R> step, BooleanSupplier isUnderWay) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return step.get();
      } catch (UnansweredException | LimitException e) {
        if (System.nanoTime() - deadline > 0
            || !Problem.of(e).isTransient()
            || !isUnderWay.getAsBoolean()) {
          throw e;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  /// See [Readers.Reader#paced].
  OutputStream paced(OutputStream answer) {
    return reader.paced(answer);
  }

  @Override
  public void close() {
    reader.close();
  }
}
