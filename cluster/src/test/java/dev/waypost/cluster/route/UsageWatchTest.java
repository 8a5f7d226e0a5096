package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.usage.UsageWatch;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageWatchTest {
  private static final int MIDDLE = SlotRange.SLOTS / 2;

  @Test
  void anOperatorThatMakesRoomIsNoLongerRefusedThoughAShardIsDown(@TempDir Path directory)
      throws IOException {
    String van =
        IntStream.range(0, 100)
            .mapToObj(i -> "van" + i)
            .filter(id -> DeviceKey.slot(OPERATOR, id) < MIDDLE)
            .findFirst()
            .orElseThrow();
    var writer = new PositionWriter();
    writer.add(Position.of(OPERATOR, van, 1, 1, 52, 21));
    byte[] rows = Arrays.copyOf(writer.array(), writer.size());
    var control = new MemoryControl();
    List<Shares> shares = new ArrayList<>();
    List<UsageWatch> watches = new ArrayList<>();
    try (var cluster = new TestShards(directory)) {
      await()
          .ignoreExceptions()
          .until(
              () ->
                  cluster.any().append(SlotRange.ALL, 1, 0, Origin.anonymous(0), rows).join()
                      != null);
      await()
          .ignoreExceptions()
          .until(
              () ->
                  cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, MIDDLE).join()
                      == null);
      String second = GroupPlacement.shardGroup(MIDDLE);
      for (TestShards.Node node : cluster.nodes.values()) {
        await().until(() -> node.shards().local(second) != null);
        shares.add(Shares.of(control));
        watches.add(new UsageWatch(node.shards(), node.peers(), shares.getLast(), node.metrics()));
      }
      shares.getFirst().limits().change(OPERATOR, Map.of(Limit.DEVICES.key(), 1L));
      await().until(() -> shares.stream().noneMatch(each -> each.verdicts().all().isEmpty()));

      for (TestShards.Node node : cluster.nodes.values()) {
        // Stopped first, since a running shard is deleted only by its placement, and this has none.
        node.raft().remove(second);
        node.shards().delete(second);
      }
      await()
          .ignoreExceptions()
          .until(
              () ->
                  cluster.replica(cluster.owner(FIRST), FIRST).retire(OPERATOR, van).join()
                      == null);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> shares.stream().allMatch(each -> each.verdicts().all().isEmpty()));
    } finally {
      watches.forEach(UsageWatch::close);
    }
  }
}
