package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/// Evens out how many shards each node should own, by reordering replicas and moving no data.
///
/// Handing a shard to a less busy neighbour is not enough: it stops at a slope such as 3, 2, 1. So
/// this looks for a chain of hand-overs from a busy node to one that owns at least two fewer.
final class OwnerBalance {
  private final Layout layout;
  private final Map<NodeId, Integer> owned = new HashMap<>();

  private OwnerBalance(Layout layout, List<NodeId> nodes) {
    this.layout = layout;
    nodes.forEach(node -> owned.put(node, ownedBy(node).size()));
  }

  static void evenOut(Layout layout, List<NodeId> nodes) {
    OwnerBalance balance = new OwnerBalance(layout, nodes);
    int fewest = nodes.stream().mapToInt(balance::count).min().orElse(0);
    nodes.stream()
        .sorted(Comparator.comparingInt(balance::count).reversed())
        .filter(node -> balance.count(node) >= fewest + 2)
        .toList()
        .forEach(balance::relieve);
  }

  private void relieve(NodeId busy) {
    Map<NodeId, Placement> reachedBy = new HashMap<>();
    Set<NodeId> seen = new HashSet<>(Set.of(busy));
    Queue<NodeId> frontier = new ArrayDeque<>(seen);
    for (NodeId node; (node = frontier.poll()) != null; ) {
      if (count(node) <= count(busy) - 2) {
        owned.merge(busy, -1, Integer::sum);
        owned.merge(node, 1, Integer::sum);
        handOver(node, reachedBy);
        return;
      }
      for (Placement shard : ownedBy(node)) {
        for (NodeId replica : shard.replicas()) {
          if (owned.containsKey(replica) && seen.add(replica)) {
            reachedBy.put(replica, shard);
            frontier.add(replica);
          }
        }
      }
    }
  }

  private void handOver(NodeId last, Map<NodeId, Placement> reachedBy) {
    NodeId taker = last;
    for (Placement shard; (shard = reachedBy.get(taker)) != null; ) {
      List<NodeId> order = new ArrayList<>(shard.replicas());
      Collections.swap(order, 0, order.indexOf(taker));
      layout.change(shard.settledOn(order));
      taker = shard.replicas().getFirst();
    }
  }

  private List<Placement> ownedBy(NodeId node) {
    return layout.shardsOn(node).stream()
        .filter(shard -> shard.isSettled() && shard.replicas().getFirst().equals(node))
        .toList();
  }

  private int count(NodeId node) {
    return owned.getOrDefault(node, 0);
  }
}
