package dev.waypost.cluster.membership.joining;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.peer.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// The neighbours from before this start that could still show that this node's disk has gone back
/// in time.
///
/// A neighbour speaks only for the time in which it heard this node. While it was away, the node
/// may have run on with another, and have acknowledged more than it now holds. So the node waits
/// for every neighbour, except one that had fallen silent before another which has stayed up since.
/// Thread-safe.
public final class Witnesses {
  /// Nodes that lose power together have been told generations this far apart.
  private static final long SAME_MOMENT = 2;

  private final Identity identity;
  private final Set<NodeId> unconsulted = ConcurrentHashMap.newKeySet();

  /// For each that may yet answer, the last generation that it was told before this start.
  private final Map<NodeId, Long> expected = new HashMap<>();

  private long vouchedThrough;
  private volatile Set<NodeId> awaited = Set.of();

  Witnesses(Identity identity, Set<NodeId> neighbours) {
    this.identity = identity;
    unconsulted.addAll(neighbours);
    neighbours.forEach(node -> expected.put(node, identity.lastTold(node)));
    reconsider();
  }

  /// Whether that node has yet to say what it remembers. No vote may pass between the two.
  boolean isUnconsulted(NodeId node) {
    return unconsulted.contains(node);
  }

  /// This node takes no part in the elections of a group in which one of these votes.
  public Set<NodeId> awaited() {
    return awaited;
  }

  /// An administrator's word that this node's disk is its latest.
  public synchronized void stopWaiting() {
    expected.clear();
    reconsider();
  }

  /// That node was told this generation, and had no objection.
  synchronized void onConsent(NodeId node, long itsRun, long generation) {
    long told = expected.getOrDefault(node, 0L);
    if (told != Identity.TOLD_ANYTHING && identity.wasToldIn(node, itsRun)) {
      vouchedThrough = Math.max(vouchedThrough, told);
    }
    expected.remove(node);
    reconsider();
    unconsulted.remove(node);
    // While it waits, the disk must go on saying why, or one more restart would end the wait.
    if (awaited.isEmpty()) {
      identity.noteTold(node, itsRun, generation);
    }
  }

  /// That node has lost its disk, and with it all that it could have said.
  synchronized void onGone(NodeId node) {
    expected.remove(node);
    reconsider();
  }

  synchronized void retain(Set<NodeId> neighbours) {
    unconsulted.retainAll(neighbours);
    expected.keySet().retainAll(neighbours);
    reconsider();
  }

  private void reconsider() {
    awaited =
        expected.entrySet().stream()
            .filter(told -> told.getValue() >= Math.max(1, vouchedThrough - SAME_MOMENT))
            .map(Map.Entry::getKey)
            .collect(toUnmodifiableSet());
  }
}
