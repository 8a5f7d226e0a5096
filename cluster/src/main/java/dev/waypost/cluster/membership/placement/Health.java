package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.peer.NodeId;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/// What the planner knows of the nodes. One that is in neither set is silent, and is waited for.
///
/// @param up answered lately
/// @param dead silent for so long that their replicas are rebuilt elsewhere
/// @param full have less than their reserve of disk free
/// @param cramped are full or were so lately, and may well be again once they take a replica
public record Health(Set<NodeId> up, Set<NodeId> dead, Set<NodeId> full, Set<NodeId> cramped) {
  /// Of nodes that all have room.
  public Health(Set<NodeId> up, Set<NodeId> dead) {
    this(up, dead, new HashSet<>(), new HashSet<>());
  }

  /// Counts as dead these nodes, which answer but can hold no replica.
  public Health without(Collection<NodeId> unfit) {
    Health rest = new Health(new HashSet<>(up), new HashSet<>(dead), full, cramped);
    unfit.forEach(rest.up::remove);
    rest.dead.addAll(unfit);
    return rest;
  }
}
