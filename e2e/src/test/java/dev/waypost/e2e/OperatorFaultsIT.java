package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.faults.FaultTest;
import dev.waypost.fleet.faults.Saboteur;
import dev.waypost.fleet.faults.TestBed;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// The fault test's load and checks on four nodes, while an [Administrator] works among the faults.
/// `-Dwaypost.seed` picks the fleet, the order of the jobs and their victims.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class OperatorFaultsIT {
  private static final long SEED = Long.getLong("waypost.seed", 1);
  private static final Duration EDIT_LEAD = Duration.ofMinutes(2);
  private static final Scenario SCENARIO =
      new Scenario(
          Workload.ALL,
          SEED,
          0.0001,
          "",
          new Scenario.Timing(
              Duration.ofMinutes(20).toMillis(),
              6_000,
              Duration.ofMinutes(3).toMillis(),
              Scenario.Timing.USUAL_INTERVAL_MILLIS),
          Scenario.Conditions.comparable(5));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void thePromisesHoldWhileTheOperatorsToolsAreUsedAmongFaults() throws Exception {
    System.out.println("-Dwaypost.seed=" + SEED);
    var design =
        new TestBed.Design(
            folder.resolve("cluster"), TestBed.Sizes.fixed(4), 0, true, null, List.of());
    try (TestBed bed = new TestBed(design);
        var administrator = new Administrator(bed.cluster(), folder, SEED)) {
      bed.cluster().withJavaOptions(Administrator.SMALL_NODE).start().awaitSettled();
      FaultTest.Outcome outcome =
          new FaultTest(bed.cluster().clientOptions(), SCENARIO, EDIT_LEAD, System.out::println)
              .withRacingEdits()
              .run(pace -> work(administrator, bed, pace), _ -> {}, folder.resolve("record"));
      System.out.println("seed=" + SEED + " " + outcome.summary());
      assertThat(outcome.held()).as(outcome.verdict().report()).isTrue();
      administrator.assertBackupRestores();
    }
  }

  private static void work(Administrator administrator, TestBed bed, RunClocks pace)
      throws IOException, InterruptedException {
    administrator.doEachJobAmong(new Saboteur(bed, SEED, pace, System.out::println));
  }
}
