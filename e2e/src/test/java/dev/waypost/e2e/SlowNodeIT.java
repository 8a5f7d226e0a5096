package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.chaos.FaultyDisk;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// One of three real processes stays alive under load, but is slow to save.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class SlowNodeIT {
  /// Too short to pass for a disk that hangs.
  private static final Duration EACH_SYNC = Duration.ofMillis(600);

  /// Longer than an owner waits between two tries to give a shard back.
  private static final Duration STAYS_AWAY = Duration.ofSeconds(12);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void itOwnsNoShardWhileItsDiskIsSlowAndNothingIsLost() throws Exception {
    try (var cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3)) {
      LocalNode slow = cluster.node(2);
      var disk = new FaultyDisk(slow.dataFolder(), folder.resolve("disk"));
      List<String> onDisk = List.of("env", "JDK_JAVA_OPTIONS='" + disk.javaOption() + "'");
      cluster
          .withJavaOptions(Administrator.SMALL_NODE)
          .withCommandPrefix(node -> node == slow.index() ? onDisk : List.of())
          .withNodeArguments(_ -> List.of("--initial-shards", "6"))
          .start()
          .awaitSettled();
      String id = NodeIds.of(slow);
      try (var shuttles = new Shuttles(cluster.clientOptions(), 60)) {
        await().atMost(Shuttles.PATIENCE).until(() -> owners(cluster).contains(id));
        shuttles.awaitProgress();

        disk.stallSyncs(EACH_SYNC);
        await()
            .atMost(Shuttles.PATIENCE)
            .during(STAYS_AWAY)
            .untilAsserted(() -> assertThat(owners(cluster)).hasSize(6).doesNotContain(id));
        shuttles.awaitProgress();

        disk.stallSyncs(Duration.ZERO);
        await().atMost(Shuttles.PATIENCE).until(() -> owners(cluster).contains(id));
        shuttles.awaitProgress();
        shuttles.assertNothingLostOrRepeated();
      }
    }
  }

  private static List<String> owners(LocalCluster cluster) throws IOException {
    return cluster.status().path("shards").findValuesAsText("owner");
  }
}
