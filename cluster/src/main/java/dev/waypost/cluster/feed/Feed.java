package dev.waypost.cluster.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.control.ShardMap;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.query.ShardQueries;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The alert log of the whole cluster. It keeps nothing per reader: a [FeedCursor] is all there is,
/// and works on any node. Calls block, and are meant for virtual threads.
public final class Feed {
  /// How long a reader that will not wait gives a shard to answer: enough for a failover.
  private static final Duration FULL_PATIENCE = Duration.ofSeconds(4);

  /// How long a waiting reader lets one shard hold up the others' alerts. It doubles while there
  /// are none, in case the shard is only slow.
  private static final Duration FIRST_PATIENCE = Duration.ofMillis(250);

  /// A node that has heard from no shard for this long sends its readers elsewhere.
  private static final long ISOLATED_NANOS = Duration.ofMillis(1200).toNanos();

  /// Shards on other nodes are polled at first this often, and less often as nothing comes.
  private static final long FIRST_POLL_NANOS = Duration.ofMillis(20).toNanos();

  private static final long LAST_POLL_NANOS = Duration.ofMillis(320).toNanos();

  /// A waiting reader's round ends this long ago, so that busy shards have passed it without a
  /// tick.
  private static final long ROUND_LAG_MICROS = 100_000;

  /// An idle reader's cursor is moved on when it is this old, or retention would overtake it.
  private static final long STALE_MICROS = 60_000_000;

  private static final Method<String, Long> LAST_STAMP =
      new Method<>("last-stamp/1", String.class, Long.class);

  private final AlertSignals signals = new AlertSignals();
  private final ShardFeeds shards;
  private final Scatter scatter;
  private final Supplier<ShardMap> shardMap;

  /// There is one on each node, since it also answers the others.
  public Feed(ShardQueries queries, Supplier<ShardMap> shardMap) {
    this.shardMap = shardMap;
    shards = new ShardFeeds(queries, signals);
    scatter = new Scatter(queries, shardMap);
    scatter.serve(LAST_STAMP, (replica, _, _) -> replica.history().lastStamp());
  }

  public AlertSignals signals() {
    return signals;
  }

  /// Up to `limit` alerts of an operator, or of all if null. If there are none it waits for some,
  /// up to `wait`. With no wait, an empty page means that nothing more had been logged.
  ///
  /// @throws ExpiredCursorException if retention has dropped alerts after `from`
  /// @throws UnansweredException if this node cannot tell whether there are any
  public FeedPage read(@Nullable String operator, FeedCursor from, int limit, Duration wait)
      throws InterruptedException {
    boolean confirmed = wait.isZero();
    long deadline = System.nanoTime() + wait.toNanos();
    long heardAt = System.nanoTime();
    long pollNanos = FIRST_POLL_NANOS;
    Duration patience = confirmed ? FULL_PATIENCE : FIRST_PATIENCE;
    for (FeedCursor cursor = from; ; ) {
      CountDownLatch signal = signals.next(operator);
      List<Placement> placements = shardMap.get().all();
      Reading reading =
          readOnce(
              placements, new Pass.Terms(operator, nowStamp(), confirmed, patience), cursor, limit);
      FeedPage page = reading.page();
      UnansweredException failure = reading.pass().failure();
      if (page.alerts() > 0) {
        return page;
      }
      heardAt = reading.pass().isIsolated() ? heardAt : System.nanoTime();
      if (failure != null && (confirmed || System.nanoTime() - heardAt > ISOLATED_NANOS)) {
        throw failure;
      }
      cursor = page.cursor();
      if (failure == null && !page.caughtUp()) {
        continue;
      }
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        return page;
      }
      boolean signalled =
          placements.stream().allMatch(shard -> shards.isSignalled(shard.slots().from()));
      var _ = signal.await(Math.min(left, signalled ? LAST_POLL_NANOS : pollNanos), NANOSECONDS);
      pollNanos = Math.min(2 * pollNanos, LAST_POLL_NANOS);
      patience =
          failure == null
              ? FIRST_PATIENCE
              : Duration.ofMillis(Math.min(2 * patience.toMillis(), 1000));
    }
  }

  /// The place after every alert that has been logged.
  public FeedCursor end() {
    if (shardMap.get().all().size() > Pass.WAVE_SHARDS) {
      return FeedCursor.loggedFrom(Instant.now());
    }
    FeedCursor end = FeedCursor.START;
    for (Scatter.Answer<Long> shard : scatter.all(LAST_STAMP, "")) {
      end = end.with(shard.slots(), AlertPlace.after(shard.value()));
    }
    return end;
  }

  private record Reading(Pass pass, FeedPage page) {}

  private Reading readOnce(List<Placement> placements, Pass.Terms terms, FeedCursor from, int limit)
      throws InterruptedException {
    if (placements.size() <= Pass.WAVE_SHARDS) {
      Pass pass = new Pass(shards, placements, terms, from.inRound(0), limit, false).run();
      return new Reading(pass, pass.page(true));
    }
    if (from.round() != 0 && from.round() <= terms.horizonStamp()) {
      Pass pass = new Pass(shards, placements, terms, from, limit, true).run();
      return new Reading(pass, pass.page(false));
    }
    FeedCursor round = from.inRound(terms.nowStamp() - (terms.confirmed() ? 0 : ROUND_LAG_MICROS));
    if (!isStale(from, terms.nowStamp())) {
      // Look before closing a round, so that an idle reader costs an idle cluster no log entries.
      Pass look = new Pass(shards, placements, terms, round, 1, false).run();
      if (look.alerts() == 0) {
        return new Reading(look, new FeedPage(new byte[0], 0, from, look.failure() == null));
      }
    }
    Pass pass = new Pass(shards, placements, terms, round, limit, true).run();
    return new Reading(pass, pass.page(true));
  }

  private static boolean isStale(FeedCursor cursor, long nowStamp) {
    return cursor.runs(SlotRange.ALL).stream()
        .map(FeedCursor.Run::place)
        .allMatch(place -> place.isBefore(AlertPlace.after(nowStamp - STALE_MICROS)));
  }

  private static long nowStamp() {
    return FeedCursor.stampOf(Instant.now());
  }
}
