package dev.waypost.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.CatalogStream;
import dev.waypost.catalog.EditOutcome;
import dev.waypost.catalog.Editor;
import dev.waypost.catalog.Generations;
import dev.waypost.catalog.JournalCheck;
import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.clock.ClockReading;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Keepers;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.DamageException;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.CatalogSource;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Erasure;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Provision;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The zone catalog as one node sees it: its own full copy, and the Raft group that orders edits.
///
/// Methods that return no future block, and throw [CatalogUnavailableException] if the group cannot
/// be reached. Safe for any thread.
public final class Catalog implements CatalogSource, ReplicaKind, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private static final String NEWEST = "catalog.newest";
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration MOST_AHEAD = Duration.ofMinutes(1);

  /// The journal is read through at 10 MB a second.
  private static final Duration SCRUB_PAUSE = Duration.ofMillis(500);

  private static final int SCRUB_BYTES = 5 << 20;

  /// Who asks for an edit. Of the edits with one id, only the first is made, and the others get its
  /// outcome.
  public interface Asker {
    UUID id();

    default Optional<Editor> editor() {
      return Optional.empty();
    }

    /// Called just before the edit is logged, once this node has all news of the control tables
    /// that is within reach. It throws to call the edit off. Other edits wait for it.
    void confirm();
  }

  private final NodeId self;
  private final Control control;
  private final RaftHost host;
  private final LocalCopy copy;
  private final CatalogMachine sequencer;
  private final EditClock clock;
  private final EditGroups groups;
  private final Puller puller;
  private final Map<ZoneStore, JournalCheck> checks = new ConcurrentHashMap<>();
  private final Chore scrubber;
  private final Chore replacer;
  private final Chore voter;
  private final LostEdits lostEdits;
  private final Forks forks;
  private final Chore comparer;
  private final Thread reopening;
  private final AtomicLong loggedByShards = new AtomicLong();

  /// Set once this node, as the group's only replica, has asked the others for their records.
  private final AtomicReference<@Nullable CompletableFuture<Void>> gathering =
      new AtomicReference<>();

  private Catalog(
      LostEdits lostEdits, LocalCopy copy, Peers peers, Control control, RaftHost host) {
    self = peers.self().id();
    this.control = control;
    this.host = host;
    this.copy = copy;
    sequencer = new CatalogMachine(copy, lostEdits);
    clock = new EditClock(peers, ClockReading::ofOwn);
    copy.generations().tellTimeBy(this::likelyMillis);
    voter = new Chore("compare clocks", Duration.ofMillis(250), this::compareClocks);
    groups =
        new EditGroups(
            new GroupLog(),
            System::nanoTime,
            (task, nanos) ->
                CompletableFuture.delayedExecutor(nanos, NANOSECONDS, Thread::startVirtualThread)
                    .execute(task));
    puller = new Puller(copy, peers, control);
    generations().held().forEach(this::checkOf);
    scrubber = new Chore("check the zone catalog", SCRUB_PAUSE, this::scrub);
    host.serveOnLeader(
        NEWEST,
        (group, _) -> group.barrier().thenCompose(_ -> gathered()).thenApply(_ -> newest()));
    replacer =
        new Chore(
            "find the zone edits that a shard awaits",
            Duration.ofSeconds(1),
            this::replaceLostVersions);
    this.lostEdits = lostEdits;
    forks = new Forks(copy, host, control, lostEdits);
    comparer = new Chore("compare zone catalogs", Duration.ofMillis(250), forks::runOnce);
    // A replica whose copy was damaged opens only once the lost records are fetched.
    reopening = Thread.ofPlatform().daemon().name("catalog-open").start(this::reopen);
  }

  /// Opens this node's copy, and its replica of the group if it has one.
  public static Catalog open(CopyLoader loader, Peers peers, Control control, RaftHost host)
      throws IOException {
    LostEdits lostEdits = new LostEdits(loader.folder());
    lostEdits.setAsideIfForked();
    long onlyHereThrough =
        control.view().members().size() == 1 ? CatalogMachine.lastTrimmedVersion(host) : 0;
    return new Catalog(lostEdits, new LocalCopy(loader, onlyHereThrough), peers, control, host);
  }

  /// Writes the files of a founder whose copy, like every other founder's, holds `version` records.
  public static void found(RaftHost host, List<Voter> founders, Voter self, long version)
      throws IOException {
    host.found(
        GroupPlacement.CATALOG,
        founders,
        self,
        _ -> out -> out.write(CatalogMachine.checkpointAt(version)));
  }

  /// After an override the group goes on from one replica, and other nodes may hold more records.
  private CompletableFuture<Void> gathered() {
    if (control.view().placement(GroupPlacement.CATALOG).replicas().size() > 1) {
      gathering.set(null);
      return CompletableFuture.completedFuture(null);
    }
    var fresh = new CompletableFuture<Void>();
    CompletableFuture<Void> begun = gathering.compareAndExchange(null, fresh);
    return begun != null
        ? begun
        : fresh.completeAsync(
            () -> {
              puller.gather();
              return null;
            },
            Thread::startVirtualThread);
  }

  private JournalCheck checkOf(ZoneStore store) {
    return checks.computeIfAbsent(
        store, _ -> store.newCheck(place -> puller.record(store.horizon().generation(), place)));
  }

  private void scrub() throws IOException {
    List<ZoneStore> held = generations().held();
    checks.keySet().retainAll(held);
    // Each gets its mender first, since damage in an older one ends this round.
    for (JournalCheck check : held.stream().map(this::checkOf).toList()) {
      check.scrub(SCRUB_BYTES);
    }
  }

  private byte[] newest() {
    return CatalogMachine.reply(Math.max(sequencer.version(), store().version()));
  }

  /// Positions flow without the catalog group, so a node's neighbours may decide its first vote.
  private void compareClocks() {
    control
        .view()
        .get(GroupPlacement.TABLE, GroupPlacement.CATALOG)
        .map(GroupPlacement::holders)
        .filter(holders -> !holders.isEmpty())
        .ifPresent(clock::agreedMillis);
    if (!clock.isSet()) {
      clock.settleAmong(control.view().neighbours(self));
    }
  }

  /// What to add to this node's clock, if the other nodes' clocks overrule it. Does not block.
  public long clockCorrectionMillis() {
    return clock.correctionMillis();
  }

  /// The time by this node's clock, with that correction.
  @Override
  public long likelyMillis() {
    return System.currentTimeMillis() + clockCorrectionMillis();
  }

  /// The same, to date something by. If this node's clock has just leapt, it blocks for one vote.
  public long checkedMillis() {
    if (clock.hasLeapt()) {
      compareClocks();
    }
    return likelyMillis();
  }

  /// The same, for a position, which keeps that time for good. Empty until a vote has been decided.
  public OptionalLong agreedMillis() {
    return clock.isSet() ? OptionalLong.of(checkedMillis()) : OptionalLong.empty();
  }

  /// Completes if this node's copy proves to differ from the group's. It is replaced when the
  /// catalog is next opened.
  public CompletableFuture<Void> forked() {
    return forks.found();
  }

  /// Leaves the edits after a version to be made again, by the catalog that will open in that
  /// folder. If they are `untrusted`, that is left to an administrator.
  public void keepFor(Path folder, long afterVersion, boolean untrusted) throws IOException {
    new LostEdits(folder).keep(copy.store(), afterVersion, untrusted);
  }

  /// The erasures of whole operators that are under way. It blocks.
  List<Erasure> operatorsBeingErased() {
    return ErasureOrders.open(control.refresh()).stream()
        .filter(order -> order.device() == null)
        .toList();
  }

  LostEdits lostEdits() {
    return lostEdits;
  }

  /// See [Freshness].
  public boolean isCurrent() {
    return puller.freshness().isCurrent();
  }

  /// How far this node's replica of the group has come, which its copy may be ahead of.
  long orderedVersion() {
    return sequencer.version();
  }

  Generations generations() {
    return copy.generations();
  }

  boolean leads() {
    RaftGroup group = host.group(GroupPlacement.CATALOG);
    return group != null && group.isLeader();
  }

  /// This node's copy, which may be behind. After a compaction it is another, with other handles.
  public ZoneStore store() {
    return copy.store();
  }

  @Override
  public ZoneCatalog zones() {
    return store().catalog();
  }

  @Override
  public ZoneCatalog zonesAt(long version) throws IOException {
    Optional<ZoneStore> held = generations().logging(version);
    if (held.isPresent()) {
      return held.get().catalog();
    }
    if (version >= CompactionPlan.in(control.view()).floorVersion()) {
      throw new IOException("this node has yet to fetch catalog version " + version);
    }
    generations().bringBack();
    return generations()
        .logging(version)
        .orElseThrow(
            () ->
                new DamageException(
                    "it is at catalog version %d, which all replicas that count have left behind"
                        .formatted(version)))
        .catalog();
  }

  @Override
  public Survivors survivors(ZoneCatalog ended, ZoneCatalog next) {
    return generations().survivors(ended, next.horizon());
  }

  @Override
  public long leastVersion() {
    ZoneStore store = store();
    long floor = CompactionPlan.in(control.view()).floorVersion();
    return store.horizon().generation() == 0 ? floor : Math.max(floor, store.firstLogged());
  }

  /// All of [#current], for a backup.
  public CatalogStream stream() {
    catchUp(READ_TIMEOUT);
    return new CatalogStream(generations());
  }

  /// This node's copy, once it holds every edit that was acknowledged before the call.
  public ZoneStore current() {
    catchUp(READ_TIMEOUT);
    return store();
  }

  /// The zones of [#current], read only from sound records.
  public SavedZones checked() {
    return checked(current());
  }

  /// The same of [#store], which may be behind.
  public SavedZones checkedHere() {
    return checked(store());
  }

  private SavedZones checked(ZoneStore store) {
    return store.saved().checkedBy(checkOf(store));
  }

  /// As [#checked], at the time by which edits are dated.
  public SavedZones checkedAtAgreedTime() {
    ZoneStore store = current();
    return new SavedZones(store.catalog(), store.version(), nowMillis()).checkedBy(checkOf(store));
  }

  /// Refuses an edit for a `reason` of the caller's, not below 0. So that no later copy is made,
  /// the group remembers that.
  ///
  /// @throws RefusedEditException unless a copy has been made, whose outcome [#edit] then gives
  public void refuse(UUID id, int reason) {
    submit(CatalogMachine.refusal(id, reason));
  }

  private void catchUp(Duration timeout) {
    fetch(askNewest(timeout), timeout);
  }

  private long askNewest(Duration timeout) {
    return CatalogMachine.versionOf(
        join(host.callLeader(GroupPlacement.CATALOG, replicas(), NEWEST, new byte[0], timeout)));
  }

  /// The newest version on this node's disk.
  @Override
  public long version() {
    return copy.durableVersion();
  }

  /// Completes once `version` is on this node's disk. What is chained to it must not block.
  @Override
  public CompletableFuture<Void> await(long version) {
    return copy.await(version);
  }

  @Override
  public CompletableFuture<Void> awaitLogged(long version) {
    loggedByShards.accumulateAndGet(version, Math::max);
    return await(version);
  }

  /// Shards log only committed versions, so one that the group lacks was lost in an override.
  private void replaceLostVersions() {
    long logged = loggedByShards.get();
    if (store().version() >= logged || askNewest(READ_TIMEOUT) >= logged) {
      return;
    }
    puller.gather();
    long held = store().version();
    if (held < logged && puller.isNewest(held)) {
      LOG.warn(
          "Catalog versions {} to {} are lost; shards go on without their edits", held + 1, logged);
      while (store().version() < logged) {
        log(CatalogRecords.nothing());
      }
    }
  }

  /// Calls `listener`, which must not block, whenever [#version] may have risen.
  public void onVersion(Runnable listener) {
    copy.onVersion(listener);
  }

  /// Starts on the zones of an edit.
  public StagedZones stage() {
    return new StagedZones(zones(), likelyMillis());
  }

  /// Saves zones all at once. `ifMatch` is as in [CatalogRecords#commit].
  ///
  /// @throws RefusedEditException if a copy has been refused
  public EditOutcome edit(
      Asker asker, StagedZones zones, @Nullable Integer ifMatch, EditRules rules) {
    if (rules == EditRules.SCHEDULE) {
      zones.requireClearOfDroppedHistory();
    }
    EditOutcome outcome = tryEdit(asker, asker.id(), zones, ifMatch, rules);
    while (outcome.status() == EditOutcome.Status.INCOMPLETE) {
      // A compaction came between. Every copy of the request goes on under the same next id.
      UUID id = UUID.nameUUIDFromBytes((asker.id() + "/" + outcome.version()).getBytes(UTF_8));
      outcome = tryEdit(asker, id, zones.stagedAgain(zones()), ifMatch, rules);
    }
    return outcome;
  }

  private EditOutcome tryEdit(
      Asker asker, UUID id, StagedZones zones, @Nullable Integer ifMatch, EditRules rules) {
    if (!zones.earlierStages().isEmpty()) {
      catchUp(WRITE_TIMEOUT);
      requireCapacity(zones);
    }
    // Two copies of a request may pack its zones differently, so they share no stages.
    long[] staged =
        zones.earlierStages().stream().mapToLong(stage -> log(UUID.randomUUID(), stage)).toArray();
    long version =
        commit(
            asker,
            id,
            () -> {
              requireCapacity(zones);
              byte[] record =
                  CatalogRecords.commit(
                      nowMillis(), staged, zones.lastStage(), ifMatch, knownToAll(rules));
              return asker.editor().map(by -> CatalogRecords.signed(by, record)).orElse(record);
            });
    ZoneStore store = store();
    if (version < store.horizon().version()) {
      throw new MalformedException(
          "this Idempotency-Key was that of edit %d, whose outcome is no longer kept; give a new key to edit again"
              .formatted(version));
    }
    return store.outcome(version);
  }

  private EditRules knownToAll(EditRules rules) {
    return rules == EditRules.SCHEDULE
            && !Level.rules(control.view()).has(Provision.LOCKS_KEEP_THEIR_TIME)
        ? EditRules.UNGUARDED_SCHEDULE
        : rules;
  }

  private void requireCapacity(StagedZones zones) {
    ZoneCatalog held = zones();
    CatalogCapacity.require(
        held.ordinalOf(held.version()), (long) held.revisions().count() + zones.count());
  }

  /// A zone's revisions, oldest first, checked against damage. Only if this node lacks number
  /// `wanted` does it ask the group for news.
  public List<ZoneRevision> revisions(String operator, String zone, int wanted) {
    List<ZoneRevision> known = checkedHere().revisions(operator, zone);
    return ZoneRevision.lastNumber(known) >= wanted ? known : checked().revisions(operator, zone);
  }

  /// Who made an edit that this node has, if that was recorded.
  public Optional<Editor> editor(long version) {
    ZoneStore store = store();
    return store.has(version) ? store.editor(version, checkOf(store)) : Optional.empty();
  }

  /// Saves an operator's settings, and returns the version that holds them.
  public long configure(Asker asker, OperatorSettings settings) {
    return commit(asker, asker.id(), () -> CatalogRecords.settings(nowMillis(), settings));
  }

  /// The same for its numbers.
  public long tune(Asker asker, String operator, Tuning tuning) {
    return commit(asker, asker.id(), () -> CatalogRecords.tuning(nowMillis(), operator, tuning));
  }

  /// Release 0.2.0 could date an edit by one fast clock, and no later edit is dated before it.
  private void setBackIfAhead() {
    long lastMillis = zones().editTimeMillis(zones().version());
    long nowMillis = nowMillis();
    if (lastMillis > nowMillis + MOST_AHEAD.toMillis() && clock.isBorneOut()) {
      log(CatalogRecords.clock(nowMillis));
    }
  }

  long nowMillis() {
    return clock.nowMillis(this::replicas, WRITE_TIMEOUT);
  }

  private long commit(Asker asker, UUID id, Supplier<byte[]> record) {
    CompletableFuture<Long> reply =
        groups.add(
            () -> {
              byte[] entry = CatalogMachine.entry(id, store().version(), record.get());
              asker.confirm();
              return entry;
            });
    try {
      return unlessRefused(reply.join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /// Logs a record that no request asked for, and waits until this node has it.
  void log(byte[] record) {
    fetch(log(UUID.randomUUID(), record), WRITE_TIMEOUT);
  }

  /// This node's copy must have caught up, since the record is numbered after what that holds.
  private long log(UUID id, byte[] record) {
    return submit(CatalogMachine.entry(id, store().version(), record));
  }

  private long submit(byte[] entry) {
    return unlessRefused(CatalogMachine.versionOf(join(send(entry))));
  }

  private CompletableFuture<byte[]> send(byte[] entry) {
    return host.submit(GroupPlacement.CATALOG, replicas(), entry, WRITE_TIMEOUT);
  }

  private final class GroupLog implements EditGroups.Log {
    @Override
    public void prepare() {
      long covered = ErasedZones.lastCovered(control.view());
      catchUp(WRITE_TIMEOUT);
      // An override may have lost such versions, and an edit that got one would be erased.
      while (store().version() < covered) {
        log(CatalogRecords.nothing());
      }
      setBackIfAhead();
      control.newestInReach();
    }

    @Override
    public CompletableFuture<long[]> submit(List<byte[]> entries) {
      return send(CatalogMachine.group(entries))
          .thenApply(CatalogMachine::versionsOf)
          .thenCompose(
              versions ->
                  kept(Arrays.stream(versions).max().orElseThrow()).thenApply(_ -> versions));
    }

    /// Completes once this node has a version and most of the group have saved it, and so all the
    /// earlier ones. A refusal has none.
    private CompletableFuture<Void> kept(long version) {
      if (version < 0) {
        return CompletableFuture.completedFuture(null);
      }
      return fetched(version, WRITE_TIMEOUT)
          .thenCompose(
              _ ->
                  Keepers.majorityOf(
                      control.view().placement(GroupPlacement.CATALOG),
                      node -> puller.hasSaved(node, version),
                      WRITE_TIMEOUT));
    }
  }

  private static long unlessRefused(long version) {
    if (version < 0) {
      throw new RefusedEditException((int) ~version);
    }
    return version;
  }

  private void fetch(long version, Duration timeout) {
    join(fetched(version, timeout));
  }

  private CompletableFuture<Void> fetched(long version, Duration timeout) {
    return store().version() >= version
        ? CompletableFuture.completedFuture(null)
        : copy.await(version).orTimeout(timeout.toMillis(), MILLISECONDS);
  }

  private List<NodeId> replicas() {
    return control.view().placement(GroupPlacement.CATALOG).holders();
  }

  private static <T> T join(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw new CatalogUnavailableException(e);
    }
  }

  private void reopen() {
    try {
      if (host.stored().contains(GroupPlacement.CATALOG)) {
        openReplica(List.of());
      }
    } catch (IOException e) {
      LOG.error("Cannot open this node's replica of the catalog group", e);
    }
  }

  private synchronized void openReplica(List<NodeId> founders) throws IOException {
    if (host.group(GroupPlacement.CATALOG) == null) {
      host.open(GroupPlacement.CATALOG, founders, sequencer);
    }
  }

  @Override
  public void create(GroupPlacement placement, List<NodeId> founders) throws IOException {
    if (!reopening.isAlive() || !host.stored().contains(GroupPlacement.CATALOG)) {
      openReplica(founders);
    }
  }

  @Override
  public synchronized void delete(String group) throws IOException {
    host.remove(group);
  }

  /// Call after the [RaftHost] has closed.
  @Override
  public void close() throws IOException {
    replacer.stop();
    voter.stop();
    comparer.stop();
    scrubber.close();
    puller.close();
    sequencer.onStopping();
    copy.close();
  }
}
