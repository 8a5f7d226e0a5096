package dev.waypost.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.model.ByteWriter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/// One group whose state is the list of its entries, on nodes in this JVM.
final class TestGroup implements AutoCloseable {
  static final String NAME = "list";
  static final NodeId A = new NodeId("a");
  static final NodeId B = new NodeId("b");
  static final NodeId C = new NodeId("c");
  static final NodeId D = new NodeId("d");
  static final List<NodeId> FOUNDERS = List.of(A, B, C);

  interface Fetch {
    void filesOf(InputStream checkpoint, NodeId sender) throws IOException;
  }

  static final class Lines implements Machine {
    final List<String> lines = new CopyOnWriteArrayList<>();
    volatile int paddingMib;
    volatile long applyNanos;
    volatile boolean full;
    volatile boolean heldUp;
    volatile boolean claimsSave;
    volatile long listedBytes;
    volatile Pace pace = Pace.IN_STEP;
    volatile long ledTerm;
    volatile Optional<Capture> ending = Optional.empty();
    volatile Runnable onRestore = () -> {};
    volatile Runnable onResume = () -> {};
    volatile Optional<NodeId> successor = Optional.empty();
    volatile boolean checkpointsEachEntry;
    volatile boolean refusesCheckpoints;
    final List<Long> refusedNanos = new CopyOnWriteArrayList<>();
    volatile Fetch fetch = (_, _) -> {};

    @Override
    public void prepareFor(InputStream checkpoint, NodeId sender) throws IOException {
      fetch.filesOf(checkpoint, sender);
    }

    @Override
    public boolean wantsCheckpoint(long entriesSince, long bytesSince, long lastBytes) {
      return (checkpointsEachEntry && entriesSince > 0)
          || Machine.super.wantsCheckpoint(entriesSince, bytesSince, lastBytes);
    }

    @Override
    public Optional<Capture> endingAt(long index) {
      return ending;
    }

    @Override
    public void onLeadership(OptionalLong term) {
      term.ifPresent(led -> ledTerm = led);
    }

    @Override
    public boolean onSaveFound(InputStream save) {
      claimsSave = true;
      return true;
    }

    @Override
    public void onSaveGone() {
      claimsSave = false;
    }

    @Override
    public boolean isHeldUp() {
      return heldUp;
    }

    @Override
    public long listedBytes() {
      return listedBytes;
    }

    @Override
    public Pace pace() {
      return pace;
    }

    @Override
    public boolean hasRoom() {
      return !full;
    }

    @Override
    public void restore(InputStream checkpoint) throws IOException {
      onRestore.run();
      lines.clear();
      if (checkpoint != null) {
        lines.addAll(
            new String(checkpoint.readNBytes(new DataInputStream(checkpoint).readInt()), UTF_8)
                .lines()
                .toList());
      }
    }

    @Override
    public void resume(InputStream checkpoint) {
      onResume.run();
    }

    @Override
    public Optional<Voter> successor(List<Follower> followers) {
      return followers.stream()
          .map(Follower::voter)
          .filter(voter -> successor.equals(Optional.of(voter.node())))
          .findAny();
    }

    /// A retried entry is logged twice, and counts once.
    @Override
    public byte[] apply(long index, ByteBuffer entry) {
      LockSupport.parkNanos(applyNanos);
      String line = UTF_8.decode(entry).toString();
      if (!lines.contains(line)) {
        lines.add(line);
      }
      return new byte[0];
    }

    @Override
    public Capture capture() {
      byte[] text = String.join("\n", lines).getBytes(UTF_8);
      return out -> {
        if (refusesCheckpoints) {
          refusedNanos.add(System.nanoTime());
          throw new IOException("File too large");
        }
        new DataOutputStream(out).writeInt(text.length);
        out.write(text);
        for (int i = 0; i < paddingMib; i++) {
          out.write(new byte[1 << 20]);
        }
      };
    }
  }

  record Node(Peers peers, RaftHost host, RaftGroup group, Lines machine) {}

  private final Path directory;
  private final TestPeers network = new TestPeers();
  private final Map<NodeId, Node> nodes = new ConcurrentHashMap<>();
  private final List<String> acknowledged = new ArrayList<>();

  /// Each is a node, and one that it bars.
  final Set<List<NodeId>> bars = ConcurrentHashMap.newKeySet();

  /// Each is a node, and one whose word it awaits.
  final Set<List<NodeId>> awaits = ConcurrentHashMap.newKeySet();

  /// Of the machines that start from now on.
  Machine.Pace pace = Machine.Pace.IN_STEP;

  Fetch fetch = (_, _) -> {};

  TestGroup(Path directory) throws IOException {
    this(directory, FOUNDERS);
  }

  /// Starts only some of the founders.
  TestGroup(Path directory, List<NodeId> started) throws IOException {
    this.directory = directory;
    for (NodeId id : started) {
      start(id, FOUNDERS);
    }
  }

  static ConditionFactory await() {
    return Awaitility.await().atMost(Duration.ofSeconds(30)).pollInterval(Duration.ofMillis(20));
  }

  Node start(NodeId id) throws IOException {
    return start(id, List.of());
  }

  Node start(NodeId id, List<NodeId> founders) throws IOException {
    Peers peers = network.start(id);
    RaftHost host =
        new RaftHost(
            directory.resolve(id.text()),
            peers,
            new Shunned(
                _ -> false,
                other -> bars.contains(List.of(id, other)),
                other -> awaits.contains(List.of(id, other))));
    Lines machine = new Lines();
    machine.pace = pace;
    machine.fetch = fetch;
    Node node = new Node(peers, host, host.open(NAME, founders, machine), machine);
    nodes.put(id, node);
    return node;
  }

  /// A node that says that it has a blank replica, and then never answers again.
  void startAndFallSilent(NodeId id) throws IOException {
    byte[] standing =
        new ReplicaStanding(7, 0, null, false, false)
            .writeTo(Wire.reply(Wire.Status.OK))
            .toByteArray();
    AtomicBoolean asked = new AtomicBoolean();
    Peers peers = network.start(id);
    peers.register(Wire.METHOD, _ -> new CompletableFuture<>());
    peers.register(
        Heartbeats.METHOD,
        _ ->
            asked.getAndSet(true)
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(new ByteWriter().blob(standing).toByteArray()));
  }

  void cut(NodeId from, NodeId to) {
    network.cut(from, to);
  }

  /// Through whichever node leads, as a busy machine may bring an election at any time.
  void setVoters(NodeId... ids) {
    await()
        .ignoreExceptions()
        .until(() -> node(leader()).group().setVoters(List.of(ids)).join() == null);
  }

  RaftGroup makeLeader(NodeId id) {
    await()
        .ignoreExceptions()
        .until(
            () -> {
              node(leader()).group().transferLeadership(id).join();
              return leader().equals(id);
            });
    return node(id).group();
  }

  void stop(NodeId id) {
    Node node = nodes.remove(id);
    node.peers().close();
    node.host().close();
  }

  Node node(NodeId id) {
    return nodes.get(id);
  }

  ReplicaFolder folder(NodeId id) {
    Path root = directory.resolve(id.text());
    return new ReplicaFolder(NAME, root.resolve("groups").resolve(NAME), root.resolve("set-aside"));
  }

  NodeId leader() {
    return await()
        .until(
            () -> nodes.keySet().stream().filter(id -> node(id).group().isLeader()).findAny(),
            found -> found.isPresent())
        .orElseThrow();
  }

  void write(int count, int bytesEach) {
    RaftHost host = nodes.values().iterator().next().host();
    for (int i = 0; i < count; i++) {
      String line = acknowledged.size() + "x".repeat(bytesEach);
      host.submit(NAME, List.of(A, B, C, D), line.getBytes(UTF_8), Duration.ofSeconds(30))
          .exceptionally(failure -> fail(describe(), failure))
          .join();
      acknowledged.add(line);
    }
  }

  /// What each node believes, to explain a group that does not answer.
  private String describe() {
    StringBuilder text = new StringBuilder();
    nodes.forEach(
        (id, node) -> {
          text.append("\n%s calls %s".formatted(id, node.host().leaders().hint(NAME)));
          Replica replica = node.group().running();
          if (replica != null) {
            text.append(
                ": %s, %s, log to %s, applied %d, %s"
                    .formatted(
                        replica.division().getInfo().getCurrentRole(),
                        replica.standing(),
                        replica.lastEntry(),
                        replica.appliedIndex(),
                        replica.division().getRaftConf()));
          }
        });
    return text.toString();
  }

  /// Waits until each of these votes, and checks that it holds exactly what was acknowledged.
  void assertComplete(NodeId... ids) {
    for (NodeId id : ids) {
      await()
          .untilAsserted(
              () -> assertThat(node(id).group().isCaughtUp()).as(this::describe).isTrue());
      await().ignoreExceptions().until(() -> node(id).group().barrier().join() == null);
      assertThat(node(id).machine().lines.equals(acknowledged)).as("%s is complete", id).isTrue();
    }
  }

  @Override
  public void close() {
    nodes.values().parallelStream().forEach(node -> node.host().close());
    network.close();
  }
}
