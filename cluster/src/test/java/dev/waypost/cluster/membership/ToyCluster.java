package dev.waypost.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.cluster.membership.joining.Parts;
import dev.waypost.cluster.membership.status.ClusterStatus;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.cluster.rescue.Unrescued;
import dev.waypost.cluster.shard.BlankCheckpoint;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Nodes in one JVM, with real folders, sockets and Raft, and [ToyShards] as their load.
final class ToyCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /// Enough for four nodes. With fewer the planner orders a split, which toy shards refuse, and a
  /// shard that is splitting does not move.
  static final int SHARDS = 6;

  record Running(
      Parts parts, DataFolder folder, Foothold foothold, Membership membership, ToyShards shards) {}

  private final Path root;
  private volatile JoinSecret secret = new JoinSecret(JoinSecret.random().text());
  private final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, Running> running = new ConcurrentHashMap<>();
  private final List<Integer> written = new ArrayList<>(List.of(0));
  Duration rebuildAfter = NodeConfig.DEFAULT_REBUILD_AFTER;

  volatile ToyShards.Splits splits = ToyShards.Splits.REFUSED;

  /// The nodes that start with `ownJoin` in place of the usual join addresses.
  Set<Integer> alone = Set.of();

  List<Address> ownJoin = List.of();

  /// What a lone node gives as its host, if not the one that it listens on. Nobody calls it.
  String advertisedHost;

  /// The backup that nodes start with, if any.
  private Path restore;

  ToyCluster(Path root) throws IOException {
    this.root = root;
    for (int i = 0; i < 4; i++) {
      addresses.add(TestPeers.freeAddress());
    }
  }

  Path folder(int node) {
    return root.resolve("node-" + node);
  }

  Address address(int node) {
    return addresses.get(node);
  }

  void readdress(int node) throws IOException {
    addresses.set(node, TestPeers.freeAddress());
  }

  /// Fails as soon as one of them does, since the others may wait for it for ever.
  ToyCluster start(int... nodes) {
    var all = new CompletableFuture<Void>();
    CompletableFuture<?>[] each =
        Arrays.stream(nodes)
            .mapToObj(node -> startLater(node).exceptionally(failure -> fail(all, failure)))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(each).thenAccept(all::complete);
    Peers.await(all);
    return this;
  }

  private static Void fail(CompletableFuture<Void> all, Throwable failure) {
    all.completeExceptionally(failure);
    return null;
  }

  NodeConfig config(int node) {
    Address address = address(node);
    return new NodeConfig(
        address,
        advertisedHost == null ? address : new Address(advertisedHost, address.port()),
        alone.contains(node) ? ownJoin : addresses.subList(0, 3),
        secret,
        "",
        1,
        SHARDS,
        rebuildAfter,
        restore == null ? null : new FolderStore(restore),
        null,
        null,
        false);
  }

  /// Has nodes start from now on with a backup that has this id, and no files.
  void restoreFrom(String id) throws IOException {
    restore = Files.createDirectories(root.resolve(id));
    Backup.Checked none = new Backup.Checked("none", 0);
    Files.createDirectories(restore.resolve(Backup.path(none.name())).getParent());
    new FolderStore(restore).write(Backup.path(none.name()), BlankCheckpoint::writeTo);
    List<Backup.ShardFiles> shards =
        SlotRange.ALL.split(SHARDS).stream()
            .map(slots -> new Backup.ShardFiles(slots, none, List.of()))
            .toList();
    Files.write(
        restore.resolve("backup.json"),
        Json.write(Backup.of(id, null, "", shards, List.of(none), null, Map.of())));
  }

  CompletableFuture<Void> startLater(int node) {
    NodeConfig config = config(node);
    return CompletableFuture.runAsync(
        () -> {
          try {
            Parts parts = new Parts();
            DataFolder folder = DataFolder.lock(folder(node));
            folder.keep(secret);
            Foothold foothold = Foothold.gain(folder, config, parts, () -> {});
            ToyShards shards = new ToyShards(foothold.raft(), () -> splits);
            Membership membership =
                parts.add(
                    new Membership(
                        foothold,
                        group -> group.equals(GroupPlacement.CONTROL) ? foothold.control() : shards,
                        shards,
                        () -> false,
                        () -> null,
                        () -> Unrescued.isAnyIn(foothold.stateFolder(), foothold.raft())));
            running.put(node, new Running(parts, folder, foothold, membership, shards));
          } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }

  void stop(int... nodes) throws IOException {
    for (int node : nodes) {
      Running stopped = running.remove(node);
      stopped.parts().close();
      stopped.folder().close();
    }
  }

  /// With all stopped: has two nodes acknowledge a number, and then takes the first one's disk back
  /// to before that, seal and all.
  void rollBack(int node, int witness) throws IOException {
    Path snapshot = Files.move(folder(node), root.resolve("snapshot"));
    try (Stream<Path> paths = Files.walk(snapshot)) {
      for (Path path : paths.toList()) {
        Files.copy(path, folder(node).resolve(snapshot.relativize(path)));
      }
    }
    try (DataFolder copy = DataFolder.lock(folder(node))) {
      Foothold.vouchFor(copy);
    }
    start(node, witness).confirm(Doubt.DISKS);
    write();
    node(witness).foothold().identity().raise();
    stop(node, witness);
    DurableFiles.deleteTree(folder(node));
    Files.move(snapshot, folder(node));
  }

  /// The same beside a node that stays up, and hears none of it.
  void rollBackUnseenBy(int bystander, int node, int witness) throws IOException {
    Running cutOff = running.remove(bystander);
    JoinSecret shared = secret;
    secret = new JoinSecret(JoinSecret.random().text());
    try {
      rollBack(node, witness);
    } finally {
      secret = shared;
      running.put(bystander, cutOff);
    }
  }

  /// Has a shard log a split, whatever its placement says.
  void logSplit(String group, int slot) {
    Running owner =
        await()
            .atMost(PATIENCE)
            .until(
                () ->
                    running.values().stream()
                        .filter(each -> each.foothold().raft().group(group).isLeader())
                        .findAny(),
                Optional::isPresent)
            .orElseThrow();
    owner.shards().split(group, slot).exceptionally(_ -> null).join();
    awaitEqualLogs();
  }

  /// Waits until every running node has every entry.
  void awaitEqualLogs() {
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                running.values().stream()
                        .flatMap(each -> each.foothold().raft().groups().stream())
                        .map(group -> group.name() + " " + group.appliedIndex())
                        .distinct()
                        .count()
                    == 2 + SHARDS);
  }

  Running node(int node) {
    return running.get(node);
  }

  NodeId id(int node) {
    return node(node).foothold().identity().id();
  }

  Control control(int node) {
    return node(node).foothold().control();
  }

  Administration admin(int node) {
    return node(node).membership().administration();
  }

  ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) {
    return await()
        .atMost(PATIENCE)
        .until(() -> any().membership().administration().status(), condition);
  }

  /// Waits until the status asks for this word, and gives it.
  void confirm(Doubt doubt) {
    awaitStatus(status -> status.waits().stream().anyMatch(w -> w.name().equals(doubt.word())));
    assertThat(any().membership().administration().confirm(doubt)).isTrue();
  }

  /// Waits until the members are exactly the running nodes, and all is well with them.
  ClusterStatus awaitHealthy() {
    return awaitStatus(
        status ->
            status.healthy()
                && status.nodes().size() == running.size()
                && status.nodes().stream().allMatch(ClusterStatus.Node::up));
  }

  /// Has every shard acknowledge a new number.
  void write() {
    written.add(written.size());
    assertNothingLost();
  }

  /// Every shard must hold every number that was acknowledged.
  void assertNothingLost() {
    for (GroupPlacement shard : any().foothold().control().view().shardMap().all()) {
      byte[] entry = ByteBuffer.allocate(4).putInt(written.getLast()).array();
      byte[] reply =
          Peers.await(
              any().foothold().raft().submit(shard.group(), shard.holders(), entry, PATIENCE));
      assertThat(Json.read(reply, Integer[].class)).containsAll(written.subList(1, written.size()));
    }
  }

  @Override
  public void close() throws IOException {
    for (int node : List.copyOf(running.keySet())) {
      stop(node);
    }
  }

  private Running any() {
    return running.values().iterator().next();
  }
}
