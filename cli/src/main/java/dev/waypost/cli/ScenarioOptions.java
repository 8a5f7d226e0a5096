package dev.waypost.cli;

import dev.waypost.fleet.drive.Webhooks;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Sky;
import dev.waypost.fleet.world.Workload;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// What the commands that drive a simulated fleet have in common.
final class ScenarioOptions {
  static final double USUAL_SCALE = 0.01;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The same seed gives the same fleet (default: 1).")
  long seed = 1;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "1 is 4M devices, 20M zones and 800,000 positions/s; for platform 40M, 50M and 2M (default: 0.01; 0.1 to bench a cluster).")
  @Nullable Double scale;

  @Option(names = "--slice", paramLabel = "I/N", description = "Drive only share I, from 0, of N.")
  String slice = "0/1";

  /// It spares the relaying, so that a node carries about a sixth more. It is off since real
  /// gateways hold any devices. Turn it on to measure nodes apart from their routing. See
  /// journal/figures-of-0.1.0.md.
  @Option(
      names = "--by-owner",
      description =
          "Share devices out by slot, so that each slice and gateway talks to few shards.")
  boolean byOwner;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Ordered streams, each with its own connections (default: 64).")
  int gateways = 64;

  @Option(
      names = "--interval",
      paramLabel = "TIME",
      description = "How often a device reports (default: 5s).")
  Duration interval = Duration.ofMillis(Scenario.Timing.USUAL_INTERVAL_MILLIS);

  @Option(
      names = "--sky",
      paramLabel = "SKY",
      description = "Give every device open, street, port or canyon noise.")
  @Nullable Sky sky;

  @Option(
      names = "--port-zones",
      paramLabel = "N",
      description = "Zones in the port (default: 5000).")
  int portZones = Scenario.Conditions.USUAL.portZones();

  @Option(
      names = "--edits",
      paramLabel = "N",
      description = "Also redraw this many small zones a second.")
  double editsPerSecond;

  @Option(names = "--punctual", description = "Delay no position beyond its wait.")
  boolean punctual;

  @Option(
      names = "--webhook-host",
      paramLabel = "HOST",
      description =
          "For platform: the address of this machine that the nodes are to call (default: 127.0.0.1).")
  String webhookHost = "127.0.0.1";

  @Option(
      names = "--webhook-port",
      paramLabel = "PORT",
      description = "For platform: the port that they are to call (default: any free one).")
  int webhookPort;

  @Option(
      names = "--webhooks",
      paramLabel = "KIND",
      description = "For platform: single (one alert a request, the default), batched or none.")
  Webhooks.Kind webhookKind = Webhooks.Kind.SINGLE;

  Webhooks.Settings webhooks() {
    return new Webhooks.Settings(webhookKind, webhookHost, webhookPort);
  }

  Scenario scenario(
      Workload workload,
      double usualScale,
      long durationMillis,
      long eventMillis,
      String deviceSuffix) {
    return new Scenario(
        workload,
        seed,
        scale == null ? usualScale : scale,
        deviceSuffix,
        new Scenario.Timing(durationMillis, eventMillis, 0, Math.toIntExact(interval.toMillis())),
        new Scenario.Conditions(sky, portZones, editsPerSecond, punctual));
  }

  FleetSlice slice() {
    if (!slice.matches("\\d{1,9}/\\d{1,9}")) {
      throw new IllegalArgumentException("--slice takes I/N, such as 0/4, not " + slice);
    }
    String[] parts = slice.split("/", -1);
    return new FleetSlice(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), byOwner);
  }
}
