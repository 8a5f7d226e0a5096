package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.membership.joining.AddressBook;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.report.Reports;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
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

  /// A node that has just started is slow until its code is compiled.
  private static final long WARM_UP_MILLIS = 10_000;

  /// Under overload the compiler gets little time, and the slowest shard sets every sender's pace.
  private static final long OVERLOADED_WARM_UP_MILLIS = 120_000;

  /// Nodes that started within this of each other are equally cold.
  private static final long SAME_START_MILLIS = 5_000;

  /// If a group comes back after a hand-over, the other node had a reason to give it up.
  private static final long PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  private final NodeId self;
  private final Reports reports;
  private final AddressBook directory;
  private final Map<String, Long> handedOverNanos = new ConcurrentHashMap<>();

  HandOvers(NodeId self, Reports reports, AddressBook directory) {
    this.self = self;
    this.reports = reports;
    this.directory = directory;
  }

  /// Gives the group to a replica that comes earlier in its placement, if one is ready. Under
  /// overload that must also be a node that owns clearly less: one that has come back, and is warm
  /// or no colder than this one.
  void toPreferred(RaftGroup group, GroupPlacement placement) {
    Long last = handedOverNanos.get(group.name());
    if (last != null && System.nanoTime() - last < PAUSE_NANOS) {
      return;
    }
    long minUptimeMillis = Math.min(WARM_UP_MILLIS, reports.uptimeMillis() - SAME_START_MILLIS);
    List<NodeId> preferred =
        placement.replicas().stream()
            .takeWhile(node -> !node.equals(self))
            .filter(node -> !reports.promptness().lags(node))
            .toList();
    handOver(
        group,
        preferred,
        report ->
            report.hasRoomFor(group.name())
                && report.uptimeMillis() >= minUptimeMillis
                && isWorthIt(reports.own(), report));
  }

  /// For a node that is slow to get entries saved: has the others elect a leader, if one of them
  /// has time. A planned hand-over would wait for this node's disk and links.
  boolean giveWay(RaftGroup group, GroupPlacement placement) {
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
      LOG.info("Giving up {}, since this node's disk, links or CPU are slow", group.name());
    }
    return gaveWay;
  }

  static boolean isWorthIt(NodeReport giver, NodeReport taker) {
    return !(giver.overloaded() || taker.overloaded())
        || (taker.shardsOwned() < giver.shardsOwned() - 1
            && taker.uptimeMillis()
                >= Math.min(OVERLOADED_WARM_UP_MILLIS, giver.uptimeMillis() - SAME_START_MILLIS));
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
