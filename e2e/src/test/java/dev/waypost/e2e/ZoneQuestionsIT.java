package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Which zones contain a point, who changed a zone and what it was for, by the commands. Each test
/// has its own operator.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ZoneQuestionsIT {
  private static final JsonMapper JSON = new JsonMapper();

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static Shell shell;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
    shell = new Shell(folder.resolve("shell")).use(cluster);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPointIsInExactlyTheShapesThatAreInForce() throws Exception {
    shell.write(
        "shapes.csv",
        """
        id;wkt;radius_m;effective_at
        triangle;POLYGON((-4 40, -3 40, -4 41, -4 40));;
        ring;POLYGON((-5 39, -2 39, -2 42, -5 42, -5 39), (-3.2 40.8, -3 40.8, -3 41, -3.2 41, -3.2 40.8));;
        circle;POINT(-3.5 40.5);100;
        road;LINESTRING(-3.1 40, -3.1 41);50;
        later;POINT(-3.5 40.5);100;2090-01-01T00:00:00Z
        moves;POINT(0 0);100;
        moves;POINT(-3.5 40.5);100;2090-01-01T00:00:00Z
        dateline;POLYGON((179 0, 181 0, 181 1, 179 1, 179 0));;
        """);
    shell.lines("waypost zones import shapes.csv --operator shapes");

    assertThat(zonesAt("-3.5,40.5"))
        .as("on an edge")
        .containsExactlyInAnyOrder("triangle", "ring", "circle");
    assertThat(zonesAt("-3.5,40.50095")).as("5 m outside the circle").containsExactly("ring");
    assertThat(zonesAt("-3.1004,40.9")).as("in a hole").containsExactly("road");
    assertThat(zonesAt("-179.5,0.5")).containsExactly("dateline");
    assertThat(zonesAt("0,0")).containsExactly("moves");
    assertThat(shell.run("waypost zones export --contains 40.5,-130").err())
        .contains("longitude,latitude");
  }

  @Test
  void aRevisionKeepsItsEditorThroughARevocationAndTheLossOfANode() throws Exception {
    shell.lines(
        """
        ola=$(waypost keys create --operator audit --label Ola)
        printf 'id,lat,lon,radius_m\\ndock,52,21,100\\n' | WAYPOST_KEY=$ola waypost zones import -
        waypost keys list --operator audit | jq -r .id >ola
        waypost keys revoke "$(cat ola)"
        waypost zones delete dock --operator audit""");
    String history = "waypost zones history dock --operator audit | jq -c .edited_by";
    List<String> editors = shell.lines(history);
    assertThat(editors).hasSize(2);
    assertThat(editors.getFirst())
        .isEqualTo("{\"id\":\"%s\",\"label\":\"Ola\"}", shell.read("ola").strip());
    assertThat(editors.getLast()).startsWith("{\"id\":\"admin");

    cluster.node(0).kill();
    assertThat(shell.lines(history)).isEqualTo(editors);
    cluster.start().awaitHealthy();
    assertThat(shell.lines(history.replace("dock", "dock --url " + cluster.node(0).url())))
        .isEqualTo(editors);
    shell.lines(
        "waypost zones export --history --operator audit | waypost zones import - --operator audit");
  }

  @Test
  void eachWayOutHasTheLoadOfItsTimeThoughTheZoneIsGoneAndANodeDead() throws Exception {
    try (var receiver = new WebhookReceiver();
        var admin = WaypostClient.connect(cluster.clientOptions())) {
      HttpApi http = admin.http();
      String add = "waypost sinks add webhook --operator jobs --include zone ";
      receiver.expect(shell.lines(add + receiver.url()).getFirst());
      for (int load = 1; load <= 2; load++) {
        http.post(
            "/v1/zones?operator=jobs",
            """
            {"type":"Feature","id":"job","geometry":{"type":"Point","coordinates":[21,52]},
             "properties":{"radius_m":100,"load_id":"L-%d","rate":1.10}}"""
                .formatted(load));
        http.post(
            "/v1/positions?operator=jobs", "device,seq,lat,lon\nvan-%d,1,52,21".formatted(load));
      }
      cluster.node(1).kill();
      String edit = JSON.readTree(http.delete("/v1/zones/job?operator=jobs")).get("edit").asText();
      http.post("/v1/edits/%s/reclassify?operator=jobs".formatted(edit), "{}");
      await().atMost(Shuttles.PATIENCE).until(() -> receiver.deliveries.distinct() == 4);

      String last = "\"load_id\":\"L-2\",\"rate\":1.10}";
      List<String> alerts = shell.lines("waypost alerts --operator jobs --include zone");
      assertThat(alerts)
          .hasSize(4)
          .filteredOn(line -> !line.contains(last))
          .singleElement()
          .asString()
          .contains("\"enter\"", "van-1", "L-1");
      assertThat(receiver.bodies).containsAll(alerts);
      assertThat(shell.lines("waypost visits --operator jobs --include zone"))
          .hasSize(3)
          .satisfies(rows -> assertThat(rows.getFirst()).endsWith(",zone_properties"))
          .last()
          .asString()
          .endsWith(last.replace("\"", "\"\"") + "\"");
      assertThat(http.get("/v1/visits?operator=jobs&include=zone"))
          .contains("\"device\":\"van-1\"", last);
      assertThat(shell.lines("waypost visits changes --operator jobs --include zone"))
          .hasSize(2)
          .allMatch(line -> line.contains(last));
      try (var events =
          new BufferedReader(
              new InputStreamReader(
                  http.stream("/v1/alerts?operator=jobs&include=zone&format=sse"), UTF_8))) {
        assertThat(
                events
                    .lines()
                    .filter(line -> line.startsWith("data: "))
                    .limit(4)
                    .map(line -> line.substring(6))
                    .toList())
            .containsExactlyInAnyOrderElementsOf(alerts);
      }
      assertThat(http.get("/v1/alerts?operator=jobs")).doesNotContain("zone_properties");
      assertThat(shell.run("waypost alerts --include zones").err()).contains("only zone");
    } finally {
      cluster.start().awaitHealthy();
    }
  }

  private static List<String> zonesAt(String point) throws Exception {
    return shell.lines(
        "waypost zones export --operator shapes --contains %s | jq -r .id".formatted(point));
  }
}
