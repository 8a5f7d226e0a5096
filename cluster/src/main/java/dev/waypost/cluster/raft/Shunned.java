package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.NodeId;
import java.util.function.Predicate;

/// The nodes that this one's replicas keep away from, for reasons that Raft cannot know. The tests
/// must not block.
///
/// @param doubted no vote is asked of them or given to them
/// @param barred the same, and their entries are refused too
/// @param awaited no vote is asked of anyone or given to anyone, in a group in which they vote
public record Shunned(
    Predicate<NodeId> doubted, Predicate<NodeId> barred, Predicate<NodeId> awaited) {
  static final Shunned NOBODY = new Shunned(_ -> false, _ -> false, _ -> false);
}
