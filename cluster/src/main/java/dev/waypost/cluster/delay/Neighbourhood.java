package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// The nodes with which one node trades word of delays, so that the cost does not grow with the
/// cluster: those that share a group with it.
///
/// A member that holds no replica takes positions like any other. It trades with the holders of one
/// shard.
final class Neighbourhood {
  private Neighbourhood() {}

  static List<NodeId> of(NodeId self, ControlView view) {
    Set<NodeId> nodes = new HashSet<>(view.neighbours(self));
    if (!view.shardMap().all().isEmpty()) {
      Set<NodeId> holders = new HashSet<>();
      view.shardMap().all().forEach(shard -> holders.addAll(shard.holders()));
      if (!holders.contains(self)) {
        nodes.addAll(shardOf(self, view).holders());
      }
      view.members().stream()
          .map(Member::id)
          .filter(node -> !holders.contains(node) && shardOf(node, view).holders().contains(self))
          .forEach(nodes::add);
    }
    return nodes.stream().sorted(Comparator.comparing(NodeId::text)).toList();
  }

  private static GroupPlacement shardOf(NodeId node, ControlView view) {
    return view.shardMap().at(Math.floorMod(node.text().hashCode(), SlotRange.SLOTS));
  }
}
