package dev.waypost.fleet.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EngineBenchTest {
  /// Goes from the simulator through GeoJSON and the engine to the scorer, so they must all agree
  /// on where each zone is and when it changed.
  @Test
  void allDisastersWithSteadyEditsKeepThePromisesAndMatchTheTruth() throws IOException {
    Scenario scenario =
        Scenario.of(Workload.ALL, 21, 0.0002, 400_000)
            .under(new Scenario.Conditions(null, 300, 2, false));
    BenchSubject subject =
        new BenchSubject(
            "all",
            new Fleet(new Territory(scenario), FleetSlice.WHOLE, 2),
            scenario,
            FleetSlice.WHOLE);
    var printed = new ByteArrayOutputStream();

    assertThat(
            new EngineBench(subject, Duration.ZERO, _ -> {})
                .run(new PrintStream(printed, true, UTF_8)))
        .isTrue();
    assertThat(printed.toString(UTF_8).lines().toList().getLast())
        .matches(
            "bench all engine: positions_per_cpu_s=\\d+ .* wrong_per_10000=\\d\\d?\\.\\d+ brief_found=(9\\d|100)\\..* promises=held");
  }

  @Test
  void thePortAloneGivesItsCostsForEachOpenPair() throws IOException {
    Scenario scenario =
        Scenario.of(Workload.PORT, 22, 0.002, 60_000)
            .under(new Scenario.Conditions(null, 500, 0, false));
    var printed = new ByteArrayOutputStream();

    assertThat(
            new OverlapBench(scenario, Duration.ZERO, _ -> {})
                .run(new PrintStream(printed, true, UTF_8)))
        .isTrue();
    assertThat(printed.toString(UTF_8).lines().toList().getLast())
        .matches(
            "bench port overlap: zones=500 .* pairs_per_device=[12]\\d\\..* checkpoint_bytes_per_pair=1?\\d\\..* promises=held");
  }
}
