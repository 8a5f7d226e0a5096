package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.membership.Parts;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.shard.Rest;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.Upkeep;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleSpoolTest {
  private static final SlotRange LOWER = SlotRange.ALL.split(2).getFirst();
  private static final SlotRange UPPER = SlotRange.ALL.split(2).getLast();
  private static final String SECOND = Placement.shardGroup(UPPER.from());
  private static final Map<String, Long> UNDELIVERED = Map.of(OPERATOR, 0L);

  @TempDir Path folder;
  @AutoClose private TestShards cluster;

  @Test
  void theSpoolOfAReplicaThatIsBehindRefusesNobody() throws IOException {
    cluster = new TestShards(folder, Rest.AUTO);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, Duration.ofSeconds(30)).join();
    retry(() -> cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, UPPER.from()).join());
    retry(() -> send(LOWER));
    retry(
        () -> {
          Shard lower = cluster.replica(cluster.owner(FIRST), FIRST);
          lower.retain(new Retention(0, Long.MAX_VALUE, Long.MAX_VALUE, UNDELIVERED)).join();
        });
    var control = new MemoryControl();
    new RetentionPolicy(null, null, null, 1L).saveTo(control);

    try (Parts upkeep = new Parts()) {
      cluster.nodes.forEach(
          (id, node) ->
              upkeep.add(new Upkeep(node.shards(), control, id, _ -> UNDELIVERED, node.metrics())));
      retry(() -> assertThatThrownBy(() -> send(UPPER)).hasMessageContaining("spool"));
      NodeId id = cluster.owner(SECOND);
      for (NodeId other : IDS) {
        if (!other.equals(id)) {
          cluster.nodes.get(other).shards().delete(FIRST);
        }
      }

      retry(() -> send(UPPER));
    }
  }

  private void send(SlotRange slots) {
    String device =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "van " + i)
            .filter(name -> slots.contains(DeviceKey.slot(OPERATOR, name)))
            .findFirst()
            .orElseThrow();
    byte[] row =
        new PositionWriter()
            .add(Position.of(OPERATOR, device, 1, 1_700_000_000_000L, 52.5, 21.5))
            .toByteArray();
    long stream = ThreadLocalRandom.current().nextLong();
    cluster.any().append(slots, stream, 0, Origin.anonymous(0), row).join();
  }

  private static void retry(ThrowingRunnable step) {
    await().ignoreExceptions().untilAsserted(step);
  }
}
