package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.e2e.Trip.Fix;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Every way in gives the alerts that `replay` gives for the same trip, with real clients: curl,
/// Mosquitto's and Kafka's. Each case has an operator of its own on one cluster.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class WaysInIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final String HELPERS =
      """
      post() { curl -sS --fail-with-body -H "Authorization: Bearer $WAYPOST_KEY" "$@"; }
      publish() { mosquitto_pub -h 127.0.0.1 -p $MQTT_PORT -u any -P "$WAYPOST_KEY" "$@"; }
      """;
  private static final String WAYS =
      """
      binary       => gzip -c trip.csv | waypost send -
      GPX          => waypost send trip.gpx
      HTTP CSV     => post --data-binary @trip.csv $NODE/v1/positions
      HTTP NDJSON  => post --data-binary @trip.ndjson $NODE/v1/positions
      OsmAnd query => curl -sSf $(sed "s|^|$NODE/v1/osmand/$WAYPOST_KEY?|" queries)
      OsmAnd form  => while read -r fix; do post -d "$fix" $NODE/v1/osmand; done < queries
      OsmAnd JSON  => while read -r fix; do curl -sSf --json "$fix" $NODE/v1/osmand/$WAYPOST_KEY; done < osmand
      Traccar      => while read -r fix; do post --json "$fix" $NODE/v1/traccar; done < traccar
      MQTT 3.1     => publish -V 31 -q 1 -t fleet -l < trip.ndjson
      MQTT 3.1.1   => (echo '{broken'; cat bare.ndjson) | publish -V 311 -q 1 -t fleet/positions/van -l
      MQTT 5       => publish -V 5 -q 2 -t positions -l < traccar
      MQTT gpsd    => sed 's|^{|{"class":"TPV","device":"/dev/gps0","mode":3,|; s/accuracy_m/eph/' bare.ndjson | publish -q 1 -t positions/van -l
      MQTT QoS 0   => publish -q 0 -t positions -f trip.csv
      """;

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static KafkaBroker kafka;
  private static WaypostClient admin;
  private static Shell shell;
  private static List<JsonNode> replayed;
  private static int operators;

  @BeforeAll
  static void start() throws Exception {
    kafka = KafkaBroker.start(folder.resolve("kafka"));
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start();
    shell = new Shell(folder.resolve("user"));
    shell.write("zones.geojson", Trip.ZONES);
    shell.write("trip.csv", "device,time,lat,lon,accuracy_m\n" + Trip.lines(Fix::csv));
    shell.write("trip.ndjson", Trip.lines(Fix::json));
    shell.write("bare.ndjson", Trip.lines(Fix::jsonWithoutDevice));
    shell.write(
        "trip.gpx",
        "<gpx><trk><name>van</name><trkseg>" + Trip.lines(Fix::gpx) + "</trkseg></trk></gpx>");
    shell.write("queries", Trip.lines(Fix::osmAndQuery));
    shell.write("osmand", Trip.lines(Fix::osmAndJson));
    shell.write("traccar", Trip.TRACCAR_HEARTBEAT + Trip.lines(Fix::traccar));
    replayed = new ArrayList<>();
    for (String line : shell.lines("waypost replay --zones zones.geojson --positions trip.csv")) {
      replayed.add(JSON.readTree(line));
    }
    assertThat(replayed)
        .extracting(alert -> alert.get("type").asText())
        .containsExactly("enter", "linger", "exit");
    shell
        .use(cluster.awaitServing())
        .export("NODE", cluster.node(1).url())
        .export("MQTT_PORT", cluster.node(2).port() + 3);
    shell.export("ADMIN_KEY", cluster.adminKey()).export("BROKERS", kafka.address());
    admin = WaypostClient.connect(cluster.clientOptions());
  }

  @AfterAll
  static void stop() {
    try (var _ = kafka;
        var _ = cluster;
        var _ = admin) {
      // Closes whichever were started.
    }
  }

  /// All are sent first, so that their first positions' waits run side by side.
  @TestFactory
  List<DynamicTest> eachWayGivesTheSameAlerts() throws Exception {
    List<DynamicTest> tests = new ArrayList<>();
    for (String line : WAYS.lines().toList()) {
      String[] way = line.split(" +=> ", 2);
      String operator = createOperator();
      Shell.Job sending = shell.start(HELPERS + way[1]);
      tests.add(
          DynamicTest.dynamicTest(
              way[0],
              () -> {
                if (way[0].startsWith("MQTT")) {
                  assumeMosquitto();
                }
                sending.output();
                assertSameAlertsAsReplay(operator);
              }));
    }
    return tests;
  }

  @Test
  void kafkaGivesTheSameAlertsAndCommitsWhatWasSaved() throws Exception {
    String operator = createOperator();
    kafka.createTopic("trips", 3);
    shell.lines(
        "waypost sources add kafka $BROKERS trips --group ours --key $ADMIN_KEY --operator "
            + operator);
    kafka.produce("trips", List.of("{\"lat\":1}"));
    kafka.produce("trips", Trip.FIXES.stream().map(Fix::jsonWithoutDevice).toList());
    assertSameAlertsAsReplay(operator);
    await(() -> kafka.committed("ours") == Trip.FIXES.size() + 1);
    await(() -> admin.http().get("/v1/sources").contains("offset 0: line 1: lon is missing"));

    assertThat(shell.lines("waypost malformed"))
        .singleElement()
        .asString()
        .contains("\"sender\":\"trips\"", "lon is missing");

    assertThat(shell.run("waypost sources list").err()).contains("admin key");
    assertThat(
            shell.lines(
                "waypost sources remove trips --key $ADMIN_KEY; waypost sources list --key $ADMIN_KEY"))
        .isEmpty();
  }

  @Test
  void aKeyOrASourceMayIgnoreTheOperatorThatItsSenderNames() throws Exception {
    String viaKafka = createOperator();
    kafka.createTopic("networks", 1);
    shell.lines(
        "waypost sources add kafka $BROKERS networks --ignore-operator --key $ADMIN_KEY --operator "
            + viaKafka);
    List<String> records =
        Trip.FIXES.stream().map(fix -> fix.json().replace("}", ",\"operator\":\"O2\"}")).toList();
    kafka.produce("networks", records);
    String viaHttp = createOperator();
    shell.write("networks.ndjson", String.join("\n", records));
    shell.lines(
        HELPERS
            + "WAYPOST_KEY=$(waypost keys create --ignore-operator); post --data-binary @networks.ndjson $NODE/v1/positions");

    assertSameAlertsAsReplay(viaKafka);
    assertSameAlertsAsReplay(viaHttp);
    admin.http().delete("/v1/sources/networks");
  }

  @Test
  void aFixThatCanNeverBeReadDoesNotBlockItsTracker() throws Exception {
    String operator = createOperator();
    assertThat(
            shell.lines(
                "curl -sSf \"$NODE/v1/osmand/$WAYPOST_KEY?id=van&timestamp=1700000000&lat=95&lon=1\""))
        .containsExactly("{\"saved\":0,\"malformed\":[\"lat must be from -90 to 90\"]}");
    assertThat(status("$NODE/v1/osmand/$WAYPOST_KEY?lat=1&lon=1")).isEqualTo("400");
    assertThat(status("$NODE/v1/osmand/wrong?id=van&lat=1&lon=1")).isEqualTo("401");

    assertThat(
            status(
                "$NODE/v1/osmand/$WAYPOST_KEY?deviceid=a&location=50.001,10.001&valid=0&speed=10&timestamp=2026-03-01T09:00:00+01:00"))
        .isEqualTo("200");
    assertThat(admin.http().get(HttpApi.path("/v1/positions", "operator", operator)))
        .contains(",a,,2026-03-01T08:00:00Z,,50.001,10.001,100000,5.1,");
  }

  @Test
  void mqttRefusesAWrongKeyAndSubscriptions() throws Exception {
    assumeMosquitto();
    createOperator();
    String client = " -h 127.0.0.1 -p $MQTT_PORT -u any -t positions ";
    assertThat(shell.run("mosquitto_pub" + client + "-P wrong -m {}").err())
        .contains("not authorised");
    assertThat(shell.run("mosquitto_pub" + client + "-P $WAYPOST_KEY -V 5 -q 1 -m {}").err())
        .contains("Payload format invalid");
    assertThat(shell.run("mosquitto_sub" + client + "-P $WAYPOST_KEY -W 20").err())
        .contains("subscription requests were denied");
  }

  /// Pages run side by side, so each keeps to operators, sources and sinks of its own.
  @TestFactory
  List<DynamicTest> theManualHolds() throws Exception {
    List<DynamicTest> tests = new ArrayList<>();
    try (var receiver = new WebhookReceiver();
        var readers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String page : ManualPage.all()) {
        // HttpApiIT runs that one, on a cluster of its own.
        if (!page.equals("docs/integrating/http.md")) {
          Shell reader =
              new Shell(folder.resolve(page))
                  .use(cluster)
                  .export("BROKERS", kafka.address())
                  .export("RECEIVER_URL", receiver.url());
          var run =
              readers.submit(
                  () -> {
                    if (page.matches("docs/integrating/(trackers|queues).md")) {
                      assumeMosquitto();
                    }
                    ManualPage.run(page, reader);
                    return page;
                  });
          tests.add(
              DynamicTest.dynamicTest(
                  page,
                  () -> {
                    if (run.state() == Future.State.FAILED) {
                      throw run.exceptionNow();
                    }
                  }));
        }
      }
    }
    return tests;
  }

  /// Last, since it leaves a node dead.
  @Test
  @Order(Integer.MAX_VALUE)
  void nothingIsAcknowledgedOrCommittedUntilItIsSaved() throws Exception {
    assumeMosquitto();
    String viaKafka = createOperator();
    kafka.createTopic("outage", 3);
    admin
        .http()
        .send(
            "PUT",
            HttpApi.path("/v1/sources/outage", "operator", viaKafka),
            "application/json",
            "{\"bootstrap_servers\":\"%s\",\"topic\":\"outage\",\"group\":\"outage\"}"
                .formatted(kafka.address())
                .getBytes(UTF_8));
    List<String> records = Trip.FIXES.stream().map(Fix::json).toList();
    kafka.produce("outage", records.subList(0, 10));
    await(() -> kafka.committed("outage") == 10);
    String viaMqtt = createOperator();
    // The node that is left has seen the key.
    shell.lines(HELPERS + "head -1 trip.ndjson | publish -q 1 -t fleet -l");

    cluster.node(0).kill();
    cluster.node(1).pause();
    kafka.produce("outage", records.subList(10, records.size()));
    Shell.Job publishing = shell.start(HELPERS + "publish -q 1 -t fleet -f trip.ndjson");
    assertThat(publishing.process().waitFor(3, TimeUnit.SECONDS))
        .as("acknowledged without a quorum")
        .isFalse();
    assertThat(kafka.committed("outage")).isEqualTo(10);

    cluster.node(1).resume();
    publishing.output();
    await(() -> kafka.committed("outage") == records.size());
    assertSameAlertsAsReplay(viaMqtt);
    assertSameAlertsAsReplay(viaKafka);
  }

  private static String status(String url) throws Exception {
    return shell.lines("curl -s -o /dev/null -w '%{http_code}' \"" + url + "\"").getFirst();
  }

  private static void assumeMosquitto() throws Exception {
    assumeTrue(
        shell.run("command -v mosquitto_pub").exitCode() == 0,
        "Mosquitto's clients are not installed");
  }

  /// With the depot, and its key in the shell.
  private static String createOperator() throws IOException {
    String operator = "fleet-" + ++operators;
    String created = admin.http().post("/v1/operators", "{\"name\":\"" + operator + "\"}");
    shell.export("WAYPOST_KEY", JSON.readTree(created).get("key").asText());
    admin.http().post(HttpApi.path("/v1/zones", "operator", operator), Trip.ZONES);
    return operator;
  }

  /// All but the operator, and the two hashes that it is part of.
  private static void assertSameAlertsAsReplay(String operator) throws Exception {
    String positions = HttpApi.path("/v1/positions", "operator", operator);
    await(
        () -> {
          String saved = admin.http().get(positions);
          return Trip.FIXES.stream().allMatch(fix -> saved.contains(",van,," + fix.time()));
        });
    await(
        () ->
            JSON.readTree(admin.http().get(HttpApi.path("/v1/settled", "operator", operator)))
                .get("settled")
                .asBoolean());
    JsonNode logged =
        JSON.readTree(admin.http().get(HttpApi.path("/v1/alerts", "operator", operator)))
            .get("alerts");
    assertThat(anonymous(logged)).isEqualTo(anonymous(replayed));
  }

  private static List<JsonNode> anonymous(Iterable<JsonNode> alerts) {
    List<JsonNode> stripped = new ArrayList<>();
    alerts.forEach(
        alert ->
            stripped.add(
                alert.<ObjectNode>deepCopy().without(List.of("id", "operator", "episode"))));
    return stripped;
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(PATIENCE);
      Thread.sleep(50);
    }
  }
}
