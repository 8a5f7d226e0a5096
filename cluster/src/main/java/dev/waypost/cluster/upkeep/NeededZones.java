package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.UndecidedPositions;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ExpiringTimes;
import dev.waypost.store.SegmentId;
import dev.waypost.store.StampClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/// Finds out how much of the zones' history the shards need: that of every position and alert which
/// they keep or have yet to decide, of a backlog that came with the oldest, and the
/// [NamedRevisions].
public final class NeededZones {
  private static final String QUESTION = "oldest-history";
  private static final String UNDECIDED = "oldest-undecided/1";
  private static final String NAMED = "oldest-named/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READING = TIMEOUT.dividedBy(2);

  /// One shard's history, in milliseconds.
  ///
  /// @param keptAfter all that it has was logged after this
  /// @param expiredThrough retention has dropped its alerts up to this, which is 0 if it has
  ///   dropped none
  record Kept(long keptAfter, long expiredThrough) {}

  private final Shards shards;
  private final Control control;
  private final NamedRevisions named = new NamedRevisions();

  public NeededZones(Shards shards, Control control) {
    this.shards = shards;
    this.control = control;
    shards.serve(QUESTION, Shards.Freshness.CURRENT, (shard, _) -> answer(shard));
    shards.serve(
        UNDECIDED,
        Shards.Freshness.CURRENT,
        (shard, _) ->
            shard.withEngine(
                engine ->
                    new ByteWriter()
                        .i64(undecidedSinceMillis((CurrentEngine) engine))
                        .toByteArray()));
    shards.serve(NAMED, Shards.Freshness.CURRENT, this::answerNamed);
  }

  private byte[] answerNamed(Shard shard, byte[] question) throws IOException {
    var in = new ByteReader(question);
    long endNanos = System.nanoTime() + READING.toNanos();
    long millis =
        named.latestHorizonMillis(
            shard.history().alerts(),
            shard.zones().revisions(),
            new NamedRevisions.Lateness(in.varint(), in.varint()),
            () -> System.nanoTime() - endNanos < 0);
    return new ByteWriter().i64(millis).toByteArray();
  }

  private static long undecidedSinceMillis(CurrentEngine engine) {
    return engine.slices().stream().mapToLong(Engine::undecidedSinceMillis).min().orElseThrow();
  }

  private static byte[] answer(Shard shard) {
    if (shard.engine().rules().isBeforeV4()) {
      // Only the current engine can follow a compaction, and it takes over at an entry.
      var _ = shard.tick();
      return new ByteWriter().varint(0).varint(0).toByteArray();
    }
    ExpiringTimes times = shard.history().expiring();
    StampClock clock = shard.history().clock();
    return new ByteWriter()
        .varint(clock.millis(times.keptAfterStamp()))
        .varint(clock.millis(times.droppedThroughStamp(SegmentId.Kind.ALERTS)))
        .toByteArray();
  }

  /// Empty if they need all of it. It blocks, and throws unless every shard answers.
  public OptionalLong fromMillis(LongSupplier clockMillis) {
    if (!RetentionPolicy.in(control.view()).limitsAllHistory()) {
      return OptionalLong.empty();
    }
    long nowMillis = clockMillis.getAsLong();
    List<Kept> all =
        Peers.await(shards.askAll(SlotRange.ALL, QUESTION, new byte[0], TIMEOUT)).stream()
            .map(answer -> new ByteReader(answer.bytes()))
            .map(in -> new Kept(in.varint(), in.varint()))
            .toList();
    return fromMillis(RetentionPolicy.in(control.refresh()), all, nowMillis);
  }

  /// Takes a time from [#fromMillis] back as far as [UndecidedPositions] and [NamedRevisions] need.
  /// The shards may have to look at every device and segment. It blocks, and throws unless they all
  /// answer.
  public long withLatecomers(long fromMillis, long nowMillis) {
    long backlogMillis = RetentionPolicy.in(control.view()).backlogMillis();
    long millis = fromMillis;
    long earliestMillis = nowMillis - UndecidedPositions.LONGEST_MILLIS;
    if (fromMillis >= earliestMillis) {
      long sinceMillis = earliest(UNDECIDED, new ByteWriter(), nowMillis);
      millis = Math.min(millis, Math.max(sinceMillis, earliestMillis) - backlogMillis);
    }
    // A recomputation can add a visit as old as all that was kept, which varies with the segments.
    long mostMillis = 2 * (nowMillis - fromMillis);
    return earliest(NAMED, new ByteWriter().varint(backlogMillis).varint(mostMillis), millis);
  }

  private long earliest(String name, ByteWriter question, long latestMillis) {
    return Peers.await(shards.askAll(SlotRange.ALL, name, question.toByteArray(), TIMEOUT)).stream()
        .mapToLong(answer -> new ByteReader(answer.bytes()).i64())
        .reduce(latestMillis, Math::min);
  }

  /// Zones do not go merely because no position came in their time: retention must have passed
  /// them.
  static OptionalLong fromMillis(RetentionPolicy policy, List<Kept> shards, long nowMillis) {
    long expired = shards.stream().mapToLong(Kept::expiredThrough).reduce(0, Math::max);
    if (policy.positionsS() != null && policy.alertsS() != null) {
      long ageS = Math.max(policy.positionsS(), policy.alertsS());
      expired = Math.max(expired, nowMillis - TimeUnit.SECONDS.toMillis(ageS));
    }
    long kept = shards.stream().mapToLong(Kept::keptAfter).reduce(nowMillis, Math::min);
    long from = Math.min(expired, kept) - policy.backlogMillis();
    return policy.limitsAllHistory() && from > 0 ? OptionalLong.of(from) : OptionalLong.empty();
  }
}
