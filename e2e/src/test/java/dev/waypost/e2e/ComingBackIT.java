package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.PositionSender;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.Alert;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// The failures in which Raft alone loses data or stalls, on three real processes under load.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ComingBackIT {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int VANS = 30;

  /// Several elections' time, in which a group that could elect an owner would have.
  private static final Duration LONG_ENOUGH_TO_ELECT = Duration.ofSeconds(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private LocalCluster cluster;
  private Shuttles shuttles;

  @BeforeEach
  void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3);
    cluster.withNodeArguments(_ -> List.of("--initial-shards", "6")).start().awaitHealthy();
    shuttles = new Shuttles(cluster.clientOptions(), 60);
    shuttles.awaitProgress();
  }

  @AfterEach
  void stop() {
    cluster.close();
    if (shuttles != null) {
      shuttles.close();
    }
  }

  /// One cluster goes through all, since starting it is most of the cost.
  @Test
  void aWipedDiskAnOldCopyACrashOfAllAndAFreezeLoseAndRepeatNothing() throws Exception {
    forgetWhatOnlyAAndCKnow(() -> DurableFiles.deleteTree(cluster.node(C).dataFolder()));

    Path copy = folder.resolve("copy");
    cluster.node(C).kill();
    copy(cluster.node(C).dataFolder(), copy);
    cluster.start(C).awaitHealthy();
    forgetWhatOnlyAAndCKnow(
        () -> {
          DurableFiles.deleteTree(cluster.node(C).dataFolder());
          copy(copy, cluster.node(C).dataFolder());
        });
    assertThat(cluster.node(C).dataFolder().resolve("set-aside/state-1")).isDirectory();

    cluster.close();
    cluster.start(A, C);
    Waits.confirm(cluster, "disks", folder);
    shuttles.awaitProgress();
    cluster.start(B).awaitHealthy();

    freezeAnOwnerWithLingersDue();
    shuttles.assertNothingLostOrRepeated();
  }

  /// The seal moves with the folder here, as it does when a whole disk is rolled back.
  @Test
  void peersNoticeAFolderThatWentBackWithItsSealIntact() throws Exception {
    Path data = cluster.node(C).dataFolder();
    Path old = folder.resolve("old");
    cluster.node(C).kill();
    DurableFiles.move(data, old);
    copy(old, data);
    try (var current = DataFolder.lock(data)) {
      Foothold.vouchFor(current);
    }
    cluster.start(C).awaitHealthy();
    forgetWhatOnlyAAndCKnow(
        () -> {
          DurableFiles.deleteTree(data);
          DurableFiles.move(old, data);
          // It is up, and has found nobody to ask, before the one that remembers.
          cluster.start(C);
        });
    assertThat(cluster.node(C).logFile()).content().contains("remembers a later generation");
    shuttles.assertNothingLostOrRepeated();
  }

  /// As Kubernetes does it, which also sets the group and mode of each file.
  @Test
  void aRollingRestartThatWaitsOnlyForReadinessLosesNothing() throws Exception {
    for (int node : new int[] {A, B, C}) {
      Path data = cluster.node(node).dataFolder();
      cluster.node(node).stop();
      shuttles.awaitProgress();
      assertThat(new ProcessBuilder("chmod", "-R", "g+rw", data.toString()).start().waitFor())
          .isZero();
      cluster.start(node);
      await().atMost(Duration.ofMinutes(1)).until(() -> statusOf(node, "/readyz") == 200);
      assertThat(data.resolve("set-aside")).doesNotExist();
    }
    cluster.awaitSettled();
    shuttles.assertNothingLostOrRepeated();

    cluster.close();
    DurableFiles.deleteTree(cluster.node(C).dataFolder());
    cluster.start(C);
    assertThat(statusOf(C, "/healthz")).as("while it waits for the others").isEqualTo(200);
    assertThat(statusOf(C, "/readyz")).isEqualTo(503);
  }

  private int statusOf(int node, String path) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request = HttpRequest.newBuilder(URI.create(cluster.node(node).url() + path)).build();
      return http.send(request, BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void positionsStuckInAFrozenNodeAreWaitedFor() throws Exception {
    freezeWithPositionsOf(VANS, Duration.ofSeconds(10));

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(shuttles.readLog("vans")).hasSize(2 * VANS));
  }

  /// Half of the vans' missing positions lie in the frozen node, and the others' are lost for good.
  /// The other nodes see the same of both, and cannot wait for ever.
  @Test
  void afterALongerFreezeTheyComeLateAndCorrectTheVisits() throws Exception {
    freezeWithPositionsOf(VANS / 2, Duration.ofSeconds(28));

    await()
        .atMost(Shuttles.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(get("/v1/visits?operator=vans").path("visits"))
                    .allSatisfy(visit -> assertThat(visit.path("dwell_s").asInt()).isEqualTo(5))
                    .map(visit -> visit.path("device").asText())
                    .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, VANS / 2).mapToObj(van -> "v" + van).toList()));
    assertThat(shuttles.readLog("vans")).hasSize(VANS).allMatch(alert -> alert.has(Alert.LATE));
  }

  /// Each van passes a yard with its second position, which some send to a node that is frozen.
  private void freezeWithPositionsOf(int stuckVans, Duration length) throws Exception {
    String key = cluster.adminKey();
    shuttles.putZone(
        "vans",
        "yard",
        """
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [21, 52]},
         "properties": {"radius_m": 200}}""");
    IntFunction<String> rows =
        seq ->
            IntStream.range(0, seq == 2 ? stuckVans : VANS)
                .mapToObj(
                    van ->
                        "{\"device\":\"v%d\",\"seq\":%d,\"time\":%d,\"lat\":%s,\"lon\":21}\n"
                            .formatted(
                                van, seq, 1_700_000_000 + 5 * seq, seq == 2 ? "52" : "52.01"))
                .collect(Collectors.joining());
    Function<String, HttpRequest> post =
        body ->
            HttpRequest.newBuilder(
                    URI.create(cluster.node(A).url() + "/v1/positions?operator=vans"))
                .header("Authorization", "Bearer " + key)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
    cluster.awaitSettled();
    // Waits stand still for a while after the last change of owner.
    Thread.sleep(LONG_ENOUGH_TO_ELECT);

    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var aroundTheGap = post.apply(rows.apply(1) + rows.apply(3));
      assertThat(http.send(aroundTheGap, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      cluster.node(A).pause();
      var stuck = http.sendAsync(post.apply(rows.apply(2)), BodyHandlers.discarding());
      Thread.sleep(length);
      cluster.node(A).resume();
      assertThat(stuck.join().statusCode()).isEqualTo(200);
    }
  }

  private JsonNode get(String path) throws IOException {
    try (var body = shuttles.client().http().stream(path)) {
      return new JsonMapper().readTree(body);
    }
  }

  private interface Damage {
    void apply() throws Exception;
  }

  /// B misses some writes. Then A is down, and C comes back without them.
  private void forgetWhatOnlyAAndCKnow(Damage toC) throws Exception {
    String knowing = nodeAt(A).path("id").asText();
    cluster.node(B).kill();
    shuttles.awaitProgress();
    cluster.close();
    toC.apply();
    cluster.start(B, C);
    int saved = shuttles.roundsSaved();

    Thread.sleep(LONG_ENOUGH_TO_ELECT);
    assertThat(shuttles.roundsSaved()).isEqualTo(saved);
    assertThat(cluster.status().path("shards"))
        .allSatisfy(
            shard -> {
              assertThat(shard.path("state").asText()).isEqualTo("no_quorum");
              assertThat(shard.path("waiting_for").toString()).contains(knowing);
            });

    cluster.start(A).awaitHealthy();
    shuttles.awaitProgress();
  }

  private void freezeAnOwnerWithLingersDue() throws Exception {
    List<String> sleepers = IntStream.range(0, 30).mapToObj(i -> "sleeper-" + i).toList();
    shuttles.putZone(
        "sleepers",
        "yard",
        """
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [21, 52]},
         "properties": {"radius_m": 200, "linger_s": 2, "linger_when_silent": true}}""");
    String ownerId = cluster.status().path("shards").get(0).path("owner").asText();
    int owner = A;
    while (!nodeAt(owner).path("id").asText().equals(ownerId)) {
      owner++;
    }
    try (PositionSender sender = shuttles.client().newSender()) {
      long now = System.currentTimeMillis();
      sleepers.forEach(
          name -> {
            var _ = sender.send(Position.of("sleepers", name, 1, now, 52, 21));
          });
      sender.flush();
    }
    cluster.node(owner).pause();
    await().atMost(Shuttles.PATIENCE).until(() -> lingerers().size() >= sleepers.size());
    cluster.node(owner).resume();
    cluster.awaitHealthy();
    shuttles.awaitProgress();
    assertThat(lingerers()).containsExactlyInAnyOrderElementsOf(sleepers);
  }

  private List<String> lingerers() {
    return shuttles.readLog("sleepers").stream()
        .filter(alert -> alert.type() == Alert.Type.LINGER)
        .map(Alert::device)
        .toList();
  }

  private JsonNode nodeAt(int index) throws IOException {
    return cluster.statusOf(cluster.node(index)).orElseThrow();
  }

  private static void copy(Path from, Path to) throws Exception {
    assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor())
        .isZero();
  }
}
