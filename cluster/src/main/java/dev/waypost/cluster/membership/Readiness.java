package dev.waypost.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.placement.Census;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Whether this node does its part in every group, so that a rollout may go on to the next node.
///
/// A node that lost its disk comes back under a new id, perhaps at a new address, and holds
/// nothing. Its part is then that of the members that it may be replacing: one at its address, and
/// those that have been silent since it joined.
final class Readiness {
  private static final String SILENT = "cluster.silent";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Peer self;
  private final Control control;
  private final RaftHost raft;
  private final long startNanos = System.nanoTime();

  /// The members that have been silent since this node joined. Null until it has been told.
  private volatile @Nullable Set<NodeId> absent;

  Readiness(Foothold foothold, Census census) {
    self = foothold.peers().self();
    control = foothold.control();
    raft = foothold.raft();
    boolean founder =
        Founding.of(control.view()).placements().stream()
            .anyMatch(placement -> placement.replicas().contains(self.id()));
    boolean joins = !founder && foothold.identity().admittedAt() == 0;
    absent = joins ? null : Set.of();
    raft.serveOnLeader(
        SILENT,
        (_, uptimeNanos) -> {
          long sinceNanos = System.nanoTime() - Json.read(uptimeNanos, Long.class);
          return census.isComplete()
              ? completedFuture(Json.write(census.unheardSince(sinceNanos)))
              : failedFuture(new IllegalStateException("the census is not complete"));
        });
  }

  /// Asks the control leader who is silent, for as long as that matters.
  void runOnce() {
    ControlView view = control.view();
    Set<NodeId> before = absent;
    if (before != null && view.placements().stream().noneMatch(p -> countsOnAny(p, before))) {
      return;
    }
    List<NodeId> holders = view.placement(GroupPlacement.CONTROL).holders();
    byte[] uptimeNanos = Json.write(System.nanoTime() - startNanos);
    absent =
        raft.callLeader(GroupPlacement.CONTROL, holders, SILENT, uptimeNanos, TIMEOUT)
            .thenApply(
                reply ->
                    Set.of(Json.read(reply, NodeId[].class)).stream()
                        .filter(node -> before == null || before.contains(node))
                        .filter(node -> !node.equals(self.id()))
                        .collect(toSet()))
            .exceptionally(_ -> before)
            .join();
  }

  /// The control and catalog groups count only while they have a leader, since positions flow
  /// without them. Finding that out may take half a second.
  boolean isReady() {
    ControlView view = control.view();
    Set<NodeId> silent = absent;
    if (silent == null || view.member(self.id()).isEmpty()) {
      return false;
    }
    Set<NodeId> replaced = new HashSet<>(silent);
    view.members().stream()
        .filter(other -> other.address().equals(self.address()) && !other.id().equals(self.id()))
        .map(Member::id)
        .forEach(replaced::add);
    List<GroupPlacement> owed =
        view.placements().stream().filter(p -> countsOnAny(p, replaced) || isBehindIn(p)).toList();
    return owed.stream().noneMatch(GroupPlacement::isShard)
        && owed.stream().map(p -> raft.leaders().isLed(p.group(), p.holders())).toList().stream()
            .noneMatch(CompletableFuture::join);
  }

  private static boolean countsOnAny(GroupPlacement placement, Set<NodeId> nodes) {
    return placement.replicas().stream().anyMatch(nodes::contains);
  }

  private boolean isBehindIn(GroupPlacement placement) {
    RaftGroup group = raft.group(placement.group());
    return placement.replicas().contains(self.id())
        && placement.wanted().contains(self.id())
        && (group == null || !group.isCaughtUp());
  }
}
