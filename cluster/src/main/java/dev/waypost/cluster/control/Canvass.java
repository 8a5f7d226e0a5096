package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Asks every member for its news of the control tables, for when the group itself does not answer.
/// Any two majorities of a group share a node, so [#run] finds whatever has been [#spread].
final class Canvass {
  private static final Method<Long, Delta> NEWS =
      new Method<>("control.news", Long.class, Delta.class);
  private static final Method<Keep, Boolean> KEEP =
      new Method<>("control.keep", Keep.class, Boolean.class);

  private static final Method<Relay, Boolean> RELAY =
      new Method<>("control.relay", Relay.class, Boolean.class);
  private static final Method<Hint, Boolean> HINT =
      new Method<>("control.hint", Hint.class, Boolean.class);

  /// Those that have not answered by then are tried by way of the others.
  private static final Duration BEFORE_RELAY = Duration.ofMillis(500);

  private static final Duration ASK_AGAIN = Duration.ofMillis(100);

  /// A node that is silent for longer is cut off, or will notice that it was paused.
  private static final Duration STRAGGLERS = PauseWatch.NOTICED.plusMillis(500);

  /// Asks a node to have this version on its disk, or a later one.
  private record Keep(long version, long patienceMillis) {}

  /// Asks a node to pass its view on to some that the asker cannot reach.
  private record Relay(List<NodeId> silent) {}

  /// Tells a node where to get news.
  private record Hint(NodeId source) {}

  private final Peers peers;
  private final Mirror mirror;

  Canvass(Peers peers, Mirror mirror) {
    this.peers = peers;
    this.mirror = mirror;
    peers.register(NEWS, knownVersion -> Delta.toSend(mirror.view(), knownVersion, peers));
    peers.register(KEEP, this::keep);
    peers.register(
        RELAY,
        relay ->
            callEach(relay.silent(), HINT, new Hint(peers.self().id()))
                .thenApply(_ -> true)
                .join());
    peers.register(HINT, hint -> askEach(Set.of(hint.source()), STRAGGLERS).isEmpty());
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
    return isMajorityOfAny(heard);
  }

  /// As [#run], but it asks only this node's neighbours and the control group, and returns as soon
  /// as enough have answered. It repeats a failed call, as connections may not outlive a pause.
  void catchUp(Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    Set<NodeId> heard = ConcurrentHashMap.newKeySet();
    heard.add(peers.self().id());
    Map<NodeId, CompletableFuture<Void>> calls = new HashMap<>();
    var enough = new CompletableFuture<Void>();
    while (!isMajorityOfAny(heard) && System.nanoTime() - deadlineNanos < 0) {
      calls.values().removeIf(CompletableFuture::isDone);
      ControlView known = mirror.view();
      Set<NodeId> sources = new HashSet<>(known.neighbours(peers.self().id()));
      sources.addAll(known.placement(GroupPlacement.CONTROL).holders());
      sources.removeAll(heard);
      for (NodeId source : sources) {
        var _ =
            calls.computeIfAbsent(
                source,
                _ ->
                    ask(source, known, patience, heard)
                        .thenRun(
                            () -> {
                              if (isMajorityOfAny(heard)) {
                                enough.complete(null);
                              }
                            }));
      }
      within(ASK_AGAIN, enough).join();
    }
  }

  /// Brings the mirror up to the newest view of all these nodes. Returns those that did not answer.
  List<NodeId> askEach(Set<NodeId> nodes, Duration patience) {
    ControlView known = mirror.view();
    Set<NodeId> heard = ConcurrentHashMap.newKeySet();
    nodes.stream()
        .map(node -> ask(node, known, patience, heard))
        .toList()
        .forEach(CompletableFuture::join);
    return nodes.stream().filter(node -> !heard.contains(node)).toList();
  }

  private boolean isMajorityOfAny(Set<NodeId> nodes) {
    return mirror.view().placements().stream()
        .anyMatch(group -> isMajority(nodes::contains, group.replicas()));
  }

  private static CompletableFuture<Void> within(Duration patience, CompletableFuture<Void> event) {
    return event.copy().completeOnTimeout(null, patience.toNanos(), TimeUnit.NANOSECONDS);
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
    CompletableFuture<Void> all = CompletableFuture.allOf(answers).exceptionally(_ -> null);
    within(BEFORE_RELAY, all).join();
    List<NodeId> silent =
        known.members().stream().map(Member::id).filter(node -> !keepers.contains(node)).toList();
    List<NodeId> relays =
        silent.isEmpty()
            ? List.of()
            : Stream.concat(keepers.stream(), Stream.of(peers.self().id())).distinct().toList();
    within(
            STRAGGLERS.minus(BEFORE_RELAY),
            CompletableFuture.allOf(all, callEach(relays, RELAY, new Relay(silent))))
        .join();
    CompletableFuture.anyOf(enough, all).join();
    return unaware(known, keepers);
  }

  /// Completes once this node's view is on the disks of most of the control group.
  CompletableFuture<Void> saveOnMost(Duration patience) {
    ControlView known = mirror.view();
    var request = new Keep(known.version(), patience.toMillis());
    return Keepers.majorityOf(
        known.placement(GroupPlacement.CONTROL),
        node -> peers.call(node, KEEP, request, patience),
        patience);
  }

  /// Completes once all have answered or failed.
  private <Q> CompletableFuture<Void> callEach(
      List<NodeId> nodes, Method<Q, Boolean> method, Q request) {
    return CompletableFuture.allOf(
            nodes.stream()
                .map(node -> peers.call(node, method, request, STRAGGLERS))
                .toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  private boolean keep(Keep request) throws IOException {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(request.patienceMillis()).toNanos();
    for (long known; (known = mirror.view().version()) < request.version(); ) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      if (!mirror.newerThan(known, ASK_AGAIN).join()) {
        // The one replica that this node follows may be paused.
        ControlView behind = mirror.view();
        for (NodeId source : behind.placement(GroupPlacement.CONTROL).holders()) {
          var _ = ask(source, behind, STRAGGLERS, ConcurrentHashMap.newKeySet());
        }
      }
    }
    mirror.save();
    return true;
  }

  private static List<String> unaware(ControlView view, Set<NodeId> keepers) {
    Predicate<NodeId> silent = node -> !keepers.contains(node);
    return view.placements().stream()
        .filter(group -> isMajority(silent, group.replicas()) || isMajority(silent, group.target()))
        .map(GroupPlacement::group)
        .toList();
  }

  private static boolean isMajority(Predicate<NodeId> some, List<NodeId> voters) {
    return 2 * voters.stream().filter(some).count() > voters.size();
  }

  private CompletableFuture<Void> ask(
      NodeId node, ControlView known, Duration patience, Set<NodeId> heard) {
    return peers
        .call(node, NEWS, known.version(), patience)
        .thenAcceptAsync(
            news -> {
              mirror.advance(news, peers);
              heard.add(node);
            },
            Thread::startVirtualThread)
        .exceptionally(_ -> null);
  }
}
