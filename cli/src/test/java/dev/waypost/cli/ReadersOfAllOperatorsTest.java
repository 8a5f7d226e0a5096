package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.assertRefused;
import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Whoever reads past alerts that retention has dropped is told, and nobody else is.
class ReadersOfAllOperatorsTest {
  @TempDir Path folder;
  private InProcessNodes nodes;
  private HttpServer receiver;
  private final Set<String> received = ConcurrentHashMap.newKeySet();
  private volatile boolean isDown;

  @BeforeEach
  void start() throws Exception {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          try (exchange) {
            JsonNode alert =
                Answers.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            boolean isTaken = !isDown;
            if (isTaken) {
              received.add(alert.path("device").asText() + " " + alert.path("type").asText());
            }
            exchange.sendResponseHeaders(isTaken ? 204 : 503, -1);
          }
        });
    receiver.start();
    nodes = new InProcessNodes(folder, 1);
    nodes.putZone("dock", "'name': 'Dock'");
  }

  @AfterEach
  void stop() {
    nodes.close();
    receiver.stop(0);
  }

  @Test
  void theFeedDoesNotPassOverASpool() throws IOException {
    String own = nodes.call("POST", "sinks", nodes.unusedWebhook("")).path("id").asText();
    nodes.call("POST", "sinks/" + own + "/pause", "{}");
    String cursor = nodes.getOfAll("alerts?cursor=now").path("cursor").asText();
    park("van");
    String caughtUp = nodes.getOfAll("alerts?cursor=now").path("cursor").asText();

    nodes.call("PUT", "retention", "{'alerts_s': 1}");
    await().until(() -> alertFilesOf("van").stream().anyMatch(id -> !id.spooled().isEmpty()));

    assertRefused(410, "", () -> nodes.getOfAll("alerts?cursor=" + cursor));
    assertThat(nodes.getOfAll("alerts?cursor=" + caughtUp).path("alerts")).isEmpty();
  }

  @Test
  void aSinkFromTheStartPausesOnceForWhatItLoses() throws IOException {
    isDown = true;
    park("van");
    String sink = addSink("start");
    nodes.call("PUT", "retention", "{'alerts_s': 1, 'spool_bytes': 1}");
    await().until(() -> nodes.getOfAll(sink).toString().contains("\"paused\":\"it fell"));

    nodes.call("PUT", "retention", "{}");
    isDown = false;
    nodes.client().http().post("/v1/" + sink + "/resume", "{}");
    leave("van");
    await().until(() -> received.equals(Set.of("van exit")));
  }

  @Test
  void aSinkThatBeginsBeforeWhatIsKeptHasLostNothing() throws IOException {
    park("van");
    nodes.call("PUT", "retention", "{'alerts_s': 1}");
    await().until(() -> nodes.get("alerts").path("alerts").isEmpty());
    nodes.call("PUT", "retention", "{}");

    addSink("2020-01-01T00:00:00Z");
    leave("van");
    await().until(() -> received.contains("van exit"));
  }

  @Test
  void aChangeOfAVisitIsNoLostAlert() throws IOException {
    String sink = addSink("now");
    park("van");
    leave("van");
    await().until(() -> received.contains("van exit") && isIdle(sink));
    nodes.client().http().post("/v1/" + sink + "/pause", "{}");
    nodes.call("POST", "erasures", "{'device': 'van'}");
    await().until(() -> nodes.get("visits/changes").findValue("removed") != null);
    awaitRetentionOf("van");

    nodes.client().http().post("/v1/" + sink + "/resume", "{}");
    await().until(() -> alertFilesOf("van").isEmpty());
    nodes.call("PUT", "retention", "{}");
    nodes.call("POST", "positions", fix("van", 9, 52));
    received.clear();
    nodes.call("POST", "positions", fix("van", 10, 53));
    await().until(() -> received.contains("van exit"));
  }

  @Test
  void oneShardMayHaveTheWholeSpool() throws IOException {
    isDown = true;
    String sink = addSink("now");
    park("van");
    awaitRetentionOf("van");
    Shard shard = nodes.ownerOf("van");
    long bytes = alertFilesOf("van").stream().mapToLong(shard.history()::sizeBytes).sum();

    nodes.call("PUT", "retention", "{'spool_bytes': %d}".formatted(bytes));
    nodes.call("POST", "positions", fix("van", 2, 52));
    awaitRetentionOf("van");
    isDown = false;
    await().until(() -> received.contains("van enter") && isIdle(sink));
  }

  /// Returns once all of the shard's history so far has been due, as its positions show.
  private void awaitRetentionOf(String device) throws IOException {
    for (int round = 0; round < 2; round++) {
      nodes.call("PATCH", "retention", "{'alerts_s': 1, 'positions_s': 1}");
      nodes.call(
          "POST", "positions", "{'device': '%s', 'seq': 1, 'lat': 0, 'lon': 0}".formatted(device));
      await()
          .until(
              () ->
                  nodes.get("positions?format=json&device=" + device).path("positions").isEmpty());
    }
  }

  /// Returns its path.
  private String addSink(String from) throws IOException {
    String sink =
        "{\"url\": \"http://127.0.0.1:%d/\", \"from\": \"%s\"}"
            .formatted(receiver.getAddress().getPort(), from);
    return "sinks/"
        + Answers.parse(nodes.client().http().post("/v1/sinks?all_operators=true", sink))
            .path("id")
            .asText();
  }

  private boolean isIdle(String sink) throws IOException {
    return nodes.getOfAll(sink).at("/status/lag_s").asDouble(-1) == 0;
  }

  private void park(String device) throws IOException {
    nodes.call("POST", "positions", fix(device, 1, 52));
    await().until(() -> !nodes.get("alerts?device=" + device).path("alerts").isEmpty());
  }

  private void leave(String device) throws IOException {
    nodes.call("POST", "positions", fix(device, 2, 53));
  }

  private static String fix(String device, int seq, int lat) {
    return "{'device': '%s', 'seq': %d, 'lat': %d, 'lon': 21}".formatted(device, seq, lat);
  }

  private List<SegmentId> alertFilesOf(String device) {
    return nodes.ownerOf(device).history().segments().stream()
        .filter(id -> id.kind() == SegmentId.Kind.ALERTS)
        .toList();
  }
}
