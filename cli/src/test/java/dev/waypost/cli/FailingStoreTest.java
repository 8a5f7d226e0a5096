package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.waypost.client.HttpApi;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.store.DamagedSegmentException;
import dev.waypost.store.SegmentId;
import dev.waypost.testing.S3Server;
import dev.waypost.testing.StoreProxy;
import dev.waypost.testing.StoreProxy.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/// A real store behind a proxy that fails. The time-out is shorter than the SDK's own.
@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
@Timeout(value = 29, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailingStoreTest {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static S3Server server;

  private final String url = "s3://" + S3Server.BUCKET + "/" + UUID.randomUUID();
  private final BucketStore store = new BucketStore(url);
  private final BucketStore impatient = new BucketStore(url, PATIENCE, PATIENCE);
  private StoreProxy proxy;

  @BeforeAll
  static void startServer(@TempDir Path data) throws IOException {
    server = new S3Server(data, FreePorts.find(8));
    new BucketStore("s3://" + S3Server.BUCKET).write("warm", out -> out.write(1));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy = server.behindProxy();
  }

  @AfterEach
  void stopProxy() throws IOException {
    proxy.close();
  }

  @Test
  void anUploadThatTheStoreStopsReadingEnds() {
    proxy.setFaults(_ -> Fault.STOPS_READING);

    assertThatThrownBy(() -> impatient.write("file", out -> out.write(new byte[15 << 20])))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("stood still");
  }

  @Test
  void aLargeUploadThatIsRefusedKeepsTheReason() {
    proxy.setFaults(_ -> Fault.DENIES);

    assertThatThrownBy(() -> store.write("file", out -> out.write(new byte[2 << 20])))
        .hasMessageContaining("Access Denied");
  }

  @Test
  void soDoesOneThatIsRefusedBeforeItsBodyIsRead() {
    proxy.setFaults(_ -> Fault.DENIES_EARLY);

    assertThatThrownBy(() -> store.write("file", out -> out.write(new byte[15 << 20])))
        .hasMessageContaining("Access Denied");
  }

  @Test
  void aReadWhoseAnswerStopsHalfWayEnds() throws IOException {
    store.write("file", out -> out.write(new byte[100_000]));
    proxy.setFaults(_ -> Fault.STOPS_ANSWERING);

    assertThatThrownBy(() -> impatient.read("file", 0, 100_000)).isInstanceOf(IOException.class);
  }

  @Test
  void aReplacementWhoseAnswersAreLostIsKnownToBeOurs() throws IOException {
    proxy.setFaults(head -> head.startsWith("PUT") ? Fault.LOSES_ANSWER : Fault.NONE);
    assertThat(store.replace("list", null, new byte[1])).isTrue();

    proxy.failOnce(Fault.LOSES_ANSWER);
    assertThat(store.replace("other", null, new byte[1])).isTrue();
    assertThat(store.replace("other", null, new byte[2])).isFalse();
  }

  @Test
  @Timeout(180)
  void aBackupOutlastsSecondsOfErrorsFromTheArchive(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      archiveAPosition(nodes);
      await().until(() -> !objectsOf(nodes).isEmpty());
      Instant healed = Instant.now().plusSeconds(12);
      proxy.setFaults(_ -> Instant.now().isBefore(healed) ? Fault.LOSES_ANSWER : Fault.NONE);

      InProcessNodes.Outcome outcome = nodes.run("backup", folder.resolve("saved").toString());

      assertThat(outcome.exitCode()).as(outcome.err()).isZero();
    }
  }

  @Test
  @Timeout(180)
  void aRecomputationOutlastsAnOutageOfTheArchive(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      archiveAPosition(nodes);
      proxy.setFaults(_ -> Fault.IS_DOWN);

      String period = "{'from': '2025-06-15T00:00:00Z', 'to': '2025-06-16T00:00:00Z'}";
      String job =
          "recomputations/" + nodes.call("POST", "recomputations", period).get("id").asText();
      await().until(() -> nodes.get(job).has("waiting_for"));
      await()
          .during(Duration.ofSeconds(12))
          .until(() -> nodes.get(job).get("state").asText().equals("running"));

      proxy.setFaults(_ -> Fault.NONE);
      await().until(() -> nodes.get(job).get("state").asText().equals("done"));
      assertThat(nodes.get(job).get("positions").asInt()).isEqualTo(1);
    }
  }

  @Test
  @Timeout(180)
  void aQuietSinksSavedPlaceMovesPastWhatIsArchived(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.call("POST", "sinks", nodes.unusedWebhook(", 'types': ['linger']"));
      nodes.putZone("yard", "'tags': []");
      nodes.park("van");
      await().until(() -> !nodes.get("alerts").get("alerts").isEmpty());
      nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
      Shard shard = nodes.ownerOf("van");
      Callable<Long> archivedThrough =
          () ->
              shard.history().segments().stream()
                  .filter(id -> id.isArchived() && id.kind() == SegmentId.Kind.ALERTS)
                  .mapToLong(SegmentId::lastStamp)
                  .reduce(0, Math::max);
      long stamp = await().until(archivedThrough, through -> through > 0);

      await()
          .until(
              () -> shard.notes().get("sinks-mark"),
              mark -> mark != null && Long.parseLong(new String(mark, UTF_8)) >= stamp);
    }
  }

  @Test
  @Timeout(180)
  void theRestIsBackedUpThoughAnArchivedObjectIsLost(@TempDir Path folder) throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      archiveAPosition(nodes);
      for (int count = 2; count <= 3; count++) {
        nodes.call(
            "POST",
            "positions",
            "{'device': 'van', 'time': %d, 'lat': 52, 'lon': 21}"
                .formatted(1750000000 + count * 86_400));
        int wanted = count;
        await().until(() -> objectsOf(nodes).size() == wanted);
      }
      List<SegmentId> objects = objectsOf(nodes);
      var archive = new BucketStore(objects.getFirst().object().place());
      archive.delete(objects.get(0).objectName());
      byte[] bytes = archive.read(objects.get(1).objectName(), 0, 1 << 20);
      bytes[9] ^= 1;
      archive.write(objects.get(1).objectName(), out -> out.write(bytes));

      assertThat(nodes.run("backup", saved.toString()).exitCode()).isOne();
    }

    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      String period = "positions?format=json&from=2025-06-17T00:00:00Z";
      assertThatThrownBy(() -> nodes.get(period)).hasFieldOrPropertyWithValue("status", 410);
      assertThat(nodes.get(period + "&partial=true").findValuesAsText("time"))
          .singleElement()
          .asString()
          .startsWith("2025-06-18");
    }
  }

  @Test
  @Timeout(180)
  void anErasureEndsOnceTheLostObjectsAreGivenUp(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.putZone("dock", "'tags': []");
      drive(nodes, 1_750_000_000, 0, 800);
      nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
      Supplier<List<SegmentId>> objects =
          () ->
              nodes.first().shards().local().stream()
                  .flatMap(shard -> shard.history().segments().stream())
                  .filter(SegmentId::isArchived)
                  .toList();
      await().until(() -> objects.get().stream().map(SegmentId::kind).distinct().count() == 2);
      List<String> lost = objects.get().stream().map(SegmentId::objectName).toList();
      var archive = new BucketStore(objects.get().getFirst().object().place());
      for (String name : lost) {
        archive.delete(name);
        archive.write(name + ".lost", _ -> {});
      }

      assertThat(nodes.run("erasures", "add", "van", "--operator", "acme", "--wait").exitCode())
          .isZero();

      assertThatThrownBy(() -> nodes.get("positions?format=json&from=2025-06-01T00:00:00Z"))
          .hasFieldOrPropertyWithValue("status", 410);
      assertThat(nodes.run("backup", folder.resolve("saved").toString()).exitCode()).isZero();
    }
  }

  @Test
  @Timeout(180)
  void aLostObjectThatASinkAwaitsStopsNoRetention(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.call("POST", "sinks", nodes.unusedWebhook(""));
      nodes.putZone("yard", "'tags': []");
      nodes.park("van");
      nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
      SegmentId lost =
          await()
              .until(
                  () ->
                      objectsOf(nodes).stream()
                          .filter(id -> id.kind() == SegmentId.Kind.ALERTS)
                          .findFirst(),
                  Optional::isPresent)
              .orElseThrow();
      new BucketStore(lost.object().place()).delete(lost.objectName());
      assertThatThrownBy(() -> nodes.first().shards().archiveReads().verify(lost))
          .isInstanceOf(DamagedSegmentException.class);

      nodes.call("PATCH", "retention", "{'positions_s': 1, 'alerts_s': 1}");

      await()
          .until(
              () -> nodes.ownerOf("van").history().segments(),
              left -> !left.isEmpty() && left.stream().noneMatch(id -> id.spooled().isEmpty()));
    }
  }

  @Test
  @Timeout(180)
  void aVanThatRepeatsArchivedPositionsHasItsLiveAlertsInAnOutage(@TempDir Path folder)
      throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.putZone("dock", "'tags': []");
      long start = System.currentTimeMillis() / 1000 - 600;
      drive(nodes, start, 0, 600);
      nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
      await().until(() -> nodes.gauge("waypost.archive.size") > 0);
      nodes.call("PUT", "retention", "{'archive': '%s'}".formatted(url));
      int now = (int) (System.currentTimeMillis() / 1000 - start) + 1;
      drive(nodes, start, 600, now);
      proxy.setFaults(_ -> Fault.IS_DOWN);

      drive(nodes, start, 100, 106);
      drive(nodes, start, now, 800);

      await().until(() -> nodes.get("alerts").get("alerts").size() == 1);
    }
  }

  /// It has no `seq`, and is at the middle of the zones after 800 s.
  private static void drive(InProcessNodes nodes, long start, int fromS, int toS)
      throws IOException {
    nodes.call(
        "POST",
        "positions",
        IntStream.range(fromS, toS)
            .mapToObj(
                s ->
                    "{'device': 'van', 'time': %d, 'lat': %s, 'lon': 21}"
                        .formatted(start + s, 51.92 + s * 1e-4))
            .toList()
            .toString());
  }

  @Test
  @Timeout(180)
  void rowsThatAQuotaKeepsFromBeingSavedAgainHoldUpNoSweep(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      archiveAPosition(nodes);
      HttpApi http = nodes.client().http();
      http.post(
          "/v1/positions?operator=small",
          "{\"device\": \"a\", \"seq\": 1, \"lat\": 52, \"lon\": 21}");
      http.send(
          "PATCH",
          "/v1/operators/small/limits",
          "application/json",
          "{\"devices\": 1}".getBytes(UTF_8));
      var rows = new PositionWriter();
      rows.add(Position.of("small", "b", 1, 1_750_000_000_000L, 52, 21));
      rows.markLogged(System.currentTimeMillis(), 0, ClusterEvent.NONE);
      Path dropped = Files.createDirectories(nodes.first().raft().directory().resolve("dropped"));
      DroppedRows.write(dropped.resolve("1.rows"), new DroppedRows.Lot(0, rows.toByteArray()));

      String erasure =
          "erasures/" + nodes.call("POST", "erasures", "{'device': 'van'}").get("id").asText();

      await().until(() -> nodes.get(erasure).get("state").asText().equals("done"));
      assertThat(dropped).isNotEmptyDirectory();
    }
  }

  @Test
  @Timeout(180)
  void aReaderIsToldOfLostAlertsAndCanGoOnWithoutThem(@TempDir Path folder) throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      nodes.putZone("dock", "'tags': []");
      nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
      for (int seq = 1; seq <= 3; seq++) {
        nodes.call(
            "POST",
            "positions",
            "{'device': 'van', 'seq': %d, 'time': %d, 'lat': %s, 'lon': 21}"
                .formatted(seq, 1750000000 + 600 * seq, seq == 2 ? "52.05" : "52.000" + seq));
        int wanted = 2 * seq;
        await().until(() -> objectsOf(nodes).size() == wanted);
      }
      SegmentId exit = objectsOf(nodes).get(4);
      new BucketStore(exit.object().place()).delete(exit.objectName());
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isOne();
    }

    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      Throwable gone = catchThrowable(() -> nodes.get("alerts"));
      assertThat(gone).hasFieldOrPropertyWithValue("status", 410);
      String cursor = String.valueOf(gone.getMessage()).replaceAll(".* ", "");
      assertThat(nodes.get("alerts?cursor=" + cursor).findValuesAsText("seq"))
          .containsExactly("1", "3");
    }
  }

  private static List<SegmentId> objectsOf(InProcessNodes nodes) {
    return nodes.ownerOf("van").history().segments().stream()
        .filter(SegmentId::isArchived)
        .toList();
  }

  private void archiveAPosition(InProcessNodes nodes) throws IOException {
    nodes.call("POST", "positions", "{'device': 'van', 'time': 1750000000, 'lat': 52, 'lon': 21}");
    nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
    await().until(() -> nodes.gauge("waypost.archive.size") > 0);
  }

  @Test
  void aStoreThatMatchesOnlyBareTagsTakesASecondList() throws IOException {
    proxy.setFaults(head -> head.contains("If-Match: \"") ? Fault.FAILS_CONDITION : Fault.NONE);
    assertThat(store.replace("list", null, new byte[1])).isTrue();
    ObjectStore.Stat first = store.stat("list").orElseThrow();

    assertThat(store.replace("list", first, new byte[2])).isTrue();
    assertThat(store.replace("list", first, new byte[3])).isFalse();
  }
}
