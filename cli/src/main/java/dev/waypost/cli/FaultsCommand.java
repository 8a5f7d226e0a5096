package dev.waypost.cli;

import dev.waypost.fleet.faults.Fault;
import dev.waypost.fleet.faults.FaultTest;
import dev.waypost.fleet.faults.Saboteur;
import dev.waypost.fleet.faults.TestBed;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "faults",
    description = {
      "Breaks a local cluster under load on a seeded schedule, and checks all that clients sent and got against the promises. Exits 0 only if they held.",
      "With --url or --duration it only loads, records and checks a running cluster while you break it."
    })
final class FaultsCommand implements Callable<Integer> {
  private static final long USUAL_MILLIS_A_FAULT = 8_000;
  private static final long MOST_MILLIS_A_FAULT = 120_000;
  private static final long FIRST_BACKLOG_MILLIS = 6_000;

  /// Faults in a row have kept a shard down for 85 s.
  private static final Duration LONGEST_OUTAGE = Duration.ofMinutes(2);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Picks the fleet and the faults (default: 1).")
  long seed = 1;

  @Option(names = "--count", paramLabel = "N", description = "How many faults (default: 20).")
  int count = 20;

  @Option(
      names = "--only",
      paramLabel = "KIND",
      split = ",",
      description = "Some of ${COMPLETION-CANDIDATES}.")
  List<Fault> only = new ArrayList<>();

  @Option(
      names = "--also",
      paramLabel = "KIND",
      split = ",",
      description = "Adds kinds that are left out unless named: slow-links, starve, rollout.")
  List<Fault> also = new ArrayList<>();

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Of the workload all (default: 0.0005, which is 2,000 devices).")
  double scale = 0.0005;

  @Option(
      names = "--edits",
      paramLabel = "N",
      description = "Dated zone edits a second (default: 5).")
  double editsPerSecond = 5;

  @Option(names = "--grow-to", paramLabel = "N", description = "Also add nodes, up to this many.")
  int mostNodes;

  @Option(
      names = "--shrink-to",
      paramLabel = "N",
      description = "Then remove nodes, down to this many.")
  @Nullable Integer lastNodes;

  @Option(
      names = "--faketime",
      paramLabel = "FILE",
      description = "The path of libfaketimeMT.so.1. Adds clock jumps.")
  @Nullable Path faketime;

  @Option(
      names = "--upgrade-from",
      paramLabel = "JAR",
      description = "Start on this waypost.jar, and upgrade node by node among the faults.")
  @Nullable Path earlierJar;

  @Option(
      names = "--jar",
      paramLabel = "JAR",
      description = "Run the nodes on this waypost.jar throughout.")
  @Nullable Path nodeJar;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to load a running cluster (default: 5m).")
  Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Write the record here, as files for check.")
  @Nullable Path record;

  @Spec CommandSpec command;
  @Mixin TestBedOptions local;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // With WAYPOST_URL alone, a run that asked for faults would inflict none, and still pass.
    var given = command.commandLine().getParseResult();
    if (local.clusterIsGiven()
        && (given.hasMatchedOption("--url") || given.hasMatchedOption("--duration"))) {
      local.refuseForAGivenCluster(
          "--count",
          "--only",
          "--also",
          "--grow-to",
          "--shrink-to",
          "--faketime",
          "--upgrade-from",
          "--jar");
      var test =
          new FaultTest(
              cluster.clientOptions(),
              scenario(duration.toMillis(), duration.toMillis()),
              LONGEST_OUTAGE,
              System.err::println);
      return report(
          test.withRacingEdits()
              .run(pace -> pace.sleepUntil(duration.toMillis()), _ -> {}, record));
    }
    UnusedOptions.refuse(command, "on local nodes", List.of("--duration"));
    List<Fault> kinds = kinds();
    try (TestBed bed = local.build(sizes(), kinds.stream().anyMatch(Fault::cutsLinks), faketime)) {
      boolean held = false;
      try {
        if (kinds.stream().anyMatch(Fault::followsSyncs)) {
          bed.useFaultyDisks();
        }
        if (nodeJar != null) {
          bed.beginWith(nodeJar);
        }
        if (earlierJar != null) {
          bed.beginWith(earlierJar);
        }
        TestBedOptions.start(bed);
        Scenario scenario =
            scenario((steps() + 1) * MOST_MILLIS_A_FAULT, steps() * USUAL_MILLIS_A_FAULT);
        var test =
            new FaultTest(bed.cluster().clientOptions(), scenario, editLead(), System.err::println);
        FaultTest.Outcome outcome =
            test.withRacingEdits()
                .withConvoy(earlierJar == null && nodeJar == null)
                .run(
                    pace ->
                        sabotage(new Saboteur(bed, seed, pace, System.err::println), kinds, test),
                    _ -> {},
                    record == null ? bed.cluster().folder().resolve("record") : record);
        held = outcome.held();
        return report(outcome);
      } finally {
        if (!held) {
          System.err.println("The nodes' files and logs are kept in " + bed.keep());
        }
      }
    }
  }

  private void sabotage(Saboteur saboteur, List<Fault> kinds, FaultTest test)
      throws IOException, InterruptedException {
    if (earlierJar == null) {
      saboteur.inflictMany(kinds, count);
    } else {
      test.expectUpgrade();
      test.note(saboteur.upgrade(kinds, count));
    }
  }

  /// Each node's upgrade takes about as long as two faults.
  private int steps() {
    return count + (earlierJar == null ? 0 : 2 * local.nodes);
  }

  /// Backlogs come all through the time that the run is expected to take.
  private Scenario scenario(long longestMillis, long expectedMillis) {
    var timing =
        new Scenario.Timing(
            longestMillis,
            FIRST_BACKLOG_MILLIS,
            Math.max(0, expectedMillis - 3 * FIRST_BACKLOG_MILLIS),
            Scenario.Timing.USUAL_INTERVAL_MILLIS);
    return new Scenario(
        Workload.ALL,
        seed,
        scale,
        local.deviceSuffix(null),
        timing,
        Scenario.Conditions.comparable(editsPerSecond));
  }

  /// The load runs on until the last edit sent has taken effect, so a short schedule gets a short
  /// lead.
  private Duration editLead() {
    return Duration.ofMillis(
        Math.min(LONGEST_OUTAGE.toMillis(), (steps() + 1) * USUAL_MILLIS_A_FAULT));
  }

  private TestBed.Sizes sizes() {
    int most = Math.max(local.nodes, mostNodes);
    return new TestBed.Sizes(local.nodes, most, lastNodes == null ? most : lastNodes);
  }

  private List<Fault> kinds() {
    if (local.nodes < 3 || count < 0) {
      throw new IllegalArgumentException(
          "faults needs at least three nodes, and a count of 0 or more");
    }
    for (Path file : Stream.of(faketime, earlierJar, nodeJar).filter(Objects::nonNull).toList()) {
      if (!Files.isRegularFile(file)) {
        throw new IllegalArgumentException(file + ": no such file");
      }
    }
    if ((earlierJar != null || nodeJar != null) && mostNodes > local.nodes) {
      throw new IllegalArgumentException("--upgrade-from and --jar do not go with --grow-to");
    }
    List<Fault> possible =
        Stream.of(Fault.values())
            .filter(
                kind ->
                    (kind != Fault.CLOCK || faketime != null)
                        && (kind != Fault.RESIZE || mostNodes > local.nodes))
            .toList();
    if (!possible.containsAll(only) || !possible.containsAll(also)) {
      throw new IllegalArgumentException("clock needs --faketime, and resize needs --grow-to");
    }
    return possible.stream()
        .filter(
            kind ->
                (only.isEmpty() && !kind.isOnRequest())
                    || only.contains(kind)
                    || also.contains(kind)
                    || kind == Fault.RESIZE)
        .toList();
  }

  private int report(FaultTest.Outcome outcome) {
    System.out.println(outcome.verdict().report());
    System.out.println("faults: seed=" + seed + " " + outcome.summary());
    return outcome.held() ? 0 : 1;
  }
}
