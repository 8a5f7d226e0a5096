package dev.waypost.server.source;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.server.source.KafkaPlace.Ledger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/// Carries a partition's debts to its next reader, where they are too many for the metadata of an
/// offset. One that is lost costs only repeats, so they lie in memory. Thread-safe.
final class KafkaLedgers implements KafkaSession.Ledgers {
  private static final Method<Some, Boolean> KEEP =
      new Method<>("sources.ledgers.keep", Some.class, Boolean.class);
  private static final Method<Wanted, Some> FIND =
      new Method<>("sources.ledgers.find", Wanted.class, Some.class);

  /// A stopping node waits longer than this for its readers.
  private static final Duration KEEP_PATIENCE = Duration.ofSeconds(1);

  private static final Duration FIND_PATIENCE = Duration.ofSeconds(2);

  /// The reader's own node may be stopping, and another may be down.
  private static final int KEEPERS = 3;

  private static final int MOST_DEBTS = 200_000;

  private record Some(List<Ledger> ledgers) {}

  private record Wanted(Set<UUID> ids) {}

  private final Control control;
  private final Peers peers;
  private final Cache<UUID, Ledger> kept =
      Caffeine.newBuilder()
          .maximumWeight(MOST_DEBTS)
          .weigher((UUID _, Ledger ledger) -> ledger.owed().size())
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  KafkaLedgers(Control control, Peers peers) {
    this.control = control;
    this.peers = peers;
    peers.register(
        KEEP,
        some -> {
          some.ledgers().forEach(ledger -> kept.put(ledger.id(), ledger));
          return true;
        });
    peers.register(
        FIND, wanted -> new Some(List.copyOf(kept.getAllPresent(wanted.ids()).values())));
  }

  /// For a reader that gives up their partitions. Blocks for a moment.
  @Override
  public void leave(List<Ledger> ledgers) {
    if (!ledgers.isEmpty()) {
      List<NodeId> keepers = control.view().membersFrom(peers.self().id(), KEEPERS);
      var _ = askAll(keepers, KEEP, new Some(ledgers), KEEP_PATIENCE);
    }
  }

  /// Those that any member has. Blocks for a moment.
  @Override
  public Map<UUID, Ledger> find(Set<UUID> ids) {
    Map<UUID, Ledger> found = new HashMap<>(kept.getAllPresent(ids));
    if (found.size() < ids.size()) {
      List<NodeId> members = control.view().members().stream().map(Member::id).toList();
      for (Some some : askAll(members, FIND, new Wanted(ids), FIND_PATIENCE)) {
        some.ledgers().forEach(ledger -> found.put(ledger.id(), ledger));
      }
    }
    return found;
  }

  private <Q, R> List<R> askAll(
      List<NodeId> nodes, Method<Q, R> method, Q request, Duration patience) {
    byte[] json = Json.write(request);
    return nodes.stream()
        .map(
            node ->
                peers
                    .callBulk(node, method.name(), json, patience)
                    .thenApply(Optional::of)
                    .exceptionally(_ -> Optional.empty()))
        .toList()
        .stream()
        .flatMap(answer -> answer.join().stream())
        .map(reply -> Json.read(reply, method.replyType()))
        .toList();
  }
}
