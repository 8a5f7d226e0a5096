package dev.waypost.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// A backlog from before its truck was first heard, which a cluster has to look up in its log.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class EarlierBacklogIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int TRUCKS = 12;
  private static final int STACKED = 30;

  @TempDir Path folder;

  @Test
  void itAlertsWhereTheTruckHasNotBeenSinceThoughANodeHasDied() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    Path zones =
        Files.writeString(
            folder.resolve("zones.ndjson"),
            zone("depot", 20)
                + IntStream.range(0, STACKED).mapToObj(i -> zone("z" + i, 60)).collect(joining()));
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
      HttpApi http = client.http();
      shell.use(cluster).lines("waypost zones import " + zones);
      drive(http, 41, 80);
      await().atMost(PATIENCE).until(() -> alerts(http).size() == 2 * STACKED * TRUCKS);

      cluster.node(0).kill();
      drive(http, 1, 40);

      await().atMost(PATIENCE).until(() -> alerts(http).size() == 2 * (STACKED + 1) * TRUCKS);
      assertThat(alerts(http))
          .filteredOn(alert -> alert.toString().contains("\"late\""))
          .hasSize(2 * TRUCKS)
          .allMatch(alert -> alert.required("zone").asText().equals("depot"));
    }
  }

  private static String zone(String id, int seq) {
    return """
        {"type": "Feature", "id": "%s", "properties": {"radius_m": 300}, \
        "geometry": {"type": "Point", "coordinates": [21, %s]}}
        """
        .formatted(id, latOf(seq));
  }

  private static double latOf(int seq) {
    return (52_000 + seq) / 1000.0;
  }

  private static void drive(HttpApi http, int firstSeq, int lastSeq) {
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int truck = 0; truck < TRUCKS; truck++) {
      for (int seq = firstSeq; seq <= lastSeq; seq++) {
        rows.append(
            "truck-%d,%d,%d,%s,21\n".formatted(truck, seq, 1_772_352_000 + 10 * seq, latOf(seq)));
      }
    }
    http.send(
        "POST", "/v1/positions", "text/csv", rows.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static JsonNode alerts(HttpApi http) throws IOException {
    return JSON.readTree(http.get("/v1/alerts?cursor=start&limit=1000")).required("alerts");
  }
}
