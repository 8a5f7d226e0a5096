package dev.waypost.cluster.membership.status;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// What the nodes that answered have of a group with no owner. It goes by their logs, as an
/// election does, and looks on every node, since the placement may be out of date.
public final class Remains {
  private final GroupPlacement placement;
  private final List<LogEnd> logs = new ArrayList<>();
  private final List<NodeId> stopped = new ArrayList<>();
  private final Map<NodeId, NodeReport> reports;

  /// As the furthest log has them.
  private final List<Voter> voters;

  private final List<Voter> formerVoters;

  Remains(GroupPlacement placement, Map<NodeId, NodeReport> reports) {
    this.placement = placement;
    this.reports = reports;
    new TreeMap<>(reports)
        .forEach(
            (node, report) -> {
              if (report.stopped().contains(placement.group())) {
                stopped.add(node);
              } else {
                report
                    .replica(placement.group())
                    .map(NodeReport.Replica::log)
                    .filter(log -> !log.isBlank())
                    .ifPresent(logs::add);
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

  /// Whether it could elect an owner, if its nodes did not wait for an absent voter's word.
  boolean awaitsWitness() {
    Map<NodeId, NodeReport> voting = new HashMap<>(reports);
    List<NodeId> missing = missing();
    voting.values().removeIf(report -> missing.stream().anyMatch(report.awaited()::contains));
    return canElect() && !new Remains(placement, voting).canElect();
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
