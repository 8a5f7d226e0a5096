package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.AlertFeed;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A misspelt name or a reversed period is refused, and never passes for a month with no visits.
class MistakesIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String DOCK = "id,lat,lon,radius_m\ndock,52,21,100\n";
  private static final String TRIP =
      """
      device,seq,time,lat,lon
      truck,1,2026-10-05T08:00:00Z,52,21
      truck,2,2026-10-05T09:00:00Z,52.01,21
      """;
  private static final String OCTOBER = "\"from\": \"2026-10-01\", \"to\": \"2026-11-01\"";

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static WaypostClient client;
  private static HttpApi http;
  private static Shell shell;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 1, 1).start().awaitServing();
    client = WaypostClient.connect(cluster.clientOptions());
    http = client.http();
    shell = new Shell(folder.resolve("shell")).use(cluster);
    shell.write("dock.csv", DOCK);
    shell.write("trip.csv", TRIP);
    shell.lines(
        "waypost zones import dock.csv --operator haul; waypost send trip.csv --operator haul --wait");
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alerts?operator=hual",
        "alerts?operator=hual&format=sse",
        "visits?operator=hual",
        "visits/changes?operator=hual",
        "positions?operator=hual",
        "zones?operator=hual",
        "devices?operator=hual",
        "edits/1?operator=hual",
        "settled?operator=hual",
        "recomputations?operator=hual",
        "erasures?operator=hual",
        "erasures/count?operator=hual",
        "malformed?operator=hual",
        "keys?operator=hual",
        "sinks?operator=hual",
        "operators/hual",
        "operators/hual/limits"
      })
  void aQueryOfAMisspeltOperatorIsRefused(String query) {
    assertRefused(() -> http.get("/v1/" + query), 404, "there is no operator 'hual'");
  }

  @Test
  void soIsAnOrderThatWouldDoNothingAndTheBinaryFeed() {
    assertRefused(
        () -> http.post("/v1/erasures?operator=hual", "{\"device\": \"truck\"}"), 404, "'hual'");
    assertRefused(() -> recompute("hual", ""), 404, "'hual'");
    assertRefused(() -> http.post("/v1/edits/1/reclassify?operator=hual", "{}"), 404, "'hual'");
    try (AlertFeed feed = client.alerts("hual", null)) {
      assertRefused(() -> feed.next(Duration.ZERO), 404, "'hual'");
    }
  }

  @Test
  void anyFirstUseMakesAnOperator() throws Exception {
    http.post("/v1/keys?operator=keyed", "{}");
    http.post("/v1/positions?operator=sending", TRIP);
    http.post("/v1/positions?operator=importing&history=true", TRIP);
    shell.lines("waypost limits limited --set devices=5");
    String sink =
        http.post("/v1/sinks?operator=hooked", "{\"url\": \"%s/x\"}".formatted(cluster.urls()));
    http.delete("/v1/sinks/" + JSON.readTree(sink).required("id").asText());

    for (String name : List.of("default", "keyed", "sending", "importing", "limited", "hooked")) {
      assertThat(http.get("/v1/visits?operator=" + name)).contains("\"visits\":[]");
    }
  }

  @Test
  void aMisspeltZoneIsRefusedAndADeletedOneIsNot() throws Exception {
    assertRefused(() -> http.get("/v1/visits?operator=haul&zone=dokc"), 404, "no zone 'dokc'");

    shell.lines(
        """
        waypost zones import dock.csv --operator moved; waypost send trip.csv --operator moved --wait
        waypost zones delete dock --operator moved
        """);
    assertThat(get("/v1/visits?operator=moved&zone=dock").required("visits")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "visits?from=%s&to=%s",
        "visits?exited_from=%s&exited_to=%s",
        "visits?from=%s&exited_to=%s",
        "positions?from=%s&to=%s"
      })
  void aPeriodThatEndsBeforeItBeginsIsRefused(String query) {
    String path = "/v1/" + query + "&operator=haul";
    assertRefused(
        () -> http.get(path.formatted("2026-11-01", "2026-10-01")), 400, "ends before it begins");
    assertThat(http.get(path.formatted("2026-10-01", "2026-11-01"))).contains("truck");
  }

  @Test
  void aRecomputationTakesOnlyDevicesThatHaveReported() {
    assertRefused(
        () -> recompute("haul", ", \"devices\": [\"truck\", \"trukc\"]"), 404, "no device 'trukc'");

    http.post("/v1/positions?operator=past&history=true", TRIP.replace("truck", "imported"));
    http.post("/v1/positions?operator=past", TRIP.replace("truck", "retired"));
    http.delete("/v1/devices/retired?operator=past");
    assertThat(recompute("past", ", \"devices\": [\"imported\", \"retired\"]")).contains("state");
  }

  @ParameterizedTest
  @ValueSource(strings = {"positions", "traccar", "osmand"})
  void anIdThatIsAnothersWithBlanksIsSavedApartAndNamed(String way) throws Exception {
    String whose = "?operator=padded-" + way;
    String row = "{\"device\": \"%s\", \"seq\": 1, \"lat\": 52, \"lon\": 21}";
    http.post("/v1/" + way + whose, row.formatted("van"));
    http.post("/v1/" + way + whose, row.formatted("bus  "));
    http.post("/v1/" + way + whose, row.formatted("van  "));

    await()
        .untilAsserted(
            () ->
                assertThat(get("/v1/malformed" + whose).findValuesAsText("cause"))
                    .singleElement()
                    .asString()
                    .contains("\"van  \" differs from \"van\" only by blanks"));
    assertThat(get("/v1/devices" + whose).findValuesAsText("device"))
        .containsExactlyInAnyOrder("van", "van  ", "bus  ");
  }

  @Test
  void theCommandsNameTheMistake() throws Exception {
    for (String command : List.of("visits", "positions", "alerts", "visits changes")) {
      Shell.Result result = shell.run("waypost " + command + " --operator hual");
      assertThat(result.exitCode()).as(command).isOne();
      assertThat(result.err()).contains("there is no operator 'hual'");
    }
    assertThat(shell.run("waypost visits --operator haul --device trukc").err())
        .contains("no position of a device 'trukc'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts", "visits changes"})
  void aFollowerAwaitsItsOperatorAndMissesNothing(String feed) throws Exception {
    String operator = "new-" + feed.length();
    Shell.Job follower =
        shell.start("exec waypost %s --follow --from now --operator %s".formatted(feed, operator));
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(follower.err()).contains("Waiting for its first use"));
      http.post("/v1/zones?operator=" + operator, DOCK);
      http.post("/v1/positions?operator=" + operator, TRIP);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(follower.out()).contains("2026-10-05T08:00:00Z"));
    } finally {
      follower.process().destroy();
    }
  }

  @Test
  void aDeviceThatAwaitsBothPositionsAndAReviewCountsOnce() throws Exception {
    shell.lines("waypost zones import dock.csv --operator lone");
    http.post("/v1/positions?operator=lone", rows(IntStream.rangeClosed(40, 45)));
    await().atMost(Duration.ofMinutes(1)).until(() -> waiting() == 0);

    // These come too late, but for the last, which opens an outage.
    http.post(
        "/v1/positions?operator=lone",
        rows(IntStream.concat(IntStream.rangeClosed(1, 39), IntStream.of(200))));
    await()
        .during(Duration.ofSeconds(2))
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              assertThat(waiting()).isOne();
              return true;
            });
  }

  private static long waiting() throws Exception {
    return get("/v1/settled?operator=lone").required("waiting").asLong();
  }

  private static String rows(IntStream seqs) {
    Instant start = Instant.parse("2026-10-05T08:00:00Z");
    return seqs.mapToObj(seq -> "van,%d,%s,52,21\n".formatted(seq, start.plusSeconds(10L * seq)))
        .collect(Collectors.joining("", "device,seq,time,lat,lon\n", ""));
  }

  private static String recompute(String operator, String more) {
    return http.post("/v1/recomputations?operator=" + operator, "{" + OCTOBER + more + "}");
  }

  private static JsonNode get(String path) throws Exception {
    return JSON.readTree(http.get(path));
  }

  static void assertRefused(ThrowingCallable request, int status, String words) {
    assertThatExceptionOfType(WaypostException.class)
        .isThrownBy(request)
        .withMessageContaining(words)
        .satisfies(refusal -> assertThat(refusal.status()).isEqualTo(status));
  }
}
