package dev.waypost.cli;

import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.drive.Driver;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.drive.Uplink;
import dev.waypost.fleet.drive.Webhooks;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetFiles;
import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.truth.TruthFile;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Drives a seeded, noisy fleet, to a cluster or to files, with its truth.",
    footer = {
      "",
      "Example:",
      "  waypost simulate day --scale 0.001 --out fleet",
      "  waypost replay --zones fleet/zones.ndjson --positions fleet/positions.csv |",
      "    waypost check --truth fleet"
    })
final class SimulateCommand implements Callable<Integer> {
  private static final Instant FILES_START = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration BATCH_PERIOD = Duration.ofMillis(100);
  private static final long PROGRESS_MILLIS = 10_000;

  @Parameters(
      paramLabel = "WORKLOAD",
      description = "day, port, redraw, storm, all, rough or platform.")
  Workload workload;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Write zones.ndjson, positions.csv and the truth here, and send nothing.")
  @Nullable Path out;

  @Option(
      names = "--truth",
      paramLabel = "DIR",
      description = "When sending to a cluster, write what check needs here.")
  @Nullable Path truth;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long the fleet drives; a disaster comes half-way (default: 10m).")
  Duration duration = Duration.ofMinutes(10);

  @Option(
      names = "--start",
      paramLabel = "ISO-TIME",
      description = "When the fleet sets off. Slices must agree on it.")
  @Nullable Instant start;

  @Option(names = "--zones-only", description = "Import the zones into the cluster, and stop.")
  boolean zonesOnly;

  @Option(names = "--no-zones", description = "The cluster has the zones already.")
  boolean skipZones;

  @Spec CommandSpec command;
  @Mixin ScenarioOptions options;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (out != null) {
      UnusedOptions.refuse(
          command, "with --out", List.of("--truth", "--zones-only", "--no-zones", "--url"));
    } else if (zonesOnly) {
      UnusedOptions.refuse(command, "with --zones-only", List.of("--no-zones"));
    }
    Territory world =
        new Territory(
            options.scenario(
                workload,
                ScenarioOptions.USUAL_SCALE,
                duration.toMillis(),
                duration.toMillis() / 2,
                ""));
    Fleet fleet = new Fleet(world, options.slice(), options.gateways);
    if (out != null) {
      write(world, fleet, out);
    } else if (cluster.isGiven()) {
      send(world, fleet);
    } else {
      throw new IllegalArgumentException(
          "give --out DIR for files, or set WAYPOST_URL and WAYPOST_KEY for a cluster");
    }
    return 0;
  }

  private void write(Territory world, Fleet fleet, Path folder) throws IOException {
    long startMillis = Objects.requireNonNullElse(start, FILES_START).toEpochMilli();
    System.err.printf(
        "Simulating %,d devices for %d s%n",
        world.deviceCount() / options.slice().count(), duration.toSeconds());
    TruthFile.write(world, RunRecipe.of(world.scenario(), startMillis, options.slice()), folder);
    FleetFiles.writeZones(fleet, startMillis, folder);
    System.err.printf(
        "Wrote %,d positions to %s%n",
        FleetFiles.writePositions(fleet, startMillis, folder), folder);
  }

  private void send(Territory world, Fleet fleet) throws IOException, InterruptedException {
    try (WaypostClient client = cluster.connect()) {
      if (client.operator().isPresent()) {
        throw new IllegalArgumentException(
            "the fleet has many operators, so this needs the admin key");
      }
      if (!skipZones) {
        Zones.load(fleet, fleet.lastingZones(), client.http(), System.err::println);
      }
      if (!zonesOnly) {
        Zones.load(fleet, fleet.jobZones(), client.http(), System.err::println);
        try (Driver driver = new Driver(client, () -> Uplink.binary(client), fleet);
            Webhooks webhooks = new Webhooks(client.http(), Webhooks.Witness.NONE)) {
          webhooks.open(fleet.webhookOperators(), options.webhooks());
          drive(world, fleet, driver);
        }
      }
    }
  }

  private void drive(Territory world, Fleet fleet, Driver driver)
      throws IOException, InterruptedException {
    RunClocks pace =
        RunClocks.starting(start == null ? null : start.toEpochMilli(), 1, BATCH_PERIOD);
    driver.startEdits(pace, fleet.edits(null), 0);
    driver.startPositions(pace, pace.startEpochMillis(), _ -> {});
    if (truth != null) {
      RunRecipe.of(world.scenario(), pace.startEpochMillis(), options.slice()).write(truth);
    }
    for (long millis = PROGRESS_MILLIS; millis < duration.toMillis(); millis += PROGRESS_MILLIS) {
      pace.sleepUntil(millis);
      driver.check();
      System.err.printf("%d s: %,d positions acknowledged%n", millis / 1000, driver.acknowledged());
    }
    driver.finish();
    System.err.printf("All %,d positions were acknowledged%n", driver.acknowledged());
  }
}
