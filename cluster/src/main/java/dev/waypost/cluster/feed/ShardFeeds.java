package dev.waypost.cluster.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSignals;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.VisitLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads one shard's part of the feed from its owner.
///
/// An owner answers only while no other can have taken over, since that one may have erased alerts.
/// Only a reader that must know that it has everything always pays for a confirmation.
final class ShardFeeds {
  /// The stamp at which the alerts that a restore did not have count as dropped.
  static final long LOST_BEFORE_RESTORE = 1;

  /// How a reader wants the shards read.
  enum Mode {
    /// With everything that was logged before the call.
    CONFIRMED,
    /// As far as the owner has it, but without asking a shard that [Branches] knows to be quiet
    /// through the round, or waiting for one of the [Laggards].
    POLLED,
    /// The same, but without asking a shard that a [ShardWatch] knows to be quiet or down.
    WATCHED
  }

  /// @param throughStamp where to stop, unless the shard's stamps are already past `horizonStamp`.
  ///   Such a shard has seen a clock jump, and would otherwise never be read.
  record Request(
      Subject subject,
      @Nullable String operator,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      long horizonStamp,
      int limit) {
    /// Whether all of a shard's alerts, to its end, would do for an answer.
    boolean wantsNearlyAll() {
      return operator == null && throughStamp == Long.MAX_VALUE && subject.isNearlyAll();
    }

    byte[] toBytes() {
      var out = new ByteWriter().text(operator == null ? "" : operator);
      slots.writeTo(out);
      from.writeTo(out);
      subject.writeTo(out.varint(throughStamp).varint(horizonStamp).varint(limit));
      return out.toByteArray();
    }

    static Request fromBytes(Subject.Kind kind, byte[] bytes) {
      var in = new ByteReader(bytes);
      String operator = in.text();
      SlotRange slots = SlotRange.readFrom(in);
      AlertPlace from = AlertPlace.readFrom(in);
      long throughStamp = in.varint();
      long horizonStamp = in.varint();
      int limit = in.count();
      return new Request(
          Subject.readFrom(kind, in),
          operator.isEmpty() ? null : operator,
          slots,
          from,
          throughStamp,
          horizonStamp,
          limit);
    }
  }

  /// @param slots the first of those asked for: fewer if the shard has split
  /// @param droppedStamp if alerts after the place asked for are gone, the time in microseconds by
  ///   which they were, and otherwise 0
  record Reply(SlotRange slots, long lastStamp, AlertLog.Page page, long droppedStamp) {}

  private final ShardPort shards;
  private final AlertSignals signals;
  private final Map<Integer, ShardWatch> watches = new ConcurrentHashMap<>();
  private final Laggards unread = new Laggards(System::nanoTime);
  private final Laggards unticked = new Laggards(System::nanoTime);
  private @Nullable Branches branches;

  /// `signals` is told of alerts in the shards that are read as [Mode#WATCHED].
  ShardFeeds(ShardPort shards, AlertSignals signals, ReadTurns turns) {
    this.shards = shards;
    this.signals = signals;
    for (Subject.Kind kind : Subject.Kind.values()) {
      shards.serveVisits(
          kind.question,
          (history, visits, members, bytes) -> {
            Request request = Request.fromBytes(kind, bytes);
            String reader =
                Objects.requireNonNullElse(request.operator(), MemoryBudget.NO_OPERATOR);
            return turns.runBrief(reader, () -> answer(history, visits, members, request));
          });
    }
    ShardWatch.serve(shards);
    Branches.serve(
        shards,
        slot -> {
          ShardWatch watch = watch(slot);
          var _ = watch.use(true);
          return watch.news;
        });
  }

  /// The second-hand news of today's shards, of which there must be some.
  @SuppressWarnings("ReferenceEquality") // The ranges are the same list until they change.
  synchronized Branches branches() {
    List<SlotRange> ranges = shards.ranges();
    if (branches == null || branches.ranges != ranges) {
      branches = new Branches(shards, ranges, signals);
    }
    return branches;
  }

  private ShardWatch watch(int slot) {
    return watches.computeIfAbsent(slot, _ -> new ShardWatch(shards, signals, slot));
  }

  /// `shard` is a slot of the shard that is thought to have the request's slots.
  ///
  /// @param room the most alerts that the reply may have, if it costs nothing to have more than the
  ///   request's limit
  CompletableFuture<Reply> read(int shard, Request request, Pass.Terms terms, int room) {
    Mode mode = terms.mode();
    ShardWatch watch = mode == Mode.WATCHED ? watch(shard) : null;
    String failure = watch == null ? null : watch.use(request.operator() != null);
    if (failure != null) {
      return failedFuture(new IOException(failure));
    }
    if (mode != Mode.CONFIRMED) {
      ShardNews news = watch == null ? branches().at(shard) : watch.news;
      long quiet = news.quietThrough(request.operator(), request.slots(), request.from());
      if (watch == null
          ? quiet >= request.throughStamp() && quiet <= request.horizonStamp()
          : quiet > 0) {
        if (watch != null) {
          watch.onLevel(request);
        }
        AlertPlace end = AlertPlace.after(Math.min(quiet, request.throughStamp()));
        AlertPlace next = request.from().isBefore(end) ? end : request.from();
        return completedFuture(
            new Reply(
                request.slots(), quiet, new AlertLog.Page(new byte[0], 0, next, true, false), 0));
      }
    }
    Reply pushed = watch == null ? null : watch.pushedFor(request, terms.begunNanos(), room);
    if (pushed != null) {
      return completedFuture(pushed);
    }
    Freshness freshness = mode == Mode.CONFIRMED ? Freshness.CURRENT : Freshness.COMMITTED;
    int slot = request.slots().from();
    String name = request.subject().kind().question;
    return ask(
            unread,
            slot,
            mode,
            () -> shards.ask(slot, name, freshness, request.toBytes(), terms.patience()))
        .thenApply(answer -> reply(request.slots().endingBy(answer.slots().to()), answer.bytes()));
  }

  /// Whether the watches show that a cursor is past all that was logged before `sinceNanos`.
  boolean vouchFor(FeedCursor cursor, List<SlotRange> ranges, long sinceNanos) {
    return ranges.stream()
        .allMatch(
            shard -> {
              ShardWatch watch = watches.get(shard.from());
              return watch != null
                  && cursor.runs(shard).stream()
                      .allMatch(run -> watch.news.vouchesFor(run, sinceNanos));
            });
  }

  CompletableFuture<?> tick(int slot, Pass.Terms terms) {
    return ask(
        unticked,
        slot,
        terms.mode(),
        () -> shards.tick(slot, terms.patience()).thenApply(_ -> true));
  }

  /// A watched shard's own watch tells whether it is down.
  private static <T> CompletableFuture<T> ask(
      Laggards laggards, int slot, Mode mode, Supplier<CompletableFuture<T>> question) {
    return mode == Mode.POLLED ? laggards.ask(slot, question) : question.get();
  }

  static byte[] answer(ShardHistory history, VisitLog visits, Memberships members, Request request)
      throws IOException {
    long last = history.lastStamp();
    long through = last > request.horizonStamp() ? last : Math.min(last, request.throughStamp());
    SlotRange slots = request.slots().endingBy(history.slots().to());
    AlertLog.Page page =
        switch (request.subject().kind()) {
          case ALERTS ->
              history
                  .alerts()
                  .read(
                      request.operator(),
                      request.subject().types(),
                      members.sieve(request.subject().groups()),
                      slots,
                      request.from(),
                      through,
                      request.limit());
          case VISITS ->
              visits.changes(request.operator(), slots, request.from(), through, request.limit());
        };
    var out =
        new ByteWriter(page.groups().length + 64)
            .varint(last)
            .blob(page.groups())
            .varint(page.alerts());
    page.next().writeTo(out);
    out.bool(page.complete()).bool(page.expired());
    boolean lost =
        page.expired()
            || (request.from().equals(AlertPlace.START)
                && AlertPlace.after(0).isBefore(history.alerts().oldest(request.operator())));
    boolean isHole =
        page.expired() && !request.from().isBefore(history.alerts().oldest(request.operator()));
    long droppedStamp =
        isHole ? LOST_BEFORE_RESTORE : history.clock().micros(history.alertsDroppedStamp());
    return out.varint(lost ? droppedStamp : 0).toByteArray();
  }

  static Reply reply(SlotRange slots, byte[] answer) {
    var in = new ByteReader(answer);
    return new Reply(
        slots,
        in.varint(),
        new AlertLog.Page(in.blob(), in.count(), AlertPlace.readFrom(in), in.bool(), in.bool()),
        in.hasMore() ? in.varint() : 0);
  }
}
