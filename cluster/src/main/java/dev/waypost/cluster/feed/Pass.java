package dev.waypost.cluster.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.feed.FeedCursor.Run;
import dev.waypost.cluster.feed.ShardFeeds.Reply;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One go round the shards to fill a page, a wave of them at a time. A shard that does not answer
/// keeps its place in the cursor, and holds up no other.
///
/// In a round, every shard is read up to the same stamp, in slot order. The cursor is then a run
/// that has reached the stamp, a wave that is on its way, and a run that has not started.
final class Pass {
  static final int WAVE_SHARDS = 32;

  /// A pass stops before shards that are down or whose clocks are wrong make more runs than this,
  /// or add a wave's worth to a cursor that came with nearly so many.
  private static final int MAX_RUNS = 4 * WAVE_SHARDS;

  private static final int MAX_PAGE_BYTES = 4 << 20;

  /// A search for rare alerts, in segments that have no index, gives up its page after this long.
  static final Duration SEARCH = Duration.ofSeconds(2);

  /// @param nowStamp this node's clock when the pass began
  /// @param patience how long to wait for a wave
  /// @param begunNanos when the reader asked
  record Terms(
      Subject subject,
      @Nullable String operator,
      long nowStamp,
      ShardFeeds.Mode mode,
      Duration patience,
      long begunNanos) {
    /// Stamps beyond this come from a wrong clock, and are not waited for.
    long horizonStamp() {
      return FeedCursor.stampOf(Instant.now()) + 2_000_000;
    }
  }

  /// `shard` is a slot that stands for its shard. `tick` is which tick to move the shard's stamp on
  /// with first, after `waitMicros`, or 0. `afterAlerts` says that the run has given some already.
  private record Task(int shard, Run run, int tick, long waitMicros, boolean afterAlerts) {
    Task(int shard, Run run) {
      this(shard, run, 0, 0, false);
    }
  }

  private static final Comparator<Task> BY_PLACE = Comparator.comparing(task -> task.run.place());
  private static final Comparator<Task> BY_SLOTS = Comparator.comparing(task -> task.run.slots());

  private final ShardFeeds shards;
  private final FeedCursor from;
  private final Terms terms;
  private final int limit;
  private final boolean closesRound;
  private final long throughStamp;
  private final Deque<Task> tasks;
  private final ByteWriter groups = new ByteWriter(0);
  private FeedCursor cursor;
  private int alerts;
  private boolean anyAnswer;
  private @Nullable UnansweredException failure;

  /// With `closesRound`, a shard that has logged nothing as late as the cursor's round is made to,
  /// since only then is it certain that it will log nothing earlier.
  Pass(
      ShardFeeds shards,
      List<SlotRange> ranges,
      Terms terms,
      FeedCursor from,
      int limit,
      boolean closesRound) {
    this.shards = shards;
    this.terms = terms;
    this.limit = limit;
    this.closesRound = closesRound && from.round() != 0;
    this.from = from;
    cursor = from;
    throughStamp = from.round() == 0 ? Long.MAX_VALUE : from.round();
    List<Task> due = new ArrayList<>(ranges.size());
    for (SlotRange shard : ranges) {
      for (Run run : from.runs(shard)) {
        if (isDue(run.place().stamp())) {
          due.add(new Task(shard.from(), run));
        }
      }
    }
    due.sort(from.round() == 0 ? BY_PLACE : BY_SLOTS);
    tasks = new ArrayDeque<>(due);
  }

  private boolean isDue(long stamp) {
    return stamp <= throughStamp || stamp > terms.horizonStamp();
  }

  Pass run() throws InterruptedException {
    long beganNanos = System.nanoTime();
    int mostRuns = Math.max(MAX_RUNS, from.runCount() + WAVE_SHARDS);
    while (!tasks.isEmpty() && alerts < limit && groups.size() < MAX_PAGE_BYTES) {
      if (closesRound && (anyAnswer || failure != null) && cursor.runCount() >= mostRuns) {
        failure = new UnansweredException("too many are down, or have clocks far from this node's");
        break;
      }
      wave();
      if (terms.subject().isRare() && System.nanoTime() - beganNanos > SEARCH.toNanos()) {
        break;
      }
    }
    return this;
  }

  private void wave() throws InterruptedException {
    int size = Math.min(tasks.size(), WAVE_SHARDS);
    int share = Math.max(1, (limit - alerts) / size);
    List<Task> wave = new ArrayList<>();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    while (wave.size() < size) {
      wave.add(tasks.removeFirst());
      replies.add(ask(wave.getLast(), share));
    }
    long deadline = System.nanoTime() + terms.patience().toNanos();
    List<Task> unfinished = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      Task task = wave.get(i);
      try {
        take(task, replies.get(i).get(deadline - System.nanoTime(), NANOSECONDS), unfinished);
      } catch (ExecutionException e) {
        failure = new UnansweredException(Peers.messageOf(e));
      } catch (TimeoutException _) {
        failure = new UnansweredException("it has no owner that this node can reach");
      }
    }
    unfinished.reversed().forEach(tasks::addFirst);
  }

  private CompletableFuture<Reply> ask(Task task, int share) {
    Run run = task.run();
    int room = limit - alerts;
    var request =
        new ShardFeeds.Request(
            terms.subject(),
            terms.operator(),
            run.slots(),
            run.place(),
            throughStamp,
            terms.horizonStamp(),
            share);
    Supplier<CompletableFuture<Reply>> read = () -> shards.read(task.shard(), request, terms, room);
    if (task.tick() == 0) {
      return read.get();
    }
    return CompletableFuture.runAsync(
            () -> {},
            CompletableFuture.delayedExecutor(
                task.waitMicros(), MICROSECONDS, Thread::startVirtualThread))
        .thenCompose(_ -> shards.tick(run.slots().from(), terms))
        .thenCompose(_ -> read.get());
  }

  /// Has a shard that ends before the round tick, twice at most. An owner whose first tick falls
  /// short has a slow clock, and is given the time that it lacks.
  private void close(Task done, Reply reply, List<Task> unfinished) {
    var rest = new Run(reply.slots(), reply.page().next());
    long lackingMicros = throughStamp - reply.lastStamp();
    if (lackingMicros > 0 && done.tick() == 0) {
      unfinished.add(new Task(done.shard(), rest, 1, 0, false));
    } else if (lackingMicros > 0
        && done.tick() == 1
        && lackingMicros < MICROSECONDS.convert(terms.patience()) * 3 / 4) {
      unfinished.add(new Task(done.shard(), rest, 2, lackingMicros, false));
    }
  }

  private void take(Task task, Reply reply, List<Task> unfinished) {
    anyAnswer = true;
    AlertLog.Page page = reply.page();
    boolean isOvertaken =
        task.afterAlerts() && reply.droppedStamp() != ShardFeeds.LOST_BEFORE_RESTORE;
    if ((page.expired() || reply.droppedStamp() != 0)
        && (isOvertaken || !cursor.forgives(task.run().place(), reply.droppedStamp()))) {
      throw new ExpiredCursorException(from);
    }
    if (page.alerts() > limit - alerts || groups.size() >= MAX_PAGE_BYTES) {
      unfinished.add(task);
      return;
    }
    groups.raw(page.groups());
    alerts += page.alerts();
    cursor = cursor.with(reply.slots(), page.next());
    if (!page.complete()) {
      var rest = new Run(reply.slots(), page.next());
      unfinished.add(new Task(task.shard(), rest, 0, 0, task.afterAlerts() || page.alerts() > 0));
    } else if (closesRound) {
      close(task, reply, unfinished);
    }
    SlotRange asked = task.run().slots();
    if (reply.slots().to() < asked.to()) {
      unfinished.add(
          new Task(
              reply.slots().to(),
              new Run(new SlotRange(reply.slots().to(), asked.to()), task.run().place())));
    }
  }

  int alerts() {
    return alerts;
  }

  /// Why some shard was left out, if any was.
  @Nullable UnansweredException failure() {
    return failure;
  }

  /// Whether shards were asked and none answered, as when this node is cut off.
  boolean isIsolated() {
    return failure != null && !anyAnswer;
  }

  /// `current` says that the pass read up to the present, and not to the end of an earlier round.
  FeedPage page(boolean current) {
    boolean finished = tasks.isEmpty();
    boolean caughtUp = finished && failure == null && current;
    FeedCursor next = cursor.inRound(finished ? 0 : cursor.round());
    return new FeedPage(
        groups.size() == groups.array().length ? groups.array() : groups.toByteArray(),
        alerts,
        caughtUp ? next.skippingNothing() : next,
        caughtUp);
  }
}
