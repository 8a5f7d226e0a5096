package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Bounds a takeover's work in entries, which a busy machine does not move. Nobody asks for a
/// checkpoint here, so the shard has those that it takes by itself.
class TakeoverCostTest {
  private static final int TRUCKS = 5_000;

  /// A checkpoint is due after a million positions, and each entry has one of every truck.
  private static final int ENTRIES_A_ROUND = 1_000_000 / TRUCKS;

  private static final int ENTRIES = 7 * ENTRIES_A_ROUND / 2;

  @Test
  void aStandbyReplaysNextToNothingAndAColdNodeLessThanTwoRounds(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestShards(directory)) {
      IDS.forEach(id -> cluster.zones(id).add("yard", 22));
      NodeId first = cluster.owner(FIRST);
      // A node that has just started takes on no standby of a shard that is busy already.
      await().until(() -> IDS.stream().anyMatch(id -> standbys(cluster, id) > 0));
      for (int seq = 1; seq <= ENTRIES; seq++) {
        send(cluster, seq);
      }
      long last = cluster.nodes.get(first).raft().group(FIRST).appliedIndex();
      await()
          .until(
              () ->
                  cluster.nodes.values().stream()
                      .allMatch(node -> node.raft().group(FIRST).appliedIndex() >= last));
      Map<NodeId, Long> before = IDS.stream().collect(toMap(id -> id, id -> applied(cluster, id)));

      cluster.stop(cluster.owner(FIRST));
      NodeId successor = cluster.owner(FIRST);
      long warm = applied(cluster, successor) - before.get(successor);

      IDS.stream().filter(cluster.nodes::containsKey).forEach(cluster::stop);
      for (NodeId id : IDS) {
        cluster.start(id);
      }
      long cold = applied(cluster, cluster.owner(FIRST));

      System.out.printf("Takeovers replayed %d and %d of %d entries%n", warm, cold, last);
      assertThat(warm).as("entries replayed by the standby").isLessThan(ENTRIES_A_ROUND / 10);
      // The last round's checkpoint may still have been on its way to the followers.
      assertThat(cold).as("entries replayed by a cold node").isLessThan(2 * ENTRIES_A_ROUND);
      assertThat(before.get(first)).as("entries that were counted").isGreaterThan(ENTRIES_A_ROUND);
    }
  }

  private static void send(TestShards cluster, int seq) {
    var rows = new PositionWriter();
    for (int truck = 0; truck < TRUCKS; truck++) {
      rows.add(
          Position.of(OPERATOR, "t" + truck, seq, 1_700_000_000_000L + seq * 5_000L, 52.5, 21.5));
    }
    byte[] entry = rows.toByteArray();
    await()
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .untilAsserted(
            () -> cluster.any().append(SlotRange.ALL, seq, 0, Origin.anonymous(0), entry).join());
  }

  private static double standbys(TestShards cluster, NodeId id) {
    return cluster.nodes.get(id).metrics().get("waypost.shard.standbys").gauge().value();
  }

  private static long applied(TestShards cluster, NodeId id) {
    return cluster.nodes.get(id).metrics().get("waypost.shard.apply").timer().count();
  }
}
