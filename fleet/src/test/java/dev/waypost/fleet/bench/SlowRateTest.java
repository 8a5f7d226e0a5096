package dev.waypost.fleet.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Holds the rules to the rates of `docs/concepts/accuracy.md` where a glitch looks like a detour.
class SlowRateTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final Pattern FIGURES =
      Pattern.compile("wrong_per_10000=([0-9.]+) brief_found=([0-9.]+)%");

  @ParameterizedTest
  @CsvSource({"30, 5", "60, 12", "80, 12"})
  void fewVisitsAreWrongAndBriefPassesAreFound(int intervalS, double mostWrongPer10000)
      throws IOException {
    var timing = new Scenario.Timing(HOUR_MILLIS, HOUR_MILLIS / 2, 0, intervalS * 1_000);
    Scenario scenario =
        new Scenario(Workload.DAY, 9_500, 0.004, "", timing, Scenario.Conditions.USUAL);
    BenchSubject subject =
        new BenchSubject(
            "day",
            new Fleet(new Territory(scenario), FleetSlice.WHOLE, 2),
            scenario,
            FleetSlice.WHOLE);
    try (Evidence evidence = new Evidence(_ -> true)) {
      new Offline(subject.load(), EngineBench.START_MILLIS)
          .judge(tick -> evidence.addAlerts(Evidence.Role.LOG, tick.toByteArray()));
      String report =
          Checker.check(evidence, subject.truth(EngineBench.START_MILLIS, Long.MAX_VALUE)).report();
      Matcher figures = FIGURES.matcher(report);
      assertThat(figures.find()).as(report).isTrue();
      assertThat(Double.parseDouble(figures.group(1)))
          .as(report)
          .isLessThanOrEqualTo(mostWrongPer10000);
      assertThat(Double.parseDouble(figures.group(2))).as(report).isGreaterThanOrEqualTo(99);
    }
  }
}
