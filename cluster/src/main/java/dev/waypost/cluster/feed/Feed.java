package dev.waypost.cluster.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;

import dev.waypost.cluster.feed.Branches.Outlook;
import dev.waypost.cluster.feed.ShardFeeds.Mode;
import dev.waypost.cluster.limit.FeedRoom;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.cluster.route.Shards;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSignals;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// The alert log of the whole cluster. It keeps nothing per reader: a [FeedCursor] is all there is,
/// and works on any node. Calls block, and are meant for virtual threads.
public final class Feed {
  /// How long a reader that will not wait gives a shard to answer: enough for a failover.
  private static final Duration FULL_PATIENCE = Duration.ofSeconds(4);

  /// How long a waiting reader lets one shard hold up the others' alerts. It doubles while there
  /// are none, in case the shard is only slow.
  private static final Duration FIRST_PATIENCE = Duration.ofMillis(500);

  /// A node that has heard from no shard for this long, after its questions timed out, sends its
  /// readers elsewhere.
  private static final long ISOLATED_NANOS = Duration.ofMillis(500).toNanos();

  /// A reader that is woken by signals also looks this often, which keeps the watches going.
  private static final long LOOK_NANOS = Duration.ofSeconds(2).toNanos();

  /// Or this often, after a failure or in a large cluster, where no signal tells of one.
  private static final long CLOSE_LOOK_NANOS = Duration.ofMillis(250).toNanos();

  /// The shards of a large cluster that may have alerts are polled, with this much of a pause for
  /// each shard.
  private static final long POLL_NANOS_PER_SHARD = 200_000;

  /// A waiting reader's round ends this long ago, so that busy shards have passed it without a
  /// tick.
  private static final long ROUND_LAG_MICROS = 100_000;

  /// Or up to this long ago, if the news of some shards has come only so far.
  private static final long LONGEST_ROUND_LAG_MICROS = 400_000;

  /// An idle reader's cursor is moved on when it is this old, or retention would overtake it.
  private static final long STALE_MICROS = 60_000_000;

  /// About the processor time of asking one shard for alerts, and of seeing that it has none.
  private static final long ASK_NANOS = 150_000;

  private static final long GLANCE_NANOS = 3_000;

  private static final int SPARE_RUNS = 512;

  /// No operator has a line feed in its name.
  private static final String FINDING_THE_END = "\nnow";

  private static final String LAST_STAMP = "feed.last-stamp/1";

  private static final String STAMP_AT = "feed.stamp-at/1";

  private final AlertSignals signals = new AlertSignals();
  private final ShardPort port;
  private final ShardFeeds shards;
  private final ReadTurns turns;
  private final LongSupplier correctionMillis;
  private final Restores restores;

  /// There is one on each node, since it also answers the others.
  ///
  /// @param correctionMillis what to add to this node's clock for the time by which shards are
  ///   stamped
  public Feed(Shards shards, ReadTurns turns, LongSupplier correctionMillis, Restores restores) {
    this(ShardPort.of(shards), turns, correctionMillis, restores);
  }

  Feed(ShardPort direct, ReadTurns turns, LongSupplier correctionMillis, Restores restores) {
    this.restores = restores;
    this.correctionMillis = correctionMillis;
    port = new Detours(direct);
    this.turns = turns;
    shards = new ShardFeeds(port, signals, turns);
    port.serve(
        LAST_STAMP, (history, _) -> new ByteWriter().varint(history.lastStamp()).toByteArray());
    port.serve(
        STAMP_AT,
        (history, micros) ->
            new ByteWriter()
                .varint(
                    history.clock().placeAt(new ByteReader(micros).varint(), history.lastStamp()))
                .toByteArray());
  }

  /// Up to `limit` alerts of an operator, or of all if null. If there are none it waits for some,
  /// up to `wait`. A reader that waits gets alerts without the delay of confirming that there are
  /// no more, so its pages seldom say that it has caught up unless they are empty.
  ///
  /// @throws ExpiredCursorException if retention has dropped alerts after `from`
  /// @throws UnansweredException if this node cannot tell whether there are any
  public FeedPage read(@Nullable String operator, FeedCursor from, int limit, Duration wait)
      throws InterruptedException {
    return read(operator, SlotRange.ALL, from, limit, wait);
  }

  /// The same, for the devices in some of the slots. Readers share out a large feed this way.
  public FeedPage read(
      @Nullable String operator, SlotRange slots, FeedCursor from, int limit, Duration wait)
      throws InterruptedException {
    return read(Subject.ALERTS, operator, slots, from, limit, wait);
  }

  /// The same, for either subject.
  public FeedPage read(
      Subject subject,
      @Nullable String operator,
      SlotRange slots,
      FeedCursor from,
      int limit,
      Duration wait)
      throws InterruptedException {
    return read(subject, operator, slots, from, () -> limit, wait);
  }

  /// The same, with pages as long as there is room for when they are read.
  public FeedPage read(
      Subject subject,
      @Nullable String operator,
      SlotRange slots,
      FeedCursor from,
      FeedRoom room,
      Duration wait)
      throws InterruptedException {
    long begunStamp = nowStamp() + correctionMillis.getAsLong() * 1000;
    FeedPage page = awaitPage(subject, operator, slots, from.on(restores.branch()), room, wait);
    return new FeedPage(
        page.groups(), page.alerts(), page.cursor().begunBy(begunStamp, slots), page.caughtUp());
  }

  private FeedPage awaitPage(
      Subject subject,
      @Nullable String operator,
      SlotRange slots,
      FeedCursor from,
      FeedRoom room,
      Duration wait)
      throws InterruptedException {
    boolean confirmed = wait.isZero();
    long began = System.nanoTime();
    long deadline = began + wait.toNanos();
    long heardAt = began;
    Duration patience = confirmed ? FULL_PATIENCE : FIRST_PATIENCE;
    boolean news = true;
    for (FeedCursor cursor = from; ; ) {
      List<SlotRange> ranges = ranges(slots);
      String payer = Objects.requireNonNullElse(operator, MemoryBudget.NO_OPERATOR);
      turns.pay(
          payer, Math.min(ranges.size(), Pass.WAVE_SHARDS) * (news ? ASK_NANOS : GLANCE_NANOS));
      CountDownLatch signal = signals.next(operator);
      boolean large = ranges.size() > Pass.WAVE_SHARDS;
      Mode mode = confirmed ? Mode.CONFIRMED : large ? Mode.POLLED : Mode.WATCHED;
      if (mode == Mode.POLLED) {
        shards.branches().follow(slots);
      }
      int limit;
      Reading reading;
      try (var _ = turns.toAsk(payer)) {
        var terms = new Pass.Terms(subject, operator, nowStamp(), mode, patience, began);
        limit = room.take();
        reading = readShards(ranges, terms, cursor, limit);
      }
      FeedPage page = reading.page();
      UnansweredException failure = reading.pass().failure();
      if (page.alerts() > 0) {
        return confirmed || isVouchedFor(operator, page.cursor(), ranges, began)
            ? page
            : page.unconfirmed();
      }
      heardAt = reading.pass().isIsolated() ? heardAt : System.nanoTime();
      if (failure != null && (confirmed || System.nanoTime() - heardAt > ISOLATED_NANOS)) {
        throw failure;
      }
      cursor = page.cursor();
      if (failure == null && !page.caughtUp()) {
        if (subject.isRare() && System.nanoTime() - deadline > Pass.SEARCH.toNanos()) {
          return page;
        }
        continue;
      }
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        if (confirmed || failure != null || isVouchedFor(operator, cursor, ranges, began)) {
          return page;
        }
        try (var _ = turns.toAsk(payer)) {
          var last =
              new Pass.Terms(subject, operator, nowStamp(), Mode.CONFIRMED, FIRST_PATIENCE, began);
          return readShards(ranges, last, cursor, limit).page();
        }
      }
      boolean polls =
          large
              && failure == null
              && shards.branches().outlook(operator, cursor, ranges) != Outlook.QUIET;
      room.leave();
      long lookNanos = large || failure != null ? CLOSE_LOOK_NANOS : LOOK_NANOS;
      news =
          signal.await(
              Math.min(left, polls ? POLL_NANOS_PER_SHARD * ranges.size() : lookNanos),
              NANOSECONDS);
      patience =
          failure == null
              ? FIRST_PATIENCE
              : Duration.ofMillis(Math.min(2 * patience.toMillis(), FULL_PATIENCE.toMillis()));
    }
  }

  private boolean isVouchedFor(
      @Nullable String operator, FeedCursor cursor, List<SlotRange> ranges, long sinceNanos) {
    return ranges.size() > Pass.WAVE_SHARDS
        ? shards.branches().vouchFor(operator, cursor, ranges, sinceNanos)
        : shards.vouchFor(cursor, ranges, sinceNanos);
  }

  /// The place after every alert that has been logged in these slots.
  FeedCursor end(SlotRange slots) throws InterruptedException {
    List<SlotRange> ranges = ranges(slots);
    FeedCursor end = lastPlaces(slots, ranges);
    if (ranges.size() <= Pass.WAVE_SHARDS) {
      return end;
    }
    // Close a round for a short cursor, and pass over what it brings: all of that was logged before
    // this returns. This node's clock has no say, and a shard that falls short keeps its place.
    var terms =
        new Pass.Terms(
            Subject.ALERTS, null, nowStamp(), Mode.CONFIRMED, FULL_PATIENCE, System.nanoTime());
    long round =
        end.runs(slots).stream()
            .mapToLong(run -> run.place().stamp() - 1)
            .filter(stamp -> stamp <= terms.horizonStamp())
            .reduce(1, Math::max);
    for (FeedCursor cursor = end.inRound(round); ; ) {
      Pass pass = new Pass(shards, ranges, terms, cursor, Integer.MAX_VALUE, true).run();
      UnansweredException failure = pass.failure();
      if (failure != null) {
        throw failure;
      }
      cursor = pass.page(true).cursor();
      if (cursor.round() == 0) {
        return cursor;
      }
    }
  }

  /// Each shard's own end.
  private FeedCursor lastPlaces(SlotRange slots, List<SlotRange> ranges) {
    Map<Integer, CompletableFuture<Shards.Answer>> asked =
        ranges.stream().collect(toMap(SlotRange::from, shard -> askLastStamp(shard.from())));
    FeedCursor end = FeedCursor.START;
    for (int slot = slots.from(); slot < slots.to(); ) {
      Shards.Answer last = answered(asked.computeIfAbsent(slot, this::askLastStamp));
      end = end.with(new SlotRange(slot, last.slots().to()), AlertPlace.after(stampIn(last)));
      slot = last.slots().to();
    }
    return end;
  }

  /// A stamp that nothing logged so far lies beyond, though owners' clocks may be ahead of this
  /// one.
  private long coveringStamp(List<SlotRange> ranges, Pass.Terms terms) {
    return ranges.stream()
        .map(shard -> askLastStamp(shard.from()).thenApply(Feed::stampIn).exceptionally(_ -> 0L))
        .toList()
        .stream()
        .mapToLong(CompletableFuture::join)
        .filter(stamp -> stamp <= terms.horizonStamp())
        .reduce(terms.nowStamp(), Math::max);
  }

  private CompletableFuture<Shards.Answer> askLastStamp(int slot) {
    return port.ask(slot, LAST_STAMP, Shards.Freshness.CURRENT, new byte[0], FULL_PATIENCE);
  }

  private static long stampIn(Shards.Answer answer) {
    return new ByteReader(answer.bytes()).varint();
  }

  private static Shards.Answer answered(CompletableFuture<Shards.Answer> asked) {
    try {
      return asked.join();
    } catch (CompletionException e) {
      throw new UnansweredException(Peers.messageOf(e));
    }
  }

  /// Reads a cursor as users give it: `now`, or what [FeedCursor#parse] takes.
  ///
  /// @throws LostCursorException if it lies beyond what a restore brought back
  public FeedCursor resolve(String cursor) throws InterruptedException {
    return resolve(cursor, SlotRange.ALL);
  }

  /// The same, for a reader of some slots, who then costs only their shards anything.
  public FeedCursor resolve(String cursor, SlotRange slots) throws InterruptedException {
    if (cursor.equals("now")) {
      try (var _ = turns.toAsk(FINDING_THE_END)) {
        return end(slots).on(restores.branch());
      }
    }
    FeedCursor parsed = FeedCursor.parse(cursor);
    // Runs end only where shards do, and each costs a read. This node may not know of every split.
    if (parsed.runCount() > SPARE_RUNS + 2 * ranges(SlotRange.ALL).size()) {
      throw new MalformedException("this cursor is not of this cluster's alert feed");
    }
    if (FeedCursor.isToken(cursor)) {
      return restores.admit(parsed);
    }
    return (cursor.equals("start") ? parsed : byShardsClocks(parsed, slots)).on(restores.branch());
  }

  /// Moves a cursor that is a time on, in the shards whose stamps were then ahead of it. The reader
  /// misses nothing if one does not answer.
  private FeedCursor byShardsClocks(FeedCursor time, SlotRange slots) throws InterruptedException {
    long micros = time.runs(slots).getFirst().place().stamp();
    byte[] question = new ByteWriter().varint(micros).toByteArray();
    try (var _ = turns.toAsk(FINDING_THE_END)) {
      List<CompletableFuture<Shards.Answer>> asked =
          ranges(slots).stream()
              .map(
                  shard ->
                      port.ask(
                          shard.from(),
                          STAMP_AT,
                          Shards.Freshness.COMMITTED,
                          question,
                          FULL_PATIENCE))
              .toList();
      FeedCursor cursor = time;
      for (CompletableFuture<Shards.Answer> each : asked) {
        Shards.Answer answer = each.exceptionally(_ -> null).join();
        if (answer != null && stampIn(answer) > micros) {
          cursor = cursor.with(answer.slots(), AlertPlace.after(stampIn(answer) - 1));
        }
      }
      return cursor;
    }
  }

  private List<SlotRange> ranges(SlotRange slots) {
    List<SlotRange> ranges = port.ranges();
    if (ranges.isEmpty()) {
      throw new UnansweredException("this node has not learned of the shards yet");
    }
    return slots.equals(SlotRange.ALL)
        ? ranges
        : ranges.stream().filter(slots::overlaps).map(slots::shared).toList();
  }

  private record Reading(Pass pass, FeedPage page) {}

  private Reading readShards(List<SlotRange> ranges, Pass.Terms terms, FeedCursor from, int limit)
      throws InterruptedException {
    return ranges.size() > Pass.WAVE_SHARDS
        ? readInRounds(ranges, terms, from, limit)
        : readAll(ranges, terms, from, limit);
  }

  private Reading readAll(List<SlotRange> ranges, Pass.Terms terms, FeedCursor from, int limit)
      throws InterruptedException {
    Pass pass = new Pass(shards, ranges, terms, from.inRound(0), limit, false).run();
    return new Reading(pass, pass.page(true));
  }

  private Reading readInRounds(List<SlotRange> ranges, Pass.Terms terms, FeedCursor from, int limit)
      throws InterruptedException {
    if (from.round() != 0 && from.round() <= terms.horizonStamp()) {
      Pass pass = new Pass(shards, ranges, terms, from, limit, true).run();
      return new Reading(pass, pass.page(false));
    }
    Branches news = shards.branches();
    Outlook outlook =
        terms.mode() == Mode.POLLED
            ? news.outlook(terms.operator(), from, ranges)
            : Outlook.UNKNOWN;
    boolean stale = isStale(from, terms.nowStamp());
    if (outlook == Outlook.QUIET && !stale) {
      Pass none = new Pass(shards, List.of(), terms, from, limit, false);
      return new Reading(none, new FeedPage(new byte[0], 0, from, true));
    }
    FeedCursor round =
        from.inRound(
            terms.mode() == Mode.CONFIRMED
                ? coveringStamp(ranges, terms)
                : news.heardThrough(
                    ranges,
                    terms.nowStamp() - LONGEST_ROUND_LAG_MICROS,
                    terms.nowStamp() - ROUND_LAG_MICROS));
    if (outlook == Outlook.UNKNOWN && !stale) {
      // Look before closing a round, so that an idle reader costs an idle cluster no log entries.
      Pass look = new Pass(shards, ranges, terms, round, 1, false).run();
      if (look.alerts() == 0) {
        return new Reading(look, new FeedPage(new byte[0], 0, from, look.failure() == null));
      }
    }
    Pass pass = new Pass(shards, ranges, terms, round, limit, true).run();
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
