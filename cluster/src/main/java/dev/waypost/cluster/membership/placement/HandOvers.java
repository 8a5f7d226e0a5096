package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.membership.joining.AddressBook;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.report.Reports;
import dev.waypost.cluster.membership.report.Splitter;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.shard.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides when this node gives a group that it owns to another replica, and does it. It needs no
/// control group. Calls for one group must not overlap, and may block.
final class HandOvers {
  private static final Logger LOG = LoggerFactory.getLogger(HandOvers.class);

  /// If a group comes back after a hand-over, the other node had a reason to give it up.
  private static final long PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  private final NodeId self;
  private final Reports reports;
  private final AddressBook directory;
  private final Splitter shards;
  private final Map<String, Long> handedOverNanos = new ConcurrentHashMap<>();
  private final Retreats retreats = new Retreats();
  private final Departures departures = new Departures();

  HandOvers(NodeId self, Reports reports, AddressBook directory, Splitter shards) {
    this.shards = shards;
    this.self = self;
    this.reports = reports;
    this.directory = directory;
  }

  /// Gives the group to a replica that comes earlier in its placement, if one is ready. For a shard
  /// it must have shown that by judging it in step, which its node lets it try when it has the
  /// time.
  void toPreferred(RaftGroup group, GroupPlacement placement) {
    Long last = handedOverNanos.get(group.name());
    if (last != null && System.nanoTime() - last < PAUSE_NANOS) {
      return;
    }
    List<NodeId> preferred =
        placement.replicas().stream()
            .takeWhile(node -> !node.equals(self))
            .filter(node -> !reports.promptness().lags(node))
            .filter(node -> shards.isWarm(group, node))
            .toList();
    handOver(group, preferred, report -> report.hasRoomFor(group.name()));
  }

  /// For a node that is to lose its replica. A large shard would stand still for seconds on a node
  /// that has to load it, so it stays a while for one that is ready.
  void leave(RaftGroup group, List<NodeId> candidates) {
    boolean isLarge = shards.devicesOf(group.name()) >= Shard.LARGE_DEVICES;
    departures
        .successor(
            group.name(),
            group.term(),
            candidates,
            node -> !isLarge || shards.isWarm(group, node),
            System.nanoTime())
        .ifPresent(node -> Peers.await(group.transferLeadership(node)));
  }

  /// For a node that is slow to get entries saved: has the others elect a leader, if one of them
  /// has time. A planned hand-over would wait for this node's disk and links. A shard with no
  /// standby stays, since it would stand still for longer than it is late here.
  boolean giveWay(RaftGroup group, GroupPlacement placement) {
    if (!retreats.allows(group.name(), System.nanoTime()) || !shards.hasStandby(group)) {
      return false;
    }
    List<Optional<Boolean>> answers =
        placement.replicas().stream()
            .filter(node -> !node.equals(self))
            .map(reports::hasTime)
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    boolean gaveWay =
        answers.contains(Optional.of(true))
            && !answers.contains(Optional.<Boolean>empty())
            && group.fallSilent();
    if (gaveWay) {
      retreats.note(group.name(), System.nanoTime());
      LOG.info("Giving up {}, since this node's disk, links or CPU are slow", group.name());
    }
    return gaveWay;
  }

  /// Gives the group to the first of these that is current, and if possible has room.
  void toAnyOf(RaftGroup group, List<NodeId> candidates) {
    if (!handOver(group, candidates, report -> report.hasRoomFor(group.name()))) {
      handOver(group, candidates, _ -> true);
    }
  }

  private boolean handOver(RaftGroup group, List<NodeId> candidates, Predicate<NodeReport> fit) {
    for (NodeId node : candidates) {
      if (!node.equals(self)
          && directory.isAlive(node)
          && reports
              .ask(node)
              .join()
              .filter(fit.and(r -> r.isCurrentIn(group.name())))
              .isPresent()) {
        handedOverNanos.put(group.name(), System.nanoTime());
        Peers.await(group.transferLeadership(node));
        return true;
      }
    }
    return false;
  }
}
