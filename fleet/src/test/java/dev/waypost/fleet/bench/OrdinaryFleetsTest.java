package dev.waypost.fleet.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Engine;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OrdinaryFleetsTest {
  private static final long RUN_MILLIS = 900_000;

  @ParameterizedTest
  @EnumSource(names = {"DAY", "ALL"})
  void theEngineGuessesAtNothing(Workload workload) throws IOException {
    var territory = new Territory(Scenario.of(workload, 7, 0.002, RUN_MILLIS));
    var offline = new Offline(new Fleet(territory, FleetSlice.WHOLE, 2), EngineBench.START_MILLIS);
    Engine engine = offline.newEngine();
    List<Outcome> outcomes = new ArrayList<>();

    assertThat(offline.judge(engine, _ -> outcomes.add(engine.takeOutcome().orThrowFault())))
        .isPositive();
    assertThat(outcomes).as("the outcomes are seen").anyMatch(each -> !each.mended().isEmpty());
    assertThat(outcomes).flatMap(Outcome::guesses).isEmpty();
  }
}
