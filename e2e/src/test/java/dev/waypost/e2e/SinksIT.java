package dev.waypost.e2e;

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
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Sinks with real receivers, on a cluster of real processes.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class SinksIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String ADD = "waypost sinks add %s --operator shuttles --from start";

  @TempDir Path folder;

  @Test
  void receiversEndUpWithExactlyTheLogThoughNodesAndReceiversFail() throws Exception {
    try (var broker = KafkaBroker.start(folder.resolve("kafka"));
        var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
        var single = new WebhookReceiver().failingAtRandom();
        var batched = new WebhookReceiver().failingAtRandom();
        var filtered = new WebhookReceiver();
        var twoTrucks = new WebhookReceiver();
        var gone = new WebhookReceiver();
        var shuttles = new Shuttles(cluster.clientOptions(), 10)) {
      HttpApi http = shuttles.client().http();
      Shell shell =
          new Shell(folder.resolve("shell"))
              .use(cluster)
              .export("WAYPOST_KAFKA_PASSWORD", KafkaBroker.PASSWORD);
      broker.createTopic("alerts", 3);
      gone.status = () -> 410;
      List<String> printed =
          shell.lines(
              ADD.formatted("webhook " + batched.url() + " --batch 50")
                  + "\n"
                  + ADD.formatted(
                      "kafka "
                          + broker.saslAddress()
                          + " alerts --sasl PLAIN --username waypost --include zone"));
      batched.expect(printed.getFirst());
      String singleId = add(http, single, "");
      add(http, filtered, ", \"types\": [\"linger\"], \"zones\": [\"depot\"], \"concurrency\": 1");
      add(http, twoTrucks, ", \"devices\": [\"truck-1\", \"truck-2\"]");
      String goneId = add(http, gone, ", \"batch\": 1000");

      shuttles.awaitProgress();
      cluster.node(0).kill();
      shuttles.awaitProgress();
      broker.kill();
      cluster.start(0).awaitHealthy();
      broker.restart();
      cluster.node(1).kill();
      shuttles.awaitProgress();
      shuttles.assertNothingLostOrRepeated();

      List<Alert> log = shuttles.readLog("shuttles");
      single.deliveries.assertComeTo(log);
      batched.deliveries.assertComeTo(log);
      filtered.deliveries.assertComeTo(
          log.stream().filter(alert -> alert.type() == Alert.Type.LINGER).toList());
      twoTrucks.deliveries.assertComeTo(
          log.stream().filter(alert -> alert.device().matches("truck-[12]")).toList());
      assertThat(filtered.mostAtOnce.get())
          .as("one from each node, and a killed node's")
          .isLessThanOrEqualTo(4);
      broker.consumeAlerts(log.size()).assertEachHasItsZone().assertComeTo(log);
      assertThat(List.of(single, batched, filtered, twoTrucks, gone))
          .allSatisfy(receiver -> assertThat(receiver.rejected).isEmpty());

      JsonNode paused = JSON.readTree(http.get("/v1/sinks/" + goneId));
      assertThat(paused.path("paused").asText()).contains("410");
      assertThat(paused.at("/status/lag_s").asDouble()).isPositive();
      gone.status = () -> 200;
      http.post("/v1/sinks/" + goneId + "/resume", "{}");
      gone.deliveries.assertComeTo(log);

      single.status = () -> 200;
      int repeats = single.deliveries.repeats();
      http.post("/v1/sinks/" + singleId + "/redeliver", "{\"from\": \"start\"}");
      await()
          .atMost(Shuttles.PATIENCE)
          .until(() -> single.deliveries.repeats() >= repeats + log.size());

      assertAnotherOperatorSeesNoneOfIt(cluster, http, singleId);
      assertThat(shell.lines("waypost sinks remove " + singleId + "; waypost sinks list"))
          .hasSize(5)
          .noneMatch(line -> line.contains("whsec_"));
    }
  }

  @Test
  void aWebhooksTokenAndSecretChangeThroughANodesDeathAndAreNeverShown() throws Exception {
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
        var receiver = new WebhookReceiver();
        var shuttles = new Shuttles(cluster.clientOptions(), 10)) {
      Shell shell = new Shell(folder.resolve("shell")).use(cluster);
      shell.write("headers", "Authorization: Bearer s3cret-1\r\n");
      receiver.token = "Bearer s3cret-1";
      String options = "webhook %s --batch 50 --header-file headers".formatted(receiver.url());
      receiver.expect(shell.lines(ADD.formatted(options)).getFirst());
      await().atMost(Shuttles.PATIENCE).until(() -> receiver.deliveries.distinct() > 0);
      HttpApi http = shuttles.client().http();
      String id = JSON.readTree(http.get("/v1/sinks")).at("/sinks/0/id").asText();

      String secret = shell.lines("waypost sinks rotate-secret " + id).getFirst();
      cluster.node(0).kill();
      shuttles.awaitProgress();
      receiver.expect(secret);
      receiver.token = "Bearer s3cret-2";
      await().atMost(Shuttles.PATIENCE).until(() -> http.get("/v1/sinks").contains("answered 401"));
      assertThat(http.get("/v1/sinks"))
          .contains("Authorization", "old_secret_until")
          .doesNotContain("s3cret", "whsec_");
      shell.lines(
          "waypost sinks set-headers %s --header 'Authorization: Bearer s3cret-2'".formatted(id));

      shuttles.assertNothingLostOrRepeated();
      receiver.deliveries.assertComeTo(shuttles.readLog("shuttles"));
      assertThat(receiver.rejected).isEmpty();
      assertThat(shell.lines("cat ../cluster/*.log"))
          .isNotEmpty()
          .noneMatch(line -> line.contains("s3cret"));
    }
  }

  @Test
  void aSinkKeepsItsPlaceWhileShardsMoveAndSplit() throws Exception {
    try (var cluster =
            LocalCluster.onFreePorts(folder, 1, 4)
                .withNodeArguments(_ -> List.of("--initial-shards", "2"))
                .start()
                .awaitSettled();
        var receiver = new WebhookReceiver().failingAtRandom();
        var shuttles = new Shuttles(cluster.clientOptions(), 200)) {
      add(shuttles.client().http(), receiver, ", \"batch\": 200");
      shuttles.awaitProgress();
      cluster
          .growTo(4)
          .start()
          .await("split", status -> status.path("shards").size() >= 6)
          .awaitSettled();
      shuttles.awaitProgress();
      shuttles.assertNothingLostOrRepeated();
      receiver.deliveries.assertComeTo(shuttles.readLog("shuttles"));
      System.out.printf(
          "%d alerts, %d repeats%n", receiver.deliveries.distinct(), receiver.deliveries.repeats());
    }
  }

  private static String add(HttpApi http, WebhookReceiver receiver, String more)
      throws IOException {
    JsonNode added =
        JSON.readTree(
            http.post(
                "/v1/sinks?operator=shuttles",
                "{\"url\": \"%s\", \"from\": \"start\"%s}".formatted(receiver.url(), more)));
    receiver.expect(added.required("secret").asText());
    return added.required("id").asText();
  }

  private static void assertAnotherOperatorSeesNoneOfIt(
      LocalCluster cluster, HttpApi admin, String sink) throws IOException {
    String key =
        JSON.readTree(admin.post("/v1/operators", "{\"name\": \"rival\"}"))
            .required("key")
            .asText();
    try (var rival = WaypostClient.connect(ClientOptions.of(cluster.urls(), key))) {
      assertThat(JSON.readTree(rival.http().get("/v1/sinks")).required("sinks")).isEmpty();
      assertThatThrownBy(() -> rival.http().delete("/v1/sinks/" + sink))
          .hasMessageContaining("no sink");
      assertThatThrownBy(() -> rival.http().post("/v1/sinks", "{\"type\": \"kafka\"}"))
          .hasMessageContaining("admin key");
    }
  }
}
