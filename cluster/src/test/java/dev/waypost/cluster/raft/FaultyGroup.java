package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.FOUNDERS;
import static dev.waypost.cluster.raft.TestGroup.NAME;
import static dev.waypost.cluster.raft.TestGroup.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.chaos.FaultyDisk;
import dev.waypost.chaos.FaultyNetwork;
import dev.waypost.chaos.SyncAgent;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import net.bytebuddy.agent.ByteBuddyAgent;

/// Three replicas in this JVM, on disks and a network that fail on demand. Whatever is done to
/// them, it notes a violation unless:
///
/// - at each acknowledgement, a majority of the disks would keep the entry through a power cut;
/// - a term has one leader at most, and a majority of the disks would remember that term;
/// - all replicas apply the same entry at each index, and none finds its files damaged;
/// - a replica goes on from a save only if that holds what its checkpoint and log do.
final class FaultyGroup implements AutoCloseable {
  private static final Pattern HOLDS_ENTRIES = Pattern.compile("log_.*|checkpoint");
  private static final Duration BETWEEN_SAVES = Duration.ofMillis(200);

  final FaultyNetwork network = new FaultyNetwork();
  final AtomicInteger savesLoaded = new AtomicInteger();

  private final TestPeers peers = new TestPeers();
  private final List<Node> nodes = new ArrayList<>();
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
  private final Map<Long, String> applied = new ConcurrentHashMap<>();
  private final Map<Long, Node> leaders = new ConcurrentHashMap<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger written = new AtomicInteger();

  private record Running(Peers peers, RaftHost host, RaftGroup group, Entries machine) {}

  final class Node {
    final int number;
    final FaultyDisk disk;
    private final Map<NodeId, Address> relays = new ConcurrentHashMap<>();
    private volatile Running process;

    private Node(int number, Path directory) throws IOException {
      this.number = number;
      disk =
          new FaultyDisk(directory.resolve("node-" + number), directory.resolve("disk-" + number));
    }

    NodeId id() {
      return FOUNDERS.get(number);
    }

    Optional<RaftGroup> group() {
      return Optional.ofNullable(process).map(Running::group);
    }

    boolean leads() {
      return group().filter(RaftGroup::isLeader).isPresent();
    }

    void start() throws IOException {
      if (process == null) {
        disk.attach();
        Peers own = peers.start(id(), to -> Optional.ofNullable(relays.get(to)));
        RaftHost host = new RaftHost(disk.folder(), own);
        Entries machine = new Entries();
        process = new Running(own, host, host.open(NAME, FOUNDERS, machine), machine);
      }
    }

    void stallSyncs(long millis) throws IOException {
      disk.stallSyncs(Duration.ofMillis(millis));
    }

    private Optional<InetSocketAddress> address() {
      return Optional.ofNullable(process)
          .map(each -> each.peers().self().address())
          .map(address -> new InetSocketAddress(address.host(), address.peerPort()));
    }

    private synchronized boolean keeps(BiPredicate<String, byte[]> test) {
      try {
        return disk.syncedFiles().entrySet().stream()
            .anyMatch(file -> test.test(file.getKey().getFileName().toString(), file.getValue()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public String toString() {
      return id().text();
    }
  }

  private final class Entries implements Machine {
    final List<String> lines = new CopyOnWriteArrayList<>();
    private long savedNanos = System.nanoTime();

    @Override
    public void restore(InputStream checkpoint) throws IOException {
      lines.clear();
      if (checkpoint != null) {
        lines.addAll(new String(checkpoint.readAllBytes(), ISO_8859_1).lines().toList());
      }
    }

    @Override
    public byte[] apply(long index, ByteBuffer entry) {
      String line = ISO_8859_1.decode(entry).toString().strip();
      String elsewhere = applied.computeIfAbsent(index, _ -> line);
      if (!elsewhere.equals(line)) {
        violations.add("entry %d was applied as %s and as %s".formatted(index, elsewhere, line));
      }
      lines.add(line);
      return new byte[0];
    }

    @Override
    public Capture capture() {
      byte[] text = String.join("\n", lines).getBytes(ISO_8859_1);
      return out -> out.write(text);
    }

    /// So often that faults strike amid them.
    @Override
    public Optional<Capture> save() {
      if (System.nanoTime() - savedNanos < BETWEEN_SAVES.toNanos()) {
        return Optional.empty();
      }
      savedNanos = System.nanoTime();
      return Optional.of(capture());
    }

    @Override
    public boolean onSaveFound(InputStream save) {
      return true;
    }

    @Override
    public void resumeFrom(InputStream save, Machine.Entries entries) throws IOException {
      List<String> saved = new String(save.readAllBytes(), ISO_8859_1).lines().toList();
      entries.forEach(entry -> lines.add(ISO_8859_1.decode(entry).toString().strip()));
      if (!lines.equals(saved)) {
        violations.add("a save has %s, and its log %s".formatted(saved, lines));
      }
      savesLoaded.incrementAndGet();
    }
  }

  FaultyGroup(Path directory) throws IOException {
    SyncAgent.install(ByteBuddyAgent.install());
    for (int number = 0; number < FOUNDERS.size(); number++) {
      nodes.add(new Node(number, directory));
    }
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    for (Node from : nodes) {
      for (Node to : others(from)) {
        int port = network.relay(from.number, to.number, anyPort, to::address);
        from.relays.put(to.id(), new Address("127.0.0.1", port - 2));
      }
    }
    heal();
  }

  List<Node> nodes() {
    return nodes;
  }

  List<Node> others(Node... these) {
    return nodes.stream().filter(node -> !List.of(these).contains(node)).toList();
  }

  /// The one of the latest term, if several think that they lead.
  Optional<Node> leader() {
    return nodes.stream()
        .filter(Node::leads)
        .max(Comparator.comparing(node -> node.group().map(RaftGroup::term).orElse(0L)));
  }

  Node awaitLeaderAmong(List<Node> among) {
    return await().until(() -> leader().filter(among::contains), Optional::isPresent).orElseThrow();
  }

  void cut(Node one, Node other) {
    network.cut(one.number, other.number);
    network.cut(other.number, one.number);
  }

  void heal(Node one, Node other) {
    network.heal(one.number, other.number);
    network.heal(other.number, one.number);
  }

  /// Undoes every fault.
  void heal() throws IOException {
    network.heal();
    for (Node node : nodes) {
      node.stallSyncs(0);
      node.start();
    }
  }

  void dropConnections(Node of) {
    for (Node other : others(of)) {
      network.drop(of.number, other.number);
      network.drop(other.number, of.number);
    }
  }

  /// As `kill -9`: what they wrote stays, and is as unsynced as it was.
  void kill(List<Node> victims) {
    List<Running> dying = new ArrayList<>();
    for (Node victim : victims) {
      victim.disk.failSyncs();
      Optional.ofNullable(victim.process).ifPresent(dying::add);
      victim.process = null;
    }
    victims.forEach(this::dropConnections);
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    for (Running process : dying) {
      Runnable end =
          () -> {
            process.peers().close();
            process.host().close();
          };
      ends.add(CompletableFuture.runAsync(end, task -> Thread.ofPlatform().start(task)));
      if (process.group().rebuilds() > 0) {
        violations.add(process.peers().self().id() + " found its files damaged");
      }
    }
    ends.forEach(CompletableFuture::join);
  }

  void cutPower(List<Node> victims, FaultyDisk.Loss loss, RandomGenerator dice) throws IOException {
    kill(victims);
    for (Node victim : victims) {
      synchronized (victim) {
        victim.disk.cutPower(loss, dice);
      }
    }
  }

  /// Gives an entry of at least that size to one replica. The result fails if it does not lead.
  CompletableFuture<?> write(Node node, int bytes) {
    String line = "<" + written.incrementAndGet() + ">";
    return node.group()
        .map(group -> group.submit((line + " ".repeat(bytes)).getBytes(ISO_8859_1)))
        .orElseGet(() -> CompletableFuture.failedFuture(new IOException(node + " is down")))
        .thenRun(() -> onAcknowledged(line));
  }

  /// To be called often.
  void checkLeaders() {
    for (Node node : nodes) {
      Replica replica = node.group().map(RaftGroup::running).orElse(null);
      ReplicaStanding standing = replica == null ? null : replica.standing();
      if (standing != null
          && node.id().equals(standing.leader())
          && standing.equals(replica.standing())) {
        long term = standing.term();
        Node earlier = leaders.putIfAbsent(term, node);
        if (earlier == null) {
          requireMajority("term " + term, (name, bytes) -> termIn(name, bytes) >= term);
        } else if (!earlier.equals(node)) {
          violations.add("%s and %s both led in term %d".formatted(earlier, node, term));
        }
      }
    }
  }

  /// Waits for the running replicas to take one more entry, and checks that each has all that was
  /// ever acknowledged, and that nothing was violated.
  void assertSound() {
    assertThat(violations).isEmpty();
    List<Node> running = nodes.stream().filter(node -> node.process != null).toList();
    await().ignoreExceptions().until(() -> write(leader().orElseThrow(), 0).get() == null);
    for (Node node : running) {
      Set<String> due = Set.copyOf(acknowledged);
      await().ignoreExceptions().until(() -> node.process.group().barrier().join() == null);
      assertThat(due).as("acknowledged, and on %s", node).isSubsetOf(node.process.machine().lines);
      assertThat(node.process.machine().lines).doesNotHaveDuplicates();
      assertThat(node.process.group().rebuilds()).as("rebuilds of %s", node).isZero();
    }
    assertThat(violations).isEmpty();
  }

  int acknowledgements() {
    return acknowledged.size();
  }

  @Override
  public void close() {
    kill(nodes);
    network.close();
    nodes.forEach(node -> node.disk.detach());
  }

  private void onAcknowledged(String line) {
    acknowledged.add(line);
    requireMajority(
        "the acknowledged entry " + line,
        (name, bytes) ->
            HOLDS_ENTRIES.matcher(name).matches() && new String(bytes, ISO_8859_1).contains(line));
  }

  private void requireMajority(String what, BiPredicate<String, byte[]> isInFile) {
    try {
      List<Node> keeping = nodes.stream().filter(node -> node.keeps(isInFile)).toList();
      if (keeping.size() <= nodes.size() / 2) {
        violations.add(what + " is synced only on " + keeping);
      }
    } catch (RuntimeException e) {
      violations.add("could not look for " + what + ": " + e);
    }
  }

  private static long termIn(String file, byte[] bytes) {
    if (file.equals("flushed") && bytes.length >= Long.BYTES) {
      return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).getLong() >>> 20;
    }
    var term = Pattern.compile("term=(\\d+)").matcher(new String(bytes, ISO_8859_1));
    return file.equals("raft-meta") && term.find() ? Long.parseLong(term.group(1)) : -1;
  }
}
