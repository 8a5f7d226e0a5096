package dev.waypost.cli;

import dev.waypost.fleet.faults.FaultTest;
import dev.waypost.fleet.faults.Saboteur;
import dev.waypost.fleet.faults.TestBed;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Starts three nodes, drives a noisy fleet, shows its alerts, kills and restarts a node, checks the promises and cleans up. Exits 0 only if they held.")
final class DemoCommand implements Callable<Integer> {
  private static final double SCALE = 0.0005;
  private static final long SHOW_EVERY_NANOS = Duration.ofMillis(400).toNanos();
  private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(20);

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long the fleet drives (default: 60s).")
  Duration duration = Duration.ofSeconds(60);

  @Option(names = "--seed", paramLabel = "N", description = "Picks the fleet (default: 1).")
  long seed = 1;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first node's port (default: a free one).")
  int port;

  private long alerts;
  private long nextShownNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario =
        Scenario.of(Workload.DAY, seed, SCALE, duration.toMillis())
            .under(Scenario.Conditions.comparable(0));
    try (TestBed bed =
        new TestBed(
            new TestBed.Design(null, TestBed.Sizes.fixed(3), port, false, null, List.of()))) {
      TestBedOptions.start(bed);
      System.err.printf(
          "Console: %s/console/#key=%s%n", bed.cluster().node(0).url(), bed.cluster().adminKey());
      System.err.printf(
          "Driving %,d vehicles for %d s. Some of their alerts follow.%n",
          new Territory(scenario).deviceCount(), duration.toSeconds());
      FaultTest.Outcome outcome =
          new FaultTest(bed.cluster().clientOptions(), scenario, duration, System.err::println)
              .run(
                  pace -> {
                    long third = duration.toMillis() / 3;
                    pace.sleepUntil(Math.min(third, LONGEST_OUTAGE.toMillis()));
                    // The console's own node is spared.
                    new Saboteur(bed, seed, pace, System.err::println)
                        .kill(
                            List.of(bed.cluster().node(1)),
                            Duration.ofMillis(Math.min(third, LONGEST_OUTAGE.toMillis())));
                    pace.sleepUntil(duration.toMillis());
                  },
                  this::show,
                  null);
      System.out.println(outcome.verdict().findings().report());
      System.out.printf(
          Locale.ROOT,
          "%,d positions gave %,d alerts; the slowest took %.1f s. %s%n",
          outcome.positions(),
          outcome.alerts(),
          outcome.slowestAlertMillis() / 1000.0,
          outcome.held() ? "The promises held." : "A PROMISE WAS BROKEN.");
      return outcome.held() ? 0 : 1;
    }
  }

  /// Prints a few alerts a second, each with its number.
  private void show(byte[] groups) {
    for (Alert alert : AlertCursor.over(groups).drain()) {
      alerts++;
      if (System.nanoTime() - nextShownNanos >= 0) {
        nextShownNanos = System.nanoTime() + SHOW_EVERY_NANOS;
        LocalTime time =
            LocalTime.ofInstant(Instant.ofEpochMilli(alert.timeMillis()), ZoneId.systemDefault());
        String stay =
            alert.type() == Alert.Type.ENTER ? "" : " after " + alert.dwellMillis() / 1000 + " s";
        System.out.printf(
            Locale.ROOT,
            "#%-6d %tT  %-6s %-14s %s%s%n",
            alerts,
            time,
            alert.type().label(),
            alert.operator() + "/" + alert.device(),
            alert.zone(),
            stay);
      }
    }
  }
}
