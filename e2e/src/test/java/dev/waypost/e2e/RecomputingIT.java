package dev.waypost.e2e;

import static dev.waypost.e2e.VisitReader.closedVisits;
import static dev.waypost.e2e.VisitReader.times;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// A month of live and imported positions, judged by a wrongly drawn dock, is recomputed while
/// nodes die. `-Dwaypost.trips=N` gives it more trucks.
class RecomputingIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Instant START = Instant.parse("2026-03-01T08:00:00Z");
  private static final String PATH = "/v1/recomputations";
  private static final String MONTH = "{\"from\": \"2026-03-01\", \"to\": \"2026-04-01\"%s}";
  private static final String ZONE =
      """
      {"type": "Feature", "id": "%s", "properties": {"radius_m": 150%s}, \
      "geometry": {"type": "Point", "coordinates": [21, %s]}}
      """;
  private static final int TRUCKS = Integer.getInteger("waypost.trips", 40);
  private static final List<String> ERASED = List.of("truck-0", "truck-1");
  private static final int DAYS = 30;
  private static final int POSITIONS_A_DAY = 60;

  @TempDir Path folder;

  private final List<String> live = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private final List<String> all = new ArrayList<>();

  private Shell shell;
  private String gate;
  private String dock;
  private List<String> expected;

  @BeforeEach
  void driveAMonth() throws Exception {
    var random = new Random(3);
    IntStream.range(0, DAYS)
        .forEach(day -> IntStream.range(0, TRUCKS).forEach(truck -> drive(truck, day, random)));
    Collections.shuffle(history, random);
    gate = ZONE.formatted("gate", "", latOf(500));
    dock = ZONE.formatted("dock", ", \"effective_at\": \"2026-03-01T00:00:00Z\"", latOf(1200));
    shell = new Shell(folder.resolve("shell"));
    expected =
        times(
            shell.lines(
                "waypost replay --visits --zones "
                    + file("right.ndjson", gate + dock)
                    + " --positions "
                    + csv("all.csv", all)));
  }

  @Test
  void aWrongDockIsRecomputedToWhatReplayGivesThroughFailovers() throws Exception {
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
      HttpApi http = client.http();
      shell
          .use(cluster)
          .lines(
              "waypost zones import "
                  + file("wrong.ndjson", gate + ZONE.formatted("dock", "", latOf(1000))));
      var reader = new VisitReader(http);
      shell.lines("waypost send --wait " + csv("live.csv", live));
      List<String> alerts = shell.lines("waypost alerts");
      List<JsonNode> wrong = closedVisits(http);
      shell.lines("waypost send --history " + csv("history.csv", history));
      shell.lines("waypost zones import " + file("dock.ndjson", dock));
      refusesBadOrders(http);

      String id = JSON.readTree(http.post(PATH, MONTH.formatted(""))).required("id").asText();
      cluster.node(0).kill();
      JsonNode done = awaitState(http, id, "done");
      List<JsonNode> differences = differences(http, id);
      for (String change : List.of("added", "changed", "removed")) {
        assertThat(differences)
            .filteredOn(visit -> visit.required("change").asText().equals(change))
            .isNotEmpty()
            .hasSize(done.required(change).asInt());
      }
      assertThat(done.required("positions").asInt()).isEqualTo(all.size());
      assertThat(new HashSet<>(closedVisits(http))).isEqualTo(new HashSet<>(wrong));

      cluster.start(0).awaitHealthy();
      cluster.node(1).kill();
      assertThat(differences(http, id)).isEqualTo(differences);
      cluster.start(1).awaitHealthy();

      String cursor =
          JSON.readTree(http.get("/v1/visits/changes?cursor=now")).required("cursor").asText();
      var applying = new FutureTask<>(() -> shell.lines("waypost recompute apply " + id));
      Thread.startVirtualThread(applying);
      http.get("/v1/visits/changes?limit=1&wait=60&cursor=" + cursor);
      cluster.node(2).kill();
      applying.get();
      awaitState(http, id, "applied");
      http.post(PATH + "/" + id + "/apply", "{}");

      reader.finish();
      assertThat(times(shell.lines("waypost visits"))).isEqualTo(expected);
      assertThat(new HashSet<>(reader.lastVersions())).isEqualTo(new HashSet<>(closedVisits(http)));
      assertThat(shell.lines("waypost alerts").stream().sorted().toList())
          .isEqualTo(alerts.stream().sorted().toList());
      String again =
          shell.lines("waypost recompute start --from 2026-03-01 --to 2026-04-01").getFirst();
      assertThat(differences(http, again)).isEmpty();

      shell.lines("waypost retention --positions 1s");
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> refuses(410, () -> http.get("/v1/positions?from=2026-03-01&limit=1")));
      refuses(410, () -> http.post(PATH, MONTH.formatted("")));
    }
  }

  /// A job is done, and then its shards split, trucks are erased, late positions come, and it is
  /// applied in a restored cluster.
  @Test
  @EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
  void aJobOutlastsASplitErasuresLatePositionsAndARestore() throws Exception {
    List<String> firstLate = holdBack("truck-2");
    List<String> secondLate = holdBack("truck-3");
    String id;
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 4)
                .withJavaOptions(Administrator.SMALL_NODE)
                .withNodeArguments(_ -> List.of("--initial-shards", "5"))
                .start()
                .awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
      shell.use(cluster);
      shell.lines(
          "waypost zones import "
              + file("wrong.ndjson", gate + ZONE.formatted("dock", "", latOf(1000))));
      shell.lines("waypost send " + csv("live.csv", live));
      shell.lines("waypost send --history " + csv("history.csv", history));
      shell.lines("waypost zones import " + file("dock.ndjson", dock));
      id = shell.lines("waypost recompute start --from 2026-03-01 --to 2026-04-01").getFirst();
      refusesOtherKeys(id);

      cluster.growTo(4).start().await("split", status -> status.path("shards").size() > 5);
      assertThat(devicesAmong(differences(client.http(), id))).containsAll(ERASED);
      for (String truck : ERASED) {
        shell.lines("waypost erasures add --operator default " + truck);
      }
      assertThat(devicesAmong(differences(client.http(), id)))
          .hasSize(TRUCKS - ERASED.size())
          .doesNotContainAnyElementsOf(ERASED);
      shell.lines("waypost send " + csv("late.csv", firstLate) + "; waypost backup saved");
    }

    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("restored"), 3, 3)
                .withJavaOptions(Administrator.SMALL_NODE)
                .withNodeArguments(_ -> List.of("--restore", folder + "/shell/saved"))
                .start()
                .awaitServing();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
      Waits.confirm(cluster, "keys", folder);
      shell.use(cluster).lines("waypost recompute apply " + id);
      shell.lines("waypost send --history " + csv("history.csv", history));
      shell.lines("waypost send --wait " + csv("late.csv", secondLate));
      shell.lines("waypost erasures add --operator default truck-4");

      List<String> gone = Stream.concat(ERASED.stream(), Stream.of("truck-4")).toList();
      assertThat(times(shell.lines("waypost visits")))
          .containsExactlyElementsOf(
              expected.stream()
                  .filter(visit -> !visit.matches(".*(" + String.join("|", gone) + ")\\b.*"))
                  .toList());
      await().atMost(PATIENCE).until(() -> !client.http().get("/v1/erasures").contains("erasing"));
      for (LocalNode node : cluster.nodes()) {
        node.kill();
        assertThat(new NodeFiles(node.dataFolder(), "default", gone, folder).positions)
            .isNotEmpty()
            .noneMatch(row -> row.lonE7() == 210_000_000 && gone.contains(row.device()));
      }
    }
  }

  /// All but the ends of its last trip.
  private List<String> holdBack(String truck) {
    List<String> own = live.stream().filter(row -> row.startsWith(truck + ",")).toList();
    List<String> late = own.subList(own.size() - POSITIONS_A_DAY + 2, own.size() - 12);
    live.removeAll(late);
    return late;
  }

  private static List<String> devicesAmong(List<JsonNode> visits) {
    return visits.stream().map(visit -> visit.required("device").asText()).distinct().toList();
  }

  private void refusesOtherKeys(String id) throws Exception {
    String stranger = shell.lines("waypost operators create stranger").getFirst();
    String reader = shell.lines("waypost keys create --scope read").getFirst();
    String job = PATH + "/" + id;
    for (String request : List.of("POST " + job + "/apply", "DELETE " + job)) {
      assertThat(status(stranger, request)).as(request).isEqualTo("404");
      assertThat(status(stranger, request + "?operator=default")).as(request).isEqualTo("403");
      assertThat(status(reader, request)).as(request).isEqualTo("403");
    }
    for (String request : List.of("GET " + job + "?", "GET /v1/visits?recomputation=" + id)) {
      assertThat(status(stranger, request)).as(request).isEqualTo("404");
      assertThat(status(stranger, request + "&operator=default")).as(request).isEqualTo("403");
      assertThat(status(reader, request)).as(request).isEqualTo("200");
    }
    assertThat(status(stranger, "GET " + PATH + "?operator=default")).isEqualTo("403");
    assertThat(status(reader, "POST " + PATH)).isEqualTo("403");
    assertThat(status(reader, "POST /v1/positions?history=true")).isEqualTo("403");
    Path row =
        file("foreign.csv", "operator,device,time,lat,lon\ndefault,a,2026-03-01T00:00:00Z,52,21\n");
    assertThat(shell.run("WAYPOST_KEY=%s waypost send --history %s".formatted(stranger, row)).err())
        .contains("stranger", "default");
  }

  private String status(String key, String request) throws Exception {
    return shell
        .lines(
            "curl -s -o /dev/null -w '%{http_code}' -H 'Authorization: Bearer "
                + key
                + "' -X "
                + request.replace(" ", " \"${WAYPOST_URL%%,*}")
                + "\"")
        .getFirst();
  }

  private static void refusesBadOrders(HttpApi http) {
    refuses(400, () -> http.post(PATH, "{}"));
    refuses(400, () -> http.post(PATH, "{\"from\": \"2026-04-01\", \"to\": \"2026-03-01\"}"));
    refuses(400, () -> http.post(PATH, MONTH.formatted(", \"zones\": []")));
    refuses(400, () -> http.post(PATH, MONTH.formatted(", \"devices\": [null]")));
    refuses(404, () -> http.post(PATH, MONTH.formatted(", \"zones\": [\"duck\"]")));
    refuses(404, () -> http.get("/v1/visits?recomputation=none"));
    refuses(404, () -> http.get("/v1/devices/truck-0"));
    refuses(
        400,
        () ->
            http.post(
                "/v1/positions?history=true",
                "{\"device\": \"a\", \"seq\": 1, \"lat\": 52, \"lon\": 21}"));
  }

  private static void refuses(int status, Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            WaypostException.class, e -> assertThat(e.status()).isEqualTo(status));
  }

  /// Out through the gate, to one side of the dock or the other, and back. Every fourth truck is
  /// only ever imported, and the others go live on the tenth day.
  private void drive(int truck, int day, Random random) {
    double goal = random.nextInt(4) == 0 ? 950 : 1200;
    double at = 0;
    for (int i = 1; i <= POSITIONS_A_DAY; i++) {
      at += Math.clamp((i < 35 ? goal : 0) - at, -90, 90);
      String row =
          "truck-%d,%d,%s,%s,21\n"
              .formatted(
                  truck,
                  day * POSITIONS_A_DAY + i,
                  START.plusSeconds(86_400L * day + 10L * i),
                  latOf(at + random.nextGaussian(0, 2)));
      all.add(row);
      (truck % 4 == 0 || day < 10 ? history : live).add(row);
    }
  }

  private static String latOf(double meters) {
    return String.format(Locale.ROOT, "%.7f", 52 + meters / 111_200);
  }

  private Path csv(String name, List<String> rows) throws IOException {
    return file(name, "device,seq,time,lat,lon\n" + String.join("", rows));
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private static JsonNode awaitState(HttpApi http, String id, String state) {
    JsonNode stopped =
        await()
            .atMost(PATIENCE)
            .until(
                () -> JSON.readTree(http.get(PATH + "/" + id)),
                now -> !now.required("state").asText().equals("running"));
    assertThat(stopped.required("state").asText()).as("%s", stopped).isEqualTo(state);
    return stopped;
  }

  private static List<JsonNode> differences(HttpApi http, String id) throws IOException {
    return VisitReader.visits(http, "&recomputation=" + id);
  }
}
