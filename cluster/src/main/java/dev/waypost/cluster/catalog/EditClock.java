package dev.waypost.cluster.catalog;

import dev.waypost.cluster.peer.MajorityClock;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// The time of edits, and of reads: a [MajorityClock] of this node and the catalog's replicas.
///
/// One node's clock will not do. Positions timed before an edit count as backlog and meet the older
/// shape, so an edit timed in the future would not take effect.
final class EditClock {
  private static final String METHOD = "catalog.clock";
  private static final Duration TIMEOUT = Duration.ofMillis(250);
  private static final Duration FRESH = Duration.ofSeconds(1);
  private static final Duration TOLERATED_SKEW = Duration.ofSeconds(2);

  private final Peers peers;
  private final MajorityClock clock = new MajorityClock(Duration.ZERO, 0, System.nanoTime());
  private long askedNanos = System.nanoTime() - FRESH.toNanos();

  /// How far the agreed time is ahead of [System#nanoTime], once there is one.
  private volatile OptionalLong agreedOffsetMillis = OptionalLong.empty();

  EditClock(Peers peers) {
    this.peers = peers;
    peers.register(
        METHOD,
        _ ->
            CompletableFuture.completedFuture(
                new ByteWriter(8).i64(System.currentTimeMillis()).toByteArray()));
  }

  /// Waits, up to `patience`, only if a majority has never been heard, or was tied.
  long nowMillis(Supplier<List<NodeId>> replicas, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      OptionalLong now = agreedMillis(replicas.get());
      if (now.isPresent()) {
        return now.getAsLong();
      }
      if (System.nanoTime() - deadline > 0) {
        throw new CatalogUnavailableException(new TimeoutException("too few clocks agree"));
      }
      LockSupport.parkNanos(TIMEOUT.toNanos());
    }
  }

  /// What to add to this node's clock, which is nothing unless the last vote overrules it.
  long correctionMillis() {
    OptionalLong offset = agreedOffsetMillis;
    long ownOffset = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    long correction = offset.orElse(ownOffset) - ownOffset;
    return Math.abs(correction) <= TOLERATED_SKEW.toMillis() ? 0 : correction;
  }

  /// Votes, unless it has just done so. Call it often, so that a past vote can break a tie.
  synchronized OptionalLong agreedMillis(List<NodeId> replicas) {
    if (System.nanoTime() - askedNanos >= (clock.isSet() ? FRESH : TIMEOUT).toNanos()) {
      List<CompletableFuture<Long>> calls =
          replicas.stream()
              .filter(id -> !id.equals(peers.self().id()))
              .map(this::offsetMicros)
              .toList();
      List<Long> offsets =
          calls.stream()
              .map(call -> call.exceptionally(_ -> null).join())
              .filter(Objects::nonNull)
              .toList();
      askedNanos = System.nanoTime();
      List<Long> others = offsets.stream().map(offset -> offset + askedNanos / 1000).toList();
      long own = System.currentTimeMillis() * 1000;
      if (clock.isSet() || others.size() == calls.size() || !isTied(own, others)) {
        clock.vote(own, others, calls.size() + 1, askedNanos);
      }
      if (clock.isSet()) {
        agreedOffsetMillis =
            OptionalLong.of(clock.micros(askedNanos) / 1000 - askedNanos / 1_000_000);
      }
    }
    return clock.isSet()
        ? OptionalLong.of(clock.micros(System.nanoTime()) / 1000)
        : OptionalLong.empty();
  }

  /// Whether half of the clocks are further ahead of the other half than is tolerated.
  private static boolean isTied(long own, List<Long> others) {
    List<Long> votes = Stream.concat(Stream.of(own), others.stream()).sorted().toList();
    long gap = votes.get(votes.size() / 2) - votes.get((votes.size() - 1) / 2);
    return gap > TOLERATED_SKEW.toNanos() / 1000;
  }

  /// How far a node's wall clock is ahead of our [System#nanoTime].
  private CompletableFuture<Long> offsetMicros(NodeId node) {
    return peers
        .call(node, METHOD, new byte[0], TIMEOUT)
        .thenApply(reply -> new ByteReader(reply).i64() * 1000 - System.nanoTime() / 1000);
  }
}
