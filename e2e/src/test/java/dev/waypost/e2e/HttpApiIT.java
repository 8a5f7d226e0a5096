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
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import io.swagger.v3.oas.models.Operation;
import io.swagger.v3.oas.models.PathItem;
import io.swagger.v3.oas.models.parameters.Parameter;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.ParseOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The HTTP API and the console on three real nodes. Each test has its own operators.
class HttpApiIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String CIRCLE =
      """
      {"type":"Feature","properties":{"radius_m":200},"geometry":{"type":"Point","coordinates":[21,52]}}""";

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static WaypostClient admin;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder, 3, 3);
    admin = WaypostClient.connect(cluster.start().awaitServing().clientOptions());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theManualsExamplesGiveItsAnswers(@TempDir Path scratch) throws Exception {
    ManualPage.run("docs/integrating/http.md", cluster, scratch);
  }

  @Test
  void anOperatorSetsOnlyItsOwnDefaultAccuracy() throws IOException {
    HttpApi http = operator("vague").http();
    for (String body :
        List.of("{}", "{\"default_accuracy_m\": -1}", "{\"default_accuracy_m\": 501}")) {
      assertRefused(400, () -> send(http, "PATCH", "/v1/operators/vague", body));
    }
    String thirty = "{\"default_accuracy_m\": 30}";
    assertRefused(403, () -> send(http, "PATCH", "/v1/operators/another", thirty));
    send(http, "PATCH", "/v1/operators/vague", thirty);
    assertThat(send(admin.http(), "PUT", "/v1/operators/vague", "{\"strict\": true}"))
        .hasToString("{\"name\":\"vague\",\"strict\":true,\"default_accuracy_m\":30.0}");
  }

  @Test
  void aLimitRefusesNewDevicesUntilOneIsRetired(@TempDir Path scratch) throws Exception {
    ManualPage.run("docs/reference/limits.md", cluster, scratch);
    String key =
        send(admin.http(), "POST", "/v1/operators", "{\"name\": \"limited\"}").get("key").asText();
    try (var hasty =
            WaypostClient.connect(
                ClientOptions.of(cluster.urls(), key).withPatience(Duration.ofMillis(1)));
        var patient = client(key)) {
      new LimitsTour(admin.http(), patient.http(), hasty.http()).run();
    }
  }

  /// Without its length, an export that a proxy cuts at the end of a line would look whole.
  @Test
  void aLongExportOfZonesHasItsLengthOverHttp10(@TempDir Path scratch) throws Exception {
    String script =
        """
        zones() { curl -sSf -H 'Authorization: Bearer %s' '%s/v1/zones?operator=proxied' "$@"; }
        { echo id,lat,lon,radius_m; seq -f 'zone-%%g,52,21,50' 2000; } | zones --data-binary @- -o /dev/null
        zones --http1.0 -o export -w '%%header{content-length}\\n'
        wc -c < export
        wc -l < export
        """
            .formatted(cluster.adminKey(), cluster.node(0).url());
    send(admin.http(), "POST", "/v1/operators", "{\"name\": \"proxied\"}");
    List<String> lines = new Shell(scratch).lines(script);
    assertThat(lines).containsExactly(lines.get(1), lines.get(1), "2000");
  }

  @Test
  void theDescriptionIsValidAndEachOfItsRequestsNeedsTheScopeThatItNames() throws IOException {
    var parsed = new OpenAPIV3Parser().readContents(admin.http().get("/openapi.yaml"));
    assertThat(parsed.getMessages()).isEmpty();
    HttpApi stranger = client("wp_wrong").http();
    Map<String, HttpApi> lacking =
        Map.of(
            "send", withScopes("read", "manage"),
            "read", withScopes("send", "manage"),
            "manage", withScopes("send", "read"),
            "admin", withScopes("send", "read", "manage"));
    for (var path : parsed.getOpenAPI().getPaths().entrySet()) {
      String url = path.getKey().replaceAll("\\{\\w+}", "x");
      for (var request : path.getValue().readOperationsMap().entrySet()) {
        String method = request.getKey().name();
        var security = request.getValue().getSecurity();
        if (url.startsWith("/v1/")) {
          assertRefused(401, () -> send(stranger, method, url, ""));
        }
        if (security != null && !security.isEmpty()) {
          HttpApi weak = lacking.get(security.getFirst().get("key").getFirst());
          assertRefused(403, () -> send(weak, method, url, ""));
        }
      }
    }
  }

  @Test
  void eachRequestTakesOnlyItsOwnParametersAndEachOnce() {
    var resolving = new ParseOptions();
    resolving.setResolveFully(true);
    String description = admin.http().get("/openapi.yaml");
    var paths =
        new OpenAPIV3Parser().readContents(description, null, resolving).getOpenAPI().getPaths();
    Set<String> known = new TreeSet<>(Set.of("Operator", "nonsense"));
    for (PathItem item : paths.values()) {
      item.readOperations().forEach(each -> known.addAll(inQuery(item, each).keySet()));
    }
    assertThat(known).contains("operator", "zone", "effective_at");
    paths.keySet().removeIf(path -> path.matches("/v1/(osmand|traccar).*"));
    for (var path : paths.entrySet()) {
      String url = path.getKey().replaceAll("\\{\\w+}", "x");
      for (var request : path.getValue().readOperationsMap().entrySet()) {
        Map<String, Parameter> taken = inQuery(path.getValue(), request.getValue());
        String method = request.getKey().name();
        for (String name : known) {
          Parameter own = taken.get(name);
          if (own == null || !Objects.equals(own.getSchema().getTypes(), Set.of("array"))) {
            String query = own == null ? "?%s=1" : "?%s=1&%<s=1";
            assertThatThrownBy(() -> send(admin.http(), method, url + query.formatted(name), "{}"))
                .as("%s %s with %s", method, url, name)
                .hasFieldOrPropertyWithValue("status", 400)
                .hasMessageContaining(method.equals("HEAD") ? "" : "parameter '" + name + "'");
          }
        }
      }
    }
  }

  private static Map<String, Parameter> inQuery(PathItem path, Operation operation) {
    return Stream.of(path.getParameters(), operation.getParameters())
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .filter(parameter -> parameter.getIn().equals("query"))
        .collect(Collectors.toMap(Parameter::getName, each -> each, (first, _) -> first));
  }

  @Test
  void retentionForOneOperatorIsNeverTakenForEveryones() throws IOException {
    String before = admin.http().get("/v1/retention");
    assertRefused(
        400, () -> send(admin.http(), "PUT", "/v1/retention?operator=x", "{\"alerts_s\": 5}"));
    assertThat(admin.http().get("/v1/retention")).isEqualTo(before);
  }

  @Test
  void anOperatorSeesAndChangesNothingOfAnothers() throws IOException {
    HttpApi owner = operator("owner").http();
    HttpApi rival = operator("rival").http();
    String edit = send(owner, "PUT", "/v1/zones/secret", CIRCLE).get("edit").asText();
    owner.post("/v1/positions", "device,seq,lat,lon\nhidden,1,52,21");
    assertThat(owner.get("/v1/alerts?wait=30")).contains("hidden");

    for (String path : List.of("alerts", "positions", "visits", "zones", "devices", "keys")) {
      assertThat(rival.get("/v1/" + path)).doesNotContain("secret", "hidden", "owner");
      assertRefused(403, () -> rival.get("/v1/" + path + "?operator=owner"));
    }
    for (String path :
        List.of(
            "zones/secret", "zones/secret/revisions", "zones/secret/devices", "devices/hidden")) {
      assertRefused(404, () -> rival.get("/v1/" + path));
    }
    assertRefused(404, () -> rival.delete("/v1/zones/secret"));
    String foreign = CIRCLE.replace("\"radius_m\"", "\"operator\":\"owner\",\"radius_m\"");
    assertRefused(400, () -> send(rival, "PUT", "/v1/zones/secret", foreign));
    assertRefused(400, () -> send(rival, "POST", "/v1/zones", foreign));
    assertThat(send(rival, "GET", "/v1/edits/" + edit, "").get("reclassified").asInt()).isZero();
    assertThat(send(owner, "GET", "/v1/zones/secret", "").get("revision").asInt()).isEqualTo(1);
  }

  @Test
  void visitsAndTheFeedAreFiltered() throws IOException {
    HttpApi http = operator("filtered").http();
    send(
        http,
        "PUT",
        "/v1/zones/dock",
        CIRCLE.replace("\"radius_m\"", "\"tags\":[\"billed\"],\"radius_m\""));
    send(http, "PUT", "/v1/zones/town", CIRCLE);
    http.post(
        "/v1/positions",
        """
        device,seq,time,lat,lon
        long,1,2026-03-31T23:00:00Z,52,21
        long,2,2026-04-01T00:00:00Z,52.1,21
        short,1,2026-03-31T23:00:00Z,52,21
        short,2,2026-03-31T23:10:00Z,52.1,21
        open,1,2026-03-31T23:00:00Z,52,21
        """);
    assertThat(send(http, "GET", "/v1/alerts?device=long&device=open&wait=30", "").get("alerts"))
        .isNotEmpty();
    await().until(() -> send(http, "GET", "/v1/alerts", "").get("alerts").size() == 10);

    assertThat(devices(http, "visits?tag=billed&tag=other"))
        .containsExactly("long", "open", "short");
    assertThat(devices(http, "visits?zone=dock&exited_from=2026-03-01&exited_to=2026-04-01"))
        .containsExactly("short");
    assertThat(devices(http, "visits?zone=dock&exited_from=2026-04-01")).containsExactly("long");
    assertThat(devices(http, "visits?tag=billed&min_dwell_s=600")).containsExactly("long", "short");
    assertThat(devices(http, "visits?tag=billed&min_dwell_s=601")).containsExactly("long");
    assertThat(devices(http, "alerts?device=open&device=nobody")).containsExactly("open", "open");
    assertThat(devices(http, "alerts?device=open&limit=1")).containsExactly("open");
    assertThat(
            send(http, "GET", "/v1/alerts?device=nobody&limit=1", "").get("caught_up").asBoolean())
        .isTrue();
    assertRefused(400, () -> http.get("/v1/alerts?device="));
  }

  private static List<String> devices(HttpApi http, String query) throws IOException {
    return send(http, "GET", "/v1/" + query, "").findValuesAsText("device").stream()
        .sorted()
        .toList();
  }

  @Test
  void awkwardIdsSurvivePathsPagesAndBothProtocols() throws IOException {
    List<String> ids =
        List.of("a/b", "50% + ż?#&", "=1+1", "\"q\",", "x".repeat(256), "a;b", "007");
    WaypostClient client = operator("awkward / name");
    HttpApi http = client.http();
    send(http, "PUT", "/v1/zones/" + HttpApi.escape(ids.get(1)), CIRCLE);
    try (var sender = client.newSender()) {
      for (String id : ids) {
        var _ = sender.send(Position.of("awkward / name", id, 1, 1_700_000_000_000L, 52, 21));
      }
      sender.flush();
    }
    List<String> entered = new ArrayList<>();
    try (var feed = client.alerts(null, null)) {
      while (entered.size() < ids.size()) {
        List<Alert> page = feed.next(Duration.ofSeconds(30)).alerts();
        assertThat(page).isNotEmpty().allMatch(alert -> alert.zone().equals(ids.get(1)));
        page.forEach(alert -> entered.add(alert.device()));
      }
    }
    assertThat(entered).containsExactlyInAnyOrderElementsOf(ids);
    for (String id : ids) {
      JsonNode device = send(http, "GET", "/v1/devices/" + HttpApi.escape(id), "");
      assertThat(device.get("device").asText()).isEqualTo(id);
    }
    Map<String, String> lists =
        Map.of(
            "positions", "/v1/positions",
            "visits", "/v1/visits",
            "devices", "/v1/zones/" + HttpApi.escape(ids.get(1)) + "/devices");
    for (var list : lists.entrySet()) {
      List<String> paged = new ArrayList<>();
      String cursor = null;
      do {
        String path =
            HttpApi.path(list.getValue(), "format", "json", "limit", "2", "cursor", cursor);
        JsonNode page = send(http, "GET", path, "");
        page.get(list.getKey()).forEach(item -> paged.add(item.get("device").asText()));
        cursor = page.path("next").textValue();
      } while (cursor != null);
      assertThat(paged).containsAll(ids);
      assertThat(http.get(list.getValue() + "?format=csv")).contains(",'=1+1,");
    }
  }

  @Test
  void aKnownDevicesRowIsNoComment() throws IOException {
    try (var client = operator("numbered")) {
      HttpApi http = client.http();
      String csv = "device,seq,lat,lon\n# 7,2,52,21\n";
      assertRefused(400, () -> send(http, "POST", "/v1/positions", csv));

      send(http, "POST", "/v1/positions", "device,seq,lat,lon\n\"# 7\",1,52,21\n");
      await()
          .ignoreException(WaypostException.class)
          .untilAsserted(
              () ->
                  assertThat(send(http, "POST", "/v1/positions", csv).get("saved").asInt())
                      .isOne());
    }
  }

  @Test
  void anOperatorThatHasOnlySentPositionsIsListed() {
    admin.http().post("/v1/positions?operator=zoneless", "device,seq,lat,lon\nvan,1,52,21");
    assertThat(admin.http().get("/v1/operators"))
        .contains("{\"name\":\"zoneless\",\"strict\":false,\"zones\":0}");
  }

  @Test
  void badParametersAreRefusedByName() throws IOException {
    HttpApi http = operator("careless").http();
    Map.of(
            "alerts?cursor=nonsense", "cursor",
            "alerts?limit=0", "limit",
            "alerts?wait=1h", "wait",
            "visits?from=yesterday", "from",
            "visits?cursor=AAAA", "cursor",
            "visits?format=xml", "format",
            "zones?bbox=1,2,3", "bbox",
            "devices?bbox=0,50,1,40", "bbox",
            "positions?device=%00", "device")
        .forEach(
            (path, name) ->
                assertThatThrownBy(() -> http.get("/v1/" + path), path)
                    .hasMessageContaining(name)
                    .isInstanceOfSatisfying(
                        WaypostException.class, e -> assertThat(e.status()).isEqualTo(400)));
  }

  @Test
  void theConsoleDrawsExplainsAndRedraws() throws Exception {
    new ConsoleTour(cluster, admin.http()).run();
  }

  private static HttpApi withScopes(String... scopes) throws IOException {
    String wanted = JSON.writeValueAsString(Map.of("scopes", scopes));
    return client(
            send(admin.http(), "POST", "/v1/keys?operator=scoped", wanted).get("key").asText())
        .http();
  }

  private static WaypostClient operator(String name) throws IOException {
    String wanted = JSON.writeValueAsString(Map.of("name", name));
    return client(send(admin.http(), "POST", "/v1/operators", wanted).get("key").asText());
  }

  private static WaypostClient client(String key) {
    return WaypostClient.connect(ClientOptions.of(cluster.urls(), key));
  }

  private static JsonNode send(HttpApi http, String method, String path, String body)
      throws IOException {
    return JSON.readTree(http.send(method, path, "application/json", body.getBytes(UTF_8)).body());
  }

  private static void assertRefused(int status, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            WaypostException.class,
            e -> assertThat(e.status()).as(e.getMessage()).isEqualTo(status));
  }
}
