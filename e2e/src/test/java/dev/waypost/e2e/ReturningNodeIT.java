package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.Position;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Three real processes are offered all that a sender can make, and one dies and comes back.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ReturningNodeIT {
  /// Three nodes would split fewer, and the count of standbys would then pass this by.
  private static final int SHARDS = 6;

  private static final int FLOOD_DEVICES = 30_000;

  /// Without a compiler that optimises, a node is slower than the sender on any machine.
  private static final List<String> SLOW_NODE =
      List.of("-Xmx1g", "-XX:TieredStopAtLevel=3", "-XX:ActiveProcessorCount=1");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private volatile boolean flooding = true;

  @Test
  void itGetsItsShardUnderOverloadAndStandbysComeBackOnceThatHasEnded() throws Exception {
    try (var cluster = LocalCluster.onFreePorts(folder, 3, 3)) {
      cluster
          .withJavaOptions(SLOW_NODE)
          .withNodeArguments(_ -> List.of("--initial-shards", "" + SHARDS))
          .start()
          .awaitSettled();
      LocalNode returning = cluster.node(2);
      try (var shuttles = new Shuttles(cluster.clientOptions(), 60)) {
        shuttles.awaitProgress();
        var flood =
            CompletableFuture.runAsync(() -> flood(shuttles.client()), Thread.ofPlatform()::start);
        awaitOverload(cluster, cluster.nodes());

        returning.kill();
        shuttles.awaitProgress();
        awaitOverload(cluster, cluster.nodes().subList(0, 2));
        cluster.start(returning.index());
        await()
            .atMost(Duration.ofSeconds(90))
            .ignoreExceptions()
            .until(() -> sum(cluster, List.of(returning), "shard_owned") > 0);
        assertThat(flood).isNotDone();

        flooding = false;
        flood.join();
        await()
            .atMost(Shuttles.PATIENCE)
            .until(() -> sum(cluster, cluster.nodes(), "shard_standbys") == SHARDS);
        shuttles.awaitProgress();
        shuttles.assertNothingLostOrRepeated();
      }
    }
  }

  private void flood(WaypostClient client) {
    long startMillis = System.currentTimeMillis();
    try (PositionSender sender = client.newSender()) {
      for (int seq = 1; flooding; seq++) {
        for (int device = 0; device < FLOOD_DEVICES; device++) {
          double lat = 40 + device / 1e4 + seq / 1e4;
          var _ =
              sender.send(
                  Position.of("flood", "d" + device, seq, startMillis + seq * 1000L, lat, 9));
        }
      }
    }
  }

  private static void awaitOverload(LocalCluster cluster, List<LocalNode> nodes) {
    await().atMost(Shuttles.PATIENCE).until(() -> sum(cluster, nodes, "credit_waiting") > 0);
  }

  private static double sum(LocalCluster cluster, List<LocalNode> nodes, String metric)
      throws IOException, InterruptedException {
    double sum = 0;
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (LocalNode node : nodes) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(node.url() + "/metrics"))
                .header("Authorization", "Bearer " + cluster.adminKey())
                .build();
        sum +=
            http.send(request, HttpResponse.BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("waypost_" + metric + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
      }
    }
    return sum;
  }
}
