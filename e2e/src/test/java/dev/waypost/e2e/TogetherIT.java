package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.ClientOptions;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.faults.Fault;
import dev.waypost.fleet.faults.Saboteur;
import dev.waypost.fleet.faults.TestBed;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Every feature at once, on five nodes that grow to six. Two [Haulier]s with the same device and
/// zone ids work while nodes and the store fail, retention drops history, the catalog is compacted,
/// shards split and backups are taken. `-Dwaypost.seed` picks their itineraries and the faults.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
class TogetherIT {
  private static final long SEED = Long.getLong("waypost.seed", 1);
  private static final int SECONDS = Integer.getInteger("waypost.seconds", 300);

  private static final String RETENTION =
      "waypost retention --positions 200s --alerts 200s --backlog 1s --keep-local 15s --archive s3://%s/history"
          .formatted(S3Server.BUCKET);

  private static final List<Fault> FAULTS =
      List.of(Fault.KILL, Fault.KILL_TWO, Fault.RESTART, Fault.PAUSE, Fault.CUT, Fault.DROP);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Random random = new Random(SEED);
  private final CalmTime calm = new CalmTime();
  private final List<Shell.Job> backups = new ArrayList<>();

  @Test
  void theLawsHoldWhileEveryFeatureIsUsedAmongFaults() throws Exception {
    System.out.println("-Dwaypost.seed=" + SEED);
    Shell shell = new Shell(folder.resolve("shell"));
    var design =
        new TestBed.Design(
            folder.resolve("cluster"),
            new TestBed.Sizes(5, 6, 6),
            0,
            true,
            null,
            List.of("--initial-shards", "8"));
    try (var softly = new AutoCloseableSoftAssertions();
        var store = new FaultyStore(folder.resolve("store"));
        var bed = new TestBed(design)) {
      List<String> options = new ArrayList<>(Administrator.SMALL_NODE);
      options.addAll(store.javaOptions());
      LocalCluster cluster = bed.cluster().withJavaOptions(options).start().awaitHealthy();
      shell.use(cluster).lines(RETENTION);
      ClientOptions admin = cluster.clientOptions().withPatience(Shuttles.PATIENCE);
      Instant start = Instant.now().plusSeconds(3).truncatedTo(ChronoUnit.SECONDS);
      System.out.println("The second 0 is " + start);
      try (var strict = newHaulier(admin, true, start);
          var usual = newHaulier(admin, false, start)) {
        List<Laws> laws = List.of(new Laws(strict, shell), new Laws(usual, shell));
        List<Books> books = List.of(new Books(strict), new Books(usual));
        List<Future<?>> work = List.of(begin(strict), begin(usual));
        disturb(bed, store, shell, start.plusSeconds(SECONDS - 20L));
        for (Future<?> each : work) {
          each.get();
        }
        await("a compaction")
            .atMost(Shuttles.PATIENCE)
            .pollInterval(Duration.ofSeconds(1))
            .until(
                () -> logsOf(cluster).anyMatch(line -> line.contains("zone catalog is compacted")));
        for (Laws each : laws) {
          each.check(softly);
        }
        for (Books each : books) {
          each.check(softly);
        }
      } finally {
        checkLogs(softly, cluster);
      }
      assertThat(cluster.status().required("shards")).as("a split").hasSizeGreaterThan(8);
      assertARestoreAnswersAlike(cluster, shell);
    }
  }

  @AfterEach
  void endTheBackups() {
    for (Shell.Job backup : backups) {
      backup.process().descendants().forEach(ProcessHandle::destroy);
      backup.process().destroy();
    }
  }

  private Haulier newHaulier(ClientOptions admin, boolean strict, Instant start)
      throws IOException {
    var itinerary = new Itinerary(random.nextLong(), SECONDS);
    return new Haulier(admin, strict, itinerary, start, calm);
  }

  private static Future<?> begin(Haulier haulier) {
    var work =
        new FutureTask<>(
            () -> {
              haulier.work();
              return true;
            });
    Thread.startVirtualThread(work);
    return work;
  }

  /// The cluster is healthy between two faults, since a compaction waits for every node.
  private void disturb(TestBed bed, FaultyStore store, Shell shell, Instant until)
      throws IOException, InterruptedException {
    var pace = RunClocks.starting(null, 1, Duration.ofSeconds(1));
    var saboteur = new Saboteur(bed, SEED, pace, System.out::println);
    for (int round = 0; Instant.now().isBefore(until); round++) {
      Duration length = Duration.ofMillis(random.nextLong(2_000, 7_000));
      Thread.sleep(length);
      if (round == 2) {
        saboteur.inflict(Fault.RESIZE, length);
      }
      if (round % 2 == 1 && backups.stream().noneMatch(job -> job.process().isAlive())) {
        backups.add(shell.start("waypost backup saved"));
      }
      calm.setCalm(false);
      if (round % 3 == 0) {
        store.returnErrors();
      }
      saboteur.inflict(FAULTS.get(random.nextInt(FAULTS.size())), length);
      store.heal();
      calm.setCalm(true);
      bed.cluster().awaitHealthy();
    }
  }

  /// No disk was harmed, so no replica may have been set aside.
  private static void checkLogs(SoftAssertions softly, LocalCluster cluster) throws IOException {
    softly
        .assertThat(logsOf(cluster))
        .as("troubles in the nodes' logs")
        .filteredOn(line -> Stream.of(" aside", " ERROR ").anyMatch(line::contains))
        .isEmpty();
  }

  private static Stream<String> logsOf(LocalCluster cluster) throws IOException {
    List<String> logs = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      // Ratis says this of an answer that it drops as a leader steps down. We then give that.
      String dropped = ".*applying txn.*\\R.*IllegalStateException: available = -.*";
      Files.readString(node.logFile()).replaceAll("(?m)^" + dropped, "").lines().forEach(logs::add);
    }
    return logs.stream();
  }

  private void assertARestoreAnswersAlike(LocalCluster cluster, Shell shell)
      throws IOException, InterruptedException {
    String everything =
        """
        for operator in strict usual; do
          for what in alerts positions visits 'visits changes' 'zones export --history' \\
            'groups show even' 'alerts --group even' 'visits totals --by device --join-gap 30s'; do
            waypost $what --operator $operator
          done
        done | sort
        """;
    shell.lines("waypost retention --positions none --alerts none");
    for (Shell.Job backup : backups) {
      backup.output();
    }
    shell.lines("waypost backup saved");
    List<String> answers = shell.lines(everything);
    assertThat(answers).hasSizeGreaterThan(1_000);
    cluster.close();
    List<String> restore = List.of("--restore", folder.resolve("shell/saved").toString());
    try (var restored = LocalCluster.onFreePorts(folder.resolve("restored"), 1, 1)) {
      restored.withJavaOptions(Administrator.SMALL_NODE).withNodeArguments(_ -> restore);
      assertThat(shell.use(restored.start().awaitServing()).lines(everything))
          .containsExactlyElementsOf(answers);
    }
  }
}
