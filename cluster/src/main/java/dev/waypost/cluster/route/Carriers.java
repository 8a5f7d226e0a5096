package dev.waypost.cluster.route;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.Columns;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/// Chooses the node through which this one reaches an owner: see [Columns]. Thread-safe.
final class Carriers {
  private static final Duration SHUNNED = Duration.ofSeconds(10);

  /// @param byOwner for the owners outside this node's column
  private record Choices(
      Collection<Member> members, int shards, Map<NodeId, List<Member>> byOwner) {}

  private final NodeId self;
  private final Control control;
  private final long seed = ThreadLocalRandom.current().nextLong();
  private final Map<NodeId, Long> failedNanos = new ConcurrentHashMap<>();
  private volatile Choices choices = new Choices(List.of(), 0, Map.of());

  Carriers(NodeId self, Control control) {
    this.self = self;
    this.control = control;
  }

  /// The owner itself, if it is in this node's column or no carrier is left.
  NodeId towards(NodeId owner) {
    for (Member carrier : current().byOwner().getOrDefault(owner, List.of())) {
      if (!failedNanos.containsKey(carrier.id())) {
        return carrier.id();
      }
    }
    return owner;
  }

  void shun(NodeId carrier) {
    failedNanos.put(carrier, System.nanoTime());
  }

  void forgive(long nowNanos) {
    failedNanos.values().removeIf(failed -> nowNanos - failed > SHUNNED.toNanos());
  }

  @SuppressWarnings("ReferenceEquality") // A view gives the same members until they change.
  private Choices current() {
    ControlView view = control.view();
    Collection<Member> members = view.members();
    int shards = view.shardMap().all().size();
    Choices known = choices;
    if (known.members() != members || known.shards() != shards) {
      known = new Choices(members, shards, choose(members, shards));
      choices = known;
    }
    return known;
  }

  private Map<NodeId, List<Member>> choose(Collection<Member> members, int shards) {
    var columns =
        new Columns<>(
            members,
            shards,
            node -> node.address().host() + ":" + node.address().binaryPort(),
            seed);
    Map<NodeId, List<Member>> byOwner = new HashMap<>();
    members.forEach(owner -> byOwner.put(owner.id(), columns.carriers(owner)));
    byOwner.getOrDefault(self, List.of()).forEach(mate -> byOwner.remove(mate.id()));
    return byOwner;
  }
}
