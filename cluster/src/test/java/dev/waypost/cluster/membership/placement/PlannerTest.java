package dev.waypost.cluster.membership.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 24, 100})
  void aNewClusterNeedsNoMoves(int nodes) {
    PlannerSimulation cluster = new PlannerSimulation(1, nodes, _ -> "", 0).settle();
    assertThat(cluster.replicasMoved).isZero();
    assertEven(cluster);
  }

  @ParameterizedTest
  @CsvSource({"3, 6", "4, 6", "5, 12", "9, 24", "24, 48", "100, 192"})
  void growsFromTheSixShardsOfANewCluster(int nodes, int shards) {
    PlannerSimulation cluster = new PlannerSimulation(2, 3, _ -> "", 0).growTo(nodes).settle();
    assertThat(cluster.view.shardMap().all()).hasSize(shards);
    assertThat(cluster.mostAtOnce).isLessThanOrEqualTo(Math.max(8, nodes / 4));
    assertThat(cluster.slotsMoved)
        .isLessThanOrEqualTo(4L * GroupPlacement.SHARD_REPLICAS * SlotRange.SLOTS);
    assertEven(cluster);
  }

  @Test
  void withSixShardsADeadOwnersStillFallToBothOtherNodes() {
    PlannerSimulation cluster = new PlannerSimulation(3, 3, _ -> "", 0).settle();
    assertThat(cluster.view.shardMap().all())
        .extracting(shard -> shard.replicas().subList(0, 2))
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"3, 12", "4, 12", "6, 12", "9, 24", "24, 48", "100, 192", "1000, 1536"})
  void growsFromThreeNodes(int nodes, int shards) {
    PlannerSimulation cluster = new PlannerSimulation(2, 3, _ -> "").growTo(nodes).settle();
    assertThat(cluster.view.shardMap().all()).hasSize(shards);
    assertThat(cluster.mostAtOnce).isLessThanOrEqualTo(Math.max(8, nodes / 4));
    assertThat(cluster.members)
        .allMatch(member -> cluster.view.neighbours(member.id()).size() <= 24);
    assertThat(cluster.slotsMoved)
        .isLessThanOrEqualTo(4L * GroupPlacement.SHARD_REPLICAS * SlotRange.SLOTS);
    assertThat(cluster.view.placement(GroupPlacement.CONTROL).replicas())
        .hasSize(nodes < 10 ? 3 : 5);
    assertEven(cluster);
  }

  @ParameterizedTest
  @CsvSource({"3, 40, 12", "4, 40, 12", "6, 12, 12", "6, 13, 24", "12, 40, 48", "30, 200, 120"})
  void shardsSplitByTheirDevicesWhileTheNodesHaveRoom(int nodes, long millions, int shards) {
    PlannerSimulation cluster = new PlannerSimulation(2, nodes, node -> "rack-" + node % 3);
    cluster.devices = millions * 1_000_000;
    assertThat(cluster.settle().view.shardMap().all()).hasSize(shards);
  }

  @Test
  void shardsThatAreFullOfDevicesSplitOneAtATimeOnEachNode() {
    PlannerSimulation cluster = new PlannerSimulation(2, 12, node -> "rack-" + node % 3).settle();

    assertThat(
            Planner.plan(
                cluster.view, cluster.health.withDevices(40_000_000), Planner.Scope.BALANCE))
        .filteredOn(next -> next.splitAt() != 0)
        .hasSizeBetween(2, 4)
        .flatMap(GroupPlacement::replicas)
        .doesNotHaveDuplicates();
  }

  @Test
  void slowMachinesOwnLessOnceTheyAreShortOfTime() {
    PlannerSimulation cluster = new PlannerSimulation(7, 100, _ -> "").settle();
    Map<NodeId, Double> slowness = new HashMap<>();
    // Three neighbours in a row, so the middle one's shard has to pass through another.
    cluster.members.forEach(m -> slowness.put(m.id(), m.address().port() % 20 < 3 ? 1.8 : 1));
    var even = cluster.view.placements();

    cluster.measure(node -> 0.05 * slowness.get(node));
    assertThat(cluster.view.placements()).containsExactlyElementsOf(even);

    ToDoubleFunction<NodeId> busy = node -> 0.16 * slowness.get(node);
    assertThat(cluster.measure(busy)).isEqualTo(1);
    for (int i = 0; i < 4; i++) {
      cluster.measure(busy);
      assertThat(cluster.replicasMoved).isZero();
    }
    var relieved = cluster.view.placements();
    assertThat(cluster.measure(busy)).isLessThan(0.75);
    assertThat(cluster.view.placements()).containsExactlyElementsOf(relieved);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.5})
  void theOneLateMachineOf24OwnsLessWhateverItsCoresShow(double mostLoad) {
    PlannerSimulation cluster = new PlannerSimulation(7, 24, _ -> "").settle();
    cluster.mostLoad = mostLoad;
    NodeId slow = cluster.members.get(5).id();
    ToDoubleFunction<NodeId> load = node -> node.equals(slow) ? 0.34 : 0.14;

    cluster.measure(load);
    cluster.measure(load);
    var relieved = cluster.view.placements();
    for (int i = 0; i < 20; i++) {
      cluster.measure(load);
      assertThat(cluster.view.placements()).containsExactlyElementsOf(relieved);
    }

    assertThat(cluster.view.shardMap().all())
        .hasSize(48)
        .filteredOn(shard -> shard.replicas().getFirst().equals(slow))
        .hasSizeLessThan(2);
  }

  @Test
  void aMachineThatItsHostStarvesGivesItsShardsUpAmidSplitsAndAnOverload() {
    PlannerSimulation cluster = new PlannerSimulation(7, 12, i -> "rack " + i % 3).settle();
    Health crowded = cluster.health.withDevices(40_000_000);
    cluster.order(Planner.plan(cluster.view, crowded, Planner.Scope.BALANCE).subList(0, 1));
    GroupPlacement splitting =
        cluster.view.placements().stream().filter(p -> p.splitAt() != 0).findAny().orElseThrow();
    Member starved =
        cluster.members.stream()
            .filter(member -> !splitting.replicas().contains(member.id()))
            .findFirst()
            .orElseThrow();
    Map<NodeId, NodeReport> reports = new HashMap<>();
    for (Member member : cluster.members) {
      double stolen = member.equals(starved) ? 0.55 : 0.1;
      reports.put(member.id(), PlannerSimulation.report(member, false, 0.9, stolen, List.of()));
    }

    var starvation = new Starvation();
    Change change = new Change();
    starvation.look(cluster.view, reports, change);
    cluster.commit(change);
    for (int i = 0; i < 3; i++) {
      cluster.order(Planner.plan(cluster.view, crowded, Planner.Scope.SPREAD));
    }

    assertThat(cluster.view.placements()).contains(splitting);
    assertThat(cluster.view.shardMap().all())
        .noneMatch(shard -> shard.replicas().getFirst().equals(starved.id()));

    reports.put(starved.id(), PlannerSimulation.report(starved, false, 0.4, 0.1, List.of()));
    for (int i = 0; i < Starvation.CALM_LOOKS; i++) {
      assertThat(Slowness.of(cluster.view, starved.id())).isGreaterThan(1);
      change = new Change();
      starvation.look(cluster.view, reports, change);
      cluster.commit(change);
    }
    assertThat(cluster.settle().ownedPerNode().getMin()).isGreaterThan(1);
  }

  /// Or the next failure would give it back the shards that it has been relieved of.
  @Test
  void aMachineThatIsTooSlowToOwnAShardStandsByForNoneUntilItIsForgiven() {
    PlannerSimulation cluster = new PlannerSimulation(7, 12, i -> "rack " + i % 3, 48).settle();
    NodeId slow = cluster.members.get(1).id();
    assertThat(cluster.standbysPerNode().getMin()).isGreaterThan(2);

    for (int i = 0; i < 10; i++) {
      cluster.measure(node -> node.equals(slow) ? 0.5 : 0.1);
      assertThat(cluster.replicasMoved).isZero();
    }

    assertThat(cluster.view.shardMap().all())
        .noneMatch(shard -> shard.replicas().subList(0, 2).contains(slow));

    cluster.forgives = true;
    cluster.measure(_ -> 0.1);
    assertThat(cluster.standbysPerNode().getMin()).isGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aMachineGetsItsShardsBackInCalmOnceItIsNoLongerSlow(int share) {
    PlannerSimulation cluster = new PlannerSimulation(7, 3, _ -> "", 3 * share).settle();
    NodeId slow = cluster.members.getFirst().id();
    double perShard = 5.5 / (share + 1.5); // So that the nodes are as busy with either share.
    cluster.measure(node -> perShard * (node.equals(slow) ? 0.3 : 0.1));
    assertThat(cluster.ownedPerNode().getMin()).isLessThan(share);

    cluster.forgives = true;
    cluster.measure(node -> perShard * (node.equals(slow) ? 0.15 : 0.05));
    assertThat(cluster.ownedPerNode().getMin()).isLessThan(share);
    cluster.measure(_ -> perShard * 0.05);
    assertThat(cluster.ownedPerNode().getMin()).isEqualTo(share);
  }

  @Test
  void noOwnerMovesWhileMostNodesAreLate() {
    PlannerSimulation cluster = new PlannerSimulation(7, 3, _ -> "").settle();
    NodeId fast = cluster.members.getFirst().id();
    var even = cluster.view.placements();

    for (int i = 0; i < 6; i++) {
      cluster.measure(node -> node.equals(fast) ? 0.1 : 0.4);
    }

    assertThat(cluster.view.placements()).containsExactlyElementsOf(even);
  }

  @Test
  void aFastMachineOwnsLittleMoreThanItsShare() {
    PlannerSimulation cluster = new PlannerSimulation(7, 3, _ -> "").settle();
    NodeId fast = cluster.members.getFirst().id();
    NodeId slow = cluster.members.getLast().id();

    for (int i = 0; i < 6; i++) {
      cluster.measure(node -> node.equals(fast) ? 0.02 : node.equals(slow) ? 0.4 : 0.06);
    }

    assertThat(cluster.view.shardMap().all())
        .hasSize(12)
        .filteredOn(shard -> shard.replicas().getFirst().equals(fast))
        .hasSize(5);
  }

  @Test
  void aDeadOwnersShardsFallToBothOtherNodes() {
    PlannerSimulation cluster = new PlannerSimulation(3, 1, _ -> "").growTo(3).settle();
    assertThat(
            cluster.view.shardMap().all().stream()
                .collect(groupingBy(shard -> shard.replicas().subList(0, 2), counting()))
                .values())
        .containsExactly(2L, 2L, 2L, 2L, 2L, 2L);
  }

  @Test
  void underOverloadNewNodesGetShardsButNoneIsSplit() {
    PlannerSimulation cluster = new PlannerSimulation(3, 4, _ -> "").settle().growTo(6);
    assertThat(Planner.plan(cluster.view, cluster.health, Planner.Scope.REPAIR)).isEmpty();
    assertThat(Planner.plan(cluster.view, cluster.health, Planner.Scope.SPREAD))
        .anyMatch(next -> !next.target().isEmpty());

    Health crowded = cluster.settle().health.withDevices(30_000_000);
    assertThat(Planner.plan(cluster.view, crowded, Planner.Scope.SPREAD)).isEmpty();
    assertThat(Planner.plan(cluster.view, crowded, Planner.Scope.BALANCE))
        .anyMatch(next -> next.splitAt() != 0);
  }

  @Test
  void underOverloadADrainGoesOn() {
    PlannerSimulation cluster = new PlannerSimulation(3, 6, _ -> "").settle();
    assertThat(Planner.plan(cluster.view, cluster.health, Planner.Scope.SPREAD)).isEmpty();
    Member drained = cluster.members.getFirst();

    cluster.setState(drained, Member.State.DRAINING);

    assertThat(Planner.plan(cluster.view, cluster.health, Planner.Scope.SPREAD))
        .anyMatch(
            next ->
                next.replicas().contains(drained.id()) && !next.wanted().contains(drained.id()));
  }

  @Test
  void splitsWaitForAnOverloadToEndButNotForEver() {
    Overload overload = new Overload(0);
    long second = 1_000_000_000L;
    assertThat(overload.barsSplits(false, 0)).isFalse();
    assertThat(overload.barsSplits(true, second)).isTrue();
    assertThat(overload.barsSplits(false, 3 * second)).isTrue();
    assertThat(overload.barsSplits(false, 6 * second)).isFalse();
    for (int at = 10; at < 400; at++) {
      assertThat(overload.barsSplits(at % 2 == 0, at * second)).isEqualTo(at < 190);
    }
  }

  @Test
  void oneNodeGrowsToThreeReplicas() {
    PlannerSimulation cluster = new PlannerSimulation(3, 1, _ -> "").growTo(3).settle();
    assertThat(cluster.view.placements()).allMatch(group -> group.replicas().size() == 3);
    assertEven(cluster);
  }

  @Test
  void shrinksFrom24To6() {
    PlannerSimulation cluster = new PlannerSimulation(4, 3, _ -> "").growTo(24).settle();
    cluster
        .members
        .subList(0, 18)
        .forEach(member -> cluster.setState(member, Member.State.LEAVING));
    assertThat(cluster.settle().holders()).hasSize(6);
    assertEven(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 10})
  void noGroupHasAMajorityInOneRack(int racks) {
    PlannerSimulation cluster = new PlannerSimulation(5, 3, i -> "rack-" + (i < 3 ? 0 : i % racks));
    cluster.growTo(60).settle();
    assertThat(cluster.view.placements())
        .allSatisfy(
            p -> assertThat(cluster.racksOf(p)).isEqualTo(Math.min(racks, p.replicas().size())));
  }

  @Test
  void aLostRackIsRebuiltOnlyOnceRemovedAFewAtATimeAndSpreadAgainWhenItReturns() {
    PlannerSimulation cluster = new PlannerSimulation(6, 60, i -> "rack-" + i % 3).settle();
    List<Member> rack = cluster.members.stream().filter(m -> m.rack().equals("rack-1")).toList();
    rack.forEach(cluster::kill);
    assertThat(cluster.settle().view.placements()).allMatch(p -> cluster.racksOf(p) == 3);

    rack.forEach(member -> cluster.setState(member, Member.State.LEAVING));
    assertThat(cluster.settle().holders()).hasSize(40).isSubsetOf(cluster.health.up());
    assertThat(cluster.mostAtOnce).isLessThanOrEqualTo(15);

    cluster.health.dead().clear();
    rack.forEach(member -> cluster.setState(member, Member.State.ACTIVE));
    rack.forEach(member -> cluster.health.up().add(member.id()));
    assertThat(cluster.settle().view.placements()).allMatch(p -> cluster.racksOf(p) == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 11})
  void noShardEverHasTwoReplicasInOneOfThreeRacks(int nodes) {
    PlannerSimulation cluster = new PlannerSimulation(6, nodes, i -> "rack-" + i % 3);
    assertThat(cluster.view.shardMap().all()).allMatch(p -> cluster.racksOf(p) == 3);
    cluster.settle();

    for (Member member : cluster.members) {
      cluster.kill(member);
      assertThat(cluster.settle().view.shardMap().all()).allMatch(p -> cluster.racksOf(p) == 3);
      assertThat(cluster.groupsOn(member.id()).stream().noneMatch(GroupPlacement::isShard))
          .as("rebuilt")
          .isEqualTo(cluster.members.stream().anyMatch(member::sharesRackWith));
      cluster.health.dead().clear();
      cluster.health.up().add(member.id());
      cluster.settle();
    }
  }

  @Test
  void theSecondOfTwoRacksIsRebuiltInTheFirst() {
    PlannerSimulation cluster = new PlannerSimulation(6, 4, i -> i < 3 ? "a" : "b").settle();
    Member lone =
        cluster.members.stream().filter(m -> m.rack().equals("b")).findAny().orElseThrow();
    cluster.kill(lone);
    assertThat(cluster.settle().groupsOn(lone.id())).isEmpty();
  }

  @Test
  void aSilentNodeIsWaitedFor() {
    PlannerSimulation cluster = new PlannerSimulation(7, 6, _ -> "").settle();
    cluster.health.up().remove(cluster.members.getFirst().id());
    assertThat(cluster.settle().replicasMoved).isZero();
  }

  @Test
  void aDeadNodeWithNoSuccessorKeepsItsPlace() {
    PlannerSimulation cluster = new PlannerSimulation(8, 3, _ -> "");
    cluster.kill(cluster.members.getFirst());
    assertThat(cluster.settle().view.placements()).allMatch(p -> p.replicas().size() == 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void settlesAfterDeathsDrainsAndJoinsInMidMove(long seed) {
    Random random = new Random(seed);
    PlannerSimulation cluster = new PlannerSimulation(seed, 5, _ -> "");
    for (int step = 0; step < 6; step++) {
      cluster.growTo(cluster.members.size() + 2 + random.nextInt(5));
      for (int round = random.nextInt(6); round > 0; round--) {
        cluster.round();
      }
      cluster.setState(
          cluster.members.get(random.nextInt(cluster.members.size())), Member.State.DRAINING);
      cluster.round();
      cluster.kill(cluster.members.get(random.nextInt(cluster.members.size())));
      assertThat(cluster.settle().holders()).isSubsetOf(cluster.health.up());
      assertEven(cluster);
    }
  }

  @Test
  void aRemovalWaitsForANodeThatCanTakeTheReplicas() {
    PlannerSimulation cluster = new PlannerSimulation(9, 3, _ -> "").growTo(6);
    List<Member> old = cluster.members.subList(0, 3);
    List<Member> added = cluster.members.subList(3, 6);
    added.forEach(member -> cluster.health.up().remove(member.id()));
    old.forEach(member -> cluster.setState(member, Member.State.LEAVING));
    assertThat(cluster.settle().view.placements()).allMatch(p -> p.replicas().size() == 3);

    cluster.kill(old.getFirst());
    assertThat(cluster.settle().view.placements()).allMatch(p -> p.replicas().size() == 3);

    added.forEach(member -> cluster.health.up().add(member.id()));
    assertThat(cluster.settle().holders()).isEqualTo(ids(added));
  }

  @Test
  void aDeadNodesReplicasGoToNodesWithRoom() {
    PlannerSimulation cluster = new PlannerSimulation(10, 5, _ -> "").settle();
    NodeId full = cluster.members.getFirst().id();
    List<String> held = cluster.groupsOn(full);
    cluster.fill(full);
    cluster.kill(cluster.members.getLast());

    assertThat(cluster.settle().holders()).isSubsetOf(cluster.health.up());
    assertThat(cluster.groupsOn(full)).isSubsetOf(held);
  }

  @Test
  void aNodeThatFilledUpAsItTookAReplicaIsNotTheNextToBeAsked() {
    PlannerSimulation cluster = new PlannerSimulation(10, 5, _ -> "").settle();
    NodeId cramped = cluster.members.getFirst().id();
    List<String> held = cluster.groupsOn(cramped);
    cluster.health.cramped().add(cramped);
    cluster.kill(cluster.members.getLast());

    assertThat(cluster.settle().groupsOn(cramped)).isSubsetOf(held);
  }

  @Test
  void newNodesRelieveAFullOneAndNothingSplitsOnIt() {
    PlannerSimulation cluster = new PlannerSimulation(11, 3, _ -> "");
    NodeId full = cluster.members.getFirst().id();
    cluster.fill(full);

    cluster.growTo(9).settle();

    assertThat(cluster.view.shardMap().all())
        .filteredOn(shard -> shard.replicas().contains(full))
        .hasSizeBetween(1, 5)
        .allMatch(shard -> shard.slots().size() >= SlotRange.SLOTS / 12);
  }

  private static Set<NodeId> ids(List<Member> members) {
    return members.stream().map(Member::id).collect(Collectors.toSet());
  }

  private static void assertEven(PlannerSimulation cluster) {
    var replicas = cluster.replicasPerNode();
    var owned = cluster.ownedPerNode();
    assertThat(replicas.getMax() - replicas.getMin()).as("%s", replicas).isLessThanOrEqualTo(1);
    assertThat(owned.getMax() - owned.getMin()).as("%s", owned).isLessThanOrEqualTo(1);
    var standbys = cluster.standbysPerNode();
    assertThat(standbys.getMax() - standbys.getMin()).as("%s", standbys).isLessThanOrEqualTo(2);
    assertThat(cluster.view.shardMap().all().stream().mapToInt(s -> s.slots().size()).sum())
        .isEqualTo(SlotRange.SLOTS);
  }
}
