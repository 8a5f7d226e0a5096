package dev.waypost.cluster.raft;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.ReplicaFolder.Identity;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/// A node's replicas, and its way to the leader of any group. Nothing on disk runs until [#open]
/// names it. It is safe for any thread, but calls for one name must not overlap.
///
/// ```
/// groups/NAME/          see ReplicaFolder
/// set-aside/NAME/TIME/  the last two copies that were damaged or overridden, each with its reason
/// passing/NAME/         a folder being created or deleted
/// ```
public final class RaftHost implements AutoCloseable {
  public static final int MAX_ENTRY_BYTES = 3 << 20;

  /// The reason for setting aside a replica that may hold what its group has lost.
  public static final String OVERRIDDEN = "its group went on without it, by override";

  static final Executor BACKGROUND = Thread::startVirtualThread;

  private static final String SUBMIT = "raft.submit";

  /// Where the log of a group that starts from a given state begins.
  private static final TermIndex SEED = TermIndex.valueOf(1, 0);

  /// Puts a machine's own files into the folder of a new replica, and gives its state.
  @FunctionalInterface
  public interface Seed {
    Machine.Capture prepare(Path folder) throws IOException;
  }

  private final Path directory;
  private final Peers peers;
  private final Shunned shunned;
  private final Strain strain = new Strain(RatisSettings.PULSE, System.nanoTime());
  private final LeaderInquiries inquiries;
  private final Leaders leaders;
  private final Map<String, RaftGroup> groups = new ConcurrentHashMap<>();
  private final Heartbeats heartbeats;
  private final Chore pulse;

  /// Apart from the pulse, since it starts the threads of elections.
  private final Chore watch;

  public RaftHost(Path directory, Peers peers) throws IOException {
    this(directory, peers, Shunned.NOBODY);
  }

  public RaftHost(Path directory, Peers peers, Shunned shunned) throws IOException {
    this.shunned = shunned;
    this.directory = directory.toAbsolutePath();
    this.peers = peers;
    DurableFiles.createDirectories(this.directory.resolve("groups"));
    DurableFiles.deleteTree(this.directory.resolve("passing"));
    inquiries = new LeaderInquiries(peers, strain);
    leaders = new Leaders(peers, inquiries, groups::get);
    peers.registerForBuffers(
        Wire.METHOD, request -> Wire.read(request, this::receive).thenApply(Body::of));
    leaders.serve(SUBMIT, RaftGroup::submit);
    heartbeats =
        new Heartbeats(peers, strain, request -> receive(new ByteReader(request)).resultNow());
    pulse = Chore.punctual("send heartbeats", RatisSettings.PULSE, this::pulse);
    watch =
        Chore.punctual(
            "watch the replicas", RatisSettings.PULSE, () -> running().forEach(Replica::pulse));
  }

  /// The names of the replicas on disk, open or not.
  public List<String> stored() throws IOException {
    return DurableFiles.list(directory.resolve("groups")).stream()
        .map(folder -> folder.getFileName().toString())
        .toList();
  }

  /// Starts a replica from its files, and returns once the machine is restored.
  ///
  /// With no files, it founds the group if `founders` includes this node. That is safe only for a
  /// node that has never held this group. Otherwise it starts blank and waits for a leader to add
  /// it.
  public RaftGroup open(String name, List<NodeId> founders, Machine machine) throws IOException {
    if (groups.containsKey(name)) {
      throw new IllegalStateException(name + " is already open");
    }
    ReplicaFolder folder = replicaFolder(name);
    if (!folder.exists()) {
      List<Voter> voters = founders.stream().map(Voter::founder).toList();
      ReplicaFolder draft = draft(name);
      draft.format(
          founders.contains(peers.self().id())
              ? new Identity(Voter.FOUNDER, voters)
              : Identity.blank());
      DurableFiles.move(draft.root(), folder.root());
    }
    RaftGroup group =
        new RaftGroup(name, folder, machine, new Wire(peers, inquiries, name, shunned), strain);
    group.open();
    groups.put(name, group);
    return group;
  }

  /// Writes the files of a founder of a group that starts from a given state, for [#open] to start.
  /// Every founder must be given the same state. It does nothing if the replica is already stored.
  public void found(String name, List<Voter> founders, Voter self, Seed seed) throws IOException {
    if (!replicaFolder(name).exists()) {
      ReplicaFolder draft = draft(name);
      try {
        draft.format(new Identity(self.incarnation(), founders));
        CheckpointFile.writeCached(
            draft.checkpoint(),
            new CheckpointFile.Header(SEED, VoterChanges.entry(SEED, founders)),
            seed.prepare(draft.root()));
        DurableFiles.move(draft.root(), folder(name));
      } catch (IOException | RuntimeException e) {
        DurableFiles.deleteTree(draft.root()); // No erasure looks there.
        throw e;
      }
    }
  }

  /// The replica's folder. What a machine keeps there is set aside and deleted with the replica.
  public Path folder(String name) {
    return replicaFolder(name).root();
  }

  /// The folder of all replicas, beside whose files their machines may keep others.
  public Path directory() {
    return directory;
  }

  /// Who the replica on disk is. It changes when the replica is set aside.
  public Voter storedVoter(String name) throws IOException {
    return new Voter(peers.self().id(), replicaFolder(name).identity().incarnation());
  }

  public @Nullable RaftGroup group(String name) {
    return groups.get(name);
  }

  public Collection<RaftGroup> groups() {
    return List.copyOf(groups.values());
  }

  /// Stops a replica and deletes its files. Its removal from the voters must be committed.
  public void remove(String name) throws IOException {
    stop(name);
    if (replicaFolder(name).exists()) {
      Path passing = draft(name).root();
      DurableFiles.move(folder(name), passing);
      DurableFiles.deleteTree(passing);
    }
  }

  /// Stops a replica, and keeps its files where nothing runs them.
  public void setAside(String name, String reason) throws IOException {
    stop(name);
    ReplicaFolder folder = replicaFolder(name);
    if (folder.holdsData()) {
      folder.markSuspect(reason);
      folder.setAsideIfSuspect();
    }
  }

  /// In the folder of a host that is not running: puts the newest copy that was set aside in the
  /// place of a replica that holds nothing. It comes back as a new [Voter], so it counts only once
  /// a leader has added it, or by an override.
  public static void bringBack(Path directory, String name) throws IOException {
    replicaFolder(directory, name).bringBack();
  }

  /// In the folder of any host: where the newest copy of a group that was set aside lies.
  public static Optional<Path> setAsideCopyIn(Path directory, String name) throws IOException {
    return replicaFolder(directory, name).newestCopy().map(ReplicaFolder::root);
  }

  /// In the folder of any host: the folders of a group's replica and of its newest copy that was
  /// set aside, as far as they hold data.
  public static List<Path> foldersWithData(Path directory, String name) throws IOException {
    ReplicaFolder own = replicaFolder(directory, name);
    return Stream.concat(
            own.holdsData() ? Stream.of(own.root()) : Stream.of(),
            setAsideCopyIn(directory, name).stream())
        .toList();
  }

  /// The machine's state in the checkpoint of such a folder.
  public static InputStream openCheckpointIn(Path folder) throws IOException {
    Path file = new ReplicaFolder("", folder, folder).checkpoint();
    CheckpointFile.verify(file);
    return CheckpointFile.openState(file);
  }

  /// The copies of some groups' replicas that were set aside, each with its reason.
  public Map<Path, String> setAsideCopies(Predicate<String> wanted) throws IOException {
    Map<Path, String> reasons = new TreeMap<>();
    for (Path group : DurableFiles.list(directory.resolve("set-aside"))) {
      for (Path copy : DurableFiles.list(group)) {
        if (wanted.test(String.valueOf(group.getFileName()))) {
          reasons.put(copy, reasonOf(copy));
        }
      }
    }
    return reasons;
  }

  private static String reasonOf(Path copy) throws IOException {
    Path reason = copy.resolve(ReplicaFolder.REASON);
    return Files.exists(reason) ? Files.readString(reason).strip() : "";
  }

  /// Notes that an override goes on without the copies of a group that are set aside here.
  public void passOverCopiesOf(String name) throws IOException {
    replicaFolder(name).markCopiesPassedOver();
  }

  /// Whether a copy that was set aside may hold what an override gave up.
  public static boolean mayBeUnique(Path copy) throws IOException {
    return reasonOf(copy).equals(OVERRIDDEN)
        || Files.exists(copy.resolve(ReplicaFolder.PASSED_OVER));
  }

  /// Whether the newest copy of a group may still lack some of its files.
  boolean isSettingAside(String name) {
    return replicaFolder(name).isSuspect();
  }

  /// The silence that this node bears of another: a second, or more while it is starved of CPU.
  public Duration patience() {
    return strain.patience();
  }

  public Leaders leaders() {
    return leaders;
  }

  /// Serves [#callLeader] for every group that this node leads.
  public void serveOnLeader(String method, Leaders.Handler handler) {
    leaders.serve(method, handler);
  }

  /// Calls the leader of a group, which this node need not hold. It follows changes of leader, so
  /// the handler may run more than once. It fails with [NotLeaderException] at the time-out, and
  /// with the peers' exception if the handler throws anything else.
  public CompletableFuture<byte[]> callLeader(
      String group, List<NodeId> replicas, String method, byte[] request, Duration timeout) {
    return leaders.call(group, replicas, method, request, timeout);
  }

  /// Logs an entry from any node, at least once, and gives the machine's reply.
  public CompletableFuture<byte[]> submit(
      String group, List<NodeId> replicas, byte[] entry, Duration timeout) {
    return leaders.call(group, replicas, SUBMIT, entry, timeout);
  }

  @Override
  public void close() {
    List<CompletableFuture<Void>> closing =
        groups().stream()
            .map(group -> CompletableFuture.runAsync(() -> close(group), BACKGROUND))
            .toList();
    closing.forEach(CompletableFuture::join);
    groups.clear();
    watch.close();
    pulse.close();
  }

  private void stop(String name) throws IOException {
    RaftGroup group = groups.remove(name);
    if (group != null) {
      group.close();
    }
  }

  private static void close(RaftGroup group) {
    try {
      group.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void pulse() {
    strain.observe(System.nanoTime());
    heartbeats.sendDue(running().flatMap(replica -> replica.appenders().stream()));
  }

  private Stream<Replica> running() {
    return groups.values().stream().map(RaftGroup::running).filter(Objects::nonNull);
  }

  private CompletableFuture<byte[]> receive(ByteReader in) {
    Wire.Kind kind = Wire.Kind.values()[in.u8()];
    RaftGroup group = groups.get(in.text());
    return group == null
        ? Inbox.status(Wire.Status.ABSENT)
        : group.inbox().handle(kind, in.i64(), in);
  }

  private ReplicaFolder replicaFolder(String name) {
    return replicaFolder(directory, name);
  }

  private static ReplicaFolder replicaFolder(Path directory, String name) {
    return new ReplicaFolder(
        name,
        directory.resolve("groups").resolve(name),
        directory.resolve("set-aside").resolve(name));
  }

  private ReplicaFolder draft(String name) throws IOException {
    Path root = DurableFiles.createDirectories(directory.resolve("passing")).resolve(name);
    DurableFiles.deleteTree(root);
    return new ReplicaFolder(name, root, root);
  }
}
