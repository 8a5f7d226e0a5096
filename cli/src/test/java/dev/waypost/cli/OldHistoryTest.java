package dev.waypost.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cli.InProcessNodes.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `send --wait` of a device's history, after its live positions.
class OldHistoryTest {
  @TempDir Path folder;

  @Test
  void itGivesItsVisitsOrSaysThatItCouldNot() throws Exception {
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      Path zones =
          Files.writeString(
              folder.resolve("zones.csv"),
              "id,lat,lon,radius_m,effective_at\ndepot,52,21,100,2020-01-01T00:00:00Z\n");
      assertThat(nodes.run("zones", "import", zones.toString(), "--operator", "acme").exitCode())
          .isZero();
      assertThat(send(nodes, Duration.ofSeconds(70), 7).exitCode()).isZero();

      assertThat(send(nodes, Duration.ofDays(20), 300).exitCode()).isZero();
      assertThat(nodes.get("visits?format=json").path("visits")).hasSize(1);

      Outcome tooLong = send(nodes, Duration.ofDays(100), 260_000);
      assertThat(tooLong.exitCode()).isOne();
      assertThat(tooLong.err()).contains("'van' has about 260,000 positions");
    }
  }

  /// A van that reports every 10 s, and is at the depot from its 100th position to its 200th.
  private Outcome send(InProcessNodes nodes, Duration ago, int rows) throws IOException {
    long start = Instant.now().minus(ago).getEpochSecond();
    String csv =
        IntStream.range(0, rows)
            .mapToObj(
                i -> "van," + (start + 10L * i) + "," + (i / 100 == 1 ? 52 : 52.002) + ",21\n")
            .collect(joining("", "device,time,lat,lon\n", ""));
    return nodes.run(
        "send",
        Files.writeString(folder.resolve("rows.csv"), csv).toString(),
        "--wait",
        "--operator",
        "acme");
  }
}
