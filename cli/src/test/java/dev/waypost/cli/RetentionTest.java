package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.DeviceKey;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  private final long startSeconds = Instant.now().getEpochSecond() - 7_200;
  @TempDir Path folder;
  private InProcessNodes nodes;

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    nodes.putZone("dock", "'name': 'Dock'");
  }

  @AfterEach
  void stop() throws Exception {
    nodes.close();
  }

  @Test
  void commandsThatSetDifferentLimitsAtOnceUndoNothing(@TempDir Path own) throws Exception {
    try (var nodes = new InProcessNodes(own, 1);
        var threads = Executors.newCachedThreadPool()) {
      for (int days = 1; days <= 5; days++) {
        String age = days + "d";
        List<Callable<Integer>> commands =
            Stream.of("--positions", "--alerts", "--backlog")
                .<Callable<Integer>>map(
                    limit -> () -> nodes.run("retention", limit, age).exitCode())
                .toList();

        assertThat(threads.invokeAll(commands)).extracting(Future::get).containsOnly(0);
        assertThat(nodes.get("retention"))
            .hasSize(3)
            .extracting(limit -> limit.asInt())
            .containsOnly(days * 86_400);
      }
    }
  }

  @Test
  void aVisitKeepsItsAmendmentForAsLongAsItIsListed() throws IOException {
    drive(1, 10);
    drive(71, 71);
    await().until(() -> !visits().isEmpty());
    drive(11, 70);
    await().until(() -> visits().path(0).path("amended").asBoolean());
    JsonNode open = visits();

    long amendedStamp = System.currentTimeMillis() * 1000;
    retain("{'alerts_s': 1}");
    await().until(() -> hasExpiredBefore(amendedStamp));
    assertThat(visits()).isEqualTo(open);

    retain("{}");
    drive(72, 110);
    await().until(() -> visits().path(0).hasNonNull("exited_at"));
    assertThat(visits().path(0).path("dwell_s").asInt()).isEqualTo(5_400);

    retain("{'alerts_s': 1}");
    await().until(() -> visits().isEmpty());
    await()
        .until(
            () ->
                nodes.owned().stream()
                    .flatMap(shard -> shard.notes().keySet().stream())
                    .noneMatch(key -> key.startsWith("amendment/")));
  }

  @Test
  void aSpoolGoesWithItsSinkAlsoIfTheRetentionWasLifted() throws IOException {
    String sink = fillSpool();
    retain("{'spool_bytes': 1}");
    nodes.call("DELETE", "sinks/" + sink, "");

    await().until(() -> spoolBytes() == 0);
    nodes.park("van");
  }

  @Test
  void anOperatorMayHaveAllOfItsSpoolInOneShard() throws IOException {
    fillSpool();
    retain("{'spool_bytes': %d}".formatted(spoolBytes()));

    await().ignoreExceptions().untilAsserted(() -> nodes.parkAtOnce("van"));
  }

  @Test
  void anAgeThatMayBeMonthsOrMinutesIsRefused() throws IOException {
    InProcessNodes.Outcome outcome = nodes.run("retention", "--positions", "1d", "--alerts", "6m");

    assertThat(outcome.err()).contains("months or minutes");
    assertThat(nodes.get("retention")).isEmpty();
  }

  /// Returns the sink that awaits it, once positions are refused.
  private String fillSpool() throws IOException {
    String sink = addPausedSink();
    nodes.park("van");
    retain("{'alerts_s': 1, 'spool_bytes': 1}");
    await()
        .untilAsserted(
            () -> assertThatThrownBy(() -> nodes.parkAtOnce("van")).hasMessageContaining("spool"));
    return sink;
  }

  private String addPausedSink() throws IOException {
    String id = nodes.call("POST", "sinks", nodes.unusedWebhook("")).path("id").asText();
    nodes.call("POST", "sinks/" + id + "/pause", "{}");
    return id;
  }

  private long spoolBytes() throws IOException {
    long bytes = 0;
    for (Shard shard : nodes.owned()) {
      bytes += shard.history().alerts().spooledBytes().getOrDefault("acme", 0L);
    }
    return bytes;
  }

  /// Whether all that was logged before a stamp has expired.
  private boolean hasExpiredBefore(long stamp) {
    int slot = DeviceKey.slot("acme", "truck");
    return nodes.owned().stream()
        .anyMatch(
            shard ->
                shard.slots().contains(slot)
                    && shard.history().segments().stream()
                        .noneMatch(id -> id.kind() == SegmentId.Kind.ALERTS)
                    && shard.history().alerts().oldest("acme").stamp() > stamp);
  }

  private void retain(String policy) throws IOException {
    nodes.call("PUT", "retention", policy);
  }

  private JsonNode visits() throws IOException {
    return nodes.get("visits?zone=dock").path("visits");
  }

  /// A position a minute, in the dock from the 11th to the 100th. The 71st gives up the gap before.
  private void drive(int firstSeq, int lastSeq) throws IOException {
    nodes.call(
        "POST",
        "positions",
        IntStream.rangeClosed(firstSeq, lastSeq)
            .mapToObj(
                seq ->
                    "{'device': 'truck', 'seq': %d, 'time': %d, 'lat': %s, 'lon': 21%s}"
                        .formatted(
                            seq,
                            startSeconds + 60L * seq,
                            seq >= 11 && seq <= 100 ? "52" : "52.01",
                            seq == 71 ? ", 'floor': 71" : ""))
            .collect(joining(",", "[", "]")));
  }
}
