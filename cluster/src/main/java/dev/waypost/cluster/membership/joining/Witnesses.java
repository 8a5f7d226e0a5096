package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.peer.NodeId;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// The neighbours from before this start that could still show that this node's disk has gone back
/// in time.
///
/// A neighbour speaks only for the time in which it heard this node. While it was stopped, frozen
/// or cut off, the node may have run on with another, and have acknowledged more than it now holds.
/// So none speaks for another, however long that one has been away. Thread-safe.
public final class Witnesses {
  private final Identity identity;
  private final Set<NodeId> unconsulted = ConcurrentHashMap.newKeySet();
  private final Set<NodeId> awaited = ConcurrentHashMap.newKeySet();

  Witnesses(Identity identity, Set<NodeId> neighbours) {
    this.identity = identity;
    unconsulted.addAll(neighbours);
    neighbours.stream().filter(node -> identity.lastTold(node) > 0).forEach(awaited::add);
  }

  /// Whether that node has yet to say what it remembers. No vote may pass between the two.
  boolean isUnconsulted(NodeId node) {
    return unconsulted.contains(node);
  }

  /// This node takes no part in the elections of a group in which one of these votes.
  public Set<NodeId> awaited() {
    return Set.copyOf(awaited);
  }

  /// An administrator's word that this node's disk is its latest.
  public void stopWaiting() {
    awaited.clear();
  }

  /// That node was told this generation, and had no objection.
  void onConsent(NodeId node, long generation) {
    identity.noteTold(node, generation);
    awaited.remove(node);
    unconsulted.remove(node);
  }

  /// That node has lost its disk, and with it all that it could have said.
  void onGone(NodeId node) {
    awaited.remove(node);
  }

  void retain(Set<NodeId> neighbours) {
    unconsulted.retainAll(neighbours);
    awaited.retainAll(neighbours);
  }
}
