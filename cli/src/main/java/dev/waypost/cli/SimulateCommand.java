package dev.waypost.cli;

import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetFiles;
import dev.waypost.fleet.sim.Manifest;
import dev.waypost.fleet.truth.TruthFile;
import dev.waypost.fleet.world.Workload;
import dev.waypost.fleet.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "simulate",
    description = "Drives a seeded, noisy fleet, to a cluster or to files, with its truth.")
final class SimulateCommand implements Callable<Integer> {
  private static final Instant FILES_START = Instant.parse("2026-01-01T00:00:00Z");

  @Parameters(paramLabel = "WORKLOAD", description = "day, port, redraw, storm or all.")
  Workload workload;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Write zones.ndjson, positions.csv and the truth here.")
  Path out;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long the fleet drives; a disaster comes half-way (default: 15m).")
  Duration duration = Duration.ofMinutes(15);

  @Mixin ScenarioOptions options;

  @Override
  public Integer call() throws IOException {
    World world =
        new World(options.scenario(workload, duration.toMillis(), duration.toMillis() / 2));
    Manifest run = Manifest.of(world.scenario(), FILES_START.toEpochMilli(), options.slice());
    Fleet fleet = new Fleet(world, run.slice(), options.gateways);
    TruthFile.write(world, run, out);
    FleetFiles.writeZones(fleet, run.startMillis(), out);
    System.err.printf(
        "Wrote %,d positions to %s%n",
        FleetFiles.writePositions(fleet, run.startMillis(), out), out);
    return 0;
  }
}
