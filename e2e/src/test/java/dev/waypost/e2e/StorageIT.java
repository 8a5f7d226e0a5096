package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.Alert;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// The stored history on a cluster of real processes: visits, repair, backup and retention.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class StorageIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String EVERYTHING =
      "(waypost alerts; waypost positions --operator shuttles; waypost zones export --operator shuttles) | sort";

  @TempDir Path folder;

  @Test
  void historySurvivesDamageAndComesBackFromABackup() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    List<String> before;
    String key;
    List<Alert> log;
    int nextSeq;
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("first"), 3, 3)
                .withNodeArguments(_ -> List.of("--initial-shards", "12"))
                .start()
                .awaitHealthy();
        var shuttles = new Shuttles(cluster.clientOptions(), 40)) {
      HttpApi http = shuttles.client().http();
      key = JSON.readTree(http.post("/v1/keys?operator=shuttles", "{}")).required("key").asText();
      http.post(
          "/v1/sinks?operator=idle", "{\"url\": \"" + cluster.node(0).url() + "/never-called\"}");
      shuttles.awaitProgress();
      // A first retention cuts every head, which puts segments on disk.
      shell
          .use(cluster)
          .lines("waypost retention --positions 30d --alerts 30d; waypost backup saved");
      assertVisitsArePagedOnceEachWhileTrucksMove(http);
      shuttles.assertNothingLostOrRepeated();
      log = shuttles.readLog("shuttles");
      nextSeq = shuttles.roundsSaved() + 1;

      assertThat(damageFirstSegments(cluster.node(0).dataFolder())).isGreaterThan(12);
      shuttles.assertNothingLostOrRepeated();
      before = shell.lines(EVERYTHING);
      cluster.node(0).kill();
      String adminKey = shell.lines("waypost keys rotate-admin").getFirst();
      assertThat(shell.run("waypost keys list").exitCode()).isOne();
      await()
          .untilAsserted(
              () ->
                  assertThat(cluster.node(2).dataFolder().resolve("admin.key"))
                      .hasContent(adminKey));
      shell.export("WAYPOST_KEY", adminKey).lines("waypost backup saved");
    }

    List<String> restore = List.of("--restore", folder.resolve("shell/saved").toString());
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("second"), 2, 2)
                .withNodeArguments(_ -> restore)
                .start()
                .awaitServing();
        var client = WaypostClient.connect(ClientOptions.of(cluster.urls(), key))) {
      assertThat(shell.use(cluster).lines(EVERYTHING)).isEqualTo(before);
      assertThat(shell.run("waypost positions --patience 1 --key " + key).err())
          .contains("waypost cluster confirm keys");
      Waits.confirm(cluster, "keys", folder);
      assertThat(shell.lines("waypost sinks list"))
          .singleElement()
          .asString()
          .contains("restored from a backup");

      Alert open =
          log.reversed().stream().filter(alert -> isOpen(alert, log)).findFirst().orElseThrow();
      String cursor =
          JSON.readTree(client.http().get("/v1/alerts?cursor=now")).required("cursor").asText();
      client
          .http()
          .post(
              "/v1/positions",
              "{\"device\": \"%s\", \"seq\": %d, \"lat\": 1, \"lon\": 1}"
                  .formatted(open.device(), nextSeq));
      assertThat(client.http().get("/v1/alerts?wait=30&cursor=" + cursor))
          .contains("\"exit\"", open.episode());
    }
  }

  @Test
  void retentionKeepsWhatADeadSinkAwaitsAndStopsOnlyItsOperator() throws Exception {
    try (var cluster = LocalCluster.onFreePorts(folder, 1, 1).start().awaitServing();
        var client =
            WaypostClient.connect(cluster.clientOptions().withPatience(Duration.ofSeconds(2)));
        var receiver = new WebhookReceiver()) {
      HttpApi http = client.http();
      for (String operator : List.of("stalled", "other")) {
        putZone(http, operator, "yard", "billed");
        putZone(http, operator, "town", "free");
      }
      JsonNode sink =
          JSON.readTree(
              http.post(
                  "/v1/sinks?operator=stalled",
                  "{\"url\": \"%s\", \"tags\": [\"billed\"]}".formatted(receiver.url())));
      receiver.expect(sink.required("secret").asText());
      http.post("/v1/sinks/" + sink.required("id").asText() + "/pause", "{}");
      await().until(() -> http.get("/v1/sinks").contains("on request"));
      String early = JSON.readTree(http.get("/v1/alerts?cursor=now")).required("cursor").asText();
      send(http, "stalled", 1);
      send(http, "other", 1);
      List<Alert> raised = new ArrayList<>();
      try (var feed = client.alerts("stalled", null)) {
        raised.addAll(feed.next(Duration.ZERO).alerts());
      }

      http.send(
          "PUT",
          "/v1/retention",
          "application/json",
          "{\"positions_s\": 1, \"alerts_s\": 1, \"spool_bytes\": 1}".getBytes(UTF_8));
      await()
          .atMost(Shuttles.PATIENCE)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> http.get("/v1/alerts?operator=other&cursor=" + early))
                      .hasMessageContaining("expired"));
      await()
          .atMost(Shuttles.PATIENCE)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> send(http, "stalled", 1))
                      .hasMessageContaining("spool is full"));
      send(http, "other", 2);

      http.post("/v1/sinks/" + sink.required("id").asText() + "/resume", "{}");
      receiver.deliveries.assertComeTo(
          raised.stream().filter(alert -> alert.zone().equals("yard")).toList());
      await()
          .atMost(Shuttles.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> send(http, "stalled", 2));
      await()
          .atMost(Shuttles.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(segments(folder)).isEmpty());
    }
  }

  private static void putZone(HttpApi http, String operator, String id, String tag) {
    String zone =
        """
        {"type": "Feature", "properties": {"radius_m": 500, "tags": ["%s"]}, "geometry": {"type": "Point", "coordinates": [21, 52]}}"""
            .formatted(tag);
    http.send(
        "PUT",
        "/v1/zones/" + id + "?operator=" + operator,
        "application/json",
        zone.getBytes(UTF_8));
  }

  private static void send(HttpApi http, String operator, int seq) {
    http.post(
        "/v1/positions?operator=" + operator,
        "{\"device\": \"van\", \"seq\": %d, \"lat\": 52, \"lon\": 21}".formatted(seq));
  }

  /// Whatever had begun before the first page is listed once, though visits end between pages.
  private static void assertVisitsArePagedOnceEachWhileTrucksMove(HttpApi http) throws IOException {
    List<String> begun = episodes(http, 10_000);
    assertThat(begun).isNotEmpty();
    assertThat(episodes(http, Math.max(3, begun.size() / 30)))
        .doesNotHaveDuplicates()
        .containsAll(begun);
  }

  private static List<String> episodes(HttpApi http, int limit) throws IOException {
    List<String> episodes = new ArrayList<>();
    String cursor = null;
    do {
      JsonNode page =
          JSON.readTree(
              http.get(
                  HttpApi.path(
                      "/v1/visits",
                      "operator",
                      "shuttles",
                      "zone",
                      "depot",
                      "limit",
                      "" + limit,
                      "cursor",
                      cursor)));
      page.required("visits").forEach(visit -> episodes.add(visit.required("episode").asText()));
      cursor = page.path("next").textValue();
    } while (cursor != null);
    return episodes;
  }

  private static boolean isOpen(Alert alert, List<Alert> log) {
    return log.stream()
        .noneMatch(
            other -> other.type() == Alert.Type.EXIT && other.episode().equals(alert.episode()));
  }

  /// Flips a bit in each shard's first segments, in place.
  private static int damageFirstSegments(Path data) throws IOException {
    List<Path> first =
        segments(data).stream()
            .filter(file -> file.toString().matches(".*-\\d+-\\d+-0-\\d+\\.segment"))
            .toList();
    for (Path file : first) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[10] ^= 1;
      Files.write(file, bytes);
    }
    return first.size();
  }

  private static List<Path> segments(Path data) throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
  }
}
