package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.DurableFiles;
import dev.waypost.testing.KnownBug;
import dev.waypost.testing.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// What nodes cannot know, as an administrator meets it.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class WaitsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> FEW_SHARDS = List.of("--initial-shards", "2");
  private static final Path FAKETIME =
      Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @AutoClose private LocalCluster cluster;
  private Shell shell;
  private int seq;

  @BeforeEach
  void openShell() throws Exception {
    shell = new Shell(folder.resolve("shell"));
  }

  @Test
  void afterAnOverrideNoKeyWorksUntilTheLostRevocationsAreMadeAgain() throws Exception {
    start(3);
    String sound = shell.lines("waypost operators create acme").getFirst();
    String stolen = shell.lines("waypost keys create --operator acme").getFirst();
    String revoke = "waypost keys revoke " + stolen.substring(3, 15);
    cluster.node(0).stop();
    shell.lines(revoke);
    cluster.close();

    cluster.start(0);
    shell.export("WAYPOST_URL", cluster.node(0).url());
    assertThat(shell.run("waypost cluster override --confirm").err()).contains("confirm keys");

    for (String key : List.of(sound, stolen)) {
      assertIsHeldBack("waypost positions --key " + key, "keys");
      assertIsHeldBack(sending("van", Instant.now()) + " --key " + key, "keys");
    }
    shell.lines(revoke);
    Waits.confirm(cluster, "keys", folder);
    shell.lines(sending("van", Instant.now()) + " --key " + sound);
    assertThat(shell.run("waypost positions --key " + stolen).err()).contains("revoked");
  }

  @Test
  void anOperatorThatALoneNodeErasedCannotBeReadUntilAnAdministratorHasDecided() throws Exception {
    start(3);
    for (String operator : List.of("gone", "trial", "other")) {
      shell.lines(sending("van", Instant.now()) + " --operator " + operator);
    }
    foundAnewOnTheFirstNode();
    for (String operator : List.of("gone", "trial")) {
      shell.lines("waypost operators create " + operator);
      shell.lines(erasing(operator));
    }

    cluster.start(1, 2);
    Waits.awaitCommand(cluster, "erasures", folder);
    cluster.awaitHealthy();
    for (String read : List.of("positions", "visits", "alerts", "devices list")) {
      assertIsHeldBack("waypost " + read + " --operator gone", "erasures");
    }
    assertIsHeldBack("waypost alerts", "erasures");
    assertThat(shell.lines("waypost positions --operator other")).hasSize(2);

    shell.lines(erasing("gone"));
    cluster.await("drop one", status -> !status.path("waits").toString().contains("'gone'"));
    assertIsHeldBack("waypost positions --operator trial", "erasures");
    Waits.confirm(cluster, "erasures", folder);
    assertThat(shell.lines("waypost positions --operator trial")).hasSize(2);
    assertThat(shell.run("waypost positions --operator gone").out()).doesNotContain("van");
  }

  @Test
  void aSecondClusterThatHasGrownTakesNoPositionsOnceTheFirstIsBack() throws Exception {
    start(3);
    LocalCluster second = foundAnewOnTheFirstNode();
    shell.use(second).lines(sending("before", Instant.now()));
    Shell.Job joiner =
        shell.start(
            "exec waypost node --data joiner --listen %s --secret-file '%s' --join %s"
                .formatted(
                    cluster.growTo(4).node(3).address(),
                    cluster.folder().resolve("secret"),
                    second.node(0).address()));
    try {
      second.await("grow", status -> status.path("nodes").size() == 2);

      cluster.start(1, 2);

      Waits.awaitCommand(second, "apart", folder);
      assertIsHeldBack(sending("after", Instant.now()), "apart");
      assertIsHeldBack(sending("after", Instant.now()) + " --history", "apart");
      assertThat(shell.lines("waypost positions")).hasSize(2);
      Waits.confirm(second, "apart", folder);
      shell.lines(sending("after", Instant.now()));
    } finally {
      joiner.process().destroyForcibly().waitFor();
    }
  }

  @Test
  void aLoneNodeLeavesItsDamagedZonesAsTheyAre() throws Exception {
    start(1);
    shell.write("zones.csv", "id,lat,lon,radius_m\ndock,52,21,100\n");
    shell.lines("waypost zones import zones.csv; waypost backup saved");
    cluster.close();
    // A restored node's log has none of its zones.
    List<String> restore = List.of("--restore", folder.resolve("shell/saved").toString());
    cluster = LocalCluster.onFreePorts(folder.resolve("restored"), 1, 1);
    shell.use(cluster.withNodeArguments(_ -> restore).start().awaitHealthy());
    cluster.stop();
    Path journal = cluster.node(0).dataFolder().resolve("state/catalog/zones.journal");
    byte[] sound = Files.readAllBytes(journal);
    byte[] damaged = sound.clone();
    damaged[20] ^= 1;
    Files.write(journal, damaged);

    assertThatThrownBy(cluster::start).hasMessageContaining("zones.journal is damaged");

    assertThat(journal).hasBinaryContent(damaged);
    Files.write(journal, sound);
    cluster.start().awaitHealthy();
    assertThat(shell.lines("waypost zones export")).singleElement().asString().contains("dock");
  }

  /// The two devices lie in different shards, or the newer rows would keep the older ones' segment.
  @Test
  void historyOutlastsALeapOfTheClocksUntilTrackersOrAnAdministratorBearItOut() throws Exception {
    assumeTrue(Files.exists(FAKETIME), "it needs libfaketime");
    start(1);
    shell.lines("waypost retention --positions 600s --alerts 600s");
    shell.lines(sending("first", Instant.now()));

    restartDaysAhead(1);
    Waits.awaitCommand(cluster, "clock", folder);
    shell.lines(sending("true-time", Instant.now()));
    await().during(Duration.ofSeconds(25)).atMost(PATIENCE).until(() -> holds("first"));
    Waits.confirm(cluster, "clock", folder);
    await().atMost(PATIENCE).until(() -> !holds("first"));

    shell.lines(sending("first", Instant.now().plus(Duration.ofDays(1))));
    restartDaysAhead(2);
    Waits.awaitCommand(cluster, "clock", folder);
    shell.lines(sending("true-time", Instant.now().plus(Duration.ofDays(2))));
    await().atMost(PATIENCE).until(() -> !holds("first"));
    assertThat(cluster.status().path("waits")).isEmpty();
  }

  @Test
  @KnownBug("erasure-by-a-fast-clock")
  void aDeviceThatWasErasedByAWrongDateIsHeardOnceTheClocksAreRight() throws Exception {
    eraseTheVanByAWrongDate();

    Instant from = Instant.now();
    shell.lines(sending("van", from.plusSeconds(30)) + " --wait");

    assertThat(shell.lines("waypost alerts --from " + from)).hasSize(1);
  }

  private void eraseTheVanByAWrongDate() throws Exception {
    assumeTrue(Files.exists(FAKETIME), "it needs libfaketime");
    start(1);
    shell.write("zones.csv", "id,lat,lon,radius_m\ndock,52,21,100\n");
    shell.lines("waypost zones import zones.csv");
    restartDaysAhead(400);
    shell.lines(sending("van", Instant.now()) + " --wait");
    shell.lines("waypost erasures add van --operator default --wait");
    cluster.stop();
    cluster.withCommandPrefix(_ -> List.of()).start().awaitHealthy();
  }

  @Test
  void feedsAndRetentionGoByTheRightTimeAfterABootWithAWrongDate() throws Exception {
    eraseTheVanByAWrongDate();

    Instant from = Instant.now();
    shell.lines(sending("bus", from) + " --wait");
    shell.lines(sending("truck", from) + " --wait");

    assertThat(shell.lines("waypost alerts --from " + from)).hasSize(2);
    assertThat(shell.lines("waypost alerts --from " + Instant.now())).isEmpty();
    shell.lines("waypost recompute start --from %s --to %s".formatted(from, Instant.now()));
    shell.lines("waypost retention --positions 2s --alerts 2s");
    await().atMost(PATIENCE).until(() -> !holds("truck"));
  }

  @Test
  void aClusterThatMayBeACopyDeletesNothingFromTheArchiveUnasked() throws Exception {
    assumeTrue(System.getenv("WEED") != null, "it needs SeaweedFS");
    try (var store = new FaultyStore(folder.resolve("store"))) {
      cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 1, 1);
      cluster.withJavaOptions(store.javaOptions());
      cluster.withNodeArguments(_ -> List.of("--initial-shards", "2", "--same-serials"));
      shell.use(cluster.start().awaitHealthy());
      shell.lines("waypost retention --keep-local 2s --archive s3://" + S3Server.BUCKET + "/old");
      shell.lines(sending("van", Instant.now()));
      ObjectStore objects =
          new BucketStore(
              "s3://%s/old/%s".formatted(S3Server.BUCKET, cluster.status().path("id").asText()));
      String day = LocalDate.now(ZoneOffset.UTC).toString();
      Set<String> archived =
          await()
              .atMost(PATIENCE)
              .until(() -> objects.list(day).keySet(), names -> !names.isEmpty());
      cluster.stop();
      cluster.start().awaitHealthy();
      await().during(Duration.ofSeconds(7)).until(() -> cluster.status().path("waits").isEmpty());
      cluster.stop();
      Files.writeString(cluster.node(0).dataFolder().resolve("state/volume"), "another boot");

      cluster.start().awaitHealthy();
      Shell.Job erasure = shell.start("waypost erasures add van --operator default --wait");

      Waits.awaitCommand(cluster, "archive", folder);
      await().during(Duration.ofSeconds(25)).atMost(PATIENCE).until(erasure.process()::isAlive);
      assertThat(objects.list(day)).containsKeys(archived.toArray(String[]::new));
      Waits.confirm(cluster, "archive", folder);
      erasure.output();
      assertThat(objects.list(day).keySet()).doesNotContainAnyElementsOf(archived);
      assertThat(cluster.status().path("waits")).isEmpty();
    }
  }

  private void start(int nodes) throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), nodes, 4);
    shell.use(cluster.withNodeArguments(_ -> FEW_SHARDS).start().awaitHealthy());
  }

  /// All stop, and the first comes back with an empty disk and a `--join` that names only itself.
  private LocalCluster foundAnewOnTheFirstNode() throws Exception {
    cluster.close();
    DurableFiles.deleteTree(cluster.node(0).dataFolder());
    return LocalCluster.at(cluster.folder(), 1, cluster.node(0).port())
        .withNodeArguments(_ -> FEW_SHARDS)
        .start()
        .awaitHealthy();
  }

  private void restartDaysAhead(int days) throws Exception {
    cluster.stop();
    List<String> faking =
        List.of(
            "env",
            "LD_PRELOAD=" + FAKETIME,
            "FAKETIME=+" + days + "d",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
            "NO_FAKE_STAT=1");
    cluster.withCommandPrefix(_ -> faking).start().awaitHealthy();
  }

  private String sending(String device, Instant time) throws Exception {
    shell.write(
        device + ".csv",
        "device,seq,time,lat,lon\n%s,%d,%s,52,21\n".formatted(device, ++seq, time));
    return "waypost send " + device + ".csv";
  }

  private static String erasing(String operator) {
    return "waypost operators erase " + operator;
  }

  private boolean holds(String device) throws Exception {
    return shell.lines("waypost positions").stream().anyMatch(row -> row.contains(device));
  }

  private void assertIsHeldBack(String command, String wait) throws Exception {
    Shell.Result result = shell.run(command + " --patience 1");
    assertThat(result.exitCode()).as(command).isOne();
    assertThat(result.err()).as(command).contains("waypost cluster confirm " + wait);
  }
}
