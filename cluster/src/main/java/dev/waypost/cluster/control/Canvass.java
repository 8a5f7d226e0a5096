package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/// Asks every member for its news of the control tables, for when the group itself does not answer.
/// Any two majorities of a group share a node, so [#run] finds whatever has been [#spread].
final class Canvass {
  private static final Method<Long, Delta> NEWS =
      new Method<>("control.news", Long.class, Delta.class);
  private static final Method<Keep, Boolean> KEEP =
      new Method<>("control.keep", Keep.class, Boolean.class);

  /// Asks a node to have this version on its disk, or a later one.
  private record Keep(long version, long patienceMillis) {}

  private final Peers peers;
  private final Mirror mirror;

  Canvass(Peers peers, Mirror mirror) {
    this.peers = peers;
    this.mirror = mirror;
    peers.register(NEWS, knownVersion -> mirror.view().since(knownVersion));
    peers.register(KEEP, this::keep);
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
        .anyMatch(group -> isMajority(heard::contains, group.replicas()));
  }

  /// Returns the groups of which most voters have not confirmed this node's view in time.
  List<String> spread(Duration patience) {
    ControlView known = mirror.view();
    var request = new Keep(known.version(), patience.toMillis());
    Set<NodeId> keepers = ConcurrentHashMap.newKeySet();
    var enough = new CompletableFuture<Void>();
    CompletableFuture<?>[] answers =
        known.members().stream()
            .map(
                member ->
                    peers
                        .call(member.id(), KEEP, request, patience)
                        .thenAccept(
                            kept -> {
                              if (kept
                                  && keepers.add(member.id())
                                  && unaware(known, keepers).isEmpty()) {
                                enough.complete(null);
                              }
                            }))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.anyOf(enough, CompletableFuture.allOf(answers).exceptionally(_ -> null))
        .join();
    return unaware(known, keepers);
  }

  private boolean keep(Keep request) throws IOException {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(request.patienceMillis()).toNanos();
    for (long known; (known = mirror.view().version()) < request.version(); ) {
      if (!mirror.newerThan(known, Duration.ofNanos(deadlineNanos - System.nanoTime())).join()) {
        return false;
      }
    }
    mirror.save();
    return true;
  }

  private static List<String> unaware(ControlView view, Set<NodeId> keepers) {
    Predicate<NodeId> silent = node -> !keepers.contains(node);
    return view.placements().stream()
        .filter(group -> isMajority(silent, group.replicas()) || isMajority(silent, group.target()))
        .map(Placement::group)
        .toList();
  }

  private static boolean isMajority(Predicate<NodeId> some, List<NodeId> voters) {
    return 2 * voters.stream().filter(some).count() > voters.size();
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
