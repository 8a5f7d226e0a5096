package dev.waypost.cluster.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Shunned;
import dev.waypost.cluster.shard.CatalogSource;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.HeapPlan;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/// Three nodes in this JVM with one shard, real logs and real connections. Each has its own copy of
/// the zones. The control tables are in memory, and nobody acts on them.
final class TestShards implements AutoCloseable {
  /// A cluster stays at the level before until its last node is upgraded.
  private static final int LEVEL = Integer.getInteger("waypost.level", Level.KNOWN);

  static final String FIRST = GroupPlacement.shardGroup(0);
  static final List<NodeId> IDS = List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));
  static final String OPERATOR = "acme";

  static final class Zones implements CatalogSource {
    private final CatalogWriter writer = CatalogWriter.inMemory();
    private final ConcurrentSkipListMap<Long, CompletableFuture<Void>> waiting =
        new ConcurrentSkipListMap<>();

    Zones() {
      writer.configure(new OperatorSettings(OPERATOR, true));
    }

    synchronized void setSilentAfter(long millis) {
      long version = writer.configure(new OperatorSettings(OPERATOR, true, 0, millis, 60_000));
      waiting.headMap(version, true).values().forEach(waiter -> waiter.complete(null));
    }

    /// Adds a zone from longitude 21 to `east`.
    long add(String id, double east) {
      return add(List.of(id), east);
    }

    /// Adds several in one edit.
    synchronized long add(List<String> ids, double east) {
      Shape shape = Shape.box(21, 52, east, 53);
      List<Zone> added =
          ids.stream()
              .map(id -> new Zone(OPERATOR, id, shape, ZoneRules.DEFAULT, null, "{}"))
              .toList();
      long version = writer.edit(1_000, added);
      waiting.headMap(version, true).values().forEach(waiter -> waiter.complete(null));
      return version;
    }

    @Override
    public ZoneCatalog zones() {
      return writer.catalog();
    }

    @Override
    public ZoneCatalog zonesAt(long version) {
      return zones();
    }

    @Override
    public long version() {
      return zones().version();
    }

    @Override
    public synchronized CompletableFuture<?> await(long version) {
      return version <= version()
          ? completedFuture(null)
          : waiting.computeIfAbsent(version, _ -> new CompletableFuture<>());
    }

    @Override
    public CompletableFuture<?> awaitLogged(long version) {
      return await(version);
    }
  }

  record Node(Peers peers, RaftHost raft, Shards shards, MeterRegistry metrics) {
    void close() {
      peers.close();
      shards.close();
      raft.close();
    }
  }

  final Map<NodeId, Node> nodes = new ConcurrentHashMap<>();
  final Set<NodeId> fullDisks = ConcurrentHashMap.newKeySet();
  final Set<NodeId> doubted = ConcurrentHashMap.newKeySet();
  final Verdicts verdicts = new Verdicts(new MemoryBudget(1L << 30));
  private final Map<NodeId, HeapPlan> heaps = new ConcurrentHashMap<>();
  private final Path directory;
  private final TestPeers network = new TestPeers();
  final MemoryControl control = new MemoryControl();
  private final Map<NodeId, Zones> zones = new ConcurrentHashMap<>();

  TestShards(Path directory) throws IOException {
    this.directory = directory;
    control.commit(Level.raise(control.view(), List.of(LEVEL)));
    GroupPlacement placement = GroupPlacement.ofShard(SlotRange.ALL, IDS);
    control.put(GroupPlacement.TABLE, FIRST, placement);
    for (NodeId id : IDS) {
      start(id).shards().create(placement, IDS);
    }
  }

  static ConditionFactory await() {
    return Awaitility.await().atMost(Duration.ofSeconds(30)).pollInterval(Duration.ofMillis(20));
  }

  Node start(NodeId id) throws IOException {
    Peers peers = network.start(id);
    Path folder = Files.createDirectories(directory.resolve(id.text()));
    RaftHost raft =
        new RaftHost(folder, peers, new Shunned(doubted::contains, _ -> false, _ -> false));
    MeterRegistry metrics = new SimpleMeterRegistry();
    Shards shards =
        new Shards(
            diskOf(id, folder), raft, peers, control, zones(id), verdicts, heap(id), metrics);
    shards.start(System.nanoTime());
    Node node = new Node(peers, raft, shards, metrics);
    nodes.put(id, node);
    return node;
  }

  HeapPlan heap(NodeId id) {
    return heaps.computeIfAbsent(id, _ -> new HeapPlan(HeapPlan.HERE.heapBytes()));
  }

  private File diskOf(NodeId id, Path folder) {
    return new File(folder.toUri()) {
      @Override
      public long getUsableSpace() {
        return fullDisks.contains(id) ? 1 << 20 : super.getUsableSpace();
      }
    };
  }

  void cut(NodeId from, NodeId to) {
    network.cut(from, to);
  }

  void heal() {
    network.heal();
  }

  void stop(NodeId id) {
    nodes.remove(id).close();
  }

  Zones zones(NodeId id) {
    return zones.computeIfAbsent(id, _ -> new Zones());
  }

  Shards any() {
    return nodes.values().iterator().next().shards();
  }

  /// Saves a position of some device in these slots.
  void send(SlotRange slots) {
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
    any().append(slots, stream, 0, Origin.anonymous(0), row).join();
  }

  NodeId owner(String group) {
    return await()
        .until(
            () ->
                nodes.keySet().stream()
                    .filter(id -> replica(id, group) != null && replica(id, group).isOwner())
                    .findAny(),
            found -> found.isPresent())
        .orElseThrow();
  }

  Shard replica(NodeId id, String group) {
    return nodes.get(id).shards().local(group);
  }

  @Override
  public void close() {
    nodes.values().parallelStream().forEach(Node::close);
    network.close();
  }
}
