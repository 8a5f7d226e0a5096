package dev.waypost.cluster.membership.status;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.placement.Health;
import dev.waypost.cluster.membership.placement.Planner;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.status.ClusterStatus.Group;
import dev.waypost.cluster.membership.status.ClusterStatus.Wait;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Draws conclusions from the control tables and from the reports of the nodes that answered.
public record Survey(ControlView view, Map<NodeId, NodeReport> reports) {
  private static final int MOST_NAMED = 3;

  public ClusterStatus status() {
    Group control = describe(view.placement(GroupPlacement.CONTROL));
    Group catalog = describe(view.placement(GroupPlacement.CATALOG));
    List<Group> shards = view.shardMap().all().stream().map(this::describe).toList();
    List<Group> groups = Stream.concat(Stream.of(control, catalog), shards.stream()).toList();
    boolean serving = groups.stream().allMatch(group -> group.owner() != null);
    boolean whole =
        serving
            && groups.stream().allMatch(group -> group.waitingFor().isEmpty())
            && view.placements().stream().allMatch(this::hasEnoughReplicas);
    // With two replicas, either one that stops takes the other with it.
    boolean healthy = whole && activeNodes() != 2;
    boolean settled =
        whole
            && view.placements().stream().allMatch(GroupPlacement::isSettled)
            && groups.stream().allMatch(group -> group.replicas().getFirst().equals(group.owner()))
            && view.members().stream().noneMatch(member -> member.state() == Member.State.LEAVING)
            && Planner.plan(
                    view,
                    new Health(reports.keySet(), Set.of())
                        .without(tooOld())
                        .withDevicesOf(reports.values()),
                    Planner.Scope.BALANCE)
                .isEmpty();
    SortedMap<String, List<String>> critical = criticalRacks();
    List<Wait> waits = waits();
    return new ClusterStatus(
        Founding.of(view).clusterId(),
        Founding.of(view).backupId(),
        serving,
        healthy,
        settled,
        problems(groups, critical, waits),
        waits,
        List.copyOf(critical.keySet()),
        nodes(shards),
        control,
        catalog,
        shards);
  }

  /// The replica that says it owns the group, in the highest term.
  Optional<NodeId> ownerOf(GroupPlacement placement) {
    return placement.holders().stream()
        .filter(node -> replica(node, placement).filter(NodeReport.Replica::owner).isPresent())
        .max(Comparator.comparingLong(node -> replica(node, placement).orElseThrow().term()));
  }

  public Remains remainsOf(GroupPlacement placement) {
    return new Remains(placement, reports);
  }

  public boolean lacksQuorum(GroupPlacement placement) {
    return ownerOf(placement).isEmpty() && !remainsOf(placement).canElect();
  }

  /// Whether a group has its majority, but only an absent voter can tell that no disk went back.
  private boolean awaitsWitness(GroupPlacement placement) {
    return ownerOf(placement).isEmpty() && remainsOf(placement).awaitsWitness();
  }

  public List<GroupPlacement> awaitingWitness() {
    return view.placements().stream().filter(this::awaitsWitness).toList();
  }

  public List<NodeId> missingFrom(List<GroupPlacement> groups) {
    return groups.stream().flatMap(g -> remainsOf(g).missing().stream()).distinct().toList();
  }

  /// The members that wait for an administrator to confirm this.
  public List<NodeId> doubters(String word) {
    return members(report -> report.doubts().containsKey(word));
  }

  /// Nodes that give the same reason share one.
  public List<Wait> waits() {
    Stream<Wait> ofNodes =
        reports.values().stream()
            .flatMap(report -> report.doubts().entrySet().stream())
            .map(doubt -> Wait.of(doubt.getKey(), doubt.getValue()));
    return Stream.concat(waitForWitness().stream(), ofNodes)
        .distinct()
        .sorted(Comparator.comparing(Wait::reason))
        .toList();
  }

  /// One node cannot tell whether its doubt of its disk stops a group.
  private Optional<Wait> waitForWitness() {
    List<String> absent = missingFrom(awaitingWitness()).stream().map(this::name).toList();
    String reason =
        "Only "
            + someOf(absent)
            + " can tell that no other node's disk has gone back in time, so start it. If you cannot, confirm that no node was started from a snapshot.";
    return absent.isEmpty() ? Optional.empty() : Optional.of(Wait.of(Doubt.DISKS.word(), reason));
  }

  /// Whom a group that has lost its quorum would go on from.
  ///
  /// @param missedSplit it has no replica of this shard, only what it held before the split
  public record Survivor(NodeId node, boolean missedSplit) {}

  /// The furthest replica or, for a shard with none, one that still has its slots because it has
  /// yet to apply the split, or a copy of such a one.
  public Optional<Survivor> survivorOf(GroupPlacement placement) {
    Optional<Survivor> own = remainsOf(placement).furthest().map(node -> new Survivor(node, false));
    if (own.isPresent() || !placement.isShard()) {
      return own;
    }
    int first = placement.slots().from();
    for (GroupPlacement source :
        view.shardMap().overlapping(new SlotRange(0, first + 1)).reversed()) {
      Map<NodeId, NodeReport> unsplit = new HashMap<>(reports);
      unsplit
          .keySet()
          .removeIf(node -> slotsOn(node, source).filter(slots -> slots.contains(first)).isEmpty());
      Optional<NodeId> holder = new Remains(source, unsplit).furthest();
      if (holder.isPresent()) {
        return Optional.of(new Survivor(holder.get(), true));
      }
    }
    return members(report -> report.missedHalves().stream().anyMatch(half -> half.contains(first)))
        .stream()
        .findFirst()
        .map(node -> new Survivor(node, true));
  }

  /// Whether a shard has an owner, with no split left to make or to record.
  public boolean servesItsSlots(GroupPlacement shard) {
    return ownerOf(shard)
        .filter(owner -> slotsOn(owner, shard).stream().allMatch(shard.slots()::equals))
        .isPresent();
  }

  private Optional<SlotRange> slotsOn(NodeId node, GroupPlacement shard) {
    return replica(node, shard).map(NodeReport.Replica::slots);
  }

  public String name(NodeId node) {
    return view.member(node).map(member -> node + " at " + member.address()).orElse(node.text());
  }

  private Optional<NodeReport.Replica> replica(NodeId node, GroupPlacement placement) {
    return Optional.ofNullable(reports.get(node)).flatMap(r -> r.replica(placement.group()));
  }

  private boolean keepsUp(NodeId node, GroupPlacement placement) {
    NodeReport report = reports.get(node);
    return report != null
        && report.hasRoomFor(placement.group())
        && replica(node, placement).filter(NodeReport.Replica::current).isPresent();
  }

  private long activeNodes() {
    return view.members().stream()
        .filter(member -> member.state() == Member.State.ACTIVE)
        .limit(GroupPlacement.SHARD_REPLICAS)
        .count();
  }

  private boolean hasEnoughReplicas(GroupPlacement placement) {
    return placement.replicas().size() >= activeNodes();
  }

  private Group describe(GroupPlacement placement) {
    Optional<NodeId> owner = ownerOf(placement);
    List<NodeId> waitingFor =
        owner.isEmpty()
            ? remainsOf(placement).missing()
            : placement.replicas().stream().filter(node -> !keepsUp(node, placement)).toList();
    Optional<NodeReport.Replica> furthest =
        owner.or(() -> remainsOf(placement).furthest()).flatMap(node -> replica(node, placement));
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

  private String stateOf(GroupPlacement placement, boolean owned, boolean allCurrent) {
    if (!owned) {
      return lacksQuorum(placement) || awaitsWitness(placement) ? "no_quorum" : "electing";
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
  private List<String> problems(
      List<Group> groups, Map<String, List<String>> criticalRacks, List<Wait> waits) {
    List<String> problems = new ArrayList<>();
    view.members().stream()
        .filter(member -> !reports.containsKey(member.id()))
        .forEach(member -> problems.add("Node " + name(member.id()) + " does not answer."));
    for (NodeId node : members(NodeReport::diskFull)) {
      problems.add("The disk of node " + name(node) + " is nearly full.");
    }
    for (NodeId node : members(report -> report.unwritable() && !report.diskFull())) {
      problems.add("The disk of node " + name(node) + " refuses writes.");
    }
    for (NodeId node : members(report -> report.memoryRefusal() != null)) {
      problems.add(
          "Node %s is short of memory: %s."
              .formatted(name(node), requireNonNull(reports.get(node)).memoryRefusal()));
    }
    for (NodeId node : members(NodeReport::keepsLostChanges)) {
      problems.add(
          "Node %s has changes that the cluster lost, in state/%s."
              .formatted(name(node), NotRestored.FOLDER));
    }
    for (NodeId node : members(NodeReport::rescuing)) {
      if (view.member(node).orElseThrow().state() == Member.State.LEAVING) {
        problems.add(
            "Node %s leaves once it has saved what the cluster may lack; its log says what that waits for."
                .formatted(name(node)));
      }
    }
    problems.addAll(oldReleases());
    Map<String, List<String>> byTrouble = new LinkedHashMap<>();
    for (Group group : groups) {
      troubleOf(group)
          .ifPresent(t -> byTrouble.computeIfAbsent(t, _ -> new ArrayList<>()).add(group.name()));
    }
    byTrouble.forEach((trouble, names) -> problems.add(someOf(names) + ": " + trouble + "."));
    criticalRacks.forEach(
        (rack, names) ->
            problems.add("The loss of rack " + rack + " would stop " + someOf(names) + "."));
    waits.forEach(wait -> problems.add(wait.text()));
    return problems;
  }

  /// Each with the shards that it would stop. During a move, only the owner knows the voters.
  private SortedMap<String, List<String>> criticalRacks() {
    SortedMap<String, List<String>> racks = new TreeMap<>();
    for (GroupPlacement shard : view.shardMap().all()) {
      List<NodeId> voters =
          ownerOf(shard)
              .flatMap(owner -> replica(owner, shard))
              .map(NodeReport.Replica::voters)
              .orElse(shard.replicas());
      for (String rack : Racks.critical(view, voters, reports.keySet())) {
        racks.computeIfAbsent(rack, _ -> new ArrayList<>()).add(shard.group());
      }
    }
    return racks;
  }

  /// The members that went back to an older release, or joined with one just as the level rose.
  public List<NodeId> tooOld() {
    return members(report -> Level.isTooOld(report.level(), view));
  }

  private List<String> oldReleases() {
    int level = Level.of(view);
    List<String> problems = new ArrayList<>();
    for (NodeId node : tooOld()) {
      problems.add("Node " + name(node) + " runs too old a release for this cluster.");
    }
    List<NodeId> upgraded = members(report -> report.level() >= Level.KNOWN);
    List<NodeId> awaited =
        view.members().stream().map(Member::id).filter(node -> !upgraded.contains(node)).toList();
    if (level < Level.KNOWN && !awaited.isEmpty()) {
      problems.add(
          "The newer rules wait until every node runs this release: "
              + someOf(awaited.stream().map(this::name).toList())
              + ".");
    }
    return problems;
  }

  /// Those that answer, and whose report passes the test.
  private List<NodeId> members(Predicate<NodeReport> test) {
    return view.members().stream()
        .map(Member::id)
        .filter(node -> reports.containsKey(node) && test.test(reports.get(node)))
        .toList();
  }

  private static String someOf(List<String> names) {
    int more = names.size() - MOST_NAMED;
    return names.stream().limit(MOST_NAMED).collect(joining(", "))
        + (more > 0 ? " and " + more + " more" : "");
  }

  private Optional<String> troubleOf(Group group) {
    List<String> awaited = group.waitingFor().stream().sorted().map(this::name).toList();
    if (awaitsWitness(view.placement(group.name()))) {
      return Optional.of(
          "waiting for " + String.join(" or ", awaited) + ", which may alone have the latest data");
    }
    if (group.owner() == null) {
      return Optional.of(
          group.state().equals("no_quorum")
              ? "no quorum, waiting for " + String.join(" or ", awaited)
              : "electing an owner");
    }
    if (!awaited.isEmpty()) {
      return Optional.of("no current replica on " + String.join(" and ", awaited));
    }
    return group.replicas().size() < GroupPlacement.SHARD_REPLICAS
        ? Optional.of(
            "only %d of %d replicas"
                .formatted(group.replicas().size(), GroupPlacement.SHARD_REPLICAS))
        : Optional.empty();
  }
}
