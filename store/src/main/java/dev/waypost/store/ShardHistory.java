package dev.waypost.store;

import static java.util.stream.Collectors.toSet;

import dev.waypost.model.Amendment;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.store.PageReader.Use;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Every position that one shard replica has saved and every alert that it has logged.
///
/// The shard's apply thread calls [#append], [#amend], [#retain], [#cut], [#narrow] and
/// [#checkpoint], none of which touches the disk. A cut waits for the last cut's write, though. Any
/// thread may call the rest. What comes after the last checkpoint is not durable here: the shard
/// appends it again from its log after a restart.
public final class ShardHistory {
  private final SegmentFolder folder;
  private final SegmentSizes sizes;
  private final Executor background;
  private final SegmentSeries<PositionHead> positionSeries;
  private final SegmentSeries<AlertHead> alertSeries;
  private final SegmentReads reads;
  private final PositionArchive positions;
  private final AlertLog alerts;
  private final VisitLog visits;
  private final Set<SegmentId> damaged = ConcurrentHashMap.newKeySet();
  private final AlertSignals signals = new AlertSignals();
  private volatile SlotRange slots;
  private volatile long lastStamp;
  private volatile long savedStamp;
  private volatile long sharedStamp = Long.MAX_VALUE;
  private volatile long alertsDroppedStamp;
  private volatile long newestPositionStamp;
  private volatile long newestAlertStamp;
  private volatile long newestDroppedAlertStamp;
  private volatile @Nullable Packing packing;
  private final Archiving archiving;
  private final Spools spools;
  private final Purge purge;
  private volatile Erased erased = Erased.NOTHING;
  private volatile StampClock clock = StampClock.PLAIN;
  private volatile Purge.Progress purged;
  private volatile Manifest saved;

  /// Opens the history as it was at a checkpoint, all of whose segments are in the folder. `slots`
  /// are the manifest's or, for a shard that has split off from it, some of them.
  ///
  /// @param background writes segments
  /// @throws DamagedSegmentException if a segment is missing or cut short, or a saved head is wrong
  public static ShardHistory open(
      SegmentFolder folder, SlotRange slots, Manifest manifest, Executor background)
      throws IOException {
    return open(folder, slots, manifest, background, SegmentSizes.DEFAULT);
  }

  public static ShardHistory open(
      SegmentFolder folder,
      SlotRange slots,
      Manifest manifest,
      Executor background,
      SegmentSizes sizes)
      throws IOException {
    folder.deleteUnfinished();
    return new ShardHistory(folder, manifest, background, sizes, Set.of()).narrowedTo(slots);
  }

  /// The same, but `expired` segments need no files.
  public static ShardHistory open(
      SegmentFolder folder,
      SlotRange slots,
      Manifest manifest,
      Executor background,
      Set<SegmentId> expired)
      throws IOException {
    folder.deleteUnfinished();
    return new ShardHistory(folder, manifest, background, SegmentSizes.DEFAULT, expired)
        .narrowedTo(slots);
  }

  /// The history at a checkpoint of any replica, all of whose segments are in the folder. `slots`
  /// are as for [#open].
  public ShardHistory skipTo(SlotRange slots, Manifest manifest) throws IOException {
    var later = new ShardHistory(folder, manifest, background, sizes, Set.copyOf(segments()));
    later.damaged.addAll(damaged);
    if (later.alerts.oldest(null).equals(alerts.oldest(null))
        && segments().stream().allMatch(segment -> segment.spooled().isEmpty())) {
      later.alertsDroppedStamp = alertsDroppedStamp;
      later.newestDroppedAlertStamp = newestDroppedAlertStamp;
    }
    return later.narrowedTo(slots);
  }

  private ShardHistory narrowedTo(SlotRange part) {
    if (!part.equals(slots)) {
      narrow(part);
    }
    return this;
  }

  private ShardHistory(
      SegmentFolder folder,
      Manifest manifest,
      Executor background,
      SegmentSizes sizes,
      Set<SegmentId> checked)
      throws IOException {
    this.background = background;
    this.folder = folder;
    this.sizes = sizes;
    folder.expect(manifest);
    slots = manifest.slots();
    lastStamp = manifest.stamp();
    savedStamp = manifest.stamp();
    alertsDroppedStamp = manifest.alertsDroppedStamp();
    newestPositionStamp = manifest.stamp();
    newestAlertStamp = manifest.stamp();
    newestDroppedAlertStamp = manifest.stamp();
    positionSeries =
        new SegmentSeries<>(
            SegmentId.Kind.POSITIONS,
            slots,
            manifest.positions(),
            checked,
            folder,
            background,
            (after, previous) -> new PositionHead(after, slots, sizes, previous));
    alertSeries =
        new SegmentSeries<>(
            SegmentId.Kind.ALERTS,
            slots,
            manifest.alerts(),
            checked,
            folder,
            background,
            (after, previous) -> new AlertHead(after, sizes, previous));
    reads = new SegmentReads(folder, this::segments, damaged::add);
    positions = new PositionArchive(positionSeries, reads);
    alerts = new AlertLog(alertSeries, reads, () -> lastStamp, () -> newestDroppedAlertStamp);
    visits = new VisitLog(alerts);
    archiving = new Archiving(reads);
    spools = new Spools(alerts, reads, sizes);
    purge = new Purge(reads, archiving);
    purged = manifest.purged();
    saved = manifest;
  }

  /// Whether finished positions are coded here. Otherwise they wait for [#adopt], and are coded
  /// only if that does not come. The first read of the newest then takes longer.
  public void setCodesPositions(boolean codes) {
    positionSeries.setWritesAtOnce(codes);
  }

  /// Goes on with the files of a checkpoint, this replica's or another's, of an entry that has been
  /// appended here. They are all in the folder. Returns false if its segments end elsewhere.
  public boolean adopt(Manifest manifest) {
    if (!positionSeries.canAdopt(manifest.positions())
        || !alertSeries.canAdopt(manifest.alerts())) {
      return false;
    }
    folder.expect(manifest);
    positionSeries.adopt(manifest.positions());
    alertSeries.adopt(manifest.alerts());
    purged = manifest.purged();
    return true;
  }

  /// Hides what these erasures cover, and has [#repack] take it out of the files.
  public void setErased(Erased erased) {
    this.erased = erased;
    positions.setErased(erased);
    alerts.setErased(erased);
  }

  public Erased erased() {
    return erased;
  }

  /// Dates the entries from now on. For a new set-back, [#cut] first.
  public void setClock(StampClock clock) {
    this.clock = clock;
    positions.setClock(clock);
    alerts.setClock(clock);
  }

  public StampClock clock() {
    return clock;
  }

  /// When the last entry was logged.
  public long lastMicros() {
    return clock.micros(lastStamp);
  }

  /// Whether the checkpoint on disk lists no file that holds anything of an erasure.
  public boolean hasPurged(Erased.Logged erasure) {
    return erasure.isHidden() && erasure.dueStamp() <= saved.purged().throughStamp();
  }

  /// Whether the folder has no such file either, nor any that it does not list and that may be one.
  public boolean isRidOf(Erased.Logged erasure) throws IOException {
    return hasPurged(erasure) && !folder.hasUnlistedBefore(erasure.stamp(), saved);
  }

  /// Until this is called, [#repack] merges nothing.
  public void setPacking(Packing packing) {
    this.packing = packing;
  }

  /// Has [#repack] merge no segment that was made after this, since some replica lacks those.
  public void setSharedStamp(long stamp) {
    sharedStamp = stamp;
  }

  /// Merges the small files of a checkpoint that is being written, and takes apart any pack that is
  /// too long for retention. [Archiving] and a [Purge] go first. [#adopt] the result once it is
  /// saved.
  public Manifest repack(Manifest captured) throws IOException {
    if (captured.stamp() <= savedStamp) {
      return captured;
    }
    Manifest manifest = spools.listIn(archiving.listIn(captured));
    Optional<Manifest> rest = purge.run(manifest, erased);
    if (rest.isPresent()) {
      return rest.get();
    }
    Packing limits = packing;
    return limits == null
        ? manifest
        : new Repacker(reads, limits, manifest, Math.min(savedStamp, sharedStamp)).run();
  }

  public Spools spools() {
    return spools;
  }

  public Archiving archiving() {
    return archiving;
  }

  /// The archived segments that this replica reads, would read after a restart, or may come to.
  public List<SegmentId> neededObjects() {
    // An object goes through these lists in this order, so none is missed.
    List<SegmentId> all = new ArrayList<>(archiving.unlisted().toList());
    withOriginals().forEach(all::add);
    all.addAll(saved.archived());
    return all.stream().filter(SegmentId::isArchived).toList();
  }

  private Stream<SegmentId> withOriginals() {
    return Stream.concat(
            positionSeries.view().segments().stream(), alertSeries.view().segments().stream())
        .flatMap(Segment::withOriginals);
  }

  /// Whether retention cannot keep to its limits until [#repack] has run.
  public boolean needsRepacking() throws IOException {
    Packing limits = packing;
    for (SegmentId segment : segments()) {
      if (limits != null
          && !segment.isHole()
          && (limits.isTooWide(segment, slots) || reads.isTooLongAPack(segment, limits))) {
        return true;
      }
    }
    return false;
  }

  /// Makes those packs of another replica's checkpoint whose parts are here, to save fetching them.
  public void mergeLike(Manifest manifest) throws IOException {
    if (!manifest.purged().equals(purged)) {
      return; // The parts here may hold what has been erased from those packs.
    }
    for (SegmentId segment : folder.missing(manifest)) {
      if (segment.isRepacked()) {
        reads.mergeIfHeld(segment);
      }
    }
  }

  /// Adds a log entry: its valid position rows and the alert groups that it raised. Every entry
  /// comes here, also an empty one, and stamps rise strictly. The arrays may be reused afterwards.
  public void append(long stamp, PositionBatch rows, byte[] groups, int groupsLength) {
    append(stamp, rows, groups, groupsLength, null);
  }

  /// What `replay` needs to know of an entry besides its rows. Release 0.2.0 cannot read it.
  ///
  /// @param version of the catalog by which the entry is judged
  /// @param editMillis the time of that version
  /// @param reclassified before its rows
  /// @param retired the [DeviceKey]s of the devices that it retires
  /// @param hindrances by operator, those that may have changed since the last entry that this
  ///   history was given. Null for an entry of release 0.3.0, whose rows are saved as that release
  ///   saved them
  public record Context(
      long version,
      long editMillis,
      List<Reclassification> reclassified,
      List<byte[]> retired,
      @Nullable Map<String, Hindrance> hindrances,
      Rules rules) {
    /// Under the current rules.
    public Context(
        long version,
        long editMillis,
        List<Reclassification> reclassified,
        List<byte[]> retired,
        Map<String, Hindrance> hindrances) {
      this(version, editMillis, reclassified, retired, hindrances, Rules.CURRENT);
    }

    /// Under the rules of release 0.3.0.
    public Context(
        long version, long editMillis, List<Reclassification> reclassified, List<byte[]> retired) {
      this(version, editMillis, reclassified, retired, null, Rules.V3);
    }

    public Context under(Rules other) {
      return new Context(version, editMillis, reclassified, retired, hindrances, other);
    }

    boolean hasEvents() {
      return !reclassified.isEmpty() || !retired.isEmpty();
    }
  }

  public void append(
      long stamp, PositionBatch rows, byte[] groups, int groupsLength, @Nullable Context context) {
    requireNew(stamp);
    boolean hasEvents = context != null && context.hasEvents();
    newestPositionStamp = rows.size() > 0 || hasEvents ? stamp : newestPositionStamp;
    newestAlertStamp = groupsLength > 0 ? stamp : newestAlertStamp;
    AlertHead alertHead = alertSeries.view().head();
    if (context != null && context.rules().has(Provision.ALERT_SEGMENTS_ARE_INDEXED)) {
      alertHead.setIndexed();
    }
    alertHead.append(stamp, groups, 0, groupsLength);
    long micros = clock.micros(stamp);
    if (context == null) {
      positionSeries
          .view()
          .head()
          .append(Arrival.of(micros), 0, rows, positionSeries.writesAtOnce());
    } else {
      appendWithEvents(Arrival.of(micros, context.editMillis(), context.rules()), rows, context);
    }
    lastStamp = stamp;
    if (groupsLength > 0) {
      signals.signal(Set.of());
    }
    alertSeries.cutIfFull(stamp);
    positionSeries
        .view()
        .head()
        .setMayBeLong(context != null && context.rules().has(Provision.ROUNDS_ARE_LONGER));
    positionSeries.cutIfFull(stamp);
  }

  private void appendWithEvents(long arrival, PositionBatch rows, Context context) {
    PositionHead head = positionSeries.view().head();
    long logged = Arrival.loggedMillis(arrival);
    var events = new PositionWriter(64);
    for (Reclassification event : context.reclassified()) {
      events.addReclassification(event, logged, context.version());
      if (events.size() >= PositionHead.BATCH_BYTES) {
        head.append(events);
        events.clear();
      }
    }
    head.append(events);
    if (context.hindrances() != null) {
      head.changeHindrances(context.hindrances());
    }
    head.append(arrival, context.version(), rows, positionSeries.writesAtOnce());
    events.clear();
    context.retired().forEach(key -> events.addRetirement(key, logged, context.version()));
    head.append(events);
  }

  /// Turns all that has been appended into segments, so that a checkpoint now is quick to load.
  public void cut() {
    positionSeries.cut(lastStamp);
    alertSeries.cut(lastStamp);
  }

  /// Lets go of the positions whose segments have been written, as the next entry would.
  public void releaseWritten() {
    positionSeries.recycleHeads();
  }

  /// How many positions are not in a segment yet.
  public long openPositions() {
    return positionSeries.view().head().rowCount();
  }

  /// Saves the rows that an entry imports as history, before [#append] of that entry. Those of
  /// other slots are left out. Returns how many it has saved.
  public int addImported(long stamp, long catalogVersion, byte[] rows) {
    requireNew(stamp);
    var imported = new PositionWriter(2 * rows.length);
    for (var row = PositionCursor.over(rows); row.next(); ) {
      if (slots().contains(row.slot())) {
        imported.addImported(row, clock.millis(stamp), catalogVersion);
        newestPositionStamp = stamp;
      }
    }
    positionSeries.view().head().append(imported);
    return imported.rows();
  }

  /// Adds an amendment that an entry made, before [#append] of that entry.
  public void amend(long stamp, Amendment amendment) {
    requireNew(stamp);
    newestAlertStamp = stamp;
    alerts.expectAmendment();
    alertSeries.view().head().amend(stamp, amendment);
  }

  /// Applies a logged retention, in place of [#append] of its entry.
  ///
  /// @return whether anything was cut or went. Only a checkpoint brings that to every disk.
  public boolean retain(long stamp, Retention retention) {
    requireNew(stamp);
    lastStamp = stamp;
    boolean changes = isChangedBy(retention);
    positionSeries.cutIfOlder(retention.cutBeforeStamp(), stamp);
    alertSeries.cutIfOlder(retention.cutBeforeStamp(), stamp);
    positionSeries.expire(retention.positionsThroughStamp(), _ -> null);
    if (alertSeries.view().segments().stream().map(Segment::id).anyMatch(retention::changes)) {
      alertsDroppedStamp = stamp;
      newestDroppedAlertStamp = newestAlertStamp;
    }
    alertSeries.expire(
        retention.alertsThroughStamp(), segment -> spools.restOf(segment, retention, stamp));
    return changes;
  }

  /// Whether [#retain] would cut, thin or drop anything.
  public boolean isChangedBy(Retention retention) {
    return positionSeries.hasHeadOlderThan(retention.cutBeforeStamp())
        || alertSeries.hasHeadOlderThan(retention.cutBeforeStamp())
        || segments().stream().anyMatch(retention::changes);
  }

  private void requireNew(long stamp) {
    if (stamp <= lastStamp) {
      throw new IllegalArgumentException(
          "Expected a stamp after " + lastStamp + ", found " + stamp);
    }
  }

  /// Gives up all slots but these, after a split. The segments so far still hold the others'
  /// history, which reads pass over.
  public void narrow(SlotRange remaining) {
    positionSeries.narrow(remaining, lastStamp);
    alertSeries.narrow(remaining, lastStamp);
    slots = remaining;
  }

  /// Fixes the history as of the last entry, and completes once all of that is synced to disk.
  public CompletableFuture<Manifest> checkpoint() {
    SlotRange held = slots;
    long stamp = lastStamp;
    long droppedStamp = alertsDroppedStamp;
    Purge.Progress progress = purged;
    return positionSeries
        .checkpoint(stamp)
        .thenCombine(
            alertSeries.checkpoint(stamp),
            (savedPositions, savedAlerts) ->
                new Manifest(
                    held,
                    stamp,
                    savedPositions,
                    savedAlerts,
                    droppedStamp,
                    progress,
                    folder.lengthsOf(savedPositions, savedAlerts)));
  }

  /// Deletes the files that only earlier checkpoints need. Call it once this one is durable.
  public void keepOnly(Manifest manifest) throws IOException {
    savedStamp = manifest.stamp();
    folder.deleteOutlived(manifest);
    saved = manifest;
  }

  /// Signalled for any operator, once an entry's alerts can be read.
  public AlertSignals signals() {
    return signals;
  }

  public SlotRange slots() {
    return slots;
  }

  /// The stamp of the last entry.
  public long lastStamp() {
    return lastStamp;
  }

  /// What the checkpoint on disk lists.
  public Manifest saved() {
    return saved;
  }

  /// That of the checkpoint on disk.
  public long savedStamp() {
    return saved.stamp();
  }

  /// No alert has been dropped by an entry after this stamp.
  public long alertsDroppedStamp() {
    return alertsDroppedStamp;
  }

  public SegmentFolder folder() {
    return folder;
  }

  public PositionArchive positions() {
    return positions;
  }

  public AlertLog alerts() {
    return alerts;
  }

  public ExpiringTimes expiring() {
    return new ExpiringTimes(positionSeries, alertSeries, alerts, reads);
  }

  public VisitLog visits() {
    return visits;
  }

  /// The segments of both kinds, each kind oldest first. The newest may not be on disk yet.
  public List<SegmentId> segments() {
    return Stream.concat(
            positionSeries.view().segments().stream(), alertSeries.view().segments().stream())
        .map(Segment::id)
        .toList();
  }

  /// The segments of a kind that hold nothing from after a stamp. One that was cut in a quiet time
  /// ends later than all that it holds.
  public List<SegmentId> segmentsThrough(SegmentId.Kind kind, long stamp) {
    List<SegmentId> all = segments();
    long newest = kind == SegmentId.Kind.POSITIONS ? newestPositionStamp : newestAlertStamp;
    return all.stream()
        .filter(each -> each.kind() == kind && Math.min(each.lastStamp(), newest) <= stamp)
        .toList();
  }

  /// The size of a segment's file, or 0 if it has none at the moment.
  public long sizeBytes(SegmentId segment) {
    return folder.sizeBytes(segment);
  }

  /// Checks every page of a segment, and notes it among the [#damaged] if one is wrong.
  public void scrub(SegmentId segment) throws IOException {
    try {
      verify(segment, Use.PASSING);
    } catch (DamagedSegmentException _) {
      // It has been noted.
    }
  }

  private void verify(SegmentId segment, Use use) throws IOException {
    try {
      if (positionSeries.isOnDisk(segment) || alertSeries.isOnDisk(segment)) {
        folder.verify(segment, use);
      }
    } catch (DamagedSegmentException e) {
      damaged.add(segment);
      throw e;
    }
  }

  /// Checks the segment with this file, which is about to be copied as it is. Returns where it is,
  /// unless the history has no such segment.
  ///
  /// @throws DamagedSegmentException if it is wrong, and then it is among the [#damaged]
  public Optional<Path> requireSound(String fileName) throws IOException {
    for (SegmentId segment : segments()) {
      if (!segment.isArchived() && segment.fileName().equals(fileName)) {
        verify(segment, Use.CACHED);
        return Optional.of(folder.file(segment));
      }
    }
    return Optional.empty();
  }

  /// As [#requireSound], for each segment that has lost its file.
  public void requireFiles() throws IOException {
    for (SegmentId segment : segments()) {
      if (sizeBytes(segment) == 0) {
        verify(segment, Use.CACHED);
      }
    }
  }

  /// As [SegmentFolder#chunk], but checks the whole file before its first bytes leave.
  public int chunk(String fileName, long offset, byte[] into) throws IOException {
    if (offset == 0) {
      var _ = requireSound(fileName);
    }
    return folder.chunk(fileName, offset, into);
  }

  /// The segments that a read or a scrub found damaged, and that still await [#repair].
  public Set<SegmentId> damaged() {
    if (!damaged.isEmpty()) {
      damaged.retainAll(withOriginals().collect(toSet()));
    }
    return Set.copyOf(damaged);
  }

  /// Replaces a segment's file with another replica's.
  public void repair(SegmentId segment, SegmentFolder.Source source) throws IOException {
    folder.fetch(segment, source);
    damaged.remove(segment);
  }
}
