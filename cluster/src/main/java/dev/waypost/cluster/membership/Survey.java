package dev.waypost.cluster.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.membership.ClusterStatus.Group;
import dev.waypost.cluster.peer.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// Draws conclusions from the control tables and from the reports of the nodes that answered.
record Survey(ControlView view, Map<NodeId, NodeReport> reports) {
  private static final int GROUPS_NAMED = 3;

  ClusterStatus status() {
    Group control = describe(view.placement(Placement.CONTROL));
    Group catalog = describe(view.placement(Placement.CATALOG));
    List<Group> shards = view.shardMap().all().stream().map(this::describe).toList();
    List<Group> groups = Stream.concat(Stream.of(control, catalog), shards.stream()).toList();
    boolean serving = groups.stream().allMatch(group -> group.owner() != null);
    boolean healthy =
        serving
            && groups.stream().allMatch(group -> group.waitingFor().isEmpty())
            && view.placements().stream().allMatch(this::hasEnoughReplicas);
    boolean settled =
        healthy
            && view.placements().stream().allMatch(Placement::isSettled)
            && groups.stream().allMatch(group -> group.replicas().getFirst().equals(group.owner()))
            && view.members().stream().noneMatch(member -> member.state() == Member.State.LEAVING)
            && Planner.plan(view, new Health(reports.keySet(), Set.of()), Planner.Scope.BALANCE)
                .isEmpty();
    return new ClusterStatus(
        Founding.of(view).clusterId(),
        serving,
        healthy,
        settled,
        problems(groups),
        nodes(shards),
        control,
        catalog,
        shards);
  }

  /// The replica that says it owns the group, in the highest term.
  Optional<NodeId> ownerOf(Placement placement) {
    return placement.holders().stream()
        .filter(node -> replica(node, placement).filter(NodeReport.Replica::owner).isPresent())
        .max(Comparator.comparingLong(node -> replica(node, placement).orElseThrow().term()));
  }

  /// The replicas that answer and have data, the furthest first.
  List<NodeId> survivors(Placement placement) {
    return placement.holders().stream()
        .filter(node -> replica(node, placement).filter(r -> r.voters().contains(node)).isPresent())
        .sorted(Comparator.comparingLong(node -> -replica(node, placement).orElseThrow().applied()))
        .toList();
  }

  boolean lacksQuorum(Placement placement) {
    return ownerOf(placement).isEmpty()
        && 2 * survivors(placement).size() <= placement.replicas().size();
  }

  String name(NodeId node) {
    return view.member(node).map(member -> node + " at " + member.address()).orElse(node.text());
  }

  private Optional<NodeReport.Replica> replica(NodeId node, Placement placement) {
    return Optional.ofNullable(reports.get(node)).flatMap(r -> r.replica(placement.group()));
  }

  private boolean hasEnoughReplicas(Placement placement) {
    long active =
        view.members().stream()
            .filter(m -> m.state() == Member.State.ACTIVE)
            .limit(Planner.SHARD_REPLICAS)
            .count();
    return placement.replicas().size() >= active;
  }

  private Group describe(Placement placement) {
    Optional<NodeId> owner = ownerOf(placement);
    List<NodeId> survivors = survivors(placement);
    List<NodeId> waitingFor =
        placement.replicas().stream()
            .filter(
                node ->
                    owner.isEmpty()
                        ? !survivors.contains(node)
                        : replica(node, placement).filter(NodeReport.Replica::current).isEmpty())
            .toList();
    Optional<NodeReport.Replica> furthest =
        owner.or(() -> survivors.stream().findFirst()).flatMap(node -> replica(node, placement));
    return new Group(
        placement.group(),
        placement.slots().from(),
        placement.slots().to(),
        stateOf(placement, owner.isPresent(), waitingFor.isEmpty()),
        owner.orElse(null),
        furthest.map(NodeReport.Replica::term).orElse(0L),
        furthest.map(NodeReport.Replica::applied).orElse(-1L),
        placement.replicas(),
        placement.target(),
        waitingFor);
  }

  private String stateOf(Placement placement, boolean owned, boolean allCurrent) {
    if (!owned) {
      return lacksQuorum(placement) ? "no_quorum" : "electing";
    }
    if (!placement.isSettled()) {
      return placement.splitAt() == 0 ? "moving" : "splitting";
    }
    return allCurrent ? "serving" : "degraded";
  }

  private List<ClusterStatus.Node> nodes(List<Group> shards) {
    Map<NodeId, Long> held =
        shards.stream().flatMap(s -> s.replicas().stream()).collect(groupingBy(n -> n, counting()));
    Map<NodeId, Long> owned =
        shards.stream()
            .map(Group::owner)
            .filter(Objects::nonNull)
            .collect(groupingBy(n -> n, counting()));
    return view.members().stream()
        .sorted(Comparator.comparing(Member::address))
        .map(
            member -> {
              Optional<NodeReport> report = Optional.ofNullable(reports.get(member.id()));
              return new ClusterStatus.Node(
                  member.id(),
                  member.address(),
                  member.rack(),
                  stateOf(member),
                  report.isPresent(),
                  held.getOrDefault(member.id(), 0L).intValue(),
                  owned.getOrDefault(member.id(), 0L).intValue(),
                  report.map(NodeReport::listen).orElse(null),
                  report.map(NodeReport::version).orElse(null),
                  report.map(r -> r.uptimeMillis() / 1_000).orElse(null),
                  report.map(NodeReport::diskFreeBytes).orElse(null));
            })
        .toList();
  }

  private String stateOf(Member member) {
    boolean drained =
        member.state() == Member.State.DRAINING
            && view.placements().stream().noneMatch(p -> p.holders().contains(member.id()));
    return drained ? "drained" : member.state().name().toLowerCase(Locale.ROOT);
  }

  /// Groups with the same trouble share one sentence, so that a large outage stays readable.
  private List<String> problems(List<Group> groups) {
    List<String> problems = new ArrayList<>();
    view.members().stream()
        .filter(member -> !reports.containsKey(member.id()))
        .forEach(member -> problems.add("Node " + name(member.id()) + " does not answer."));
    Map<String, List<String>> byTrouble = new LinkedHashMap<>();
    for (Group group : groups) {
      troubleOf(group)
          .ifPresent(t -> byTrouble.computeIfAbsent(t, _ -> new ArrayList<>()).add(group.name()));
    }
    byTrouble.forEach(
        (trouble, names) -> {
          int more = names.size() - GROUPS_NAMED;
          String named = names.stream().limit(GROUPS_NAMED).collect(joining(", "));
          problems.add(named + (more > 0 ? " and " + more + " more" : "") + ": " + trouble + ".");
        });
    return problems;
  }

  private Optional<String> troubleOf(Group group) {
    List<String> awaited = group.waitingFor().stream().sorted().map(this::name).toList();
    if (group.owner() == null) {
      return Optional.of(
          group.state().equals("no_quorum")
              ? "no quorum, waiting for " + String.join(" or ", awaited)
              : "electing an owner");
    }
    if (!awaited.isEmpty()) {
      return Optional.of("no current replica on " + String.join(" and ", awaited));
    }
    return group.replicas().size() < Planner.SHARD_REPLICAS
        ? Optional.of(
            "only %d of %d replicas".formatted(group.replicas().size(), Planner.SHARD_REPLICAS))
        : Optional.empty();
  }
}
