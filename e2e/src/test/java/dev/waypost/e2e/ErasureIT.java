package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.client.AlertFeed;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.Alert;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Erases history on a cluster whose shards have split, while a node is down and another dies, and
/// then looks for it in every file.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ErasureIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Instant START = Instant.parse("2026-03-01T08:00:00Z");
  static final List<String> FLEET = IntStream.range(10, 40).mapToObj(n -> "van-" + n).toList();

  /// Each van is in the depot from position 5 to 9 of every ten, so it ends up inside.
  private static final int POSITIONS = 57;

  /// These lose everything, and [#SHARED] its positions 17 to 26, which two of its visits overlap.
  static final List<String> GONE = FLEET.subList(0, 5);

  static final String SHARED = "van-20";

  @TempDir Path folder;

  @Test
  void erasedHistoryLeavesEveryFileAndAllElseStays() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    List<String> kept;
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 4)
                .withJavaOptions(Administrator.SMALL_NODE)
                .withNodeArguments(
                    _ ->
                        List.of(
                            "--initial-shards",
                            "5",
                            "--sink-networks",
                            "loopback",
                            "--rebuild-after",
                            "10m"))
                .start()
                .awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE));
        var receiver = new WebhookReceiver()) {
      HttpApi http = client.http();
      fill(http, "vans");
      fill(http, "leaver");
      http.send(
          "PATCH",
          "/v1/operators/leaver",
          "application/json",
          "{\"outage_wait_s\": 77}".getBytes(UTF_8));
      receiver.status = () -> 503;
      String sink =
          http.post(
              "/v1/sinks?operator=vans",
              "{\"url\": \"%s\", \"from\": \"start\"}".formatted(receiver.url()));
      receiver.expect(JSON.readTree(sink).required("secret").asText());
      assertBadOrdersAreRefused(http);
      http.get("/v1/osmand?operator=vans&id=van-10&lat=north&lon=21");
      assertThat(http.get("/v1/malformed")).contains("north");
      shell.use(cluster).lines("waypost backup saved");
      cluster.growTo(4).start().await("split", status -> status.path("shards").size() > 5);
      cluster.awaitSettled();
      Path saves = haveEveryShardSaved(cluster, http);

      kept =
          history(http).stream().filter(item -> !isErased(item)).map(JsonNode::toString).toList();
      List<JsonNode> visits = all(http, "visits?operator=vans", "visits");
      JsonNode firstPage = get(http, "alerts?operator=vans&limit=100");
      String changes =
          get(http, "visits/changes?operator=vans&cursor=now").required("cursor").asText();
      cluster.node(0).kill();
      NodeFiles before = filesOf(cluster.node(0), "vans");
      assertThat(before.positions).anyMatch(ErasureIT::isErased);
      assertThat(before.alerts).anyMatch(ErasureIT::isErased);
      assertThat(before.devices).containsAnyElementsOf(GONE);
      assertThat(new NodeFiles(saves, cluster.node(0).dataFolder(), "vans", FLEET, folder).devices)
          .containsAll(GONE);
      damageACheckpoint(cluster.node(0));
      List<Path> unfinishedSplits = leaveUnfinishedSplits(cluster.node(0));

      GONE.forEach(
          van -> http.post("/v1/erasures?operator=vans", "{\"device\": \"%s\"}".formatted(van)));
      shell.lines(
          "waypost erasures add %s --operator vans --from %s --to %s"
              .formatted(SHARED, timeOf(17), timeOf(27)));
      assertHistoryIs(kept, http);
      assertThat(all(http, "visits/changes?operator=vans&cursor=" + changes, "visits"))
          .containsExactlyInAnyOrderElementsOf(removalsOf(visits));
      shell.lines("waypost erasures add van-10 --operator leaver");
      String id =
          JSON.readTree(shell.lines("waypost operators erase leaver").getFirst())
              .required("id")
              .asText();
      assertLeaverIsGone(http);
      assertThat(http.get("/v1/malformed")).doesNotContain("north");

      receiver.status = () -> 204;
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  get(http, "erasures/" + id)
                      .findValuesAsText("reason")
                      .equals(List.of("it does not answer")));
      assertThat(get(http, "erasures").findValuesAsText("state")).containsOnly("erasing");
      assertIsNotAwaitedAgainForALaterCheckpoint(cluster.node(1), http, id);
      cluster.start(0).awaitHealthy();
      http.post("/v1/erasures?operator=vans", "{\"device\": \"%s\"}".formatted(GONE.getFirst()));
      cluster.node(1).kill();
      cluster.start(1);
      awaitAllDone(http);

      assertThat(unfinishedSplits).isNotEmpty().noneMatch(Files::exists);
      send(http, "vans", GONE, 1, POSITIONS);
      send(http, "vans", List.of(SHARED), 17, 26);
      assertHistoryIs(kept, http);
      List<JsonNode> alerts = all(http, "alerts?operator=vans", "alerts");
      assertThat(
              Stream.concat(
                  firstPage.required("alerts").valueStream().filter(alert -> !isErased(alert)),
                  all(
                      http,
                      "alerts?operator=vans&cursor=" + firstPage.required("cursor").asText(),
                      "alerts")
                      .stream()))
          .containsExactlyInAnyOrderElementsOf(alerts);
      try (AlertFeed feed = client.alerts("vans", null)) {
        receiver.deliveries.assertComeTo(feed.next(Duration.ZERO).alerts());
      }
      shell.lines("waypost erasures list > erasures");
      assertFilesAreClean(cluster);

      cluster.start().awaitServing();
      assertHistoryIs(kept, http);
      assertDevicesGoOn(http);
      assertANamesakeInheritsNothing(shell);
    }

    var restore =
        List.of("--restore", folder + "/shell/saved", "--erasures", folder + "/shell/erasures");
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("restored"), 3, 3)
                .withJavaOptions(Administrator.SMALL_NODE)
                .withNodeArguments(_ -> restore)
                .start()
                .awaitServing();
        var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
      Waits.confirm(cluster, "keys", folder);
      assertHistoryIs(kept, client.http());
      assertThat(get(client.http(), "operators").findValuesAsText("name")).containsExactly("vans");
      for (String id : get(client.http(), "erasures").findValuesAsText("id")) {
        shell.use(cluster).lines("waypost erasures show --wait " + id);
      }
      assertANamesakeInheritsNothing(shell);
      assertFilesAreClean(cluster);
    }
  }

  /// Each erasure cuts logs and replaces files that the shuttles are using.
  @Test
  void aBusyFleetLosesNothingToErasuresOfAnother() throws Exception {
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3)
                .withJavaOptions(Administrator.SMALL_NODE)
                .withNodeArguments(_ -> List.of("--initial-shards", "4"))
                .start()
                .awaitHealthy();
        var shuttles = new Shuttles(cluster.clientOptions(), 50)) {
      HttpApi http = shuttles.client().http();
      fill(http, "vans");
      List<String> kept =
          history(http).stream()
              .filter(item -> !GONE.contains(item.path("device").asText()))
              .map(JsonNode::toString)
              .toList();
      for (String van : GONE) {
        http.post("/v1/erasures?operator=vans", "{\"device\": \"%s\"}".formatted(van));
        shuttles.awaitProgress();
      }
      cluster.node(2).kill();
      shuttles.awaitProgress();
      cluster.start(2);
      awaitAllDone(http);
      assertHistoryIs(kept, http);
      shuttles.assertNothingLostOrRepeated();
    }
  }

  private static void awaitAllDone(HttpApi http) {
    await()
        .atMost(PATIENCE)
        .until(() -> !get(http, "erasures").findValuesAsText("state").contains("erasing"));
  }

  static void fill(HttpApi http, String operator) throws IOException {
    http.post("/v1/operators", "{\"name\": \"%s\", \"strict\": true}".formatted(operator));
    post(http, "/v1/zones?operator=" + operator, "id,lat,lon,radius_m\ndepot,52,21,200\n");
    send(http, operator, FLEET, 1, POSITIONS);
  }

  private static void send(HttpApi http, String operator, List<String> vans, int first, int last) {
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int seq = first; seq <= last; seq++) {
      for (String van : vans) {
        rows.append(
            "%s,%d,%s,%s,21\n".formatted(van, seq, timeOf(seq), seq % 10 >= 5 ? "52" : "52.01"));
      }
    }
    post(http, "/v1/positions?operator=" + operator, rows.toString());
  }

  /// Owners write saves only after thousands of positions, and each has all of its shard's devices.
  /// Returns a folder with copies of them.
  private Path haveEveryShardSaved(LocalCluster cluster, HttpApi http) throws IOException {
    fill(http, "busy");
    List<String> vans = IntStream.range(0, 2_000).mapToObj(n -> "truck-" + n).toList();
    var sent = new AtomicInteger();
    Path copies = folder.resolve("saves");
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () -> {
              send(http, "busy", vans, sent.get() + 1, sent.addAndGet(10));
              return copySaves(cluster, copies) >= get(http, "cluster").required("shards").size();
            });
    return copies;
  }

  /// Returns how many shards have one now.
  private static int copySaves(LocalCluster cluster, Path copies) throws IOException {
    Set<Path> saved = new HashSet<>();
    for (LocalNode node : cluster.nodes()) {
      for (Path replica : DurableFiles.list(node.dataFolder().resolve("state/raft/groups"))) {
        try {
          byte[] save = Files.readAllBytes(replica.resolve("save"));
          Path copy = Files.createDirectories(copies.resolve(replica.getFileName()));
          Files.write(copy.resolve("save"), save);
          saved.add(replica.getFileName());
        } catch (NoSuchFileException _) {
          // Only owners have one, and only between checkpoints.
        }
      }
    }
    return saved.size();
  }

  private static void assertBadOrdersAreRefused(HttpApi http) {
    for (String body :
        List.of(
            "{}",
            "{'device': ''}",
            "{'device': 'van-30', 'form': '2026-03-02'}",
            "{'device': 'van-30', 'from': ''}",
            "{'device': 'van-30', 'from': '2999-01-01'}",
            "{'device': 'van-30', 'from': '2026-03-02', 'to': '2026-03-01'}")) {
      assertThatThrownBy(
              () -> http.post("/v1/erasures?operator=vans", body.replace('\'', '"')), body)
          .isInstanceOfSatisfying(
              WaypostException.class, e -> assertThat(e.status()).isEqualTo(400));
    }
    assertThatThrownBy(() -> http.delete("/v1/operators/nobody"))
        .hasMessageContaining("no operator");
  }

  private static void assertLeaverIsGone(HttpApi http) throws IOException {
    assertThat(get(http, "operators").findValuesAsText("name")).containsExactly("busy", "vans");
    for (String list : List.of("alerts", "visits", "devices", "keys")) {
      assertThat(all(http, list + "?operator=leaver", list)).isEmpty();
    }
    assertThat(http.get("/v1/zones?operator=leaver")).doesNotContain("depot");
  }

  private static void assertANamesakeInheritsNothing(Shell shell) throws Exception {
    String asNamesake =
        "WAYPOST_KEY=" + shell.lines("waypost operators create leaver").getFirst() + "; ";
    String get =
        asNamesake + "curl -s -H \"Authorization: Bearer $WAYPOST_KEY\" \"${WAYPOST_URL%%,*}\"/v1/";
    assertThat(shell.lines(get + "zones?history=true")).isEmpty();
    for (String path : List.of("zones/depot/revisions", "zones/depot?revision=1", "zones/depot")) {
      assertThat(shell.lines(get + path)).singleElement().asString().contains("has no zone");
    }
    assertThat(shell.lines(get + "erasures")).containsExactly("{\"erasures\":[]}");
    assertThat(shell.lines(get + "operators/leaver"))
        .containsExactly("{\"name\":\"leaver\",\"strict\":false}");

    shell.lines(
        asNamesake
            + "printf 'id,lat,lon,radius_m\\ndepot,1,1,50\\n' > own.csv; waypost zones import own.csv");
    assertThat(shell.lines(get + "zones?history=true"))
        .singleElement()
        .asString()
        .contains("\"radius_m\":50");
  }

  private static void assertDevicesGoOn(HttpApi http) throws IOException {
    String cursor = get(http, "alerts?operator=vans&cursor=now").required("cursor").asText();
    send(http, "vans", List.of(SHARED), POSITIONS + 1, 60);
    post(
        http,
        "/v1/positions?operator=vans",
        "device,seq,time,lat,lon,floor\n%s,58,%s,52,21,58\n"
            .formatted(GONE.getFirst(), Instant.now()));
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(all(http, "alerts?operator=vans&cursor=" + cursor, "alerts"))
                    .map(alert -> alert.path("device").asText() + " " + alert.path("type").asText())
                    .containsExactlyInAnyOrder(SHARED + " exit", GONE.getFirst() + " enter"));
  }

  /// It kills the nodes.
  private void assertFilesAreClean(LocalCluster cluster) throws Exception {
    for (LocalNode node : cluster.nodes()) {
      node.kill();
    }
    for (LocalNode node : cluster.nodes()) {
      NodeFiles vans = filesOf(node, "vans");
      assertThat(vans.positions).isNotEmpty().noneMatch(ErasureIT::isErased);
      assertThat(vans.alerts).isNotEmpty().noneMatch(ErasureIT::isErased);
      assertThat(vans.devices).isNotEmpty().doesNotContainAnyElementsOf(GONE);
      NodeFiles leaver = filesOf(node, "leaver");
      assertThat(List.of(leaver.positions, leaver.alerts, leaver.devices))
          .allMatch(Collection::isEmpty);
      Path malformed = node.dataFolder().resolve("state/malformed");
      assertThat(
              Files.exists(malformed)
                  ? Files.readString(malformed, StandardCharsets.ISO_8859_1)
                  : "")
          .doesNotContain("north");
    }
  }

  private NodeFiles filesOf(LocalNode node, String operator) throws IOException {
    return new NodeFiles(node.dataFolder(), operator, FLEET, folder);
  }

  /// As a crash does that comes while a replica's copy for the other half is being made.
  private static List<Path> leaveUnfinishedSplits(LocalNode node) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Path replica : DurableFiles.list(node.dataFolder().resolve("state/raft/groups"))) {
      if (Files.exists(replica.resolve("history")) && Files.exists(replica.resolve("checkpoint"))) {
        Path split = Files.createDirectories(replica.resolve("split"));
        copies.add(Files.copy(replica.resolve("checkpoint"), split.resolve("old-state")));
      }
    }
    return copies;
  }

  /// With slow disks, one is on its way to some replica nearly all the time.
  private static void assertIsNotAwaitedAgainForALaterCheckpoint(
      LocalNode node, HttpApi http, String id) throws IOException {
    List<Path> incoming = new ArrayList<>();
    for (Path replica : DurableFiles.list(node.dataFolder().resolve("state/raft/groups"))) {
      Path file = replica.resolve("checkpoint.incoming");
      if (Files.exists(replica.resolve("history")) && file.toFile().createNewFile()) {
        incoming.add(file);
      }
    }
    assertThat(get(http, "erasures/" + id).findValuesAsText("reason"))
        .containsOnly("it does not answer");
    assertThat(incoming).isNotEmpty();
    for (Path file : incoming) {
      Files.deleteIfExists(file);
    }
  }

  /// So that the node sets that replica aside when it is back.
  private static void damageACheckpoint(LocalNode node) throws IOException {
    Path replica = DurableFiles.list(node.dataFolder().resolve("state/raft/groups")).getLast();
    Files.writeString(replica.resolve("checkpoint"), "rot", StandardOpenOption.APPEND);
  }

  static void assertHistoryIs(List<String> expected, HttpApi http) throws IOException {
    assertThat(history(http)).map(JsonNode::toString).containsExactlyInAnyOrderElementsOf(expected);
  }

  static List<JsonNode> history(HttpApi http) throws IOException {
    return Stream.of(
            all(http, "positions?operator=vans&format=json&limit=5000", "positions"),
            all(http, "alerts?operator=vans", "alerts"),
            all(http, "visits?operator=vans", "visits"))
        .flatMap(List::stream)
        .toList();
  }

  private static List<JsonNode> removalsOf(List<JsonNode> visits) {
    return visits.stream()
        .filter(visit -> isErased(visit) && visit.has("exited_at"))
        .<JsonNode>map(
            visit ->
                visit
                    .<ObjectNode>deepCopy()
                    .retain("operator", "device", "episode")
                    .put("version", 2)
                    .put("removed", true))
        .toList();
  }

  static boolean isErased(JsonNode item) {
    String device = item.required("device").asText();
    String time = item.path(item.has("time") ? "time" : "entered_at").asText();
    long seq = Duration.between(START, Instant.parse(time)).toSeconds() / 10;
    return item.has("episode") ? isErased(device, seq, 15, 30) : isErased(device, seq, 17, 26);
  }

  static boolean isErased(Position position) {
    return position.lonE7() == 210_000_000 && isErased(position.device(), position.seq(), 17, 26);
  }

  static boolean isErased(Alert alert) {
    return isErased(alert.device(), alert.seq(), 15, 30);
  }

  static boolean isErased(String device, long seq, int firstShared, int lastShared) {
    return GONE.contains(device)
        || (device.equals(SHARED) && seq >= firstShared && seq <= lastShared);
  }

  static Instant timeOf(int seq) {
    return START.plusSeconds(10L * seq);
  }

  static void post(HttpApi http, String path, String csv) {
    http.send("POST", path, "text/csv", csv.getBytes(UTF_8));
  }

  private static List<JsonNode> all(HttpApi http, String path, String member) throws IOException {
    JsonNode page = get(http, path);
    assertThat(page.has("next") || !page.path("caught_up").asBoolean(true))
        .as("has more pages")
        .isFalse();
    return page.required(member).valueStream().toList();
  }

  static JsonNode get(HttpApi http, String path) throws IOException {
    return JSON.readTree(http.get("/v1/" + path));
  }
}
