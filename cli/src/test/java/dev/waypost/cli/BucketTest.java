package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.BackupWriter;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.shard.Command;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.model.DurableFiles;
import dev.waypost.testing.S3Server;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
class BucketTest {
  private static S3Server server;

  @TempDir Path folder;
  private final ObjectStore bucket = newPlace();

  @BeforeAll
  static void startServer(@TempDir Path data) throws IOException {
    server = new S3Server(data, FreePorts.find(8));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void aClusterWhoseDisksAreAllDestroyedIsRestored() throws Exception {
    Path disks = folder.resolve("lost");
    JsonNode alerts;
    try (var nodes = new InProcessNodes(disks, 3)) {
      fill(nodes, "dock", "van");
      backUp(nodes);
      fill(nodes, "yard", "truck");
      await().until(() -> nodes.get("alerts").findValuesAsText("device").contains("truck"));
      alerts = nodes.get("alerts").path("alerts");
      backUp(nodes);
    }
    DurableFiles.deleteTree(disks);

    try (var nodes = new InProcessNodes(folder.resolve("new"), 3, bucket)) {
      assertThat(nodes.get("zones?format=geojson").findValuesAsText("id")).contains("dock", "yard");
      await()
          .untilAsserted(() -> assertThat(nodes.get("alerts").path("alerts")).containsAll(alerts));
      for (String device : List.of("van", "truck")) {
        assertThat(nodes.get("positions?format=json&device=" + device).path("positions"))
            .hasSize(1);
      }
    }
  }

  @Test
  void onlyWhatIsNewIsSentAndNothingOldIsRead() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      fill(nodes, "dock", "van");
      Backup first = backUp(nodes);
      fill(nodes, "yard", "truck");
      List<String> touched = new ArrayList<>();

      Backup second =
          BackupRun.take(nodes.client().http(), before("open|read|write", touched::add)).backup();

      assertThat(second.fileNames()).contains(aSegmentOf(first), first.catalog().name());
      assertThat(touched)
          .contains(Backup.path(second.catalogAdditions().getFirst().name()))
          .noneMatch(path -> first.fileNames().stream().anyMatch(path::endsWith));
      assertThat(bucket.list("backup-files")).containsOnlyKeys(second.fileNames());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "replace", "delete"})
  void aBackupThatStallsWhileAnotherIsTakenLeavesThatOneWhole(String stallsAt) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      backUp(nodes);
      List<Backup> others = new ArrayList<>();
      ObjectStore stalling =
          before(
              stallsAt,
              _ -> {
                if (others.isEmpty()) {
                  fill(nodes, "dock", "van");
                  others.add(backUp(nodes));
                }
              });

      Throwable failure = catchThrowable(() -> BackupRun.take(nodes.client().http(), stalling));

      if (stallsAt.equals("delete")) {
        assertThat(failure).isNull();
      } else {
        assertThat(failure).hasMessageContaining("finished meanwhile");
      }
      assertThat(Backup.read(bucket)).isEqualTo(others.getFirst());
      assertThat(bucket.list("backup-files").keySet()).containsAll(others.getFirst().fileNames());
      Backup next = backUp(nodes);
      assertThat(bucket.list("backup-files")).containsOnlyKeys(next.fileNames());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextBackupMendsObjectsThatAreMissingOrChanged(boolean missing) throws Exception {
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      fill(nodes, "dock", "van");
      for (String name : backUp(nodes).fileNames()) {
        byte[] bytes = bucket.read(Backup.path(name), 0, 1 << 20);
        bytes[9] ^= 1;
        bucket.delete(Backup.path(name));
        if (!missing) {
          bucket.write(Backup.path(name), out -> out.write(bytes));
        }
      }
      backUp(nodes);
    }
    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, bucket)) {
      assertThat(nodes.get("zones?format=geojson").findValuesAsText("id")).contains("dock");
      assertThat(nodes.get("positions?format=json&device=van").path("positions")).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 16 << 20, (17 << 20) + 1})
  void aFileOfAnySizeReadsBackWholeAndInRanges(int size) throws IOException {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    int nearEnd = Math.max(0, size - 10);
    for (ObjectStore store : bothKinds()) {
      store.write("file", out -> out.write(bytes));
      try (var in = store.open("file")) {
        assertThat(Arrays.mismatch(in.readAllBytes(), bytes)).isEqualTo(-1);
      }
      assertThat(store.read("file", nearEnd, 50))
          .isEqualTo(Arrays.copyOfRange(bytes, nearEnd, size));
      assertThat(store.read("file", 0, 5)).isEqualTo(Arrays.copyOf(bytes, Math.min(5, size)));
    }
  }

  @Test
  void aBackupThatFailsLeavesNoCopyOnTheNodes() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      backUp(nodes);
      ObjectStore full =
          before(
              "write",
              _ -> {
                throw new IOException("over quota");
              });

      assertThatThrownBy(() -> BackupRun.take(nodes.client().http(), full))
          .hasMessageContaining("over quota");
      assertThat(nodes.first().exports().oldestCatalogVersion())
          .as("with no copy held")
          .isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void aWriteThatBreaksOffLeavesNoFile() throws IOException {
    DurableFiles.Content broken =
        out -> {
          out.write(new byte[17 << 20]);
          throw new IOException("cut off");
        };
    for (ObjectStore store : bothKinds()) {
      assertThatThrownBy(() -> store.write("file", broken)).hasMessage("cut off");
      assertThat(store.list("")).isEmpty();
      assertThatThrownBy(() -> store.open("file")).isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void aFileIsReplacedOnlyIfItIsAsExpected() throws IOException {
    for (ObjectStore store : bothKinds()) {
      assertThat(store.replace("list", null, new byte[1])).isTrue();
      ObjectStore.Stat first = store.stat("list").orElseThrow();
      assertThat(store.replace("list", null, new byte[2])).isFalse();
      assertThat(store.replace("list", first, new byte[3])).isTrue();
      assertThat(store.replace("list", first, new byte[4])).isFalse();
      assertThat(store.read("list", 0, 10)).hasSize(3);
    }
  }

  /// A bucket has no empty folders, so its folder of files goes with the last of them.
  @Test
  void aPlaceThatHasLostEveryFileButItsListIsMended() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      fill(nodes, "dock", "van");
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
      DurableFiles.deleteTree(saved.resolve("backup-files"));

      InProcessNodes.Outcome next = nodes.run("backup", saved.toString());

      assertThat(next.exitCode()).as(next.err()).isZero();
    }
    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      assertThat(nodes.get("positions?format=json&device=van").path("positions")).hasSize(1);
    }
  }

  @Test
  void anotherProgramsFileWithTheNameOfTheListIsLeftAlone() throws Exception {
    bucket.write("backup.json", out -> out.write("{\"photos\": 3}".getBytes(UTF_8)));
    assertThatThrownBy(() -> BackupWriter.beginIn(bucket))
        .hasMessageContaining("something other than a backup");
  }

  @Test
  void aWrongBucketPathOrKeyIsNamed() throws Exception {
    assertThatThrownBy(() -> Backup.read(new BucketStore("s3://unknown/path")))
        .hasMessageContainingAll("s3://unknown/path", "bucket does not exist");
    assertThatThrownBy(() -> Backup.read(bucket)).hasMessageContaining("no finished backup");
    bucket.write("photos/cat", out -> out.write(1));
    assertThatThrownBy(() -> BackupWriter.beginIn(bucket))
        .hasMessageContaining("something other than a backup");
    try (var _ = server.with("aws.secretAccessKey", "wrong")) {
      assertThatThrownBy(() -> BackupWriter.beginIn(newPlace()))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("signature");
      assertThatThrownBy(() -> newPlace().write("large", out -> out.write(new byte[2 << 20])))
          .as("a refusal that comes before the body")
          .hasMessageContaining("signature");
    }
  }

  private List<ObjectStore> bothKinds() {
    return List.of(bucket, new FolderStore(folder));
  }

  /// The bucket, which gives `hook` the file's name before each call of these methods.
  private ObjectStore before(String methods, ThrowingConsumer<String> hook) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches(methods)) {
            hook.accept((String) arguments[0]);
          }
          return method.invoke(bucket, arguments);
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }

  private static void fill(InProcessNodes nodes, String zone, String device) throws IOException {
    nodes.putZone(zone, "'name': 'A zone'");
    nodes.park(device);
    await()
        .ignoreExceptions()
        .until(() -> nodes.ownerOf(device).log(new Command.Checkpoint(true, false)).get() == null);
  }

  private Backup backUp(InProcessNodes nodes) throws IOException {
    InProcessNodes.Outcome outcome = nodes.run("backup", bucket.toString());
    assertThat(outcome.exitCode()).as(outcome.err()).isZero();
    return Backup.read(bucket);
  }

  private static String aSegmentOf(Backup backup) {
    return backup.shards().stream()
        .flatMap(shard -> shard.segments().stream())
        .findAny()
        .orElseThrow();
  }

  private static BucketStore newPlace() {
    return new BucketStore("s3://" + S3Server.BUCKET + "/our fleet/" + UUID.randomUUID());
  }
}
