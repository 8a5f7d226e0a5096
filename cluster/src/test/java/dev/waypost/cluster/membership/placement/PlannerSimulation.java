package dev.waypost.cluster.membership.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/// Runs the planner against groups that end each move or split after a random number of rounds.
final class PlannerSimulation {
  private static final int MAX_ROUNDS = 2_000;

  private final Random random;
  private final IntFunction<String> racks;
  final List<Member> members = new ArrayList<>();
  final Health health = new Health(new HashSet<>(), new HashSet<>());
  ControlView view;
  long devices;

  /// Less than 1 for nodes that are held up by something else than their cores.
  double mostLoad = 1;

  boolean forgives;
  int rounds;
  int replicasMoved;
  long slotsMoved;
  int mostAtOnce;

  /// With twelve shards or more, as releases up to 0.5.0 founded a cluster.
  PlannerSimulation(long seed, int founders, IntFunction<String> racks) {
    this(seed, founders, racks, Math.max(12, 2 * founders));
  }

  /// @param shards 0 for the default
  PlannerSimulation(long seed, int founders, IntFunction<String> racks, int shards) {
    random = new Random(seed);
    this.racks = racks;
    view = ControlView.EMPTY;
    growTo(founders);
    view = Founding.firstView(members, shards, null);
  }

  PlannerSimulation growTo(int nodes) {
    Change change = new Change();
    for (int i = members.size(); i < nodes; i++) {
      NodeId id = new NodeId("%012x".formatted(random.nextLong(1L << 48)));
      members.add(
          new Member(id, new Address("host", 1_000 + i), racks.apply(i), Member.State.ACTIVE));
      change.put(Member.TABLE, id.text(), members.getLast());
      health.up().add(id);
    }
    return commit(change);
  }

  void setState(Member member, Member.State state) {
    commit(new Change().put(Member.TABLE, member.id().text(), member.withState(state)));
  }

  void kill(Member member) {
    health.up().remove(member.id());
    health.dead().add(member.id());
  }

  void fill(NodeId node) {
    health.full().add(node);
    health.cramped().add(node);
  }

  List<String> groupsOn(NodeId node) {
    return view.placements().stream()
        .filter(placement -> placement.holders().contains(node))
        .map(GroupPlacement::group)
        .toList();
  }

  /// Returns whether there was anything to do.
  boolean round() {
    List<GroupPlacement> plan =
        Planner.plan(view, health.withDevices(devices), Planner.Scope.BALANCE);
    order(plan);
    List<GroupPlacement> busy = view.placements().stream().filter(p -> !p.isSettled()).toList();
    mostAtOnce = Math.max(mostAtOnce, busy.size());
    Change done = new Change();
    for (GroupPlacement placement : busy) {
      if (random.nextBoolean() && health.up().containsAll(joining(placement))) {
        end(placement).forEach(next -> done.put(GroupPlacement.TABLE, next.group(), next));
      }
    }
    commit(done);
    rounds++;
    return !plan.isEmpty() || !busy.isEmpty();
  }

  void order(List<GroupPlacement> plan) {
    Change change = new Change();
    plan.forEach(next -> change.put(GroupPlacement.TABLE, next.group(), next));
    commit(change);
  }

  PlannerSimulation settle() {
    rounds = 0;
    replicasMoved = 0;
    slotsMoved = 0;
    mostAtOnce = 0;
    while (round()) {
      assertThat(rounds).as("rounds to settle").isLessThan(MAX_ROUNDS);
    }
    return this;
  }

  /// Has nodes of these speeds report their loads, and settles. Returns the highest load reported.
  double measure(ToDoubleFunction<NodeId> loadPerShard) {
    Map<NodeId, NodeReport> reports = new HashMap<>();
    for (Member member : members) {
      List<NodeReport.Replica> owned =
          view.shardMap().all().stream()
              .filter(shard -> shard.replicas().getFirst().equals(member.id()))
              .map(
                  shard ->
                      new NodeReport.Replica(
                          shard.group(), true, 1, 1, true, List.of(), null, null, 0))
              .toList();
      double wanted = loadPerShard.applyAsDouble(member.id()) * (owned.size() + 1.5);
      double load = Math.min(mostLoad, wanted);
      boolean late = wanted > 1 && !owned.isEmpty();
      reports.put(member.id(), report(member, late, load, owned));
    }
    Change change = new Change();
    if (forgives) {
      Slowness.forgive(view, reports, change);
    } else {
      Slowness.revise(
          view, reports, reports.values().stream().anyMatch(NodeReport::overloaded), change);
    }
    commit(change).settle();
    return reports.values().stream().mapToDouble(NodeReport::cpuLoad).max().orElseThrow();
  }

  static NodeReport report(
      Member member, boolean late, double load, List<NodeReport.Replica> replicas) {
    return report(member, late, load, 0, replicas);
  }

  static NodeReport report(
      Member member, boolean late, double load, double stolen, List<NodeReport.Replica> replicas) {
    return new NodeReport(
        member.address(),
        "",
        0,
        600_000,
        false,
        late,
        late ? 1 : 0,
        0,
        0,
        false,
        load,
        stolen,
        0,
        replicas,
        List.of(),
        List.of(),
        false,
        Set.of(),
        false,
        false,
        Map.of(),
        null);
  }

  LongSummaryStatistics replicasPerNode() {
    return perNode(shard -> shard.replicas().stream());
  }

  LongSummaryStatistics ownedPerNode() {
    return perNode(shard -> shard.replicas().stream().limit(1));
  }

  LongSummaryStatistics standbysPerNode() {
    return perNode(shard -> shard.replicas().stream().skip(1).limit(1));
  }

  Set<NodeId> holders() {
    return view.placements().stream().flatMap(p -> p.holders().stream()).collect(toSet());
  }

  long racksOf(GroupPlacement placement) {
    return placement.replicas().stream()
        .map(n -> view.member(n).orElseThrow().rack())
        .distinct()
        .count();
  }

  private LongSummaryStatistics perNode(Function<GroupPlacement, Stream<NodeId>> nodes) {
    Map<NodeId, Long> counts =
        view.shardMap().all().stream().flatMap(nodes).collect(groupingBy(n -> n, counting()));
    return view.members().stream()
        .filter(
            member -> member.state() == Member.State.ACTIVE && health.up().contains(member.id()))
        .mapToLong(member -> counts.getOrDefault(member.id(), 0L))
        .summaryStatistics();
  }

  private List<GroupPlacement> end(GroupPlacement placement) {
    if (placement.splitAt() != 0) {
      return Mover.halves(placement, placement.splitAt());
    }
    assertThat(placement.target()).doesNotHaveDuplicates();
    replicasMoved += joining(placement).size();
    slotsMoved +=
        placement.isShard() ? (long) joining(placement).size() * placement.slots().size() : 0;
    return List.of(placement.settledOn(placement.target()));
  }

  private static List<NodeId> joining(GroupPlacement placement) {
    return placement.target().stream().filter(n -> !placement.replicas().contains(n)).toList();
  }

  PlannerSimulation commit(Change change) {
    view = view.with(change).orElseThrow();
    return this;
  }
}
