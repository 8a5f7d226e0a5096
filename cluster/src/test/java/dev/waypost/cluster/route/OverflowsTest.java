package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.Excess;
import dev.waypost.cluster.upkeep.Overflows;
import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverflowsTest {
  private static final SlotRange LOWER = SlotRange.ALL.split(2).getFirst();
  private static final SlotRange UPPER = SlotRange.ALL.split(2).getLast();
  private static final String SECOND = GroupPlacement.shardGroup(UPPER.from());

  @TempDir Path folder;
  @AutoClose private TestShards cluster;

  @Test
  void anOwnerWithRoomDropsWhatDoesNotFitOnAFollower() throws IOException {
    cluster = new TestShards(folder);
    Map<NodeId, Overflows> overflows = new HashMap<>();
    cluster.nodes.forEach((id, node) -> overflows.put(id, new Overflows(node.shards())));
    retry(() -> cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, UPPER.from()).join());
    SegmentId older = writeSegment(SECOND, UPPER);
    writeSegment(FIRST, LOWER);
    NodeId roomy = cluster.owner(SECOND);
    long limitBytes = cluster.replica(roomy, SECOND).history().sizeBytes(older);
    cluster.nodes.get(roomy).shards().delete(FIRST);

    retry(
        () -> {
          overflows.values().forEach(node -> node.tellOwners(limitBytes));
          NodeId owner = cluster.owner(SECOND);
          assertThat(
                  overflows
                      .get(owner)
                      .of(cluster.replica(owner, SECOND), limitBytes)
                      .positionsThroughStamp())
              .isEqualTo(older.lastStamp());
        });
    assertThat(overflows.get(roomy).of(cluster.replica(roomy, SECOND), 9 * limitBytes))
        .as("once the limit is raised")
        .isEqualTo(new Excess(0, 0));
  }

  @Test
  void aFollowerThatItsFullDiskHoldsBackStillTellsOfItsExcess() throws IOException {
    cluster = new TestShards(folder);
    Map<NodeId, Overflows> overflows = new HashMap<>();
    cluster.nodes.forEach((id, node) -> overflows.put(id, new Overflows(node.shards())));
    retry(() -> cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, UPPER.from()).join());
    SegmentId older = writeSegment(SECOND, UPPER);
    writeSegment(FIRST, LOWER);
    NodeId roomy = cluster.owner(SECOND);
    long limitBytes = cluster.replica(roomy, SECOND).history().sizeBytes(older);
    cluster.nodes.get(roomy).shards().delete(FIRST);
    NodeId other = cluster.owner(FIRST);
    NodeId full =
        IDS.stream().filter(id -> !id.equals(roomy) && !id.equals(other)).findAny().orElseThrow();
    cluster.control.commit(
        new Change()
            .put(GroupPlacement.TABLE, FIRST, GroupPlacement.ofShard(LOWER, IDS))
            .put(GroupPlacement.TABLE, SECOND, GroupPlacement.ofShard(UPPER, IDS)));
    cluster.fullDisks.add(full);
    retry(
        () -> {
          cluster.send(UPPER);
          assertThat(cluster.nodes.get(full).shards().isCurrent(cluster.replica(full, SECOND)))
              .isFalse();
        });

    retry(
        () -> {
          overflows.get(full).tellOwners(limitBytes);
          NodeId owner = cluster.owner(SECOND);
          assertThat(
                  overflows
                      .get(owner)
                      .of(cluster.replica(owner, SECOND), limitBytes)
                      .positionsThroughStamp())
              .isEqualTo(older.lastStamp());
        });
  }

  private SegmentId writeSegment(String group, SlotRange slots) {
    retry(() -> cluster.send(slots));
    retry(() -> owner(group).log(new Command.Checkpoint(true, false)).join());
    SegmentId segment = owner(group).history().segments().getLast();
    for (NodeId id : IDS) {
      retry(() -> assertThat(cluster.replica(id, group).history().sizeBytes(segment)).isPositive());
    }
    return segment;
  }

  private Shard owner(String group) {
    return cluster.replica(cluster.owner(group), group);
  }

  private static void retry(ThrowingRunnable step) {
    await().ignoreExceptions().untilAsserted(step);
  }
}
