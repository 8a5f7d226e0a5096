package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.Node;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.server.sink.Sinks;
import dev.waypost.store.Retention;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManySinksTest {
  private static final int QUIET = Integer.getInteger("waypost.sinks", 1_000);
  private static final Table<Object> SINKS = new Table<>(Sinks.TABLE_NAME, Object.class);
  private static final Method<Object, JsonNode> STATUS =
      new Method<>("sinks.status/1", Object.class, JsonNode.class);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String SEVENTH_IS_ZERO = "{operator=\"o\\\"\\\\7\",sink=\"s7\"} 0.0";

  @Test
  void aNodeNamesOnlyTheSinksThatAreBehindAndEachStillHasAStatusAndMetrics(@TempDir Path folder)
      throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      Node node = nodes.first();
      addQuietSinks(node, nodes.url());
      String stuck = nodes.call("POST", "sinks", nodes.unusedWebhook("")).path("id").asText();
      nodes.putZone("yard", "'tags': []");
      nodes.park("van");

      var question = Map.of("control_version", node.control().view().version());
      await().until(() -> namedBy(node, question).size() == 1 && lagOf(nodes, stuck) > 0);
      List<JsonNode> statuses = nodes.getOfAll("sinks").findValues("status");
      assertThat(statuses).hasSize(QUIET + 1).noneMatch(status -> status.has("partial"));
      assertThat(statuses).filteredOn(status -> status.get("lag_s").asDouble() > 0).hasSize(1);
      assertThat(metricsOf(nodes))
          .contains("waypost_sink_lag_seconds{sink=\"s7\"} 0.0")
          .doesNotContain("operator=");
      assertThat(nodes.clientOf("acme").http().get("/metrics")).doesNotContain("operator=");
      assertThat(
              nodes
                  .client()
                  .http()
                  .get("/metrics")
                  .lines()
                  .filter(line -> line.startsWith("waypost_sink_")))
          .hasSize(3 * (QUIET + 1))
          .contains(
              "waypost_sink_delivered_total" + SEVENTH_IS_ZERO,
              "waypost_sink_failures_total" + SEVENTH_IS_ZERO,
              "waypost_sink_lag_seconds" + SEVENTH_IS_ZERO)
          .anyMatch(line -> line.startsWith("waypost_sink_lag") && !line.endsWith(" 0.0"));
    }
  }

  @Test
  void retentionGoesOnHoweverManyOperatorsSinksAreBehind(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.park("van");
      Shard shard = nodes.ownerOf("van");
      Map<String, Long> behind =
          IntStream.range(0, 10_000)
              .boxed()
              .collect(toMap(i -> new UUID(0, i).toString(), _ -> 1L));
      long all = shard.history().lastStamp() + 60_000_000;

      shard.retain(new Retention(all, 0, all, behind)).join();
      shard.retain(new Retention(all, 0, all, behind)).join();

      assertThat(nodes.get("positions?format=json").get("positions")).isEmpty();
    }
  }

  private static void addQuietSinks(Node node, String url) {
    var webhook = Map.of("url", url + "/never-called", "secret", "whsec_AAAA", "concurrency", 1);
    var none = List.of();
    var filter =
        Map.of("types", none, "causes", none, "zones", none, "tags", none, "devices", none);
    for (int from = 0; from < QUIET; from += 500) {
      var change = new Change();
      for (int i = from; i < from + 500; i++) {
        change.put(
            SINKS,
            "s" + i,
            Map.of(
                "id",
                "s" + i,
                "operator",
                "o\"\\" + i,
                "webhook",
                webhook,
                "filter",
                filter,
                "from",
                "start"));
      }
      node.control().commit(change);
    }
  }

  private static JsonNode namedBy(Node node, Object question) {
    var self = node.control().view().members().iterator().next().id();
    return node.peers().call(self, STATUS, question, PATIENCE).join().get("by_sink");
  }

  private static String metricsOf(InProcessNodes nodes) throws IOException {
    try (var in = URI.create(nodes.url() + "/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static double lagOf(InProcessNodes nodes, String sinkId) throws Exception {
    return nodes.get("sinks/" + sinkId).at("/status/lag_s").asDouble();
  }
}
