package dev.waypost.e2e;

import static dev.waypost.e2e.ErasureIT.FLEET;
import static dev.waypost.e2e.ErasureIT.GONE;
import static dev.waypost.e2e.ErasureIT.SHARED;
import static dev.waypost.e2e.ErasureIT.assertHistoryIs;
import static dev.waypost.e2e.ErasureIT.fill;
import static dev.waypost.e2e.ErasureIT.get;
import static dev.waypost.e2e.ErasureIT.history;
import static dev.waypost.e2e.ErasureIT.isErased;
import static dev.waypost.e2e.ErasureIT.post;
import static dev.waypost.e2e.ErasureIT.timeOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Five nodes archive, back up, erase and recompute through a split and a kill, while their store
/// fails at random. It takes about five minutes, so it runs only when it is given a seed.
@EnabledIfSystemProperty(named = "waypost.storeSeed", matches = "\\d+")
class ErraticStoreIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final String ARCHIVE = "s3://" + S3Server.BUCKET + "/history";
  private static final String BACKUP = "s3://" + S3Server.BUCKET + "/saved";
  private static final Pattern FINISHED = Pattern.compile("acknowledged before (\\S+Z)");

  /// Each van has five visits to the depot and one that is open, and as many to the yard round it.
  private static final int RECOMPUTED_VISITS = 12 * FLEET.size();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Random random = new Random(Long.getLong("waypost.storeSeed", 0));

  @Test
  void allWorkEndsByItselfAndNothingErasedIsLeftAnywhere() throws Exception {
    try (var store = new FaultyStore(folder.resolve("store"))) {
      Shell shell =
          new Shell(folder.resolve("shell"))
              .export("JAVA_TOOL_OPTIONS", "-Xmx256m " + String.join(" ", store.javaOptions()));
      List<String> kept;
      try (var cluster = start("first", store, "--initial-shards", "5");
          var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
        HttpApi http = client.http();
        for (String operator : List.of("vans", "leaver", "billed")) {
          fill(http, operator);
        }
        post(http, "/v1/zones?operator=leaver", "id,lat,lon,radius_m\nKowalska,52,21,300\n");
        post(
            http,
            "/v1/zones?operator=billed",
            "id,lat,lon,radius_m,effective_at\nyard,52,21,300,2026-01-01T00:00:00Z\n");
        kept =
            history(http).stream().filter(item -> !isErased(item)).map(JsonNode::toString).toList();
        shell.use(cluster).lines("waypost retention --keep-local 2s --archive " + ARCHIVE);

        Shell.Job backups = shell.start("exec waypost backup --every 5s " + BACKUP);
        try {
          awaitNewBackup(backups);
          workThroughFaults(cluster, store, http);
          awaitNewBackup(backups);
        } finally {
          backups.process().destroyForcibly().waitFor();
        }
        assertAnswers(kept, http);
        assertNothingIsLeft(cluster);
      }
      try (var cluster = start("second", store, "--restore", BACKUP);
          var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE))) {
        assertAnswers(kept, client.http());
      }
    }
  }

  private void workThroughFaults(LocalCluster cluster, FaultyStore store, HttpApi http)
      throws Exception {
    List<Callable<?>> work = new ArrayList<>();
    String erasures = "/v1/erasures?operator=vans";
    GONE.forEach(van -> work.add(() -> http.post(erasures, "{\"device\": \"%s\"}".formatted(van))));
    work.add(
        () -> http.post(erasures, "{\"device\": \"%s\", %s}".formatted(SHARED, period(17, 27))));
    work.add(() -> http.send("DELETE", "/v1/operators/leaver", "application/json", new byte[0]));
    work.add(() -> recompute(http));
    Collections.shuffle(work, random);
    List<Runnable> faults =
        List.of(
            store::hang,
            store::returnErrors,
            store::heal,
            () -> store.failAtRandom(new Random(random.nextLong())));

    try (var shuttles = new Shuttles(cluster.clientOptions(), 10);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> begun = new ArrayList<>();
      for (Callable<?> each : work) {
        begun.add(threads.submit(each));
        switch (begun.size()) {
          case 2 -> cluster.growTo(5).start();
          case 4 -> cluster.node(random.nextInt(5)).kill();
          case 6 -> cluster.start();
          default -> {}
        }
        for (int i = 0; i < 2; i++) {
          faults.get(Math.min(random.nextInt(6), faults.size() - 1)).run();
          Thread.sleep(random.nextInt(1_000, 12_000));
        }
      }
      store.heal();
      for (Future<?> each : begun) {
        each.get();
      }
      cluster.await("a split", status -> status.required("shards").size() > 5);
      eventually(
          () -> assertThat(get(http, "erasures").findValuesAsText("state")).containsOnly("done"));
      shuttles.assertNothingLostOrRepeated();
    }
  }

  private static String recompute(HttpApi http) throws IOException {
    String answer = http.post("/v1/recomputations?operator=billed", "{" + period(0, 99) + "}");
    String job = "recomputations/" + JSON.readTree(answer).required("id").asText();
    awaitState(http, job, "done");
    http.post("/v1/" + job + "/apply?operator=billed", "{}");
    awaitState(http, job, "applied");
    return job;
  }

  private static void awaitState(HttpApi http, String job, String state) {
    eventually(
        () ->
            assertThat(get(http, job + "?operator=billed").required("state").asText())
                .isEqualTo(state));
  }

  private static String period(int fromSeq, int toSeq) {
    return "\"from\": \"%s\", \"to\": \"%s\"".formatted(timeOf(fromSeq), timeOf(toSeq));
  }

  /// Its list appears before the earlier backup's files are deleted, and its message after that.
  private static void awaitNewBackup(Shell.Job backups) {
    Instant now = Instant.now();
    eventually(
        () ->
            assertThat(FINISHED.matcher(Files.readString(backups.err())).results())
                .anyMatch(message -> Instant.parse(message.group(1)).isAfter(now)));
    eventually(
        () ->
            assertThat(Instant.parse(Backup.read(new BucketStore(BACKUP)).takenAt())).isAfter(now));
  }

  private static void assertAnswers(List<String> kept, HttpApi http) throws IOException {
    assertHistoryIs(kept, http);
    assertThat(get(http, "visits?operator=billed").required("visits").size())
        .isEqualTo(RECOMPUTED_VISITS);
  }

  /// It kills the nodes.
  private void assertNothingIsLeft(LocalCluster cluster) throws Exception {
    List<Path> places = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      node.kill();
      places.add(node.dataFolder());
    }
    places.add(download(ARCHIVE, "", folder.resolve("archive")));
    places.add(download(BACKUP, "", folder.resolve("backup")));
    for (Path place : places) {
      var vans = new NodeFiles(place, "vans", FLEET, folder);
      assertThat(vans.positions).as("%s", place).noneMatch(ErasureIT::isErased);
      assertThat(vans.alerts).as("%s", place).noneMatch(ErasureIT::isErased);
      assertThat(vans.devices).as("%s", place).doesNotContainAnyElementsOf(GONE);
      if (!place.startsWith(cluster.folder())) {
        assertThat(List.of(vans.positions, vans.alerts)).noneMatch(List::isEmpty);
      }
      var leaver = new NodeFiles(place, "leaver", FLEET, folder);
      assertThat(List.of(leaver.positions, leaver.alerts, leaver.devices))
          .as("%s", place)
          .allMatch(Collection::isEmpty);
      try (Stream<Path> files = Files.walk(place)) {
        assertThat(files.filter(Files::isRegularFile))
            .allSatisfy(
                file ->
                    assertThat(Files.readString(file, ISO_8859_1).contains("Kowalska")).isFalse());
      }
    }
  }

  /// Each object gets a folder of its own, in which it has its segment's name.
  private static Path download(String url, String path, Path into) throws IOException {
    var bucket = new BucketStore(url);
    for (String name : bucket.list(path).keySet()) {
      String child = path.isEmpty() ? name : path + "/" + name;
      if (name.contains(".")) {
        Path own = Files.createTempDirectory(Files.createDirectories(into), "object");
        Files.write(
            own.resolve(name.replaceAll("(?<=segment)\\.\\w+$", "")),
            bucket.read(child, 0, Integer.MAX_VALUE));
      } else if (!name.equals("nodes")) {
        download(url, child, into);
      }
    }
    return into;
  }

  private LocalCluster start(String name, FaultyStore store, String... arguments) throws Exception {
    return LocalCluster.onFreePorts(folder.resolve(name), 3, 5)
        .withJavaOptions(
            Stream.concat(Administrator.SMALL_NODE.stream(), store.javaOptions().stream()).toList())
        .withNodeArguments(_ -> List.of(arguments))
        .start()
        .awaitHealthy();
  }

  private static void eventually(ThrowingRunnable check) {
    Awaitility.await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .untilAsserted(check);
  }
}
