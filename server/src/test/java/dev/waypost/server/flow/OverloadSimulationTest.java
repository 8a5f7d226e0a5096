package dev.waypost.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.server.flow.Simulation.Sender;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Seeded overloads of clusters with uneven nodes. `-Dwaypost.long` tries a thousand of each.
@Execution(ExecutionMode.CONCURRENT)
class OverloadSimulationTest {
  /// A round of 100 ms, and what the rule lets pass as prompt.
  private static final long TOLERATED_SHORTFALL_MILLIS = 700;

  private static final long LOW_GOODPUT_SEED = 360;
  private static final long SLOW_NEIGHBOUR_SEED = 399;

  static LongStream seeds() {
    return LongStream.range(0, System.getProperty("waypost.long") == null ? 12 : 1_000);
  }

  static LongStream floodSeeds() {
    return seeds().filter(seed -> seed != LOW_GOODPUT_SEED && seed != SLOW_NEIGHBOUR_SEED);
  }

  @Test
  void everyFloodLeavesNineTenthsOfCapacity() {
    aFloodIsSlowedToCapacityAndDelaysNobodyElse(LOW_GOODPUT_SEED);
  }

  @Test
  void noFloodDelaysAQuietOperatorByOverASecond() {
    aFloodIsSlowedToCapacityAndDelaysNobodyElse(SLOW_NEIGHBOUR_SEED);
  }

  @ParameterizedTest
  @MethodSource("floodSeeds")
  void aFloodIsSlowedToCapacityAndDelaysNobodyElse(long seed) {
    Random random = new Random(seed);
    Simulation cluster = cluster(random);
    double excess = List.of(1.5, 3.0, 10.0).get(random.nextInt(3));
    List<Sender> flood = flood(cluster, random, excess, random.nextBoolean(), random.nextBoolean());
    Sender small = cluster.addSender("small", false, random.nextBoolean(), 1);

    cluster.run(5_000);
    long before = saved(cluster.senders);
    cluster.run(20_000);

    assertThat((saved(cluster.senders) - before) / 20.0)
        .isGreaterThan(0.9 * cluster.rateOf(cluster.capacityKib()));
    Collections.sort(small.latencies);
    assertThat(small.latencies.get(small.latencies.size() * 99 / 100)).isLessThanOrEqualTo(1_000);
    assertThat(Collections.max(cluster.lengthenings.get("small"))).isLessThan(2_000);
    assertThat(cluster.mostHeldBytes).isLessThan(Simulation.CREDIT_BYTES);
    assertThat(cluster.worstShortfallMillis).isLessThan(TOLERATED_SHORTFALL_MILLIS);

    flood.forEach(sender -> sender.roundKib = 1);
    for (int second = 0; second < 600 && !cluster.isDrained(); second++) {
      flood.forEach(Sender::shed);
      cluster.run(1_000);
    }
    flood.forEach(Sender::shed);
    cluster.run(5_000);
    flood.forEach(sender -> sender.latencies.clear());
    cluster.run(2_000);
    assertThat(flood).allMatch(sender -> Collections.max(sender.latencies) < 1_000);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void freezesAndSlowDisksEndNoWaitEarly(long seed) {
    Random random = new Random(seed);
    Simulation cluster = cluster(random);
    flood(cluster, random, random.nextDouble(0.3, 3), false, true);
    for (int fault = 0; fault < 8; fault++) {
      cluster.run(random.nextLong(500, 6_000));
      cluster.commitMillis = random.nextInt(3) == 0 ? random.nextLong(1_500) : 10;
      if (random.nextBoolean()) {
        var node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
        node.frozenUntilMillis = cluster.nowMillis + random.nextLong(4_000);
      }
    }
    cluster.commitMillis = 10;
    cluster.run(20_000);

    assertThat(cluster.lengthenings.values()).isNotEmpty();
    assertThat(cluster.worstShortfallMillis).isLessThan(TOLERATED_SHORTFALL_MILLIS);
    assertThat(cluster.mostHeldBytes).isLessThan(Simulation.CREDIT_BYTES);
  }

  /// A shard's next batch lies in the socket behind a burst for the other shards, for minutes.
  @ParameterizedTest
  @MethodSource("seeds")
  void aLateSenderThatIsSlowToBeReadEndsNoWaitEarly(long seed) {
    Random random = new Random(seed);
    Simulation cluster = new Simulation(random);
    cluster.addNode(random.nextDouble(200, 400), 3 + random.nextInt(2));
    List<Sender> senders = flood(cluster, random, 0.9, false, true);
    senders.forEach(sender -> sender.bursts = true);
    cluster.run(5_000);
    senders.forEach(
        sender -> sender.pausedUntilMillis = cluster.nowMillis + random.nextLong(400, 600));
    cluster.nodes.getFirst().nanosPerByte *= random.nextDouble(10, 30);
    cluster.run(300_000);

    assertThat(cluster.lengthenings.values()).isNotEmpty();
    assertThat(cluster.worstShortfallMillis).isLessThan(TOLERATED_SHORTFALL_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void steadySlownessLengthensAWaitByTwiceItselfAtMost(long seed) {
    Random random = new Random(seed);
    Simulation cluster = cluster(random);
    cluster.commitMillis = random.nextLong(550, 2_000);
    Sender sender = cluster.addSender("a", false, random.nextBoolean(), 1);
    cluster.run(20_000);
    cluster.lengthenings.clear();
    sender.latencies.clear();
    cluster.run(30_000);

    assertThat(Collections.max(cluster.lengthenings.get("a")))
        .isLessThanOrEqualTo(2 * Collections.max(sender.latencies));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void backlogTakesOnlyTheTimeThatLivePositionsLeave(long seed) {
    Random random = new Random(seed);
    Simulation cluster = cluster(random);
    List<Sender> live = flood(cluster, random, 0.7, false, true);
    List<Sender> storm = flood(cluster, random, 10, true, true);
    cluster.run(20_000);

    assertThat(live).allMatch(sender -> sender.latencies.getLast() < 2_000);
    assertThat(saved(storm) / 20.0).isGreaterThan(0.05 * cluster.rateOf(cluster.capacityKib()));
  }

  private static Simulation cluster(Random random) {
    Simulation cluster = new Simulation(random);
    for (int nodes = 1 + random.nextInt(3); nodes > 0; nodes--) {
      cluster.addNode(random.nextDouble(60, 400), 1 + random.nextInt(4));
    }
    return cluster;
  }

  /// Senders of a few operators, who together offer `times` the capacity.
  private static List<Sender> flood(
      Simulation cluster, Random random, double times, boolean backlog, boolean named) {
    double kib = times * cluster.capacityKib();
    int count = (int) Math.ceil(kib / 128) + 4 + random.nextInt(12);
    int operators = 1 + random.nextInt(3);
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                cluster.addSender(
                    "flood" + i % operators, backlog, named, (int) Math.ceil(kib / count)))
        .toList();
  }

  private static long saved(List<Sender> senders) {
    return senders.stream().mapToLong(sender -> sender.savedBytes).sum();
  }
}
