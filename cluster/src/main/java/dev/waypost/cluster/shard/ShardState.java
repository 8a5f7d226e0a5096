package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Claims;
import dev.waypost.record.Dossiers;
import dev.waypost.record.GuessNotes;
import dev.waypost.record.ReviewVerdict;
import dev.waypost.store.ArchiveReads;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.StampClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// All that a shard's log determines. The caller holds this object's monitor to change it or to use
/// the engine; the ledger, notes and history may be read without.
public final class ShardState {
  private static final Logger LOG = LoggerFactory.getLogger(ShardState.class);

  /// A slice is captured, and each half begins with rows for all its devices and an eighth more.
  private static final double HALVING_COPIES = 2.5;

  /// The state after one entry, to be written out on any thread.
  public record Image(
      LogTally ledger,
      Map<String, byte[]> notes,
      CompletableFuture<Manifest> manifest,
      ShardEngine.Saved engine) {
    /// Waits until the segments are on disk.
    Preamble preamble() throws IOException {
      try {
        return new Preamble(ledger, notes, manifest.join());
      } catch (CompletionException e) {
        throw new IOException("a segment could not be written: " + e.getMessage(), e.getCause());
      }
    }

    /// The same state, with the history's small files merged if that can be done. It may take long.
    Image repacked(ShardHistory history) throws IOException {
      Manifest saved = preamble().manifest();
      try {
        return new Image(
            ledger, notes, CompletableFuture.completedFuture(history.repack(saved)), engine);
      } catch (IOException e) {
        LOG.warn("The files of shard {} are not merged for now: {}", ledger.slots(), e.toString());
        return this;
      }
    }

    public void writeTo(OutputStream out) throws IOException {
      preamble().writeTo(out);
      engine.writeTo(out);
    }
  }

  private final ZoneGenerations generations;
  private final Judging judging;
  private final ShardHistory history;
  private final NavigableMap<String, byte[]> notes;
  private final Hindrances hindrances;
  private final ErasureNotes erasures;
  private final Claims claims;
  private final AlertWriter alerts = new AlertWriter();
  private final Findings findings = new Findings();
  private volatile LogTally ledger;
  private volatile Dossiers dossiers;

  /// It has no engine until [#loadEngine].
  ShardState(Preamble preamble, ShardHistory history, ZoneGenerations generations, Spill spill)
      throws IOException {
    this(
        preamble.ledger(),
        preamble.notes(),
        history,
        generations,
        zones -> new Judging(zones, spill));
  }

  private ShardState(
      LogTally ledger,
      Map<String, byte[]> saved,
      ShardHistory history,
      ZoneGenerations generations,
      Function<ZoneCatalog, Judging> newJudging)
      throws IOException {
    this.generations = generations;
    this.history = history;
    this.ledger = ledger;
    judging =
        newJudging.apply(
            generations.zonesAt(ledger.isEmpty() ? Long.MAX_VALUE : ledger.catalogVersion()));
    notes = new ConcurrentSkipListMap<>(saved);
    hindrances = new Hindrances(notes);
    history.setClock(StampClock.in(notes));
    erasures = new ErasureNotes(notes, history);
    dossiers = new Dossiers(notes, ledger.slots());
    claims = new Claims(notes);
    history.alerts().setDropped(operator -> DroppedAlerts.newest(notes, operator));
  }

  /// The state at a checkpoint, whose segments are here. It has no engine until [#loadEngine].
  ShardState skipTo(Preamble later) throws IOException {
    ShardHistory skipped = history.skipTo(later.ledger().slots(), later.manifest());
    return new ShardState(later.ledger(), later.notes(), skipped, generations, judging::anew);
  }

  /// For before it has an engine.
  void workOn(Workers lent) {
    judging.workOn(lent);
  }

  /// `engineState` is what follows the preamble in the checkpoint.
  void loadEngine(InputStream engineState) throws IOException {
    judging.load(engineState, ledger.slots());
  }

  static SegmentFolder segments(Path replicaFolder) throws IOException {
    return new SegmentFolder(segmentsPath(replicaFolder));
  }

  static SegmentFolder segments(Path replicaFolder, ArchiveReads archive) throws IOException {
    return new SegmentFolder(segmentsPath(replicaFolder), archive);
  }

  static Path segmentsPath(Path replicaFolder) {
    return replicaFolder.resolve("history");
  }

  /// The first entry replaces its engine by one of its own rules, whenever a replica was founded.
  public static Image empty(SlotRange slots, ZoneCatalog zones) {
    return new Image(
        LogTally.empty(slots),
        Map.of(),
        CompletableFuture.completedFuture(Manifest.empty(slots)),
        new Engine(zones, Spill.HEAP, Rules.V4).capture());
  }

  /// The same for the rows that are left in a reader.
  boolean apply(Entry logged, ByteReader rows) throws IOException {
    return apply(
        logged, new PositionBatch().decode(rows.array(), rows.position(), rows.remaining()));
  }

  /// Judges and stores the rows, then carries out every command but a split. Returns whether the
  /// entry needs a checkpoint.
  boolean apply(Entry logged, PositionBatch rows) throws IOException {
    judging.dropAudited();
    followClock(logged);
    long stamp = stampOf(logged);
    Entry entry = stamped(new Pieces(notes).join(logged, ledger.session()), stamp);
    boolean canBeStored = canBeStored(entry);
    int generation = ledger.isEmpty() ? 0 : generation();
    if (ledger.isEmpty()) {
      judging.found(generations.zonesAt(entry.catalogVersion()), entry.rules());
    }
    for (int wanted = generationFor(entry); generation() < wanted; ) {
      moveOn(stamp++, (CurrentEngine) judging.under(entry.rules(), ledger.slots()));
    }
    ShardEngine engine = judging.under(entry.rules(), ledger.slots());
    alerts.clear();
    var left = erasures.follow(stamp, entry, rows, engine, dossiers, alerts);
    takeRecomputing(stamp, left.entry());
    Set<String> behind = engine.operatorsBehind();
    Map<String, Hindrance> hindered =
        entry.rules().isBeforeV4()
            ? null
            : hindrances.follow(micros(ledger.stamp()), micros(stamp), entry, behind);
    Outcome outcome = judging.judge(entry, left.entry().tick(), left.rows(), alerts);
    var context = contextOf(entry, hindered, outcome.reclassifications());
    keepResults(stamp, left.rows(), outcome, verdictsOf(entry), context);
    judging.obey(entry);
    if (canBeStored && generation() == generation) {
      byte[] found = Arrays.copyOf(alerts.array(), alerts.size());
      findings.add(new Finding(ledger.stamp(), behind, found, outcome.reclassifications()));
    } else {
      findings.breakOff();
    }
    boolean needsCheckpoint = finish(stamp, entry) || generation() != generation;
    if (needsCheckpoint || isAlwaysAudited(entry)) {
      judging.audit();
    }
    return needsCheckpoint;
  }

  /// Whether a retention changes anything depends on this replica's files. An audit changes the
  /// digest, so it must not.
  private static boolean isAlwaysAudited(Entry entry) {
    return entry.rules().has(Provision.THE_LOG_ALONE_DECIDES)
        && entry.commands().stream().anyMatch(Command.Retain.class::isInstance);
  }

  /// How many times the engine's size an entry needs besides, to move it to a later generation of
  /// the catalog or to halve a slice.
  double partCopiedBy(Entry entry) throws IOException {
    if (!ledger.isEmpty() && generation() < generationFor(entry)) {
      return 1;
    }
    return engine() instanceof SlicedEngine sliced ? HALVING_COPIES * sliced.partHalvedNext() : 0;
  }

  private int generationFor(Entry entry) throws IOException {
    return entry.catalogVersion() > zones().version()
        ? generations.zonesAt(entry.catalogVersion()).horizon().generation()
        : generation();
  }

  private int generation() {
    return zones().horizon().generation();
  }

  private static List<ReviewVerdict> verdictsOf(Entry entry) {
    List<ReviewVerdict> verdicts = new ArrayList<>(0);
    for (Command command : entry.commands()) {
      if (command instanceof Command.Correct correct) {
        verdicts.addAll(correct.verdicts());
      }
    }
    return verdicts;
  }

  /// Whether [#store] could do for the history all that [#apply] is about to.
  private boolean canBeStored(Entry next) {
    return !ledger.isEmpty()
        && next.rules().has(Provision.STATE_HAS_ONE_FORM)
        && !erasures.isBetweenSteps()
        && next.commands().stream()
            .noneMatch(each -> each instanceof Command.Erase || each instanceof Command.Split);
  }

  /// Adds an entry to the history with what an engine once found. That leaves some notes behind, so
  /// after the last such entry comes [#withNotes].
  void store(Entry logged, PositionBatch rows, Finding found) throws IOException {
    if (found.afterStamp() != ledger.stamp()) {
      throw new IOException("a save has no entry after " + ledger);
    }
    followClock(logged);
    long stamp = stampOf(logged);
    Entry entry = stamped(new Pieces(notes).join(logged, ledger.session()), stamp);
    importRows(stamp, entry);
    var hindered = hindrances.follow(micros(ledger.stamp()), micros(stamp), entry, found.behind());
    var context = contextOf(entry, hindered, found.reclassified());
    history.append(stamp, rows, found.alerts(), found.alerts().length, context);
    var _ = finish(stamp, entry);
  }

  /// Loads the engine of a later state. That needs no monitor, and changes nothing here.
  Judging engineAt(LogTally later, InputStream engineState) throws IOException {
    Judging loaded = judging.anew(generations.zonesAt(later.catalogVersion()));
    loaded.load(engineState, later.slots());
    return loaded;
  }

  /// The state that takes this one's place.
  ShardState withNotes(Map<String, byte[]> saved, List<Finding> found, Judging engine)
      throws IOException {
    var next = new ShardState(ledger, saved, history, generations, _ -> engine);
    next.hindrances.goOnFrom(hindrances);
    found.forEach(next.findings::add);
    return next;
  }

  private Entry stamped(Entry entry, long stamp) {
    return ledger.stamp() == 0 || !entry.rules().has(Provision.WAITS_FOLLOW_STAMPS)
        ? entry
        : entry.with(StampedWaits.of(entry.waits(), millis(stamp) - millis(ledger.stamp()), notes));
  }

  private void followClock(Entry next) {
    StampClock clock = history.clock().next(ledger.stamp(), next.wallMicros());
    if (!clock.equals(history.clock()) && next.rules().has(Provision.WRONG_CLOCKS_LEAVE_NO_HARM)) {
      history.cut();
      history.setClock(clock);
      clock.noteIn(notes);
    }
  }

  private long stampOf(Entry next) {
    return Math.max(ledger.stamp() + 1, history.clock().stampAt(next.wallMicros()));
  }

  private long micros(long stamp) {
    return history.clock().micros(stamp);
  }

  private long millis(long stamp) {
    return history.clock().millis(stamp);
  }

  /// Carries out the commands that need no engine, and returns whether they need a checkpoint.
  private boolean finish(long rowsStamp, Entry entry) {
    long stamp = rowsStamp;
    boolean needsCheckpoint = false;
    for (Command command : entry.commands()) {
      if (command instanceof Command.Note note) {
        notes.compute(note.key(), (_, _) -> note.value());
      } else if (command instanceof Command.Members members) {
        new Memberships(notes).apply(stamp, members);
      } else if (command instanceof Command.Retain retain) {
        needsCheckpoint |= history.retain(++stamp, retain.retention());
      } else if (command instanceof Command.Cut) {
        history.cut();
      } else if (command instanceof Command.Checkpoint checkpoint) {
        if (checkpoint.cut()) {
          history.cut();
        }
        needsCheckpoint = true;
      }
    }
    if (entry.session() != ledger.session() && !entry.rules().isBeforeV4()) {
      Lineage.noteEnd(ledger, notes);
    }
    ledger =
        new LogTally(
            ledger.slots(), stamp, entry.catalogVersion(), entry.session(), entry.number());
    return needsCheckpoint;
  }

  private void keepResults(
      long stamp,
      PositionBatch positions,
      Outcome outcome,
      List<ReviewVerdict> verdicts,
      ShardHistory.@Nullable Context context) {
    for (RuntimeException fault : outcome.faults()) {
      LOG.error("Shard {} failed to judge a position", ledger.slots(), fault);
    }
    new GuessNotes(notes).expire(millis(ledger.stamp()), millis(stamp));
    dossiers.follow(
        stamp,
        engine().rules(),
        outcome,
        alerts,
        claims.follow(alerts, verdicts, ledger.slots()),
        history);
    erasures.sift(stamp, engine(), dossiers, alerts);
    history.append(stamp, positions, alerts.array(), alerts.size(), context);
  }

  /// Takes the engine from a generation of the catalog that has ended to the next. In the history
  /// that is an entry with no rows.
  private void moveOn(long stamp, CurrentEngine old) throws IOException {
    long startNanos = System.nanoTime();
    ZoneCatalog zones = zones();
    ZoneCatalog next = generations.zonesAt(zones.version() + 1);
    if (!next.horizon().follows(zones.horizon())) {
      throw new IOException("this node is still fetching catalog version " + zones.version());
    }
    Survivors survivors = generations.survivors(zones, next);
    long version = Math.max(ledger.catalogVersion(), next.horizon().version());
    alerts.clear();
    old.prepareMove(survivors, alerts);
    Outcome outcome = old.takeOutcome();
    keepResults(
        stamp,
        new PositionBatch(),
        outcome,
        List.of(),
        new ShardHistory.Context(
            version,
            zones.editTimeMillis(version),
            outcome.reclassifications(),
            List.of(),
            Map.of(),
            old.rules()));
    judging.moveTo(next, survivors);
    LOG.info(
        "Shard {} took {} ms to move to the compacted zone catalog",
        ledger.slots(),
        (System.nanoTime() - startNanos) / 1_000_000);
  }

  private void importRows(long stamp, Entry entry) {
    for (Command command : entry.commands()) {
      if (command instanceof Command.Import(byte[] rows)) {
        var _ = history.addImported(stamp, entry.catalogVersion(), rows);
      }
    }
  }

  private void takeRecomputing(long stamp, Entry entry) {
    importRows(stamp, entry);
    for (Command command : entry.commands()) {
      if (command instanceof Command.Recompute(Claims.Offer offer)) {
        claims.offer(offer);
      } else if (command instanceof Command.Apply apply) {
        dossiers.recomputing(stamp, apply.note());
      }
    }
  }

  private ShardHistory.@Nullable Context contextOf(
      Entry entry, @Nullable Map<String, Hindrance> hindered, List<Reclassification> reclassified) {
    if (entry.rules().isBeforeV3()) {
      return null;
    }
    List<byte[]> retired = new ArrayList<>();
    for (Command command : entry.commands()) {
      if (command instanceof Command.Retire retire) {
        retired.add(DeviceKey.of(retire.operator(), retire.device()));
      }
    }
    long version = entry.catalogVersion();
    return new ShardHistory.Context(
        version, zones().editTimeMillis(version), reclassified, retired, hindered, entry.rules());
  }

  /// What a split has given up.
  ///
  /// @param image to be asked once, on any thread, before the slices are used
  /// @param slices null for an engine that is not made of them
  record Half(LogTally ledger, Supplier<Image> image, @Nullable SlicedEngine slices) {}

  /// Gives up the slots from `at` on. It writes nothing, and slices are captured only later.
  Half splitAt(int at) throws IOException {
    var lower = new SlotRange(ledger.slots().from(), at);
    LogTally upper = ledger.narrowedTo(new SlotRange(at, ledger.slots().to()));
    if (engine() instanceof SlicedEngine) {
      history.cut(); // Else the new shard would read the open segment back, only to cut it.
    }
    Map<String, byte[]> saved = captureNotes();
    CompletableFuture<Manifest> manifest = history.checkpoint();
    Judging.Parted parted = judging.narrow(lower, () -> narrow(lower));
    return new Half(
        upper, () -> new Image(upper, saved, manifest, parted.state().get()), parted.slices());
  }

  /// The engine must lose its devices only after this, or they would be refused as new ones.
  private void narrow(SlotRange part) {
    history.narrow(part);
    dossiers = new Dossiers(notes, part);
    ledger = ledger.narrowedTo(part);
  }

  /// Takes the engine in place of [#loadEngine], and returns false if it is not this state's.
  boolean inherit(Inheritance slices) {
    if (!slices.ledger().equals(ledger) || !slices.zones().equals(zones())) {
      return false;
    }
    judging.inherit(slices.engine());
    return true;
  }

  Image capture() {
    return new Image(ledger, captureNotes(), history.checkpoint(), captureEngine());
  }

  Map<String, byte[]> captureNotes() {
    hindrances.note();
    return new TreeMap<>(notes);
  }

  ShardEngine.Saved captureEngine() {
    return judging.capture();
  }

  Findings findings() {
    return findings;
  }

  long devices() {
    return judging.devices();
  }

  LogTally ledger() {
    return ledger;
  }

  ShardEngine engine() {
    if (!judging.hasEngine()) {
      throw new NotLeaderException("this replica of shard " + ledger.slots() + " holds no engine");
    }
    return judging.engine();
  }

  ErasureNotes erasures() {
    return erasures;
  }

  Dossiers dossiers() {
    return dossiers;
  }

  ZoneCatalog zones() {
    return judging.zones();
  }

  ShardHistory history() {
    return history;
  }

  NavigableMap<String, byte[]> notes() {
    return notes;
  }
}
