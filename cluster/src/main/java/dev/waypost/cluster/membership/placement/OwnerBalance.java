package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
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
import java.util.function.Predicate;

/// Evens out the time that owning shards takes on each node, by reordering replicas and moving no
/// data. Nodes of the same [Slowness] end within one shard of each other.
///
/// Handing a shard to a less busy neighbour is not enough: it stops at a slope such as 3, 2, 1. So
/// this looks for a chain of hand-overs from a busy node to one that, with a shard more, would
/// still be clearly less busy.
final class OwnerBalance {
  /// In shards, so that noise in the figures moves nothing.
  private static final double CLEAR_GAIN = 0.5;

  /// However fast a node is, the others must take over all its shards at once if it dies.
  private static final double MOST_OVER_AVERAGE = 1.25;

  private final ControlView view;
  private final int mostOwned;
  private final Layout layout;
  private final Map<NodeId, Integer> owned = new HashMap<>();

  private OwnerBalance(ControlView view, Layout layout, List<NodeId> nodes) {
    this.view = view;
    this.layout = layout;
    nodes.forEach(node -> owned.put(node, ownedBy(node).size()));
    double average = owned.values().stream().mapToInt(count -> count).average().orElse(0);
    mostOwned = (int) Math.ceil(MOST_OVER_AVERAGE * average);
  }

  static void evenOut(ControlView view, Layout layout, List<NodeId> nodes) {
    new OwnerBalance(view, layout, nodes).relieveAll(nodes, _ -> true);
  }

  /// Evening out waits for moves and splits, which change the counts. A round of splits can last
  /// for minutes, and a slow node must not keep its shards so long.
  static void relieveSlow(ControlView view, Layout layout, List<NodeId> nodes) {
    if (nodes.stream().anyMatch(node -> Slowness.of(view, node) > 1)) {
      new OwnerBalance(view, layout, nodes).relieveAll(nodes, node -> Slowness.of(view, node) > 1);
    }
  }

  private void relieveAll(List<NodeId> nodes, Predicate<NodeId> counts) {
    double least = nodes.stream().mapToDouble(this::timeAsTaker).min().orElse(0);
    nodes.stream()
        .sorted(Comparator.comparingDouble(this::time).reversed())
        .filter(node -> counts.test(node) && time(node) >= least)
        .toList()
        .forEach(this::relieve);
  }

  private void relieve(NodeId busy) {
    Map<NodeId, GroupPlacement> reachedBy = new HashMap<>();
    Set<NodeId> seen = new HashSet<>(Set.of(busy));
    Queue<NodeId> frontier = new ArrayDeque<>(seen);
    for (NodeId node; (node = frontier.poll()) != null; ) {
      if (timeAsTaker(node) <= time(busy) && count(node) < mostOwned) {
        owned.merge(busy, -1, Integer::sum);
        owned.merge(node, 1, Integer::sum);
        handOver(node, reachedBy);
        return;
      }
      for (GroupPlacement shard : ownedBy(node)) {
        for (NodeId replica : shard.replicas()) {
          if (shard.isSettled() && owned.containsKey(replica) && seen.add(replica)) {
            reachedBy.put(replica, shard);
            frontier.add(replica);
          }
        }
      }
    }
  }

  private void handOver(NodeId last, Map<NodeId, GroupPlacement> reachedBy) {
    NodeId taker = last;
    for (GroupPlacement shard; (shard = reachedBy.get(taker)) != null; ) {
      List<NodeId> order = new ArrayList<>(shard.replicas());
      Collections.swap(order, 0, order.indexOf(taker));
      layout.change(shard.settledOn(order));
      taker = shard.replicas().getFirst();
    }
  }

  private List<GroupPlacement> ownedBy(NodeId node) {
    return layout.shardsOn(node).stream()
        .filter(shard -> shard.replicas().getFirst().equals(node))
        .toList();
  }

  private double time(NodeId node) {
    return Slowness.of(view, node) * Slowness.work(view, count(node));
  }

  private double timeAsTaker(NodeId node) {
    return time(node) + Slowness.of(view, node) * (1 + CLEAR_GAIN);
  }

  private int count(NodeId node) {
    return owned.getOrDefault(node, 0);
  }
}
