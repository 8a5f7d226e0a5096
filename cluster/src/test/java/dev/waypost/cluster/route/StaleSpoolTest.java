package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.membership.joining.Parts;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.SureTime;
import dev.waypost.cluster.upkeep.Upkeep;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleSpoolTest {
  private static final SlotRange LOWER = SlotRange.ALL.split(2).getFirst();
  private static final SlotRange UPPER = SlotRange.ALL.split(2).getLast();
  private static final String SECOND = GroupPlacement.shardGroup(UPPER.from());
  private static final Map<String, Long> UNDELIVERED = Map.of(OPERATOR, 0L);

  @TempDir Path folder;
  @AutoClose private TestShards cluster;

  @Test
  void theSpoolOfAReplicaThatIsBehindRefusesNobody() throws IOException {
    cluster = new TestShards(folder);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, Duration.ofSeconds(30)).join();
    retry(() -> cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, UPPER.from()).join());
    retry(() -> cluster.send(LOWER));
    retry(
        () -> {
          Shard lower = cluster.replica(cluster.owner(FIRST), FIRST);
          lower.retain(new Retention(0, Long.MAX_VALUE, Long.MAX_VALUE, UNDELIVERED)).join();
        });
    var control = new MemoryControl();
    new RetentionPolicy(null, null, null, 1L, null, null, null).saveTo(control);

    try (Parts upkeep = new Parts()) {
      cluster.nodes.forEach(
          (id, node) ->
              upkeep.add(
                  new Upkeep(
                      node.shards(),
                      control,
                      new SureTime(control, System::currentTimeMillis, System::nanoTime),
                      id,
                      _ -> UNDELIVERED,
                      node.metrics())));
      retry(() -> assertThatThrownBy(() -> cluster.send(UPPER)).hasMessageContaining("spool"));
      NodeId id = cluster.owner(SECOND);
      for (NodeId other : IDS) {
        if (!other.equals(id)) {
          cluster.nodes.get(other).shards().delete(FIRST);
        }
      }

      retry(() -> cluster.send(UPPER));
    }
  }

  private static void retry(ThrowingRunnable step) {
    await().ignoreExceptions().untilAsserted(step);
  }
}
