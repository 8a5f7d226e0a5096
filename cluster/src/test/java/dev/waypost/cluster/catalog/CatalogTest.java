package dev.waypost.cluster.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.EditOutcome;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CatalogTest {
  private static final List<NodeId> NODES =
      IntStream.range(0, 5).mapToObj(i -> new NodeId("n" + i)).toList();
  private static final List<NodeId> REPLICAS = NODES.subList(0, 3);

  private record Running(Peers peers, RaftHost host, Catalog catalog) {}

  @TempDir Path folder;
  private final TestPeers network = new TestPeers();
  private final MemoryControl control = new MemoryControl();
  private final Map<Integer, Running> running = new HashMap<>();

  @AfterEach
  void stopAll() throws IOException {
    for (int node : List.copyOf(running.keySet())) {
      stop(node);
    }
    network.close();
  }

  @Test
  void editsReachEveryNodeThroughTheLossOfAParentAndOfACopy() throws Exception {
    Placement placement = Placement.of(Placement.CATALOG, SlotRange.ALL, REPLICAS);
    control.put(Placement.TABLE, Placement.CATALOG, placement);
    for (int node = 0; node < NODES.size(); node++) {
      start(node);
    }
    for (int node = 0; node < REPLICAS.size(); node++) {
      catalog(node).create(placement, REPLICAS);
    }
    String bulky = "{\"note\":\"" + "x".repeat(10_000) + "\"}";
    EditOutcome large =
        edit(4, IntStream.range(0, 400).mapToObj(i -> zone("z" + i, bulky)).toList(), null);
    assertThat(large.changed()).isEqualTo(400);
    assertThat(large.version()).as("staged in several records").isGreaterThan(2);

    running.get(0).host().group(Placement.CATALOG).checkpoint().get(30, SECONDS);
    stop(0);
    EditOutcome later = edit(3, List.of(zone("z0", "{}")), 1);
    assertThat(later.applied()).isTrue();
    assertThat(catalog(4).current().version()).isEqualTo(later.version());

    DurableFiles.deleteTree(folder.resolve("n0/catalog"));
    start(0);
    for (int node = 0; node < NODES.size(); node++) {
      catalog(node).await(later.version()).get(30, SECONDS);
      assertThat(catalog(node).store().records(1, Integer.MAX_VALUE))
          .containsExactlyElementsOf(catalog(1).store().records(1, Integer.MAX_VALUE));
    }
  }

  @Test
  void aRecordThatIsLoggedTwiceGetsOneVersionAndAHeldOneIsNotOverwritten() throws IOException {
    try (LocalCopy copy = new LocalCopy(ZoneStore.open(folder))) {
      copy.offer(1, CatalogRecords.settings(0, new OperatorSettings("restored", true)));
      Sequencer sequencer = new Sequencer(copy);
      byte[] entry =
          Sequencer.entry(1, CatalogRecords.settings(0, new OperatorSettings("new", true)));
      assertThat(Sequencer.versionOf(sequencer.apply(1, ByteBuffer.wrap(entry)))).isEqualTo(2);
      assertThat(Sequencer.versionOf(sequencer.apply(2, ByteBuffer.wrap(entry)))).isEqualTo(2);
      assertThat(copy.store().version()).isEqualTo(2);
    }
  }

  private static Zone zone(String id, String properties) {
    return new Zone("acme", id, Shape.circle(10, 50, 40), ZoneRules.DEFAULT, null, properties);
  }

  private Catalog catalog(int node) {
    return running.get(node).catalog();
  }

  private void start(int node) throws IOException {
    NodeId id = NODES.get(node);
    Peers peers = network.start(id);
    control.put(
        Member.TABLE, id.text(), new Member(id, peers.self().address(), "", Member.State.ACTIVE));
    RaftHost host = new RaftHost(folder.resolve(id.text() + "/raft"), peers);
    running.put(
        node,
        new Running(
            peers,
            host,
            Catalog.open(folder.resolve(id.text() + "/catalog"), peers, control, host)));
  }

  private void stop(int node) throws IOException {
    Running stopped = running.remove(node);
    stopped.host().close();
    stopped.catalog().close();
    stopped.peers().close();
  }

  private EditOutcome edit(int node, List<Zone> zones, Integer ifMatch) {
    return catalog(node).edit(catalog(node).stage().addAll(zones), ifMatch, EditRules.KEEP_PENDING);
  }
}
