package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// A dispatcher makes and ends job zones under a short retention, while nodes are killed amid the
/// compactions. `-Dwaypost.rounds=6` has more of them, tries rarer cases, and waits for a visit to
/// be corrected.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class CompactionIT {
  private static final int ROUNDS = Integer.getInteger("waypost.rounds", 1);
  private static final JsonMapper JSON = new JsonMapper();
  private static final String SHORT_RETENTION =
      "waypost retention --positions 10s --alerts 10s --backlog 1s";
  private static final String NO_RETENTION = "waypost retention --positions none --alerts none";
  private static final double AT_JOB = 52;
  private static final double AT_DEPOT = 52.01;
  private static final double AWAY = 52.02;

  @TempDir Path folder;
  private HttpApi http;
  private String cursor = "now";
  private volatile int jobs;
  private volatile boolean dispatching = true;

  @Test
  void alertsStayRightThroughKillsAJoinAndARestore() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    String stay;
    List<String> zones;
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("first"), 3, 4).start().awaitHealthy();
        var client =
            WaypostClient.connect(cluster.clientOptions().withPatience(Shuttles.PATIENCE))) {
      stay = parkAtARenamedDepot(client);
      shell.use(cluster).lines(SHORT_RETENTION);

      var dispatcher = new FutureTask<>(this::dispatch);
      Thread.startVirtualThread(dispatcher);
      for (int round = 0; round < ROUNDS && !dispatcher.isDone(); round++) {
        killAmidACompaction(cluster, round % 3, (round + 1) % 3);
      }
      dispatching = false;
      assertThat(dispatcher.get()).isGreaterThan(5);
      shell.lines(NO_RETENTION);
      assertThat(shell.lines("waypost zones export --history"))
          .noneMatch(zone -> zone.contains("Old depot") || zone.contains("\"Job 0\""));
      shell.lines("waypost visits --zone depot --partial");

      cluster.growTo(4).start().awaitSettled();
      await().until(() -> stores(cluster.node(3)).equals(stores(cluster.node(0))));
      assertReplayAgrees(shell);
      if (ROUNDS >= 6) {
        assertThat(shell.run("waypost zones history job-0").err()).contains("no zone");
        assertALatePositionCorrectsAVisit();
      }
      zones = backUpTwice(shell, cluster.node(3));
    }

    try (var cluster = restored();
        var client = WaypostClient.connect(cluster.clientOptions())) {
      assertThat(shell.use(cluster).lines("waypost zones export --history")).isEqualTo(zones);
      use(client);
      assertJobsAndTheStayGoOn(stay);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "waypost.rounds", matches = ".*")
  void aNodeComesBackWithReplicasFromBeforeACompaction() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("first"), 4, 4)
                .withNodeArguments(_ -> List.of("--rebuild-after", "5s"))
                .start()
                .awaitHealthy();
        var client =
            WaypostClient.connect(cluster.clientOptions().withPatience(Shuttles.PATIENCE))) {
      String stay = parkAtARenamedDepot(client);
      LocalNode away = cluster.node(3);
      away.kill();
      shell.use(cluster).lines(SHORT_RETENTION);
      await().until(() -> !stores(cluster.node(0)).contains("zones.journal"));
      shell.lines(NO_RETENTION);

      cluster.start(3).awaitHealthy().awaitSettled();
      await().until(() -> stores(away).equals(stores(cluster.node(0))));
      cluster.node(0).kill();

      assertJobsAndTheStayGoOn(stay);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "waypost.rounds", matches = ".*")
  void aBackupFromAmidACompactionIsRestoredAndFinishesIt() throws Exception {
    Shell shell = new Shell(folder.resolve("shell"));
    String stay;
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("first"), 3, 3).start().awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions())) {
      stay = parkAtARenamedDepot(client);
      shell.use(cluster).lines("waypost backup saved; " + SHORT_RETENTION);
      await().until(() -> moves(cluster.node(2)) > 0);
      cluster.node(2).kill();
      shell.lines("waypost backup saved");
      assertThat(stores(cluster.node(0))).hasSize(2);
    }
    try (var cluster = restored();
        var client = WaypostClient.connect(cluster.clientOptions())) {
      await().until(() -> !stores(cluster.node(0)).contains("zones.journal"));
      use(client);
      assertJobsAndTheStayGoOn(stay);
    }
  }

  private LocalCluster restored() throws IOException, InterruptedException {
    List<String> restore = List.of("--restore", folder.resolve("shell/saved").toString());
    return LocalCluster.onFreePorts(folder.resolve("second"), 1, 1)
        .withNodeArguments(_ -> restore)
        .start()
        .awaitServing();
  }

  /// Returns the episode of the stay.
  private String parkAtARenamedDepot(WaypostClient client) throws IOException {
    use(client);
    http.post("/v1/operators", "{\"name\": \"default\", \"strict\": true}");
    doAJob();
    putZone("depot", AT_DEPOT, "\"name\": \"Old depot\"");
    send("parked", 1, AT_DEPOT);
    putZone("depot", AT_DEPOT, "\"name\": \"Depot\"");
    return newAlerts().getFirst().required("episode").asText();
  }

  private void assertJobsAndTheStayGoOn(String stay) throws IOException {
    for (int left = 20; left > 0; left--) {
      doAJob();
    }
    send("parked", 2, AWAY);
    assertThat(newAlerts()).singleElement().asString().contains("\"exit\"", stay, "\"Depot\"");
  }

  /// One node dies as it copies ahead, and another once a shard has moved there. That can be before
  /// the first has finished starting.
  private static void killAmidACompaction(LocalCluster cluster, int first, int second)
      throws Exception {
    LocalNode copier = cluster.node(first);
    LocalNode mover = cluster.node(second);
    long moves = moves(mover);
    await().until(() -> stores(copier).size() > 1);
    copier.kill();
    var restart = new FutureTask<>(() -> cluster.start(first));
    Thread.startVirtualThread(restart);
    await().until(() -> moves(mover) > moves);
    mover.kill();
    assertThat(stores(mover)).hasSize(2);
    restart.get();
    cluster.start(second).awaitHealthy();
    for (LocalNode node : cluster.nodes()) {
      await().until(() -> stores(node).size() == 1);
      assertThat(node.logFile()).content().doesNotContain("aside", "failed to judge");
    }
  }

  private static List<String> stores(LocalNode node) throws IOException {
    try (Stream<Path> files = Files.list(node.dataFolder().resolve("state/catalog"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("zones.journal|generation.*"))
          .toList();
    }
  }

  private static long moves(LocalNode node) throws IOException {
    return Files.readString(node.logFile())
        .lines()
        .filter(line -> line.contains("to move to the compacted"))
        .count();
  }

  private void assertReplayAgrees(Shell shell) throws Exception {
    String own = " | grep -e '\"truck-%d\"' -e visitor | sort".formatted(jobs);
    doAJob();
    send("visitor", 1, AT_DEPOT);
    shell.lines("waypost zones export --history > zones.geojson; waypost positions > saved.csv");
    assertThat(
            shell.lines(
                "waypost replay --zones zones.geojson --positions saved.csv --strict" + own))
        .hasSize(3)
        .isEqualTo(shell.lines("waypost alerts" + own));
  }

  /// A review leaves out the first minute of what retention has kept.
  private void assertALatePositionCorrectsAVisit() throws Exception {
    Thread.sleep(Duration.ofSeconds(75));
    Instant start = Instant.now().minusSeconds(15);
    for (int seq : List.of(1, 2, 3, 5, 6, 7, 8, 9, 4)) {
      http.post(
          "/v1/positions",
          "{\"device\": \"late\", \"seq\": %d, \"time\": \"%s\", \"lat\": %s, \"lon\": 21, \"floor\": %1$d}"
              .formatted(seq, start.plusSeconds(seq), seq >= 4 && seq <= 6 ? AT_DEPOT : AWAY));
    }
    await()
        .untilAsserted(
            () ->
                assertThat(JSON.readTree(http.get("/v1/visits?device=late")).findValues("dwell_s"))
                    .map(JsonNode::asInt)
                    .containsExactly(3));
  }

  /// Returns the zones' history.
  private List<String> backUpTwice(Shell shell, LocalNode second) throws Exception {
    Path saved = folder.resolve("shell/saved");
    shell.lines("waypost backup saved");
    putZone("last", 60, "\"name\": \"Last\"");
    try (var rest =
        http.stream(
            "/v1/backup/catalog?after=" + Backup.read(new FolderStore(saved)).catalogEnd())) {
      assertThat(new String(rest.readAllBytes(), UTF_8)).contains("Last").doesNotContain("Depot");
    }
    shell.lines("waypost backup saved --url " + second.url());
    return shell.lines("waypost zones export --history");
  }

  private int dispatch() throws IOException {
    while (dispatching) {
      doAJob();
    }
    return jobs;
  }

  /// Every other job's zone is left to expire.
  private void doAJob() throws IOException {
    int job = jobs;
    String truck = "truck-" + job;
    putZone(
        "job-" + job,
        AT_JOB,
        "\"name\": \"Job %d\", \"only_devices\": [\"%s\"], \"effective_until\": \"%s\""
            .formatted(job, truck, Instant.now().plusSeconds(40)));
    send(truck, 1, AT_JOB);
    send(truck, 2, AWAY);
    assertThat(newAlerts())
        .allMatch(alert -> alert.toString().contains("\"Job " + job + "\""))
        .map(alert -> alert.required("type").asText())
        .containsExactly("enter", "exit");
    if (job % 2 == 0) {
      http.delete("/v1/zones/job-" + job);
    }
    jobs = job + 1;
  }

  private void use(WaypostClient client) throws IOException {
    http = client.http();
    cursor = "now";
    newAlerts();
  }

  private List<JsonNode> newAlerts() throws IOException {
    JsonNode page = JSON.readTree(http.get("/v1/alerts?include=zone&cursor=" + cursor));
    cursor = page.required("cursor").asText();
    return page.required("alerts").valueStream().toList();
  }

  private void putZone(String id, double lat, String properties) {
    String zone =
        """
        {"type": "Feature", "properties": {"radius_m": 100, %s}, "geometry": {"type": "Point", "coordinates": [21, %s]}}"""
            .formatted(properties, lat);
    http.send("PUT", "/v1/zones/" + id, "application/json", zone.getBytes(UTF_8));
  }

  private void send(String device, int seq, double lat) {
    http.post(
        "/v1/positions",
        "{\"device\": \"%s\", \"seq\": %d, \"time\": \"%s\", \"lat\": %s, \"lon\": 21}"
            .formatted(device, seq, Instant.now(), lat));
  }

  private static ConditionFactory await() {
    return Awaitility.await().atMost(Shuttles.PATIENCE).pollInterval(Duration.ofMillis(20));
  }
}
