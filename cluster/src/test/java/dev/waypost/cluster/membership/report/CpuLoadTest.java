package dev.waypost.cluster.membership.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuLoadTest {
  @Test
  void onlyTheProcessorsThatTheNodeMayUseCount() {
    List<String> status = List.of("Cpus_allowed:\te", "Cpus_allowed_list:\t1-2,10");
    List<String> stat =
        List.of(
            "cpu  9 9 9 9 9 9 9 9 0 0",
            "cpu0 900 0 0 900 0 0 0 0 0 0",
            "cpu1 10 0 5 20 2 0 0 3 7 0",
            "cpu2 0 0 0 40 0 0 0 0 0 0",
            "cpu10 40 0 0 0 0 0 0 0 0 0",
            "intr 1 2");

    assertThat(CpuLoad.Ticks.of(status, stat)).isEqualTo(new CpuLoad.Ticks(62, 120));
  }
}
