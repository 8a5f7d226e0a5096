package dev.waypost.cluster.catalog;

import dev.waypost.cluster.peer.MajorityClock;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/// The time of an edit: a [MajorityClock] of this node and the catalog's replicas.
///
/// One node's clock will not do. Positions timed before an edit count as backlog and meet the older
/// shape, so an edit timed in the future would not take effect.
final class EditClock {
  private static final String METHOD = "catalog.clock";
  private static final Duration TIMEOUT = Duration.ofMillis(250);
  private static final Duration FRESH = Duration.ofSeconds(1);

  private final Peers peers;
  private final MajorityClock clock = new MajorityClock(Duration.ZERO, 0, System.nanoTime());
  private long askedNanos = System.nanoTime() - FRESH.toNanos();

  EditClock(Peers peers) {
    this.peers = peers;
    peers.register(
        METHOD,
        _ ->
            CompletableFuture.completedFuture(
                new ByteWriter(8).i64(System.currentTimeMillis()).toByteArray()));
  }

  synchronized long nowMillis(List<NodeId> replicas) {
    if (System.nanoTime() - askedNanos >= FRESH.toNanos()) {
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
      clock.vote(System.currentTimeMillis() * 1000, others, askedNanos);
    }
    return clock.micros(System.nanoTime()) / 1000;
  }

  /// How far a node's wall clock is ahead of our [System#nanoTime].
  private CompletableFuture<Long> offsetMicros(NodeId node) {
    return peers
        .call(node, METHOD, new byte[0], TIMEOUT)
        .thenApply(reply -> new ByteReader(reply).i64() * 1000 - System.nanoTime() / 1000);
  }
}
