package dev.waypost.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.server.flow.Network.Design;
import dev.waypost.server.flow.WaitsSimulation.Node;
import dev.waypost.server.flow.WaitsSimulation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Seeded faults of one node in 3 to 12. `-Dwaypost.long` tries 300 of each, and
/// `-Dwaypost.designs` prints the figures of every design.
class WaitsSimulationTest {
  private static final int SEEDS = System.getProperty("waypost.long") == null ? 12 : 300;
  private static final long CALM_MILLIS = 5_000;

  enum Trouble {
    /// Batches queue behind another operator's upload.
    QUEUE,
    /// The same, on a link that is slow for everything.
    SLOW_LINK,
    /// The same, once the link has grown slow too gradually for any answer to be overdue, and with
    /// no request there to show it.
    CREEPING,
    /// The process runs for a moment every few seconds.
    STARVED,
    /// Batches queue, and the thread that would say so does not run.
    LATE_REPORT,
    /// Batches queue, and the node's own word does not get out.
    MUTE,
    FREEZE,
    KILL
  }

  /// @param overMillis how long after the trouble's end the last wait that it lengthened began
  private record Run(long early, long longestMillis, long overMillis, long troubleMillis) {}

  @ParameterizedTest
  @EnumSource
  void noWaitEndsBeforeItsPositionIsSavedAndNoneStandsForLong(Trouble trouble) {
    long overMillis = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Run run = run(trouble, Design.CHOSEN, seed);
      assertThat(run.early).as("waits that ended early, with seed " + seed).isZero();
      assertThat(run.overMillis)
          .as("seed " + seed)
          .isLessThanOrEqualTo(longestRecoveryMillis(trouble));
      overMillis += run.overMillis;
      if (trouble == Trouble.KILL) {
        assertThat(run.longestMillis).as("seed " + seed).isLessThanOrEqualTo(3_050);
      } else if (trouble == Trouble.FREEZE) {
        assertThat(run.longestMillis).as("seed " + seed).isLessThan(run.troubleMillis + 3_400);
      }
    }
    assertThat(overMillis / SEEDS).as("the mean time to recover").isLessThan(8_000);
  }

  /// The worst of 300 seeds, in whole seconds. A delay that keeps coming back is remembered longer.
  private static long longestRecoveryMillis(Trouble trouble) {
    return switch (trouble) {
      case FREEZE, KILL -> 3_000;
      case LATE_REPORT -> 10_000;
      case SLOW_LINK, CREEPING -> 13_000;
      case QUEUE, MUTE -> 16_000;
      case STARVED -> 20_000;
    };
  }

  @Test
  void theSimulationCatchesWordThatQueuesBehindWhatItTellsOf() {
    long early = 0;
    for (int seed = 0; seed < 12; seed++) {
      early += run(Trouble.QUEUE, Design.TOLD_BEHIND_BATCHES, seed).early;
    }
    assertThat(early).isPositive();
  }

  @Test
  void aLinkThatStaysSlowLengthensAWaitOnce() {
    var cluster = new WaitsSimulation(3, Design.CHOSEN, new Random(1));
    cluster.network.latencyMillis[1] = 500;
    cluster.run(120_000);
    assertThat(cluster.outcomes.reversed().subList(0, 1_000))
        .allMatch(outcome -> !outcome.early() && outcome.lengthenedMillis() <= 3_000);
  }

  @Test
  void wordOfADeathDoesNotEchoOverALinkThatStaysSlow() {
    assertThat(longestAfterADeathBesideASlowLink(Design.CHOSEN)).isLessThan(4_000);
    assertThat(longestAfterADeathBesideASlowLink(Design.UNTAGGED)).isGreaterThan(10_000);
  }

  private static long longestAfterADeathBesideASlowLink(Design design) {
    var cluster = new WaitsSimulation(3, design, new Random(1));
    cluster.network.latencyMillis[1] = 200;
    cluster.run(CALM_MILLIS);
    cluster.nodes.get(2).kill();
    cluster.run(60_000);
    return cluster.outcomes.stream().mapToLong(Outcome::lengthenedMillis).max().orElseThrow();
  }

  @Test
  void aHealthyClusterLengthensNothingAndFallsQuietOnceItIsIdle() {
    var cluster = new WaitsSimulation(12, Design.CHOSEN, new Random(1));
    cluster.run(60_000);
    assertThat(cluster.outcomes.subList(10, 500)).allMatch(o -> o.lengthenedMillis() <= 20);
    cluster.posting = false;
    cluster.run(15_000);
    cluster.network.calls = 0;
    cluster.run(10_000);
    assertThat(cluster.network.calls).as("one a second to each neighbour").isEqualTo(10 * 12 * 4);
  }

  @Test
  @EnabledIfSystemProperty(named = "waypost.designs", matches = ".*")
  void eachDesignIsMeasured() {
    for (Design design : Design.values()) {
      long wrongInAll = 0;
      for (Trouble trouble : Trouble.values()) {
        List<Run> runs = new ArrayList<>();
        for (int seed = 0; seed < SEEDS; seed++) {
          runs.add(run(trouble, design, seed));
        }
        long wrong = runs.stream().filter(run -> run.early > 0).count();
        wrongInAll += wrong;
        System.out.printf(
            "design %s, %s: %d of %d runs wrong; longest %.0f ms; over after %.0f ms, at worst %d%n",
            design,
            trouble,
            wrong,
            SEEDS,
            runs.stream().mapToLong(Run::longestMillis).average().orElseThrow(),
            runs.stream().mapToLong(Run::overMillis).average().orElseThrow(),
            runs.stream().mapToLong(Run::overMillis).max().orElseThrow());
      }
      assertThat(design == Design.CHOSEN ? wrongInAll : 0).isZero();
    }
  }

  private static Run run(Trouble trouble, Design design, int seed) {
    var random = new Random(new Random(seed).nextLong());
    var cluster = new WaitsSimulation(random.nextInt(3, 13), design, random);
    cluster.run(CALM_MILLIS + random.nextInt(1_000));
    int victim = random.nextInt(trouble == Trouble.KILL ? 1 : 0, cluster.nodes.size());
    long beganMillis = cluster.nowMillis;
    inflict(trouble, cluster, victim, random);
    long endedMillis = cluster.nowMillis;
    cluster.run(60_000);
    List<Outcome> lengthened =
        cluster.outcomes.stream().filter(outcome -> outcome.lengthenedMillis() > 500).toList();
    return new Run(
        cluster.outcomes.stream().filter(Outcome::early).count(),
        lengthened.stream().mapToLong(Outcome::lengthenedMillis).max().orElse(0),
        lengthened.stream().mapToLong(o -> o.beganMillis() - endedMillis).reduce(0, Math::max),
        endedMillis - beganMillis);
  }

  /// Returns once the trouble is over, and what it held up has got through.
  private static void inflict(Trouble trouble, WaitsSimulation cluster, int victim, Random random) {
    Node node = cluster.nodes.get(victim);
    Network network = cluster.network;
    long millis = random.nextLong(2_000, 12_000);
    switch (trouble) {
      case FREEZE -> node.runsFromMillis = cluster.nowMillis + millis;
      case STARVED -> {
        for (int i = 0; i < 4; i++) {
          long restMillis = random.nextLong(300, 6_000);
          node.runsFromMillis = cluster.nowMillis + restMillis;
          cluster.run(restMillis + random.nextLong(10, 200));
        }
        return;
      }
      case KILL -> {
        node.kill();
        return;
      }
      case CREEPING -> {
        cluster.spared = victim;
        for (long most = random.nextLong(500, 2_400); network.latencyMillis[victim] < most; ) {
          network.latencyMillis[victim] += 20;
          cluster.run(200);
        }
        cluster.spared = -1;
        network.queueMillis[victim] = random.nextLong(1_000, 6_000);
      }
      case QUEUE, SLOW_LINK, LATE_REPORT, MUTE -> {
        network.queueMillis[victim] = random.nextLong(1_000, 6_000);
        network.latencyMillis[victim] =
            trouble == Trouble.SLOW_LINK ? random.nextLong(100, 2_000) : 0;
        network.mute[victim] = trouble == Trouble.MUTE;
        node.reportsFromMillis = trouble == Trouble.LATE_REPORT ? cluster.nowMillis + millis : 0;
      }
    }
    cluster.run(millis);
    long drainMillis = network.queueMillis[victim] + network.latencyMillis[victim];
    network.queueMillis[victim] = 0;
    network.latencyMillis[victim] = 0;
    network.mute[victim] = false;
    cluster.run(drainMillis);
  }
}
