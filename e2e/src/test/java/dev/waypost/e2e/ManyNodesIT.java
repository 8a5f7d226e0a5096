package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Clusters of up to 24 real processes, under load. They take minutes and about 10 GiB.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ManyNodesIT {
  private static final String ZONE =
      """
      {"type": "Feature", "properties": {"radius_m": 50},
       "geometry": {"type": "Point", "coordinates": [10, 50]}}""";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private LocalCluster cluster;
  private Shuttles shuttles;
  private int mostNodes;

  @AfterEach
  void stop() {
    cluster.close();
    if (shuttles != null) {
      shuttles.close();
    }
  }

  @Test
  void growsFrom3To24AndShrinksTo6WhileNodesAreKilled() throws Exception {
    long seed = Long.getLong("waypost.seed", System.nanoTime());
    System.out.println("-Dwaypost.seed=" + seed);
    Random random = new Random(seed);
    start(3, 24);

    cluster.growTo(24).start();
    while (!cluster.status().path("settled").asBoolean() && shards() < 48) {
      killAndRestart(cluster.node(random.nextInt(24)), random);
    }
    cluster.awaitSettled();
    assertThat(shards()).isEqualTo(48);
    assertThat(cluster.status().path("nodes")).allMatch(node -> node.path("owns").asInt() == 2);

    List<LocalNode> leaving = cluster.nodes().subList(0, 18);
    for (LocalNode node : leaving) {
      shuttles
          .client()
          .http()
          .post("/v1/cluster/nodes/" + node.address(), "{\"state\": \"leaving\"}");
    }
    for (int kills = 0; kills < 4; kills++) {
      killAndRestart(cluster.node(18 + random.nextInt(6)), random);
    }
    await()
        .atMost(Duration.ofMinutes(5))
        .until(() -> leaving.stream().noneMatch(LocalNode::isRunning));
    assertThat(cluster.awaitSettled().status().path("nodes")).hasSize(6);
    shuttles.awaitProgress();
    shuttles.assertNothingLostOrRepeated();
  }

  @Test
  void controlTheCatalogAndAShardEachDoWithoutAQuorumForAWhile() throws Exception {
    start(9, 9);
    WaypostClient hasty =
        WaypostClient.connect(cluster.clientOptions().withPatience(Duration.ofSeconds(3)));

    killMostOf(cluster.status().path("control"));
    assertThatThrownBy(() -> hasty.http().post("/v1/keys?operator=shuttles", "{}"))
        .isInstanceOf(WaypostException.class);
    shuttles.awaitProgress();
    cluster.start().awaitHealthy();
    shuttles.client().http().post("/v1/keys?operator=shuttles", "{}");

    killMostOf(cluster.status().path("catalog"));
    assertThatThrownBy(() -> hasty.http().post("/v1/zones?operator=shuttles", ZONE))
        .isInstanceOf(WaypostException.class);
    shuttles.awaitProgress();
    cluster.start().awaitHealthy();
    shuttles.putZone("shuttles", "far-away", ZONE);

    JsonNode shard = cluster.status().path("shards").get(0);
    killMostOf(shard);
    // That shard may have saved its part of the round under way, while others fail over.
    int begun = shuttles.roundsSaved() + 1;
    assertThatThrownBy(() -> hasty.http().post("/v1/positions?operator=other", positionIn(shard)))
        .isInstanceOfSatisfying(WaypostException.class, e -> assertThat(e.isTransient()).isTrue());
    cluster.await("say so", status -> status.path("problems").toString().contains("no quorum"));
    Thread.sleep(Duration.ofSeconds(10));
    assertThat(shuttles.roundsSaved()).isLessThanOrEqualTo(begun);
    cluster.start().awaitHealthy();
    shuttles.awaitProgress();
    shuttles.assertNothingLostOrRepeated();
    shuttles.client().http().post("/v1/positions?operator=other", positionIn(shard));
    hasty.close();
  }

  @Test
  void aLostRackLosesNothingAndIsRebuiltElsewhere() throws Exception {
    create(8, 8)
        .withNodeArguments(i -> List.of("--rack", "rack-" + i % 4, "--rebuild-after", "5s"));
    load();
    cluster.node(1).kill();
    cluster.node(5).kill();
    shuttles.awaitProgress();

    cluster.awaitHealthy();
    cluster.node(2).kill();
    cluster.node(6).kill();
    shuttles.awaitProgress();
    shuttles.assertNothingLostOrRepeated();
  }

  private void start(int nodes, int mostNodes) throws Exception {
    create(nodes, mostNodes);
    load();
  }

  private LocalCluster create(int nodes, int mostNodes) throws Exception {
    this.mostNodes = mostNodes;
    cluster = LocalCluster.onFreePorts(folder, nodes, mostNodes);
    return cluster.withJavaOptions(
        List.of(
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=1"));
  }

  private void load() throws Exception {
    cluster.start().awaitSettled();
    shuttles = new Shuttles(clientOptions(), 300);
    shuttles.awaitProgress();
  }

  /// Names the nodes that are yet to come too, as a load balancer or DNS name would.
  private ClientOptions clientOptions() throws Exception {
    String urls = LocalCluster.at(folder, mostNodes, cluster.node(0).port()).urls();
    return ClientOptions.of(urls, cluster.adminKey());
  }

  private static String positionIn(JsonNode shard) {
    var slots =
        new SlotRange(shard.required("from_slot").asInt(), shard.required("to_slot").asInt());
    String device =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "van-" + i)
            .filter(id -> slots.contains(DeviceKey.slot("other", id)))
            .findFirst()
            .orElseThrow();
    return "{\"device\": \"%s\", \"seq\": 1, \"lat\": 50, \"lon\": 10}".formatted(device);
  }

  private int shards() throws Exception {
    return cluster.status().path("shards").size();
  }

  private void killAndRestart(LocalNode node, Random random) throws Exception {
    Thread.sleep(random.nextInt(3_000));
    node.kill();
    shuttles.awaitProgress();
    cluster.start(node.index()).awaitServing();
  }

  private void killMostOf(JsonNode group) throws Exception {
    List<String> ids = group.path("replicas").valueStream().limit(2).map(JsonNode::asText).toList();
    List<LocalNode> doomed = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      if (ids.contains(NodeIds.of(node))) {
        doomed.add(node);
      }
    }
    assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    assertThat(doomed).hasSize(2);
    for (LocalNode node : doomed) {
      node.kill();
    }
  }
}
