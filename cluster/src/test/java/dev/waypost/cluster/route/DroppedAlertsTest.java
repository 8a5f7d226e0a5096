package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.SureTime;
import dev.waypost.cluster.upkeep.Upkeep;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedAlertsTest {
  @TempDir Path folder;
  @AutoClose private TestShards cluster;

  @Test
  void onlyAReaderThatLostAnAlertIsRefusedAlsoAfterARestart() throws IOException {
    cluster = new TestShards(folder);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, Duration.ofSeconds(30)).join();
    AlertPlace before = AlertPlace.after(owner().history().lastStamp());
    byte[] row =
        new PositionWriter()
            .add(Position.of(OPERATOR, "van", 1, 1_700_000_000_000L, 52.5, 21.5))
            .toByteArray();
    await()
        .ignoreExceptions()
        .untilAsserted(
            () -> cluster.any().append(SlotRange.ALL, 1, 0, Origin.anonymous(0), row).join());
    AlertLog.Page page = await().until(() -> read(OPERATOR, before), p -> p.alerts() == 1);

    expireAlerts();
    IDS.forEach(cluster::stop);
    for (NodeId id : IDS) {
      cluster.start(id);
    }

    assertThat(read(OPERATOR, before).expired()).isTrue();
    assertThat(read(null, before).expired()).isTrue();
    assertThat(read(OPERATOR, page.next()).expired()).isFalse();
    assertThat(read(null, page.next()).expired()).isFalse();
    assertThat(read("quiet", before).expired()).isFalse();
  }

  private void expireAlerts() {
    var control = new MemoryControl();
    Change level = new Change();
    Level.found(level);
    control.commit(level);
    new RetentionPolicy(null, 1L, null, null, null, null, null).saveTo(control);
    NodeId id = cluster.owner(FIRST);
    TestShards.Node node = cluster.nodes.get(id);
    try (var _ =
        new Upkeep(
            node.shards(),
            control,
            new SureTime(control, System::currentTimeMillis, System::nanoTime),
            id,
            _ -> Map.of(),
            node.metrics())) {
      await().until(() -> read(OPERATOR, AlertPlace.START).alerts() == 0);
    }
  }

  private AlertLog.Page read(String operator, AlertPlace from) throws IOException {
    return owner().history().alerts().read(operator, SlotRange.ALL, from, Long.MAX_VALUE, 10);
  }

  private Shard owner() {
    return cluster.replica(cluster.owner(FIRST), FIRST);
  }
}
