package dev.waypost.cluster.membership.status;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// What the nodes that answered have of a group with no owner. It goes by their logs, as an
/// election does, and looks on every node, since the placement may be out of date.
public final class Remains {
  private final Placement placement;
  private final List<LogEnd> logs = new ArrayList<>();
  private final List<NodeId> stopped = new ArrayList<>();

  /// As the furthest log has them.
  private final List<Voter> voters;

  private final List<Voter> formerVoters;

  Remains(Placement placement, Map<NodeId, NodeReport> reports) {
    this.placement = placement;
    Map<NodeId, NodeReport.Replica> held = new TreeMap<>();
    reports.forEach(
        (node, report) -> {
          if (report.stopped() != null && report.stopped().contains(placement.group())) {
            stopped.add(node);
          } else {
            report.replica(placement.group()).ifPresent(replica -> held.put(node, replica));
          }
        });

    // Release 0.2.0 tells only what a replica has applied. Where it holds one, all go by that.
    boolean allTell = held.values().stream().allMatch(replica -> replica.log() != null);
    List<Voter> placed = placement.replicas().stream().map(Voter::founder).toList();
    held.forEach(
        (node, replica) -> {
          LogEnd log = replica.log();
          if (log != null ? !log.isBlank() : !replica.voters().isEmpty()) {
            logs.add(
                log != null && allTell
                    ? log
                    : new LogEnd(0, replica.applied(), Voter.founder(node), placed, List.of()));
          }
        });
    Optional<LogEnd> furthest = logs.stream().max(LogEnd.ORDER);
    voters = furthest.map(LogEnd::voters).orElse(List.of());
    formerVoters = furthest.map(LogEnd::formerVoters).orElse(List.of());
  }

  /// The node whose replica has the most, if any has anything.
  public Optional<NodeId> furthest() {
    Comparator<LogEnd> best = LogEnd.ORDER.thenComparing(log -> voters.contains(log.self()));
    return logs.stream().max(best).map(log -> log.self().node());
  }

  boolean canElect() {
    return hasMajorityOf(voters) && (formerVoters.isEmpty() || hasMajorityOf(formerVoters));
  }

  private boolean hasMajorityOf(List<Voter> all) {
    return 2 * presentOf(all).size() > all.size();
  }

  /// The nodes whose votes the group lacks.
  public List<NodeId> missing() {
    List<Voter> all = Stream.concat(voters.stream(), formerVoters.stream()).toList();
    List<NodeId> present = presentOf(all);
    return Stream.concat(placement.replicas().stream(), all.stream().map(Voter::node))
        .distinct()
        .filter(node -> !present.contains(node))
        .toList();
  }

  /// The nodes that have a replica on disk, and cannot say what is in it.
  public List<NodeId> stopped() {
    return stopped;
  }

  private List<NodeId> presentOf(List<Voter> all) {
    return logs.stream().map(LogEnd::self).filter(all::contains).map(Voter::node).toList();
  }
}
