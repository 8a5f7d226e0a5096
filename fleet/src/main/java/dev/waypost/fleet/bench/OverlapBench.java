package dev.waypost.fleet.bench;

import dev.waypost.engine.Engine;
import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Consumer;

/// Measures how the engine's costs follow the number of zones in the port. Only the port's trucks
/// drive, so that the rest of the fleet does not water the figures down.
public final class OverlapBench {
  private final Scenario scenario;
  private final Duration warmUp;
  private final Consumer<String> progress;
  private long openPairs;

  public OverlapBench(Scenario scenario, Duration warmUp, Consumer<String> progress) {
    this.scenario = scenario;
    this.warmUp = warmUp;
    this.progress = progress;
  }

  /// Prints the report, with the figures last, and returns whether the promises held.
  public boolean run(PrintStream out) throws IOException {
    progress.accept("Loading zones and positions");
    Fleet fleet = new Fleet(Territory.ofPortAlone(scenario), FleetSlice.WHOLE, 1);
    Offline offline = new Offline(fleet, EngineBench.START_MILLIS);
    long alerts;
    Verdict verdict;
    try (Evidence evidence = new Evidence(_ -> true)) {
      alerts = offline.judge(tick -> note(tick, evidence));
      verdict = Checker.check(evidence, null);
    }
    double[] rates = EngineBench.time(offline, alerts, warmUp, progress);
    double nanos = 1e9 / rates[rates.length / 2];

    long heapBefore = heapBytes();
    Engine engine = offline.newEngine();
    offline.judge(engine, _ -> {});
    long heap = heapBytes() - heapBefore;
    var checkpoint = new ByteArrayOutputStream();
    engine.capture().writeTo(checkpoint);

    double pairs = (double) Math.max(1, openPairs);
    double alertsPerPosition = (double) alerts / offline.positions();
    out.println(verdict.report());
    out.println(
        new Figures("port overlap")
            .whole("zones", scenario.conditions().portZones())
            .whole("position_ns", nanos)
            .decimal("alerts_per_position", alertsPerPosition)
            .whole("alert_ns", nanos / alertsPerPosition)
            .decimal("pairs_per_device", pairs / fleet.devices())
            .decimal("heap_bytes_per_pair", heap / pairs)
            .decimal("checkpoint_bytes_per_pair", checkpoint.size() / pairs)
            .line(verdict));
    return Figures.counts(verdict);
  }

  private void note(AlertWriter tick, Evidence evidence) {
    evidence.addAlerts(Evidence.Role.LOG, tick.toByteArray());
    for (AlertCursor group = tick.cursor(); group.next(); ) {
      for (AlertItems item = group.items(); item.next(); ) {
        openPairs += item.type() == Alert.Type.ENTER ? 1 : 0;
        openPairs -= item.type() == Alert.Type.EXIT ? 1 : 0;
      }
    }
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
