package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.Admission.Order;
import dev.waypost.cluster.shard.Admission.Pressure;
import dev.waypost.cluster.shard.Admission.Replica;
import dev.waypost.cluster.shard.RolesSimulation.Node;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  /// In seconds. The compiler takes 15, and until then a replay hardly gains on the load.
  private static final double COLD_CATCH_UP = 20;

  private static final long TENTH = 100_000_000;

  private static RolesSimulation calm(boolean admits) {
    var cluster = new RolesSimulation(admits);
    cluster.run(20);
    return cluster;
  }

  private static RolesSimulation afterAReturn(boolean admits, int secondOfRound) {
    RolesSimulation cluster = calm(admits);
    cluster.run(secondOfRound);
    Node node = cluster.nodes.getFirst();
    cluster.stop(node);
    cluster.run(20);
    cluster.startCold(node);
    return cluster;
  }

  private static int changes(RolesSimulation cluster) {
    return cluster.nodes.stream()
        .flatMap(n -> n.replicas().stream())
        .mapToInt(r -> r.changes)
        .sum();
  }

  private static void assertWhole(RolesSimulation cluster) {
    assertThat(cluster.nodes).allMatch(node -> node.owned().size() == 4 && node.standbys() == 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 13, 26, 39})
  void aReturnAtThreeQuartersOfTheCoresDelaysNoPositionByMoreThanAnElectionDoes(int secondOfRound) {
    RolesSimulation cluster = afterAReturn(true, secondOfRound);

    assertThat(cluster.runUntilOwns(cluster.nodes.getFirst(), 1)).isLessThan(COLD_CATCH_UP);
    cluster.run(90);

    assertThat(cluster.worstWait).isLessThan(1.5);
    assertWhole(cluster);
  }

  /// The control for the test above.
  @ParameterizedTest
  @ValueSource(ints = {0, 13, 26, 39})
  void ifFollowersObeyedAtOnceItsFirstShardWouldTakeAMinute(int secondOfRound) {
    RolesSimulation cluster = afterAReturn(false, secondOfRound);

    assertThat(cluster.runUntilOwns(cluster.nodes.getFirst(), 1)).isGreaterThan(60);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 13, 26, 39})
  void whereTwoNodesBarelyCarryTheLoadAReturnHarmsOnlyIfFollowersObeyAtOnce(int secondOfRound) {
    assertThat(worstWaitAfterAReturn(true, secondOfRound)).isLessThan(1.5);
    assertThat(worstWaitAfterAReturn(false, secondOfRound)).isGreaterThan(10);
  }

  private static double worstWaitAfterAReturn(boolean admits, int secondOfRound) {
    RolesSimulation cluster = afterAReturn(admits, secondOfRound);
    cluster.offered = 1.4;
    cluster.run(150);
    return cluster.worstWait;
  }

  @Test
  void aStormDrainsSoonerThanIfFollowersObeyedAtOnce() {
    assertThat(backlogLeft(true)).isLessThan(0.8 * backlogLeft(false));
  }

  private static double backlogLeft(boolean admits) {
    RolesSimulation cluster = afterAReturn(admits, 0);
    cluster.shards.forEach(shard -> shard.backlog = 150);
    cluster.run(80);
    return cluster.shards.stream().mapToDouble(shard -> shard.backlog).sum();
  }

  @Test
  void aFrozenNodeGetsItsShardsBack() {
    RolesSimulation cluster = calm(true);
    Node node = cluster.nodes.getFirst();
    cluster.stop(node);
    cluster.run(15);
    node.up = true;

    assertThat(cluster.runUntilOwns(node, 4)).isLessThan(COLD_CATCH_UP);
    cluster.run(60);

    assertThat(cluster.worstWait).isLessThan(1.5);
    assertWhole(cluster);
  }

  @Test
  void warmStandbysStayThroughAStorm() {
    RolesSimulation cluster = calm(true);
    cluster.shards.forEach(shard -> shard.backlog = 100);

    cluster.run(60);

    assertThat(cluster.shards).allMatch(shard -> shard.backlog > 0);
    assertThat(changes(cluster)).isZero();
  }

  @Test
  void inAStormANodeThatReturnsTakesItsShardsAndNobodyStandsByUntilItIsOver() {
    RolesSimulation cluster = calm(true);
    Node node = cluster.nodes.getFirst();
    cluster.shards.forEach(shard -> shard.backlog = 150);
    cluster.stop(node);
    cluster.run(20);
    cluster.startCold(node);

    assertThat(cluster.runUntilOwns(node, 1)).isLessThan(COLD_CATCH_UP);
    assertThat(cluster.runUntilOwns(node, 4)).isLessThan(30);
    cluster.run(10);
    assertThat(cluster.shards).allMatch(shard -> shard.backlog > 0);
    assertThat(cluster.nodes).allMatch(each -> each.standbys() == 0);

    cluster.run(200);
    assertWhole(cluster);
  }

  @ParameterizedTest
  @CsvSource({"0.2, 2", "0.8, 1", "3, 1"})
  void heirsOfBusyShardsCatchUpOneAtATime(double coreShare, int atOnce) {
    var order = new Order(Role.HEIR, coreShare);
    List<Replica> heirs =
        Stream.of("a", "b", "c")
            .map(group -> new Replica(group, true, false, false, order, 0, -1, 100, 0))
            .toList();

    assertThat(new Admission(4, 0).look(heirs, new Pressure(false, false, 0.5, false), TENTH))
        .hasSize(atOnce);
  }

  @Test
  void aWarmStandbyGivesWayToAnHeirThatLacksCores() {
    assertThat(secondsUntilTheStandbyStops(0.95)).isBetween(4.0, 6.0);
    assertThat(secondsUntilTheStandbyStops(0.7)).isInfinite();
  }

  /// On a node that owns nothing, from the start of an heir that never gains on its log.
  private static double secondsUntilTheStandbyStops(double load) {
    var admission = new Admission(4, 0);
    var order = new Order(Role.HEIR, 0.8);
    for (int tenths = 1; tenths < 700; tenths++) {
      boolean begun = tenths > 100;
      var standby =
          new Replica("a", false, false, true, null, 0, tenths, tenths, tenths * TENTH / 2);
      var heir = new Replica("b", true, false, true, order, 0, tenths, tenths + 300, 0);
      Map<String, Boolean> changes =
          admission.look(
              begun ? List.of(standby, heir) : List.of(standby),
              new Pressure(false, false, load, false),
              tenths * TENTH);
      if (changes.equals(Map.of("a", false))) {
        return (tenths - 100) / 10.0;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  @Test
  void coldNodesThatFallBehindDoWithoutStandbysAtOnce() {
    RolesSimulation cluster = calm(true);
    cluster.nodes.forEach(node -> node.toCompile = 30);

    cluster.run(3);
    assertThat(cluster.nodes).allMatch(node -> node.standbys() == 0);

    cluster.run(120);
    assertWhole(cluster);
  }

  /// Between 1.46 and 2.35 times the usual load, a node has room for only some of its standbys.
  @ParameterizedTest
  @ValueSource(doubles = {1.4, 1.5, 1.7, 2, 2.2, 2.3, 3})
  void rolesHardlyChangeInAnHourOfAnySteadyLoadAndAllComeBackWhenItFalls(double offered) {
    RolesSimulation cluster = calm(true);
    cluster.offered = offered;
    cluster.run(1_800);
    int before = changes(cluster);

    cluster.run(3_600);

    // One trial in ten minutes, at which each of the twelve begins and stops.
    assertThat(changes(cluster) - before).isLessThanOrEqualTo(6 * 12 * 2);
    cluster.offered = 1;
    cluster.run(3_600);
    assertWhole(cluster);
  }
}
