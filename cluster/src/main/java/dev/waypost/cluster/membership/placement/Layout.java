package dev.waypost.cluster.membership.placement;

import static java.util.stream.Collectors.toMap;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/// The planner's working copy of the placements, with what each node will hold once the moves under
/// way have ended.
final class Layout {
  private static final class Share {
    final Set<String> shards = new LinkedHashSet<>();
    long slots;
    int receiving;
    int sending;
    int splitting;
    int changing;
  }

  private final Map<NodeId, Member> members;
  private final Health health;
  private final Map<String, GroupPlacement> placements = new LinkedHashMap<>();
  private final Map<String, GroupPlacement> changed = new LinkedHashMap<>();
  private final Map<NodeId, Share> shares = new HashMap<>();
  private int busy;

  Layout(ControlView view, Health health) {
    this.health = health;
    members = view.members().stream().collect(toMap(Member::id, member -> member));
    for (GroupPlacement placement : view.placements()) {
      placements.put(placement.group(), placement);
      count(placement, 1);
    }
  }

  void change(GroupPlacement next) {
    count(Objects.requireNonNull(placements.put(next.group(), next)), -1);
    count(next, 1);
    changed.put(next.group(), next);
  }

  List<GroupPlacement> changes() {
    return List.copyOf(changed.values());
  }

  List<GroupPlacement> placements() {
    return List.copyOf(placements.values());
  }

  List<GroupPlacement> shardsOn(NodeId node) {
    return share(node).shards.stream().map(g -> Objects.requireNonNull(placements.get(g))).toList();
  }

  long slotsOn(NodeId node) {
    return share(node).slots;
  }

  int receiving(NodeId node) {
    return share(node).receiving;
  }

  int sending(NodeId node) {
    return share(node).sending;
  }

  int splitting(NodeId node) {
    return share(node).splitting;
  }

  /// Whether none of the node's shards is moving, splitting or in the [Aftermath] of that.
  boolean isAtRest(NodeId node) {
    return share(node).changing == 0 && !health.unsettled().contains(node);
  }

  /// Moves and splits under way, but for those that lack the quorum to make progress.
  int busy() {
    return busy;
  }

  boolean isUp(NodeId node) {
    return health.up().contains(node);
  }

  boolean isDead(NodeId node) {
    return health.dead().contains(node);
  }

  boolean isFull(NodeId node) {
    return health.full().contains(node);
  }

  boolean isCramped(NodeId node) {
    return health.cramped().contains(node);
  }

  Member.State stateOf(NodeId node) {
    Member member = members.get(node);
    return member == null ? Member.State.LEAVING : member.state();
  }

  boolean hasQuorum(GroupPlacement placement) {
    return 2 * replicasUp(placement) > placement.replicas().size();
  }

  int replicasUp(GroupPlacement placement) {
    return (int) placement.replicas().stream().filter(this::isUp).count();
  }

  /// How many of `others` would fail together with `node`.
  int rackMates(NodeId node, Collection<NodeId> others) {
    Member member = members.get(node);
    return member == null
        ? 0
        : (int)
            others.stream()
                .map(members::get)
                .filter(o -> o != null && member.sharesRackWith(o))
                .count();
  }

  /// The node that sends a new replica its data: the likeliest owner.
  NodeId sourceOf(GroupPlacement placement) {
    return placement.replicas().stream()
        .filter(this::isUp)
        .findFirst()
        .orElse(placement.replicas().getFirst());
  }

  private void count(GroupPlacement placement, int sign) {
    if (placement.isShard()) {
      for (NodeId node : placement.wanted()) {
        Share share = share(node);
        share.slots += (long) sign * placement.slots().size();
        if (sign > 0) {
          share.shards.add(placement.group());
        } else {
          share.shards.remove(placement.group());
        }
      }
    }
    if (placement.isSettled() || !hasQuorum(placement)) {
      return;
    }
    busy += sign;
    if (placement.isShard()) {
      placement.holders().forEach(node -> share(node).changing += sign);
    }
    for (NodeId node : placement.wanted()) {
      if (placement.splitAt() != 0) {
        share(node).splitting += sign;
      } else if (!placement.replicas().contains(node)) {
        share(node).receiving += sign;
        share(sourceOf(placement)).sending += sign;
      }
    }
  }

  private Share share(NodeId node) {
    return shares.computeIfAbsent(node, _ -> new Share());
  }
}
