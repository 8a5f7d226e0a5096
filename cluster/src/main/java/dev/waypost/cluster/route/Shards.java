package dev.waypost.cluster.route;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.doubt.FirstClusters;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.cluster.membership.report.CpuLoad;
import dev.waypost.cluster.membership.report.Splitter;
import dev.waypost.cluster.objects.NodeBuckets;
import dev.waypost.cluster.owner.Cadence;
import dev.waypost.cluster.owner.Owner;
import dev.waypost.cluster.owner.Owners;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.CatalogSource;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Cores;
import dev.waypost.cluster.shard.Crew;
import dev.waypost.cluster.shard.DiskSpace;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.EngineRoom;
import dev.waypost.cluster.shard.Inheritance;
import dev.waypost.cluster.shard.Lineage;
import dev.waypost.cluster.shard.MissedSplits;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Rehearsal;
import dev.waypost.cluster.shard.RoleOrders;
import dev.waypost.cluster.shard.SegmentTransfer;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.ShardMachine;
import dev.waypost.cluster.shard.ShardMetrics;
import dev.waypost.cluster.shard.ShardState;
import dev.waypost.cluster.shard.Surroundings;
import dev.waypost.model.HeapPlan;
import dev.waypost.model.Origin;
import dev.waypost.model.Provision;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ArchiveReads;
import dev.waypost.store.SegmentFolder;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's shard replicas, and its way to every shard in the cluster. Safe for any thread.
///
/// What is chained to a future from here must not block.
public final class Shards implements ReplicaKind, Splitter, AutoCloseable {
  public static final int MAX_BATCH_BYTES = Owner.MAX_BATCH_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Shards.class);
  private static final Duration HOUSEKEEPING = Duration.ofMillis(50);
  private static final String LINEAGE = "lineage/1";
  private static final Duration LINEAGE_TIMEOUT = Duration.ofSeconds(2);

  /// A batch is durable and judged. `relayed` says that its owner is another node.
  public record Saved(boolean relayed) {}

  /// One shard's answer, and the slots that it had throughout.
  public record Answer(SlotRange slots, byte[] bytes) {}

  /// What a replica must be sure of before it answers.
  public enum Freshness {
    /// It has everything acknowledged before the question. This costs a round trip.
    CURRENT,
    /// No other owner has acknowledged anything yet. This costs a round trip only if its followers
    /// have been silent.
    UNOPPOSED,
    /// What it has is committed, but a deposed owner may lack the newest.
    COMMITTED
  }

  /// Runs on a virtual thread of the owner, and may block. It may run more than once.
  @FunctionalInterface
  public interface Handler {
    byte[] answer(Shard shard, byte[] question) throws Exception;
  }

  private final RaftHost raft;
  private final NodeId self;
  private final NodeBuckets buckets = new NodeBuckets();
  private final Surroundings node;
  private final MissedSplits missedSplits;
  private final Owners owners;
  private final Control control;
  private final Directory directory;
  private final Relay relay;
  private final Questions questions;
  private final CatalogSpread catalogSpread;
  private final Map<String, ShardMachine> machines = new ConcurrentHashMap<>();
  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private final List<Chore> housekeeping = new CopyOnWriteArrayList<>();
  private final ExecutorService notifying =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("shard-watchers").factory());
  private final ExecutorService helping =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("shard-helper").factory());
  private final ExecutorService opening =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("shard-opener").factory());

  /// `dataFolder` must exist. Only its free space is read.
  public Shards(
      File dataFolder,
      RaftHost raft,
      Peers peers,
      Control control,
      CatalogSource catalog,
      Verdicts verdicts,
      HeapPlan heap,
      MeterRegistry registry) {
    this.raft = raft;
    self = peers.self().id();
    owners = new Owners(peers, control, verdicts, registry);
    this.control = control;
    DiskSpace disk = new DiskSpace(dataFolder);
    Cores cores = new Cores(Runtime.getRuntime().availableProcessors());
    node =
        new Surroundings(
            self,
            raft,
            catalog,
            new SegmentTransfer(peers, control, this::segmentFolder),
            buckets.newReads(),
            new RoleOrders(peers, control, machines, cores, heap, System.nanoTime()),
            disk,
            owners,
            new ShardMetrics(registry, raft, disk, this::local),
            cores,
            heap,
            new OperatorLimits(control)::limited,
            helping,
            () -> later(notifying, this::onChange),
            (group, slices) -> later(opening, () -> open(group, slices)));
    Gauge.builder("waypost.shard.standbys", node.roles()::standbys)
        .description("Shards that this node is ready to take over")
        .register(registry);
    missedSplits = new MissedSplits(node);
    directory = new Directory(control, raft.leaders());
    relay = new Relay(peers, control, directory, this::local, catalog::likelyMillis);
    questions = new Questions(raft, directory, this::local);
    catalogSpread = new CatalogSpread(questions);
    questions.serve(
        LINEAGE,
        Freshness.CURRENT,
        (shard, _) -> Lineage.of(shard.ledger(), shard.notes()).toBytes());
  }

  /// Opens the replicas that are on disk, side by side.
  ///
  /// @param startedNanos when the node began to start, by [System#nanoTime]
  public void start(long startedNanos) throws IOException {
    housekeeping.add(
        new Chore(
            "look after relayed batches", HOUSEKEEPING, () -> relay.keepHouse(System.nanoTime())));
    housekeeping.add(
        new Chore(
            "look for outages",
            HOUSEKEEPING,
            () -> {
              owners.outages().lookForOwners(raft.groups(), this::owns, System.nanoTime());
              node.disk().measure();
            }));
    housekeeping.add(
        new Chore(
            "choose who judges",
            HOUSEKEEPING.multipliedBy(4),
            () -> node.roles().look(raft, CpuLoad.MACHINE.latest(), System.nanoTime())));
    Rehearsal rehearsal = new Rehearsal(raft.directory(), node.disk());
    housekeeping.add(
        new Chore(
            "rehearse",
            HOUSEKEEPING.multipliedBy(10),
            () ->
                rehearsal.act(
                    node.catalog().zones(),
                    System.currentTimeMillis(),
                    () -> node.cores().isColdAndIdle() && !node.heap().isAt(HeapPlan.Mark.EASY))));
    housekeeping.add(new Chore("ask after delays", HOUSEKEEPING, owners.gossip()::look));
    housekeeping.add(new Chore("free spilled files", Duration.ofMinutes(1), node.disk()::reclaim));
    missedSplits.deleteUnfinished();
    List<String> stored = raft.stored().stream().filter(GroupPlacement::isShard).toList();
    owners.outages().onRestart(stored, startedNanos);
    stored.stream()
        .map(group -> CompletableFuture.runAsync(() -> open(group), opening))
        .toList()
        .forEach(Peers::await);
  }

  /// Saves a batch of valid rows, all within `slots`, wherever their owner is. It never blocks, and
  /// fails with [RefusedException]. The caller must not change `rows` afterwards.
  ///
  /// A stream's batches count from 0, and the shard saves an unbroken run of them, in order.
  public CompletableFuture<Saved> append(
      SlotRange slots, long stream, long batch, Origin origin, byte[] rows) {
    if (rows.length > MAX_BATCH_BYTES) {
      return failedFuture(
          new IllegalArgumentException("a batch may hold " + MAX_BATCH_BYTES + " bytes at most"));
    }
    return takesPositions()
        ? relay.append(slots, stream, batch, origin, rows)
        : failedFuture(FirstClusters.refusal());
  }

  public HeapPlan heap() {
    return node.heap();
  }

  /// Waits until the node has memory to capture one of its replicas.
  public EngineRoom.Lease roomToCapture(Shard shard) {
    long bytes = EngineRoom.captureBytes(shard.footprint().bytes());
    return node.roles().room().awaitCopy(bytes, Thread.currentThread()::isInterrupted);
  }

  public Cadence cadence() {
    return owners.cadence();
  }

  /// See [FirstClusters].
  public boolean takesPositions() {
    return !FirstClusters.anyUnconfirmedIn(control.view());
  }

  /// Whether unanswered batches for these slots are only waiting their turn: the owner is here, or
  /// the link to it is moving.
  public boolean isOwnerHeard(SlotRange slots) {
    return relay.isOwnerHeard(slots) && !isCutOffFrom(slots);
  }

  /// Whether most voters of these slots have not answered this node for longer than a failover.
  public boolean isCutOffFrom(SlotRange slots) {
    return !ranges().isEmpty() && owners.gossip().isCutOffFrom(directory.map().at(slots.from()));
  }

  /// Whether some node or shard is out, for more than a hiccup.
  public boolean hearsOfOutage() {
    return !outages().isEmpty();
  }

  /// The reports that say so.
  public List<Holdup> outages() {
    long nowNanos = System.nanoTime();
    return owners.gossip().at(nowNanos).stream()
        .filter(holdup -> holdup.kind() == Holdup.Kind.OUTAGE)
        .filter(holdup -> holdup.untilNanos() - nowNanos > Holdup.GRACE.toNanos() / 2)
        .toList();
  }

  /// Tells every shard what this node is holding up, if anything. Once called, it is expected
  /// several times a second.
  public void report(List<Holdup> holdups) {
    boolean knowLimits = owners.rules().has(Provision.OUR_DELAYS_CHANGE_NO_ALERT);
    owners
        .gossip()
        .onRequestsSeen(
            holdups.stream().filter(each -> knowLimits || !each.kind().isOfLimit()).toList());
  }

  /// Every shard's slots, in order. It gives the same list until they change.
  public List<SlotRange> ranges() {
    return directory.ranges();
  }

  /// The best guess at who owns these slots.
  public NodeId owner(SlotRange slots) {
    return directory.owner(directory.map().at(slots.from()));
  }

  /// Completes once every shard has logged this catalog version, or fails at the time-out.
  public CompletableFuture<Void> awaitCatalog(long version, Duration timeout) {
    return catalogSpread.await(version, timeout);
  }

  /// The least catalog version of any state of a shard on this node's disk.
  public long oldestCatalogVersion() throws IOException {
    long oldest = Long.MAX_VALUE;
    for (String group : raft.stored().stream().filter(GroupPlacement::isShard).toList()) {
      ShardMachine machine = machines.get(group);
      oldest = Math.min(oldest, machine == null ? 0 : machine.checkpoints().savedCatalogVersion());
    }
    for (SlotRange half : missedSplits.kept()) {
      oldest = Math.min(oldest, missedSplits.catalogVersionOf(half));
    }
    return oldest;
  }

  /// Has this node's owners answer the question with this name.
  public void serve(String name, Freshness freshness, Handler handler) {
    questions.serve(name, freshness, handler);
  }

  /// Asks the owner of a slot. It fails with [NotLeaderException] at the time-out.
  public CompletableFuture<Answer> ask(int slot, String name, byte[] question, Duration timeout) {
    return questions.ask(slot, name, question, System.nanoTime() + timeout.toNanos());
  }

  /// Asks every shard that has some of these slots. The answers come in slot order.
  public CompletableFuture<List<Answer>> askAll(
      SlotRange slots, String name, byte[] question, Duration timeout) {
    return questions.askAll(slots, name, question, System.nanoTime() + timeout.toNanos());
  }

  /// That of the shard with this slot, from its owner. It blocks.
  public Lineage lineageAt(int slot) {
    return Lineage.fromBytes(Peers.await(ask(slot, LINEAGE, new byte[0], LINEAGE_TIMEOUT)).bytes());
  }

  /// Whether more is offered to this node's shards than they can take.
  public boolean isOverloaded() {
    return node.cores().hasSurplus();
  }

  /// Whether some shard here keeps live positions waiting, since it has more than it can do.
  public boolean isLiveLate() {
    return node.cores().isLiveLate();
  }

  /// The replicas that run here, in slot order.
  public List<Shard> local() {
    return machines.values().stream()
        .map(ShardMachine::shard)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(Shard::slots))
        .toList();
  }

  /// Whether a replica here owns its shard, or keeps up with an owner.
  public boolean isCurrent(Shard shard) {
    RaftGroup group = raft.group(shard.group());
    return group != null && group.isCaughtUp();
  }

  /// See [RaftGroup#isUnopposed].
  public boolean isUnopposed(Shard shard) {
    RaftGroup group = raft.group(shard.group());
    return group != null && group.isUnopposed();
  }

  /// Asks a majority whether a replica here leads its shard.
  public CompletableFuture<Boolean> confirmOwner(Shard shard) {
    RaftGroup group = raft.group(shard.group());
    return group == null
        ? CompletableFuture.completedFuture(false)
        : group.barrier().thenApply(_ -> group.isLeader());
  }

  /// Whether a replica is meant to stay here, on a disk that is too full for it to be sent entries.
  public boolean lacksRoomFor(Shard shard) {
    return node.disk().isFull()
        && control
            .view()
            .get(GroupPlacement.TABLE, shard.group())
            .filter(placement -> placement.wanted().contains(self))
            .isPresent();
  }

  public @Nullable Shard local(String group) {
    ShardMachine machine = machines.get(group);
    return machine == null ? null : machine.shard();
  }

  /// Calls `watcher` soon, and after any replica here opens, closes, splits, or gains or loses its
  /// ownership. All watchers share one thread.
  public void watch(Runnable watcher) {
    watchers.add(watcher);
    node.onChange().run();
  }

  public NodeBuckets buckets() {
    return buckets;
  }

  public ArchiveReads archiveReads() {
    return node.archive();
  }

  /// Another node's copies of a shard's segments.
  public SegmentFolder.Source segmentsOf(NodeId other, Shard shard) {
    return node.segments().source(other, shard.group());
  }

  @Override
  public Optional<SlotRange> slotsOf(String group) {
    return Optional.ofNullable(local(group)).map(Shard::slots);
  }

  @Override
  public SlotRange slotsAt(InputStream checkpoint) throws IOException {
    return ShardMachine.slotsAt(checkpoint);
  }

  @Override
  public long devicesOf(String group) {
    Shard shard = local(group);
    return shard != null && shard.isOwner() ? shard.devices() : 0;
  }

  @Override
  public boolean isWarm(RaftGroup group, NodeId follower) {
    return !machines.containsKey(group.name())
        || Crew.of(group).isWarm(follower, group.appliedIndex());
  }

  @Override
  public boolean hasStandby(RaftGroup group) {
    return !machines.containsKey(group.name())
        || group.followers().stream().anyMatch(Crew::holdsEngine);
  }

  /// On the owner: makes the slots from `at` a new shard on the same nodes, unless that is done. It
  /// fails unless every replica keeps up, since each has to found the new shard.
  @Override
  public CompletableFuture<Void> split(String name, int at) {
    Shard shard = local(name);
    Ownership owner = shard == null || shard.slots().to() == at ? null : shard.owner();
    return owner == null
        ? cut(name, at, Crew::voters)
        : owner.prepareToSplit().thenComposeAsync(_ -> cut(name, at, Crew::voters), opening);
  }

  @Override
  public CompletableFuture<Void> shed(String name, int at) {
    return cut(name, at, _ -> List.of());
  }

  @Override
  public List<SlotRange> missedHalves() throws IOException {
    return missedSplits.kept();
  }

  @Override
  public void forgetMissedHalf(SlotRange half) throws IOException {
    missedSplits.forget(half);
  }

  @Override
  public void salvage(SlotRange part) throws IOException, InterruptedException {
    Peers.await(founding(part.from()));
    if (!raft.stored().contains(GroupPlacement.shardGroup(part.from()))) {
      missedSplits.found(part, local());
    }
    open(GroupPlacement.shardGroup(part.from()));
  }

  private CompletableFuture<Void> cut(String name, int at, Function<Crew, List<Voter>> founders) {
    Shard shard = local(name);
    RaftGroup group = raft.group(name);
    if (shard == null || group == null) {
      return failedFuture(new NotLeaderException("this node does not own " + name));
    }
    if (shard.slots().to() == at) {
      return founding(at);
    }
    Crew crew = Crew.of(group);
    if (!crew.allKeepUp(group.appliedIndex())) {
      return failedFuture(new NotLeaderException("a replica of " + name + " is behind"));
    }
    return shard.log(new Command.Split(at, founders.apply(crew))).thenCompose(_ -> founding(at));
  }

  /// Completes once no split here has yet to write the files of the shard that begins at a slot.
  private CompletableFuture<Void> founding(int slot) {
    return CompletableFuture.allOf(
        machines.values().stream()
            .map(machine -> machine.founding(slot))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void create(GroupPlacement placement, List<NodeId> founders) throws IOException {
    if (machines.containsKey(placement.group())) {
      return;
    }
    int slot = placement.slots().from();
    if (local().stream().anyMatch(shard -> shard.slots().contains(slot))
        || founding(slot).state() != Future.State.SUCCESS) {
      // This node has yet to finish the split, and is counted on as a founder.
      return;
    }
    if (founders.contains(self)) {
      raft.found(
          placement.group(),
          founders.stream().map(Voter::founder).toList(),
          Voter.founder(self),
          _ -> ShardState.empty(placement.slots(), node.catalog().zones())::writeTo);
    }
    open(placement.group());
  }

  @Override
  public void delete(String group) throws IOException {
    // Applying a split again after a restart would found the deleted shard a second time.
    for (ShardMachine machine : machines.values()) {
      if (machine.checkpoints().hasUnsavedSplit() && !machine.group().name().equals(group)) {
        Peers.await(machine.group().checkpoint());
      }
    }
    Shard shard = local(group);
    RaftGroup replica = raft.group(group);
    if (shard != null && replica != null) {
      new DroppedRows(raft).keepBeyond(lineageAt(shard.slots().from()), replica);
      missedSplits.keep(shard, control.view().placement(group).slots().to());
    } else if (replica != null) {
      keepFromFiles(replica);
    }
    raft.remove(group);
    machines.remove(group);
  }

  /// For a replica that is blank or between two runs. One that cannot be read must still go.
  private void keepFromFiles(RaftGroup replica) {
    try (InputStream checkpoint = RaftHost.openCheckpointIn(raft.folder(replica.name()))) {
      SlotRange slots = slotsAt(checkpoint);
      missedSplits.keep(replica, control.view().placement(replica.name()).slots().to(), slots::to);
      new DroppedRows(raft).keepBeyond(lineageAt(slots.from()), replica);
    } catch (NoSuchFileException _) {
      // It is blank.
    } catch (IOException e) {
      LOG.warn("Nothing is kept of this replica of {}: {}", replica.name(), e.toString());
    }
  }

  /// The replicas themselves stop with the [RaftHost].
  @Override
  public void close() {
    housekeeping.forEach(Chore::close);
    relay.close();
    notifying.shutdown();
    opening.close();
    helping.shutdown();
  }

  private void open(String group) {
    open(group, null);
  }

  private void open(String group, @Nullable Inheritance slices) {
    ShardMachine machine = new ShardMachine(group, node, slices);
    if (machines.putIfAbsent(group, machine) == null) {
      try {
        machine.attach(raft.open(group, List.of(), machine));
        if (slices != null && slices.fromOwner()) {
          machine.group().standFirst();
        }
      } catch (IOException e) {
        machines.remove(group);
        throw new UncheckedIOException(e);
      }
    }
  }

  private boolean owns(String group) {
    Shard shard = local(group);
    return shard != null && shard.isOwner();
  }

  private void onChange() {
    local().forEach(shard -> directory.learn(shard.slots()));
    watchers.forEach(Runnable::run);
  }

  private SegmentFolder.@Nullable Source segmentFolder(String group) {
    Shard shard = local(group);
    return shard == null ? null : shard.history()::chunk;
  }

  private static void later(ExecutorService executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("The node is stopping", e);
    }
  }
}
