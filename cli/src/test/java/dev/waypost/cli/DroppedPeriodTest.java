package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.WaypostException;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.store.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A month that retention has cut into never passes for whole. The months here were imported, so
/// their times are far from those of their arrival.
class DroppedPeriodTest {
  private static final String NOVEMBER = "from=2025-11-01&to=2025-12-01";
  private static final String DECEMBER = "from=2025-12-01&to=2026-01-01";

  @TempDir Path folder;
  private InProcessNodes nodes;

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    nodes.putZone("dock", "'name': 'Dock'");
    visit("truck", "2025-11-10T08:00:00Z");
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aPeriodThatLostVisitsIsRefusedUnlessWhatIsLeftWillDo() throws IOException {
    drop("alerts_s", "visits");
    visit("van", "2025-11-20T08:00:00Z");
    visit("bus", "2025-12-05T08:00:00Z");
    String afterExit = "2025-11-10T08:02:00.001Z";

    for (String period : new String[] {NOVEMBER, "exited_from=2025-11-01", "to=2025-12-01"}) {
      assertThat(refusal("visits?" + period)).contains(afterExit);
      assertThat(refusal("visits?format=csv&" + period)).contains(afterExit);
    }
    JsonNode left = nodes.get("visits?partial=true&" + NOVEMBER);
    assertThat(left.path("visits")).hasSize(1);
    assertThat(left.path("complete_from").asText()).isEqualTo(afterExit);
    assertThat(nodes.get("visits").path("complete_from").asText()).isEqualTo(afterExit);
    assertThat(nodes.get("visits?from=" + afterExit).path("visits")).hasSize(2);
    assertThat(nodes.get("visits?" + NOVEMBER + "&exited_from=2025-11-15").path("visits"))
        .hasSize(1);
    assertThat(nodes.get("visits?" + DECEMBER).has("complete_from")).isFalse();
    assertThat(nodes.get("positions?format=json&" + NOVEMBER).path("positions")).hasSize(6);
  }

  @Test
  void soIsAJoinedStayThatMayHaveLostItsStart() throws IOException {
    drop("alerts_s", "visits");
    visit("van", "2025-11-10T08:10:00Z");

    String later = "by=zone&exited_from=2025-11-10T08:05:00Z&join_gap_s=";
    assertThat(nodes.get("visits/totals?" + later + 500).path("totals")).hasSize(1);
    assertThat(refusal("visits/totals?" + later + 600)).contains("joined stay");
    assertThat(refusal("visits/totals?" + later + "600&min_dwell_s=999")).contains("joined stay");
    assertThat(refusal("visits?from=2025-11-10T08:05:00Z&join_gap_s=600")).contains("joined stay");
    assertThat(nodes.get("visits/totals?" + later + "600&partial=true").has("complete_from"))
        .isTrue();
  }

  @Test
  void soIsOneThatLostPositionsButAWildTimeMarksNothing() throws IOException {
    nodes.call(
        "POST", "positions", "{'device': 'wild', 'seq': 1, 'time': 4e9, 'lat': 1, 'lon': 1}");
    drop("positions_s", "positions");
    visit("bus", "2025-12-05T08:00:00Z");

    assertThat(refusal("positions?" + NOVEMBER)).contains("2025-11-10T08:02:00.001Z");
    assertThat(refusal("positions?device=truck&" + NOVEMBER)).contains("partial=true");
    assertThat(nodes.get("positions?format=json&" + DECEMBER).path("positions")).hasSize(3);
    assertThat(nodes.get("visits?" + NOVEMBER).path("visits")).hasSize(1);
    assertThat(nodes.run("positions", "--from", "2025-11-01").exitCode()).isOne();
    assertThat(nodes.run("positions", "--from", "2025-11-01", "--partial").exitCode()).isZero();
    assertThat(nodes.run("operators", "create", "other").exitCode()).isZero();
    assertThat(nodes.run("positions", "--operator", "other", "--from", "2025-11-01").exitCode())
        .isZero();
  }

  @Test
  void whatAnEarlierReleaseDroppedIsDatedByItsArrival() throws IOException {
    Instant sent = Instant.now();
    for (Shard shard : nodes.owned()) {
      shard.retain(new Retention(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Map.of())).join();
    }

    assertThat(refusal("visits?" + NOVEMBER)).contains("complete only from");
    assertThat(Instant.parse(nodes.get("visits").path("complete_from").asText()))
        .isBetween(sent, Instant.now().plusSeconds(1));
  }

  private void drop(String limit, String what) throws IOException {
    nodes.call("PUT", "retention", "{'%s': 1}".formatted(limit));
    await().until(() -> nodes.get(what + "?format=json").path(what).isEmpty());
    nodes.call("PUT", "retention", "{}");
  }

  private String refusal(String path) {
    var refusal = catchThrowableOfType(WaypostException.class, () -> nodes.get(path));
    assertThat(refusal).as(path).extracting(WaypostException::status).isEqualTo(410);
    return String.valueOf(refusal.getMessage());
  }

  /// Outside, inside and outside again, a minute apart.
  private void visit(String device, String start) throws IOException {
    nodes.call(
        "POST",
        "positions",
        IntStream.range(0, 3)
            .mapToObj(
                i ->
                    "{'device': '%s', 'seq': %d, 'time': '%s', 'lat': %s, 'lon': 21}"
                        .formatted(
                            device,
                            i + 1,
                            Instant.parse(start).plusSeconds(60L * i),
                            i == 1 ? "52" : "52.01"))
            .collect(joining(",", "[", "]")));
    await().until(() -> nodes.get("visits?device=" + device).findValue("exited_at") != null);
  }
}
