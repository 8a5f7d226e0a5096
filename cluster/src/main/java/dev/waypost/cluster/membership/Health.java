package dev.waypost.cluster.membership;

import dev.waypost.cluster.peer.NodeId;
import java.util.Set;

/// What the planner knows of the nodes. One that is in neither set is silent, and is waited for.
///
/// @param up answered lately
/// @param dead silent for so long that their replicas are rebuilt elsewhere
record Health(Set<NodeId> up, Set<NodeId> dead) {}
