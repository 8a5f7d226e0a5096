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

/// `send --wait` of three devices' history, after their live positions. They share one file, since
/// a node waits a minute for more of a late backlog.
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
      Duration now = Duration.ofSeconds(70);
      assertThat(
              send(nodes, rows("van", now, 7) + rows("bus", now, 7) + rows("drone", now, 7))
                  .exitCode())
          .isZero();

      Outcome history =
          send(
              nodes,
              rows("van", Duration.ofDays(20), 300)
                  + rows("bus", Duration.ofDays(100), 260_000)
                  + rows("drone", Duration.ofDays(100), 260_000, 10));

      assertThat(nodes.get("visits?format=json&device=van").path("visits")).hasSize(1);
      assertThat(nodes.get("visits?format=json&device=bus").path("visits")).hasSize(1);
      assertThat(history.exitCode()).isOne();
      assertThat(history.err())
          .contains("'drone' has about 260,000 positions")
          .doesNotContain("van", "bus");
    }
  }

  @Test
  void aRowOfHistoryWithNoTimeIsRefusedAlone() throws Exception {
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      Path file =
          Files.writeString(
              folder.resolve("old.csv"),
              """
              device,seq,time,lat,lon
              van,1,2026-03-02T08:00:00Z,52,21
              van,2,,52,21
              van,3,2026-03-02T08:01:00Z,52,21
              """);

      Outcome sent = nodes.run("send", file.toString(), "--history", "--operator", "acme");

      assertThat(sent.exitCode()).isOne();
      assertThat(nodes.get("positions?format=json&device=van").path("positions")).hasSize(2);
    }
  }

  private static String rows(String device, Duration ago, int count) {
    return rows(device, ago, count, 10_000);
  }

  /// A device that is at the depot from its 100th position to its 200th.
  private static String rows(String device, Duration ago, int count, long everyMillis) {
    long start = Instant.now().minus(ago).getEpochSecond() * 1000;
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                device
                    + ","
                    + (start + everyMillis * i)
                    + ","
                    + (i / 100 == 1 ? 52 : 52.002)
                    + ",21\n")
        .collect(joining());
  }

  private Outcome send(InProcessNodes nodes, String rows) throws IOException {
    Path file = Files.writeString(folder.resolve("rows.csv"), "device,time,lat,lon\n" + rows);
    return nodes.run("send", file.toString(), "--wait", "--operator", "acme");
  }
}
