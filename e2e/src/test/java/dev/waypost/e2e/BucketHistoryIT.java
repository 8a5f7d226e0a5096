package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostClient;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.DurableFiles;
import dev.waypost.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/// History in a bucket, from the first upload to a restore, an erasure and its expiry.
@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
class BucketHistoryIT {
  private static final String ARCHIVE = "s3://" + S3Server.BUCKET + "/history";
  private static final String BACKUP = "s3://" + S3Server.BUCKET + "/saved";
  private static final String EVERYTHING =
      "for what in alerts positions visits; do waypost $what --operator shuttles; done | sort";
  private static final int ROUNDS_IN_AN_HOUR = 360;

  @TempDir Path folder;

  private final ObjectStore archive = new BucketStore(ARCHIVE);

  @Test
  void historyStaysWholeThroughFaultsAndTheLossOfEveryDisk() throws Exception {
    try (var store = new FaultyStore(folder.resolve("store"))) {
      Shell shell =
          new Shell(folder.resolve("shell"))
              .export("JAVA_TOOL_OPTIONS", String.join(" ", store.javaOptions()));
      List<String> everything;
      try (var cluster = start("first", store, "--initial-shards", "5")) {
        driveThroughFaults(cluster, store, shell.use(cluster));
        everything = shell.lines(EVERYTHING);
        shell.lines("waypost backup " + BACKUP);
      }
      DurableFiles.deleteTree(folder.resolve("first"));
      for (String object : objects()) {
        archive.delete(object);
      }

      try (var cluster =
          start("second", store, "--restore", BACKUP, "--restore-archive", ARCHIVE)) {
        assertThat(filesOf(cluster)).isEmpty();
        assertFaultsAreNamed(cluster, store);
        assertThat(shell.use(cluster).lines(EVERYTHING)).isEqualTo(everything);
        assertErasureAndRetentionReachTheBucket(cluster, shell, everything);
      }
      try (var cluster = start("third", store, "--restore", BACKUP)) {
        store.returnErrors();
        assertThat(shell.use(cluster).lines(EVERYTHING)).isEqualTo(everything);
      }
    }
  }

  private void driveThroughFaults(LocalCluster cluster, FaultyStore store, Shell shell)
      throws Exception {
    assertThat(shell.run("waypost retention --archive s3://no-such-bucket/../x").err())
        .contains("s3://BUCKET/PATH");
    assertThat(shell.run("waypost retention --max-size 1G --archive " + ARCHIVE).err())
        .contains("only one of the two");
    try (var shuttles = new Shuttles(cluster.clientOptions(), 40)) {
      shell.lines("waypost retention --keep-local 2s --archive " + ARCHIVE);
      eventually(() -> assertThat(objects()).hasSizeGreaterThan(20));
      assertThat(objects()).map(name -> name.replaceAll("\\.\\w+$", "")).doesNotHaveDuplicates();

      store.hang();
      cluster.node(0).kill();
      shuttles.awaitProgress();
      eventually(
          () ->
              assertThat(shuttles.client().http().get("/metrics"))
                  .containsPattern("\nwaypost_archive_lag_seconds\\S* ([3-9]|\\d\\d)"));
      store.returnErrors();
      assertThat(shell.run("waypost retention --archive " + ARCHIVE + "2").err())
          .contains("the archive cannot be used");
      cluster.start(0);
      shuttles.awaitProgress();

      store.heal();
      store.slow(Duration.ofMillis(50));
      cluster.growTo(4).start().await("a split", status -> status.required("shards").size() > 5);
      cluster.node(1).kill();
      shuttles.awaitProgress();
      cluster.start(1);
      eventually(() -> assertThat(shuttles.roundsSaved()).isGreaterThan(ROUNDS_IN_AN_HOUR));
      shuttles.assertNothingLostOrRepeated();
      store.heal();
      eventually(() -> assertThat(filesOf(cluster)).isEmpty());
      shuttles.assertNothingLostOrRepeated();
    }
  }

  /// The nodes have read nothing yet, so none has an object in memory.
  private void assertFaultsAreNamed(LocalCluster cluster, FaultyStore store) throws IOException {
    String name =
        objects().stream()
            .filter(each -> each.contains("/positions-0-"))
            .sorted()
            .findFirst()
            .orElseThrow();
    byte[] sound = archive.read(name, 0, Integer.MAX_VALUE);
    try (var client =
        WaypostClient.connect(cluster.clientOptions().withPatience(Duration.ofMillis(1)))) {
      ThrowingRunnable export = () -> client.http().get("/v1/positions?operator=shuttles");
      archive.delete(name);
      assertThatThrownBy(export::run).hasMessageContainingAll(name, "missing");
      archive.write(name, out -> out.write(new byte[sound.length]));
      assertThatThrownBy(export::run).hasMessageContainingAll(name, "checksum");
      archive.write(name, out -> out.write(sound));
      store.hang();
      assertThatThrownBy(export::run).hasMessageContaining("the archive cannot be read");
      store.heal();
    }
  }

  private void assertErasureAndRetentionReachTheBucket(
      LocalCluster cluster, Shell shell, List<String> everything) throws Exception {
    assertThat(objectsWithAlertsOf("truck-17")).isNotEmpty();
    String marks = objects().getFirst().replaceAll("/.*", "/nodes");
    eventually(() -> assertThat(archive.list(marks)).hasSize(3));
    archive.write(marks + "/of-a-clone", _ -> {});
    var erasing =
        new FutureTask<>(
            () -> shell.lines("waypost erasures add truck-17 --operator shuttles --wait"));
    Thread.startVirtualThread(erasing);
    eventually(
        () ->
            assertThat(cluster.nodes())
                .anySatisfy(
                    node ->
                        assertThat(node.logFile())
                            .content()
                            .contains("another cluster with this one's id")));
    assertThat(objectsWithAlertsOf("truck-17")).isNotEmpty();
    assertThat(erasing).isNotDone();
    archive.delete(marks + "/of-a-clone");
    erasing.get();
    assertThat(objectsWithAlertsOf("truck-17")).isEmpty();
    assertThat(shell.lines(EVERYTHING))
        .isEqualTo(everything.stream().filter(line -> !line.contains("truck-17")).toList());

    shell.lines(
        "waypost retention --positions 1s --alerts 1s --keep-local 1s --archive " + ARCHIVE);
    eventually(() -> assertThat(objects()).isEmpty());
  }

  private List<String> objectsWithAlertsOf(String device) throws IOException {
    List<String> found = new ArrayList<>();
    for (String name : objects()) {
      if (new String(archive.read(name, 0, Integer.MAX_VALUE), ISO_8859_1).contains(device)) {
        found.add(name);
      }
    }
    return found;
  }

  private LocalCluster start(String name, FaultyStore store, String... arguments) throws Exception {
    return LocalCluster.onFreePorts(folder.resolve(name), 3, 4)
        .withJavaOptions(store.javaOptions())
        .withNodeArguments(_ -> List.of(arguments))
        .start()
        .awaitHealthy();
  }

  private List<String> objects() throws IOException {
    List<String> names = new ArrayList<>();
    for (String cluster : archive.list("").keySet()) {
      for (String day : archive.list(cluster).keySet()) {
        String path = cluster + "/" + day;
        archive.list(path).keySet().forEach(name -> names.add(path + "/" + name));
      }
    }
    names.removeIf(name -> name.contains("/nodes/"));
    return names;
  }

  private static List<Path> filesOf(LocalCluster cluster) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.folder())) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
  }

  private static void eventually(ThrowingRunnable check) {
    Awaitility.await().atMost(Shuttles.PATIENCE).ignoreExceptions().untilAsserted(check);
  }
}
