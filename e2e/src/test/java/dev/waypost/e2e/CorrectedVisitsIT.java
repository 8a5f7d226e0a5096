package dev.waypost.e2e;

import static dev.waypost.e2e.VisitReader.closedVisits;
import static dev.waypost.e2e.VisitReader.times;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Late positions correct the visits of a cluster that loses a node and splits its shards
/// meanwhile.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class CorrectedVisitsIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Instant START = Instant.parse("2026-03-01T08:00:00Z");
  private static final String HEADER = "device,seq,time,lat,lon,floor\n";
  private static final int TRUCKS = Integer.getInteger("waypost.trips", 300);
  private static final int POSITIONS = 300;
  private static final int ZONES = 4;
  private static final int WAVES = 6;

  @TempDir Path folder;

  private final List<String> inOrder = new ArrayList<>();

  /// The rows that come in time, and then those of each later wave.
  private final List<List<String>> waves =
      IntStream.rangeClosed(0, WAVES).<List<String>>mapToObj(_ -> new ArrayList<>()).toList();

  /// These come last, and take each truck out of whatever zone it is in.
  private final List<String> departures = new ArrayList<>();

  @Test
  void visitsEndAsIfInTimeAndTheFeedAddsUpThroughAKillAndASplit() throws Exception {
    var random = new Random(8);
    IntStream.range(0, TRUCKS).forEach(truck -> drive("truck-" + truck, random));
    Shell shell = new Shell(folder.resolve("shell"));
    Path zones = Files.writeString(folder.resolve("zones.ndjson"), zones());
    List<String> expected = replay(shell, zones);
    assertThat(expected).as("an open visit").anyMatch(visit -> visit.endsWith(" "));
    inOrder.addAll(departures);
    List<String> closed = replay(shell, zones);
    assertThat(closed).noneMatch(visit -> visit.endsWith(" "));

    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 4)
                .withNodeArguments(_ -> List.of("--initial-shards", "5"))
                .start()
                .awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
      HttpApi http = client.http();
      shell.use(cluster).lines("waypost zones import " + zones);
      var reader = new VisitReader(http);
      send(http, 0);
      awaitSettled(http);
      assertThat(times(shell.lines("waypost visits"))).isNotEqualTo(expected);

      send(http, 1);
      awaitSettled(http);
      send(http, 2);
      cluster.node(0).kill();
      send(http, 3);
      cluster.start(0).awaitHealthy();
      send(http, 4);
      // This one dies about when it logs its verdicts.
      Thread.sleep(2_300);
      cluster.node(1).kill();
      cluster.growTo(4).start();
      for (int wave = 0; cluster.status().path("shards").size() == 5; wave++) {
        assertThat(wave).as("half seconds until a split").isLessThan(360);
        List<String> rows = waves.get(5);
        post(http, List.of(rows.get(wave % rows.size())));
        Thread.sleep(500);
      }
      send(http, 5);
      send(http, 6);
      cluster.awaitSettled();
      awaitSettled(http);
      assertThat(times(shell.lines("waypost visits")))
          .containsExactlyInAnyOrderElementsOf(expected);
      post(http, departures);
      awaitSettled(http);
      List<JsonNode> followed = reader.finish();

      assertThat(times(shell.lines("waypost visits"))).containsExactlyInAnyOrderElementsOf(closed);
      assertThat(reader.lastVersions()).containsExactlyInAnyOrderElementsOf(closedVisits(http));
      assertThat(shell.lines("waypost visits changes"))
          .containsExactlyInAnyOrderElementsOf(followed.stream().map(JsonNode::toString).toList());
      assertThat(followed).anyMatch(visit -> visit.path("version").asInt() > 1);
      JsonNode last = reader.lastVersions().getLast();
      assertThat(
              JSON.readTree(http.get("/v1/visits?episode=" + last.path("episode").asText()))
                  .path("visits"))
          .containsExactly(last);
    }
  }

  private List<String> replay(Shell shell, Path zones) throws Exception {
    Path timely =
        Files.writeString(folder.resolve("timely.csv"), HEADER + String.join("", inOrder));
    return times(
        shell.lines("waypost replay --visits --zones " + zones + " --positions " + timely));
  }

  private static String zones() {
    return IntStream.range(0, ZONES)
        .mapToObj(
            zone ->
                """
                {"type": "Feature", "id": "stop-%d", "properties": {"radius_m": 150}, \
                "geometry": {"type": "Point", "coordinates": [21, %s]}}
                """
                    .formatted(zone, latOf(1000.0 * zone)))
        .collect(joining());
  }

  private static String latOf(double meters) {
    return String.format(Locale.ROOT, "%.7f", 52 + meters / 111_200);
  }

  /// To and fro among the zones, with a few stretches of positions held back, and some repeated.
  /// Each row has a `floor`, so that no gap is waited for.
  private void drive(String truck, Random random) {
    double at = 0;
    double goal = 0;
    int wave = 0;
    for (int seq = 1; seq <= POSITIONS; seq++) {
      goal = at == goal && random.nextInt(15) == 0 ? 1000.0 * random.nextInt(ZONES) : goal;
      at += Math.clamp(goal - at, -110, 110);
      if (random.nextInt(wave == 0 ? 80 : 25) == 0) {
        wave = wave == 0 ? random.nextInt(1, WAVES + 1) : 0;
      }
      String row = row(truck, seq, at + random.nextGaussian(0, 2));
      inOrder.add(row);
      waves.get(seq == POSITIONS ? 0 : wave).add(row);
      if (random.nextInt(50) == 0) {
        waves.get(random.nextInt(1, WAVES + 1)).add(row);
      }
    }
    double between = Math.floor(at / 1000) * 1000 + 500;
    for (int seq = POSITIONS + 1; seq <= POSITIONS + 10; seq++) {
      at += Math.clamp(between - at, -110, 110);
      departures.add(row(truck, seq, at + seq % 3));
    }
  }

  private static String row(String truck, int seq, double meters) {
    return "%s,%d,%s,%s,21,%d\n"
        .formatted(truck, seq, START.plusSeconds(10L * seq), latOf(meters), seq);
  }

  private void send(HttpApi http, int wave) {
    List<String> rows = new ArrayList<>(waves.get(wave));
    if (wave % 2 == 1) {
      Collections.shuffle(rows, new Random(wave));
    }
    post(http, rows);
  }

  private static void post(HttpApi http, List<String> rows) {
    byte[] body = (HEADER + String.join("", rows)).getBytes(StandardCharsets.UTF_8);
    http.send("POST", "/v1/positions", "text/csv", body);
  }

  private static void awaitSettled(HttpApi http) {
    await()
        .atMost(PATIENCE)
        .until(() -> JSON.readTree(http.get("/v1/settled")).required("settled").asBoolean());
  }
}
