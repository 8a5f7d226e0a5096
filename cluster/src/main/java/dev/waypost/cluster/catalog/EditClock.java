package dev.waypost.cluster.catalog;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// The time of an edit: the median of the catalog replicas' clocks, or the earlier of two.
///
/// One node's clock will not do. Positions timed before an edit count as backlog and meet the older
/// shape, so an edit timed in the future would not take effect.
final class EditClock {
  private static final String METHOD = "catalog.clock";
  private static final Duration TIMEOUT = Duration.ofMillis(250);
  private static final long FRESH_MILLIS = 1_000;

  private final Peers peers;
  private long offsetMillis;
  private long askedAtMillis = steadyMillis() - FRESH_MILLIS;

  EditClock(Peers peers) {
    this.peers = peers;
    peers.register(
        METHOD,
        _ ->
            CompletableFuture.completedFuture(
                new ByteWriter(8).i64(System.currentTimeMillis()).toByteArray()));
  }

  synchronized long nowMillis(List<NodeId> replicas) {
    if (steadyMillis() - askedAtMillis >= FRESH_MILLIS) {
      List<CompletableFuture<Long>> calls =
          Stream.concat(replicas.stream(), Stream.of(peers.self().id()))
              .distinct()
              .map(this::offsetOf)
              .toList();
      List<Long> offsets =
          calls.stream()
              .map(call -> call.exceptionally(_ -> null).join())
              .filter(Objects::nonNull)
              .sorted()
              .toList();
      offsetMillis = offsets.get((offsets.size() - 1) / 2);
      askedAtMillis = steadyMillis();
    }
    return steadyMillis() + offsetMillis;
  }

  private CompletableFuture<Long> offsetOf(NodeId node) {
    return peers
        .call(node, METHOD, new byte[0], TIMEOUT)
        .thenApply(reply -> new ByteReader(reply).i64() - steadyMillis());
  }

  private static long steadyMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
