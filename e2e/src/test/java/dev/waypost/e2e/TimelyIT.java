package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// It times alerts, so it needs cores of its own.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class TimelyIT {
  @Test
  void manySendersKeepTheFifthPromiseOutsideAKill(@TempDir Path folder) throws Exception {
    List<String> report =
        new Shell(folder)
            .export("WAYPOST_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
            .lines(
                "waypost bench day --scale 0.001 --gateways 100 --warm-up 5s --duration 30s --fault kill --fault-for 2s");

    assertThat(report.getLast()).matches("bench day: .* p99_outside_ms=[1-9]\\d* .* promises=held");
    assertThat(report).filteredOn(line -> line.matches("held +promise [1235].*")).hasSize(4);
  }
}
