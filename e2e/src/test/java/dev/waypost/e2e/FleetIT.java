package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// The commands that test the product, run as a user would. Long schedules are `waypost faults`
/// itself.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class FleetIT {
  private static final String CHECK_RECORD =
      "waypost check record/alerts.ndjson --truth record --reread record/reread.ndjson --seen record/seen.ndjson"
          + " --same-as record/calm.ndjson --sent record/sent.csv --saved record/saved.csv";

  private Shell shell;

  @BeforeEach
  void openShell(@TempDir Path folder) throws IOException {
    shell =
        new Shell(folder).export("WAYPOST_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
  }

  @Test
  void aShortScheduleOfFaultsBreaksNoPromiseAndItsRecordCanBeCheckedAgain() throws Exception {
    List<String> report =
        shell.lines(
            "waypost faults --count 3 --only kill,pause,cut-one-way --scale 0.0001 --out record");

    assertThat(report.getLast())
        .matches("faults: seed=1 positions=\\d{4,} alerts=\\d{3,} .* promises=held");
    assertThat(report).filteredOn(line -> line.matches("held +promise [1236].*")).hasSize(4);
    assertThat(shell.lines(CHECK_RECORD)).startsWith(report.subList(0, 6).toArray(String[]::new));

    Shell.Result planted =
        shell.run("sed -i 2,9d record/saved.csv; sed -i 1p record/alerts.ndjson; " + CHECK_RECORD);
    assertThat(planted.exitCode()).isOne();
    assertThat(planted.out()).contains("BROKEN    promise 1", "BROKEN    promise 2");
  }

  /// [TimelyIT] requires it to hold, on cores of its own.
  @Test
  void benchTestsTheFifthPromiseOutsideItsOwnFault() throws Exception {
    String report =
        shell
            .run(
                "waypost bench day --scale 0.001 --gateways 50 --punctual --warm-up 1s --duration 16s --fault kill --fault-for 2s")
            .out();

    assertThat(report).containsPattern("(held|BROKEN) +promise 5");
    assertThat(report.lines()).filteredOn(line -> line.matches("held +promise [123].*")).hasSize(3);
  }

  @Test
  void benchPrintsItsFiguresLast() throws Exception {
    List<String> report =
        shell.lines(
            "waypost bench day --nodes 1 --scale 0.0001 --gateways 2 --interval 500ms --warm-up 1s --duration 2s --disturbed --punctual");

    assertThat(report.getLast())
        .matches(
            "bench day: positions_per_cpu_s=\\d+ positions_per_s=\\d+ .* p99_ms=\\d+ .* promises=held");
    assertThat(report).filteredOn(line -> line.matches("held +promise [123].*")).hasSize(3);
  }
}
