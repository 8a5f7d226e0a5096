package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Evens out standbys, which come second in their placements, by swapping them with keepers and
/// moving no data. Each node stands by for a like number of shards, and one owner's shards have
/// different standbys, so that they do not all fall to one node when it dies.
///
/// A standby is the next owner, so a node that is too slow to own any shard stands by for none.
/// Every other swap lowers a weighted sum of the squares of those two counts, so swapping ends.
final class StandbyBalance {
  /// Above 1, so that an owner's standbys are spread even where the nodes' counts are level.
  private static final double OWNER_WEIGHT = 1.5;

  private record Pair(NodeId owner, NodeId standby) {}

  private final Set<NodeId> tooSlow = new HashSet<>();
  private final Map<NodeId, Integer> byNode = new HashMap<>();
  private final Map<Pair, Integer> byOwner = new HashMap<>();

  private StandbyBalance() {}

  static void evenOut(ControlView view, Layout layout, List<NodeId> nodes) {
    List<GroupPlacement> shards =
        layout.placements().stream()
            .filter(each -> each.isShard() && each.isSettled() && each.replicas().size() > 2)
            .toList();
    StandbyBalance balance = new StandbyBalance();
    nodes.stream().filter(node -> Slowness.of(view, node) > 1).forEach(balance.tooSlow::add);
    shards.forEach(shard -> balance.tooSlow.remove(shard.replicas().getFirst()));
    shards.forEach(shard -> balance.count(shard.replicas(), 1));
    for (GroupPlacement shard : shards) {
      List<NodeId> swapped = new ArrayList<>(shard.replicas());
      Collections.swap(swapped, 1, 2);
      balance.count(shard.replicas(), -1);
      if (balance.cost(swapped) < balance.cost(shard.replicas()) && nodes.containsAll(swapped)) {
        layout.change(shard.settledOn(swapped));
        balance.count(swapped, 1);
      } else {
        balance.count(shard.replicas(), 1);
      }
    }
  }

  private void count(List<NodeId> order, int change) {
    byNode.merge(order.get(1), change, Integer::sum);
    byOwner.merge(new Pair(order.get(0), order.get(1)), change, Integer::sum);
  }

  private double cost(List<NodeId> order) {
    if (tooSlow.contains(order.get(1))) {
      return Double.POSITIVE_INFINITY;
    }
    return byNode.getOrDefault(order.get(1), 0)
        + OWNER_WEIGHT * byOwner.getOrDefault(new Pair(order.get(0), order.get(1)), 0);
  }
}
