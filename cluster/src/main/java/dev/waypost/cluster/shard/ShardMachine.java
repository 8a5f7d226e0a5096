package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Roles.Candidate;
import dev.waypost.model.HeapPlan;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one shard's replica: restores it, applies its log, and starts an [Ownership] while it
/// leads.
public final class ShardMachine implements Machine {
  private static final byte[] APPLIED = {1};

  private static final Logger LOG = LoggerFactory.getLogger(ShardMachine.class);
  private static final byte[] PASSED_OVER = {0};
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(1);

  private static final Duration BETWEEN_FOOTPRINTS = Duration.ofMillis(200);

  /// An owner has so many on their way even when calm.
  private static final int BEHIND_ENTRIES = 2;

  /// The state after the entry with this stamp, as far as the owner and the reports need it.
  ///
  /// @param dueMillis how much more time may pass before the engine needs an entry
  /// @param debt see [ShardEngine#debt]
  /// @param lacksRoom see [ShardEngine#lacksRoom]
  /// @param nanosPerByte the recent cost of applying rows
  /// @param workNanos all the time that this replica has spent applying entries
  public record Progress(
      long stamp,
      long digest,
      long dueMillis,
      long debt,
      boolean lacksRoom,
      double nanosPerByte,
      long workNanos,
      long checkpointBytes) {
    static final Progress NONE = new Progress(-1, 0, 0, 0, false, 100, 0, 0);
  }

  /// The catalog version that the next entry has needed since then.
  private record Awaited(long version, long sinceNanos) {}

  private final String name;
  private final Surroundings node;
  private final EntryPacking packing = new EntryPacking();
  private final CompletableFuture<RaftGroup> group = new CompletableFuture<>();
  private final Checkpoints checkpoints = new Checkpoints();
  private final Crowding crowding = new Crowding();
  private final Saves saves;
  private final OwnEnding ending;
  private final Helpers helpers;
  private final Gauges gauges;
  private final ReplicaFiles files;
  private final Splitting splitting;
  private volatile @Nullable Shard shard;
  private volatile CompletableFuture<Void> stopping = new CompletableFuture<>();
  private volatile boolean judges;
  private volatile boolean isLoading;
  private long weighedNanos;
  private volatile long writtenStamp;
  private volatile @Nullable Awaited awaited;

  /// Until the first engine is wanted.
  private volatile @Nullable Inheritance inheritance;

  public ShardMachine(String name, Surroundings node, @Nullable Inheritance inheritance) {
    this.inheritance = inheritance;
    this.name = name;
    this.node = node;
    saves = new Saves(System::nanoTime, node.metrics().save);
    gauges = new Gauges(node.metrics());
    files = new ReplicaFiles(name, node);
    splitting = new Splitting(node);
    ending = new OwnEnding(name, node.metrics());
    helpers =
        new Helpers(node.cores(), node.helping(), System::nanoTime, this::role, this::isBehind);
  }

  /// Whether the reply to an entry says that it was applied.
  public static boolean wasApplied(byte @Nullable [] reply) {
    return Arrays.equals(reply, APPLIED);
  }

  public static SlotRange slotsAt(InputStream checkpoint) throws IOException {
    return Preamble.readFrom(checkpoint).ledger().slots();
  }

  public void attach(RaftGroup opened) {
    group.complete(opened);
  }

  /// Waits until the group has been opened.
  public RaftGroup group() {
    return group.join();
  }

  /// Null while the replica is blank or stopped.
  public @Nullable Shard shard() {
    return shard;
  }

  public Progress progress() {
    return gauges.progress();
  }

  /// See [Crowding].
  public double crowding() {
    return crowding.factor();
  }

  public Checkpoints checkpoints() {
    return checkpoints;
  }

  /// Makes a follower a standby, or a keeper, which lets go of its engine.
  void setJudging(boolean wanted) {
    Shard current = shard;
    judges = wanted || (current != null && current.isOwner());
  }

  /// A witness writes each segment as it ends, as the owner does, since a split would wait for it.
  synchronized void setWitness(boolean isWitness) {
    Shard current = shard;
    if (current != null) {
      current.history().setCodesPositions(isWitness || current.isOwner());
      writtenStamp = isWitness ? SplitRunUp.writtenStamp(current.history()) : 0;
    }
  }

  @Override
  public void prepareFor(InputStream checkpoint, NodeId sender) throws IOException {
    Preamble preamble = Preamble.readFrom(checkpoint);
    files.fetch(preamble, sender, shard, () -> group().isCaughtUp());
    awaitCatalog(preamble.ledger().catalogVersion());
  }

  @Override
  public boolean isPreparedFor(InputStream checkpoint) throws IOException {
    return files.hasSegmentsOf(Preamble.readFrom(checkpoint));
  }

  /// Leaves the engine on disk.
  @Override
  public void restore(@Nullable InputStream checkpoint) throws IOException {
    stopping = new CompletableFuture<>();
    gauges.onUnloaded();
    judges = inheritance != null;
    saves.setStamp(0);
    files.deleteLeftovers();
    if (checkpoint == null) {
      checkpoints.onBlank();
      return;
    }
    Preamble preamble = files.readOwn(checkpoint);
    if (node.catalog().version() < preamble.ledger().catalogVersion()) {
      throw new IOException(
          name + " waits for catalog version " + preamble.ledger().catalogVersion());
    }
    ShardState state = files.open(preamble);
    state.workOn(helpers);
    show(state, preamble);
  }

  @Override
  public Pace pace() {
    return judges ? Pace.IN_STEP : Pace.UNLOADED;
  }

  public EntryPacking.Packer newPacker() {
    return packing.newPacker();
  }

  @Override
  public boolean isRequired(ByteBuffer entry) {
    return Entry.isRequired(entry);
  }

  /// Leaves the engine on disk.
  @Override
  public void skipTo(InputStream checkpoint) throws IOException {
    Preamble preamble = files.readOwn(checkpoint);
    gauges.onUnloaded();
    inheritance = null;
    if (preamble.ledger().stamp() > checkpoints.savedStamp()) {
      node.metrics().skipped.increment();
    }
    show(running().state().skipTo(preamble), preamble);
  }

  @Override
  public boolean adopt(InputStream checkpoint) throws IOException {
    Preamble preamble = Preamble.readFrom(checkpoint);
    ending.compare(preamble);
    ShardHistory history = running().history();
    if (!history.adopt(preamble.manifest())) {
      return false;
    }
    ending.drop();
    saves.startOver();
    checkpoints.startOver();
    checkpoints.onSaved(history, preamble);
    return true;
  }

  @Override
  public Optional<Capture> endingAt(long index) {
    return ending.at(index);
  }

  @Override
  public void onEndingDiffers() {
    ending.onDiffers();
  }

  @Override
  public void skipHead(InputStream checkpoint) throws IOException {
    Preamble.skip(checkpoint);
  }

  @Override
  public void resume(InputStream checkpoint) throws IOException {
    Preamble.skip(checkpoint);
    checkpoints.startOver();
    ShardState state = running().state();
    Inheritance slices = inheritance;
    inheritance = null;
    if (slices == null || !state.inherit(slices)) {
      try (var _ = turnToLoad()) {
        state.loadEngine(checkpoint);
      }
    }
    onLoaded(state);
    weigh();
  }

  @Override
  public void resumeFrom(InputStream in, Entries entries) throws IOException {
    Save save = Save.readFrom(in);
    awaitCatalog(save.ledger().catalogVersion());
    ShardState before = running().state();
    checkpoints.startOver();
    inheritance = null;
    Save.Loader engine =
        () -> {
          try (var _ = turnToLoad()) {
            return before.engineAt(save.ledger(), in);
          }
        };
    ShardState state =
        save.bringUp(
            before,
            entries,
            checkpoints::onUnpacked,
            engine,
            Thread.ofPlatform().daemon().name(name + "-history")::start);
    onLoaded(state);
    shard = new Shard(name, state);
    weigh();
    node.onChange().run();
    node.metrics().resumed.increment();
  }

  /// Waits for the memory and the cores to load an engine.
  private Cores.Turn turnToLoad() {
    node.roles()
        .room()
        .awaitErrand(
            node.roles().expectedBytes(running()),
            () -> judges || role() != Cores.Role.FOLLOWER || stopping.isDone(),
            () -> isLoading = true);
    Cores.Turn turn = node.cores().turnToLoad(this::role);
    return () -> {
      turn.close();
      isLoading = false;
    };
  }

  private void onLoaded(ShardState state) {
    saves.startOver();
    gauges.onLoaded(state);
  }

  @Override
  public void onStep() {
    if (shard != null && System.nanoTime() - weighedNanos >= BETWEEN_FOOTPRINTS.toNanos()) {
      weigh();
      if (node.heap().isAt(HeapPlan.Mark.FULL)) {
        checkpoints.onHeapFull(running().history());
      }
    }
  }

  private void weigh() {
    Shard current = running();
    current.setFootprint(Footprint.of(current.state(), node.limited().get()));
    weighedNanos = System.nanoTime();
  }

  /// Whether it holds an engine or is about to, though nobody may have asked it to judge.
  boolean takesRoom() {
    return judges || isLoading || progress().stamp() >= 0 || role() != Cores.Role.FOLLOWER;
  }

  @Override
  public Optional<Capture> save() {
    Shard current = running();
    return current.isOwner()
            && saves.isDue(current.state().devices())
            && !checkpoints.isNear()
            && hasRoom()
            && node.roles().room().fits(EngineRoom.captureBytes(current.footprint().bytes()))
        ? saves.capture(current.state(), checkpoints.savedStamp())
        : Optional.empty();
  }

  @Override
  public boolean onSaveFound(InputStream save) throws IOException {
    Save.Span span = Save.Span.readFrom(save);
    saves.setStamp(span.ledger().stamp());
    return span.fromStamp() == checkpoints.savedStamp();
  }

  @Override
  public void onSaveGone() {
    saves.setStamp(0);
  }

  @Override
  public Optional<Voter> successor(List<Follower> followers) {
    Candidate elected = Candidate.of(new Voter(node.self(), 0), ownReport());
    List<Candidate> all = new ArrayList<>(List.of(elected));
    for (Follower follower : followers) {
      all.add(Candidate.of(follower.voter(), Report.of(follower)));
    }
    all.sort(Comparator.comparing(each -> each.voter().node(), node.roles().preference(name)));
    return Roles.successor(elected, all);
  }

  @Override
  public boolean isHeldUp() {
    Awaited now = awaited;
    return now != null && System.nanoTime() - now.sinceNanos() > CATALOG_PATIENCE.toNanos();
  }

  @Override
  public boolean couldGoOn(Follower follower) {
    Awaited now = awaited;
    return now != null && Report.of(follower).catalogVersion() >= now.version();
  }

  private void show(ShardState state, Preamble preamble) throws IOException {
    ending.drop();
    state.history().setCodesPositions(false);
    checkpoints.onSaved(state.history(), preamble);
    shard = new Shard(name, state);
    node.onChange().run();
  }

  private Shard running() {
    return requireNonNull(shard, "a blank replica gets a checkpoint before any entry");
  }

  @Override
  public byte[] apply(long index, ByteBuffer bytes) throws IOException {
    try (EntryPacking.Opened opened = packing.read(bytes)) {
      checkpoints.onUnpacked(opened.plainBytes() - bytes.remaining());
      return apply(index, opened.entry(), opened.rows(), opened.plainBytes());
    }
  }

  private byte[] apply(long index, Entry entry, PositionBatch rows, int length) throws IOException {
    Shard current = running();
    ShardState state = current.state();
    if (!state.ledger().accepts(entry)) {
      return PASSED_OVER;
    }
    if (node.catalog().version() < entry.catalogVersion()) {
      awaited = new Awaited(entry.catalogVersion(), System.nanoTime());
      try {
        awaitCatalog(entry.catalogVersion());
      } finally {
        awaited = null;
      }
    }
    if (splitIn(entry) != null) {
      group().sendHeartbeats(); // The new shard waits for a follower to hear of this commit.
    }
    try (var _ = roomFor(entry, current)) {
      judge(index, entry, rows, length);
    }
    Ownership owner = current.owner();
    if (owner != null) {
      owner.onApplied(progress());
      current.onChange();
    }
    return APPLIED;
  }

  @Override
  public Optional<Sequel> takeSequel() {
    return splitting.takeSequel();
  }

  /// See [Splitting#founding].
  public CompletableFuture<Void> founding(int slot) {
    return splitting.founding(slot);
  }

  private EngineRoom.Lease roomFor(Entry entry, Shard current) throws IOException {
    long bytes = (long) (current.footprint().bytes() * current.state().partCopiedBy(entry));
    return bytes == 0
        ? EngineRoom.Lease.NONE
        : node.roles().room().awaitCopy(bytes, stopping::isDone);
  }

  private static Command.@Nullable Split splitIn(Entry entry) {
    return !entry.commands().isEmpty() && entry.commands().getLast() instanceof Command.Split split
        ? split
        : null;
  }

  private void judge(long index, Entry entry, PositionBatch rows, int length) throws IOException {
    Shard current = running();
    ShardState state = current.state();
    long startNanos;
    boolean needsCheckpoint;
    synchronized (state) {
      try (var _ = node.cores().turnFor(role())) {
        startNanos = System.nanoTime();
        crowding.onBegun();
        helpers.takeLentNanos();
        needsCheckpoint = state.apply(entry, rows);
      }
      gauges.count(state, current.isOwner());
      long tookNanos = System.nanoTime() - startNanos;
      crowding.onApplied(tookNanos);
      long workNanos = tookNanos + helpers.takeLentNanos();
      Command.Split split = splitIn(entry);
      if (split != null) {
        splitting.carryOut(split, current, judges, stopping);
        gauges.count(state, false);
        weigh();
        checkpoints.onSplit(state.ledger().stamp());
        node.onChange().run();
      }
      gauges.onApplied(state, length, tookNanos, workNanos);
      node.cores().speed().onApplied(workNanos, length);
      int groups = node.raft().groups().size();
      long room = Checkpoints.roomForPositions(node.heap(), node.roles().judges());
      checkpoints.onApplied(state, needsCheckpoint, workNanos, room);
      state
          .findings()
          .trim(
              checkpoints.savedStamp(),
              node.heap().bytes(HeapPlan.Part.FINDINGS) / Math.max(1, groups));
      checkpoints.onOrdered(entry, state.ledger().stamp());
      saves.onApplied(rows.size(), workNanos);
      if (needsCheckpoint && !entry.rules().isBeforeV4() && standsBy()) {
        ending.keep(index, state);
      }
    }
  }

  @Override
  public boolean wantsCheckpoint(long entriesSince, long bytesSince, long lastCheckpointBytes) {
    gauges.setCheckpointBytes(lastCheckpointBytes);
    Shard current = shard;
    return current != null
        && !splitting.isSettling()
        && checkpoints.isDue(current.isOwner(), entriesSince, bytesSince, lastCheckpointBytes);
  }

  @Override
  public Capture capture() throws IOException {
    Shard current = shard;
    if (current == null) {
      throw new IOException(name + " is blank");
    }
    ending.drop();
    saves.startOver();
    return new CheckpointWrite(current, checkpoints, node.metrics());
  }

  @Override
  public synchronized void onLeadership(OptionalLong term) {
    Shard current = shard;
    if (current == null) {
      return;
    }
    Ownership previous = current.owner();
    Ownership next =
        term.isPresent() && !stopping.isDone()
            ? node.owners().of(this, current, node, term.getAsLong())
            : null;
    current.setOwner(next);
    current.history().setCodesPositions(next != null);
    judges = judges || next != null;
    if (previous != null) {
      previous.stop();
    }
    if (next != null) {
      LOG.info("Now the owner of shard {}", current.slots());
      next.start();
    }
    node.onChange().run();
  }

  @Override
  public byte[] report() {
    return ownReport().toBytes();
  }

  private Report ownReport() {
    Progress now = progress();
    Shard current = shard;
    return new Report(
        node.catalog().version(),
        System.currentTimeMillis(),
        node.disk().isFull(),
        node.cores().count(),
        node.cores().speed().nanosPerByte(),
        node.cores().hasSurplus(),
        judges,
        checkpoints.savedStamp(),
        now.stamp(),
        now.digest(),
        saves.stamp(),
        writtenStamp,
        current == null ? 0 : current.slots().size());
  }

  @Override
  public boolean hasRoom() {
    return !node.disk().isFull();
  }

  @Override
  public long listedBytes() {
    return checkpoints.listedBytes();
  }

  @Override
  public boolean announcesCommits() {
    return false;
  }

  @Override
  public void onDropping(Entries entries) throws IOException {
    new DroppedRows(node.raft()).keep(name, entries);
  }

  @Override
  public void onReplacing(@Nullable InputStream checkpoint) throws IOException {
    Preamble next = checkpoint == null ? null : Preamble.readFrom(checkpoint);
    new DroppedRows(node.raft())
        .keepBeyond(next == null ? Lineage.NONE : Lineage.of(next.ledger(), next.notes()), group());
  }

  @Override
  public void onStopping() {
    stopping.complete(null);
    onLeadership(OptionalLong.empty());
  }

  @Override
  public void release() {
    shard = null;
    inheritance = null;
    splitting.release();
    ending.drop();
    files.close();
    node.onChange().run();
  }

  private boolean isBehind() {
    return group.isDone() && group().entriesToApply() > BEHIND_ENTRIES;
  }

  private boolean standsBy() {
    return judges && role() == Cores.Role.FOLLOWER;
  }

  Cores.Role role() {
    Shard current = shard;
    if (current != null && current.isOwner()) {
      return Cores.Role.OWNER;
    }
    return group.isDone() && group().isElected() ? Cores.Role.TAKING_OVER : Cores.Role.FOLLOWER;
  }

  private void awaitCatalog(long version) throws IOException {
    if (node.catalog().version() < version) {
      CompletableFuture.anyOf(node.catalog().awaitLogged(version), stopping).join();
      if (node.catalog().version() < version) {
        throw new IOException(name + " stopped while it waited for catalog version " + version);
      }
    }
  }
}
