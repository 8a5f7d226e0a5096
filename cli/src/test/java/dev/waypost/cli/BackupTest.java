package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.WaypostException;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.BackupHold;
import dev.waypost.cluster.backup.BackupWriter;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.restore.Holding;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final String AGE = "waypost.backup.age.seconds";

  @TempDir Path folder;

  @Test
  void aBackupIsRefusedAFolderThatAnotherIsWritingTo() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 1)) {
      try (var _ = BackupWriter.beginIn(new FolderStore(saved))) {
        Path fetched = Files.createFile(file(saved, "fetched.state"));
        InProcessNodes.Outcome second = nodes.run("backup", saved.toString());
        assertThat(second.exitCode()).isOne();
        assertThat(second.err()).contains("another backup");
        assertThat(fetched).exists();
      }
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }
  }

  /// A store on which so many writes of one kind of file fail.
  private static ObjectStore failing(FolderStore saved, String suffix, int times) {
    var left = new AtomicInteger(times);
    InvocationHandler full =
        (_, method, arguments) -> {
          if (method.getName().equals("write")
              && arguments[0].toString().endsWith(suffix)
              && left.getAndDecrement() > 0) {
            throw new IOException("the disk is full");
          }
          try {
            return method.invoke(saved, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            BackupTest.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, full);
  }

  @Test
  void itOutlastsSeveralFailuresOfOneShardsCopy() throws Exception {
    ObjectStore store = failing(new FolderStore(folder.resolve("saved")), ".state", 5);
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.park("van");

      assertThat(BackupRun.take(nodes.client().http(), store).backup().shards()).isNotEmpty();
    }
  }

  @Test
  void aRunThatFailsLeavesNothingThatTheNextCannotUse() throws Exception {
    var saved = new FolderStore(folder.resolve("saved"));
    ObjectStore store = failing(saved, ".catalog", Integer.MAX_VALUE);
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.park("van");

      assertThatThrownBy(() -> BackupRun.take(nodes.client().http(), store))
          .hasMessage("the disk is full");
    }

    assertThat(saved.list("backup-files")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupIsReplacedOnlyByOneOfItsOwnCluster(boolean namesItsCluster) throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("real"), 1);
        var others = new InProcessNodes(folder.resolve("other"), 1)) {
      nodes.putZone("dock", "'name': 'Dock'");
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
      if (!namesItsCluster) {
        forgetItsCluster(saved);
      }
      Backup first = read(saved);

      assertThat(others.run("backup", saved.toString()).err()).contains("another cluster");
      others.putZone("dock", "'name': 'A dock of the same id'");
      assertThat(others.run("backup", saved.toString()).exitCode()).isOne();
      assertThat(read(saved)).isEqualTo(first);

      nodes.putZone("yard", "'name': 'Yard'");
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
      assertThat(read(saved).id()).isNotEqualTo(first.id());
    }
  }

  @Test
  void aBackupIsNotReplacedWhileAFounderHoldsIt() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 1)) {
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
      Backup first = read(saved);
      var next = new FutureTask<>(() -> nodes.run("backup", saved.toString()));

      try (var _ = Holding.begin(new FolderStore(saved), folder.resolve("founder"))) {
        await().until(new BackupHold.Watch(new FolderStore(saved), () -> 0)::isHeld);
        Thread.startVirtualThread(next);
        await().during(Duration.ofSeconds(2)).until(() -> read(saved).equals(first));
      }

      assertThat(next.get().exitCode()).isZero();
      assertThat(read(saved)).isNotEqualTo(first);
    }
  }

  @Test
  void theHoldOfADeadFounderLapses() throws Exception {
    Files.createFile(folder.resolve("backup.json"));
    new BackupHold(new FolderStore(folder)).renew();
    var nanos = new AtomicLong();
    var holds = new BackupHold.Watch(new FolderStore(folder), nanos::get);
    assertThat(holds.isHeld()).isTrue();

    nanos.set(BackupHold.LASTS.toNanos());

    assertThat(holds.isHeld()).isFalse();
    assertThat(new FolderStore(folder).list("")).containsOnlyKeys("backup.json");
  }

  @Test
  void aDamagedListStillKeepsOtherClustersOut() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("real"), 1);
        var others = new InProcessNodes(folder.resolve("other"), 1)) {
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
      Path catalog = file(saved, read(saved).catalog().name());
      Path list = saved.resolve("backup.json");
      Files.writeString(list, Files.readString(list).replace("taken_at", "taken_au"));

      assertThat(others.run("backup", saved.toString()).err()).contains("another cluster");
      assertThat(catalog).exists();
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }
  }

  /// Erasing an operator has the catalog compacted.
  @Test
  void compactionsOvertakeABackupOnlyOnce() throws Exception {
    var passes = new AtomicInteger();
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1);
        var proxy = new CuttingProxy(nodes.url(), "")) {
      proxy.beforeEach(
          path -> {
            if (path.endsWith("/catalog") && passes.incrementAndGet() < 3) {
              nodes.putZone("dock", "'tags': []");
              nodes.client().http().delete("/v1/operators/acme");
              await()
                  .until(
                      () -> nodes.first().catalog().zones().horizon().generation() == passes.get());
              await()
                  .during(Duration.ofSeconds(5L * (passes.get() - 1)))
                  .until(() -> nodes.gauge("waypost.catalog.generation") > 0);
            }
          });

      assertThat(nodes.runVia(proxy.url(), "backup", folder.resolve("saved").toString()).exitCode())
          .isZero();
    }
    assertThat(passes).hasValue(2);
  }

  @Test
  void aRestoredClusterReplacesNoBackupThatNamesNoCluster() throws Exception {
    Path monday = folder.resolve("monday");
    Path tuesday = folder.resolve("tuesday");
    try (var nodes = new InProcessNodes(folder.resolve("real"), 1)) {
      nodes.putZone("dock", "'name': 'Dock'");
      assertThat(nodes.run("backup", monday.toString()).exitCode()).isZero();
      nodes.park("van");
      assertThat(nodes.run("backup", tuesday.toString()).exitCode()).isZero();
    }
    forgetItsCluster(tuesday);
    Backup newer = read(tuesday);

    try (var drill = new InProcessNodes(folder.resolve("drill"), 1, new FolderStore(monday))) {
      assertThat(drill.run("backup", tuesday.toString()).err()).contains("another cluster");
    }
    assertThat(read(tuesday)).isEqualTo(newer);
  }

  @Test
  void manyAdditionsToTheCatalogAreMergedAndRestored() throws Exception {
    Path saved = folder.resolve("saved");
    List<String> zones = IntStream.range(0, 19).mapToObj(i -> "dock-" + i).toList();
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      for (String zone : zones) {
        nodes.putZone(zone, "'name': 'Dock'");
        assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
      }
    }
    assertThat(read(saved).catalogFiles()).hasSize(3);
    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      assertThat(nodes.get("zones?format=geojson").findValuesAsText("id")).containsAll(zones);
    }
  }

  @Test
  void aRepeatedBackupOutlastsFailuresAndTheMetricsShowThem() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 1)) {
      assertThat(nodes.gauge(AGE)).isNaN();
      Thread command =
          Thread.ofPlatform().start(() -> nodes.run("backup", saved.toString(), "--every", "1s"));
      try {
        await().until(() -> nodes.gauge("waypost.backup.interval.seconds") == 1);
        String before;
        try (var _ =
            await()
                .ignoreExceptions()
                .until(() -> BackupWriter.beginIn(new FolderStore(saved)), _ -> true)) {
          before = read(saved).id();
          await().until(() -> nodes.gauge(AGE) > 3);
        }
        await().until(() -> nodes.gauge(AGE) < 3);
        assertThat(read(saved).id()).isNotEqualTo(before);
      } finally {
        await()
            .until(
                () -> {
                  command.interrupt();
                  return !command.isAlive();
                });
      }
    }
  }

  private static Backup read(Path backup) throws IOException {
    return Backup.read(new FolderStore(backup));
  }

  @Test
  void aListWithAnyBitFlippedIsRefusedOrSaysTheSame() throws Exception {
    Path backup = folder.resolve("backup");
    try (var nodes = new InProcessNodes(folder.resolve("nodes"), 1)) {
      assertThat(nodes.run("operators", "create", "fleet-2").exitCode()).isZero();
      assertThat(nodes.run("backup", backup.toString()).exitCode()).isZero();
    }
    var store = new FolderStore(backup);
    Backup sound = Backup.read(store);
    Path list = backup.resolve("backup.json");
    byte[] bytes = Files.readAllBytes(list);
    for (int at = 0; at < bytes.length; at++) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= (byte) (1 << at % Byte.SIZE);
      Files.write(list, flipped);
      try {
        assertThat(Backup.read(store)).isEqualTo(sound);
      } catch (IOException e) {
        assertThat(e).hasMessageContainingAll("damaged", "backup.json");
      }
    }
  }

  private static Path file(Path backup, String name) throws IOException {
    return backup.resolve(Backup.path(name));
  }

  /// Makes it a backup as release 0.2.0 took them.
  private static void forgetItsCluster(Path backup) throws IOException {
    Path list = backup.resolve("backup.json");
    Files.writeString(list, Files.readString(list).replaceAll("cluster_id|list_checksum", "un$0"));
  }

  @Test
  void overHttp10TheFilesThatDoNotShowTheirEndComeWithTheirLength() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      for (int i = 0; i < 8; i++) {
        nodes.putZone("dock-" + i, "'note': '%s'".formatted("x".repeat(10_000)));
      }
      nodes.call(
          "POST",
          "positions",
          IntStream.range(0, 9_000)
              .mapToObj("{'device': 'van-%d', 'seq': 1, 'lat': 50, 'lon': 20}"::formatted)
              .collect(joining(",", "[", "]")));
      JsonNode copy = nodes.call("POST", "backup/copies", "{}");
      String state =
          "copies/%s/%s/state".formatted(copy.path("node").asText(), copy.path("id").asText());

      for (String file : List.of("catalog", state)) {
        String[] answer = nodes.getOverHttp10("backup/" + file).split("\r\n\r\n", 2);
        assertThat(answer[1].length()).as("more than one chunk").isGreaterThan(64 << 10);
        assertThat(answer[0]).contains("content-length: " + answer[1].length());
      }
    }
  }

  @Test
  void aCatalogThatIsCutOffIsFetchedAgain() throws Exception {
    Path whole = folder.resolve("whole");
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 1);
        var proxy = new CuttingProxy(nodes.url(), "/v1/backup/catalog")) {
      nodes.putZone("dock", "'name': 'Dock'");
      InProcessNodes.Outcome outcome = nodes.runVia(proxy.url(), "backup", saved.toString());
      assertThat(outcome.exitCode()).as(outcome.err()).isZero();
      assertThat(proxy.hasCut()).isTrue();

      assertThat(nodes.run("backup", whole.toString()).exitCode()).isZero();
      assertThat(file(saved, read(saved).catalog().name()))
          .hasSameBinaryContentAs(file(whole, read(whole).catalog().name()));
    }
  }

  @Test
  void aCopyThatIsLostIsNotWorthAskingForAgain() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1);
        var client = nodes.impatientClient()) {
      String holder = nodes.get("cluster").at("/nodes/0/id").asText();
      assertThatThrownBy(() -> client.http().get("/v1/backup/copies/" + holder + "/lost/state"))
          .isInstanceOfSatisfying(
              WaypostException.class, e -> assertThat(e.status()).isEqualTo(404))
          .hasMessageContaining("no such copy");
    }
  }

  @Test
  void norIsOneWhoseNodeIsGone() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1);
        var client = nodes.impatientClient()) {
      String copy = "/v1/backup/copies/" + NodeId.random().text() + "/lost";
      InProcessNodes.assertRefused(410, "node is gone", () -> client.http().get(copy + "/state"));
      InProcessNodes.assertRefused(
          410, "node is gone", () -> client.http().get(copy + "/state/loss"));
      InProcessNodes.assertRefused(410, "node is gone", () -> client.http().delete(copy));
    }
  }

  @Test
  void aBackupHasDamagedAndMissingSegmentsRepairedAndGoesOn() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder, 3)) {
      nodes.putZone("dock", "'name': 'Dock'");
      nodes.park("van");
      await().until(() -> !nodes.get("alerts").path("alerts").isEmpty());
      await()
          .ignoreExceptions()
          .until(() -> nodes.ownerOf("van").log(new Command.Checkpoint(true, false)).get() == null);
      Shard owner = nodes.ownerOf("van");
      List<SegmentId> segments = owner.history().segments();
      assertThat(segments).hasSize(2);
      await()
          .until(
              () ->
                  nodes.replicasOf("van").stream()
                      .allMatch(
                          shard ->
                              segments.stream().allMatch(id -> shard.history().sizeBytes(id) > 0)));
      Path damaged = owner.history().folder().file(segments.getFirst());
      byte[] bytes = Files.readAllBytes(damaged);
      bytes[9] ^= 1;
      Files.write(damaged, bytes);
      Files.delete(owner.history().folder().file(segments.getLast()));

      InProcessNodes.Outcome outcome = nodes.run("backup", saved.toString());
      assertThat(outcome.exitCode()).as(outcome.err()).isZero();
      for (SegmentId segment : segments) {
        SegmentFolder.verify(file(saved, segment.fileName()), owner.history().checkpoint().join());
      }
    }
  }
}
