package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/// Asks every member for its news of the control tables, for when the group itself does not answer.
final class Canvass {
  private static final Method<Long, Delta> NEWS =
      new Method<>("control.news", Long.class, Delta.class);

  private final Peers peers;
  private final Mirror mirror;

  Canvass(Peers peers, Mirror mirror) {
    this.peers = peers;
    this.mirror = mirror;
    peers.register(NEWS, knownVersion -> mirror.view().since(knownVersion));
  }

  /// Brings the mirror up to the newest view that is offered in time. Returns false if this node is
  /// cut off: those that answered are a majority of no group.
  boolean run(Duration patience) {
    ControlView known = mirror.view();
    Set<NodeId> heard = ConcurrentHashMap.newKeySet();
    known.members().stream()
        .map(member -> ask(member.id(), known, patience, heard))
        .toList()
        .forEach(CompletableFuture::join);
    return mirror.view().placements().stream()
        .map(Placement::replicas)
        .anyMatch(voters -> 2 * voters.stream().filter(heard::contains).count() > voters.size());
  }

  private CompletableFuture<Void> ask(
      NodeId node, ControlView known, Duration patience, Set<NodeId> heard) {
    return peers
        .call(node, NEWS, known.version(), patience)
        .thenAccept(
            news -> {
              mirror.advance(news);
              heard.add(node);
            })
        .exceptionally(_ -> null);
  }
}
