package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// The work that a large shard's placement no longer shows: a follower has yet to carry out its
/// split, or the node that should own it is still catching up. For one thread. Times are by
/// [System#nanoTime].
public final class Aftermath {
  /// Some such work never ends, as when an heir has no room.
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private record Task(GroupPlacement shard, NodeId node) {}

  private Map<Task, Long> sinceNanos = Map.of();

  /// The nodes that have such work.
  ///
  /// @param quickSlots see [Health]
  public Set<NodeId> nodes(
      ControlView view, Map<NodeId, NodeReport> reports, int quickSlots, long nowNanos) {
    Map<Task, Long> open = new HashMap<>();
    Set<NodeId> nodes = new HashSet<>();
    for (GroupPlacement shard : view.shardMap().all()) {
      boolean wasLarge = 2 * shard.slots().size() > quickSlots;
      for (NodeId node : shard.replicas()) {
        NodeReport report = reports.get(node);
        if (wasLarge && report != null && hasWork(shard, node, report)) {
          var task = new Task(shard, node);
          long since = sinceNanos.getOrDefault(task, nowNanos);
          open.put(task, since);
          if (nowNanos - since < PATIENCE.toNanos()) {
            nodes.add(node);
          }
        }
      }
    }
    sinceNanos = open;
    return nodes;
  }

  /// A node has no replica of a new shard until it has carried out the split.
  private static boolean hasWork(GroupPlacement shard, NodeId node, NodeReport report) {
    return report
        .replica(shard.group())
        .filter(replica -> replica.owner() || !node.equals(shard.replicas().getFirst()))
        .isEmpty();
  }
}
