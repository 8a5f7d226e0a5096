package dev.waypost.cluster.membership.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuLoadTest {
  @Test
  void aContainersQuotaIsNotRoundedUp(@TempDir Path cgroup) throws IOException {
    assertThat(CpuLoad.quotaIn(cgroup)).isInfinite();

    Path first = Files.createDirectory(cgroup.resolve("cpu"));
    Files.writeString(first.resolve("cpu.cfs_period_us"), "100000\n");
    Files.writeString(first.resolve("cpu.cfs_quota_us"), "-1\n");
    assertThat(CpuLoad.quotaIn(cgroup)).isInfinite();
    Files.writeString(first.resolve("cpu.cfs_quota_us"), "250000\n");
    assertThat(CpuLoad.quotaIn(cgroup)).isEqualTo(2.5);

    Files.writeString(cgroup.resolve("cpu.max"), "max 100000\n");
    assertThat(CpuLoad.quotaIn(cgroup)).isInfinite();
    Files.writeString(cgroup.resolve("cpu.max"), "150000 100000\n");
    assertThat(CpuLoad.quotaIn(cgroup)).isEqualTo(1.5);
  }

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

    assertThat(CpuLoad.Ticks.of(status, stat)).isEqualTo(new CpuLoad.Ticks(62, 3, 120));
  }

  @Test
  void whatIsStolenCountsAgainstTheTimeThatWasWanted() {
    var before = new CpuLoad.Ticks(10, 10, 100);
    assertThat(new CpuLoad.Ticks(30, 50, 200).stolenShareSince(before)).isEqualTo(0.5);
    assertThat(before.stolenShareSince(before)).isZero();
  }
}
