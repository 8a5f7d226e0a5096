package dev.waypost.cluster.membership.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// When large shards split, beside the other things that a growing cluster has to do.
class SplitTurnsTest {
  private final PlannerSimulation cluster = new PlannerSimulation(2, 3, _ -> "", 5).settle();

  @ParameterizedTest
  @CsvSource({"4, 10", "6, 10", "24, 40", "100, 160"})
  void noSplitBeginsOnANodeThatHasAnotherOrAMove(int nodes, int shards) {
    cluster.devices = 4_000_000;
    cluster.growTo(nodes);

    do {
      List<GroupPlacement> plan = plan(Set.of());
      List<GroupPlacement> busy =
          cluster.view.shardMap().all().stream()
              .map(
                  now ->
                      plan.stream()
                          .filter(p -> p.group().equals(now.group()))
                          .findAny()
                          .orElse(now))
              .filter(shard -> !shard.isSettled())
              .toList();
      for (GroupPlacement split : plan.stream().filter(p -> p.splitAt() != 0).toList()) {
        assertThat(busy)
            .filteredOn(other -> other.holders().stream().anyMatch(split.replicas()::contains))
            .containsExactly(split);
      }
    } while (cluster.round());

    assertThat(cluster.view.shardMap().all()).hasSize(shards);
    assertThat(cluster.ownedPerNode().getMax() - cluster.ownedPerNode().getMin()).isLessThan(2);
  }

  @Test
  void smallShardsWaitForNoTurn() {
    cluster.devices = 5_000;
    cluster.growTo(4);

    assertThat(plan(Set.of())).filteredOn(next -> next.splitAt() != 0).hasSize(2);
  }

  @Test
  void aNewNodeFirstOnlyKeepsItsShardsAndIsGivenOneBeforeAnySplit() {
    cluster.devices = 4_000_000;
    NodeId newcomer = cluster.growTo(4).members.getLast().id();

    assertThat(plan(Set.of()))
        .isNotEmpty()
        .allMatch(next -> next.wanted().indexOf(newcomer) > 0, "it owns none");
    while (plan(Set.of()).stream().allMatch(next -> next.splitAt() == 0)) {
      assertThat(cluster.round()).isTrue();
    }
    assertThat(cluster.ownedPerNode().getMin()).isOne();
  }

  @Test
  void noSplitBeginsOnANodeThatIsStillAtTheLast() {
    cluster.devices = 6_000_000;

    assertThat(plan(Set.of())).anyMatch(next -> next.splitAt() != 0);
    assertThat(plan(Set.of(cluster.members.getLast().id()))).isEmpty();
  }

  @Test
  void aNodeIsUnsettledWhileItLacksAReplicaOrAShardThatItShouldOwnButNotForEver() {
    var aftermath = new Aftermath();
    GroupPlacement shard = cluster.view.shardMap().all().getFirst();
    Member owner = cluster.view.member(shard.replicas().getFirst()).orElseThrow();
    Member keeper = cluster.view.member(shard.replicas().getLast()).orElseThrow();
    var settled =
        Map.of(owner.id(), report(owner, "", true), keeper.id(), report(keeper, "", true));
    var behind =
        Map.of(
            owner.id(), report(owner, "", false), keeper.id(), report(keeper, shard.group(), true));

    assertThat(aftermath.nodes(cluster.view, settled, 1, 0)).isEmpty();
    assertThat(aftermath.nodes(cluster.view, behind, SlotRange.SLOTS, 0)).as("small").isEmpty();
    assertThat(aftermath.nodes(cluster.view, behind, 1, 0)).containsOnly(owner.id(), keeper.id());
    assertThat(aftermath.nodes(cluster.view, behind, 1, Aftermath.PATIENCE.toNanos())).isEmpty();
  }

  private NodeReport report(Member member, String lacking, boolean owns) {
    return PlannerSimulation.report(
        member,
        false,
        0,
        cluster.groupsOn(member.id()).stream()
            .filter(group -> !group.equals(lacking))
            .map(group -> new NodeReport.Replica(group, owns, 1, 1, true, List.of(), null, null, 0))
            .toList());
  }

  private List<GroupPlacement> plan(Set<NodeId> unsettled) {
    Health health = cluster.health.withDevices(cluster.devices).withUnsettled(unsettled);
    return Planner.plan(cluster.view, health, Planner.Scope.BALANCE);
  }
}
