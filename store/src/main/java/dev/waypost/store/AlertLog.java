package dev.waypost.store;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Reads a shard's alerts in log order, as the groups that were stored.
public final class AlertLog {
  /// A page ends at the first group that takes it past this size.
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /// It also ends after so many archived segments, so that a quiet operator's comes in time.
  static final int MOST_OBJECTS = 16;

  /// Or after so many of any kind, or after passing over so many groups.
  private static final int MOST_SEGMENTS = 256;

  private static final int MOST_PASSED = 200_000;

  /// @param groups for an [AlertCursor]
  /// @param next where to go on
  /// @param complete whether the page reaches the end of the log, or the stamp that was its bound
  /// @param expired whether retention has dropped alerts at the place asked for. The page is then
  ///   empty, and `next` is the oldest place that can be read.
  public record Page(
      byte[] groups, int alerts, AlertPlace next, boolean complete, boolean expired) {}

  /// What is known elsewhere of the alerts that retention has dropped.
  @FunctionalInterface
  public interface Dropped {
    /// A stamp after which none of this operator, or of any if null, has been.
    long newest(@Nullable String operator);
  }

  /// Makes a page of some kind of item from the groups.
  interface Gatherer {
    int count(AlertCursor group);

    /// How the items are counted.
    Holes holes();

    /// Takes the group's items from `from` up to but not including `to`, which is greater.
    void take(AlertCursor group, int from, int to);

    default AlertSieve sieve() {
      return AlertSieve.ALL;
    }

    boolean isFull();

    byte[] groups();
  }

  /// The segments that a reader cannot pass over, and the list that it reads in each.
  record Wanted(Predicate<SegmentId> segments, String list) {
    static Wanted visits(Selection period, String list) {
      return new Wanted(id -> id.mayOverlap(period), list);
    }

    static Wanted corrections(Selection period, String list) {
      return new Wanted(id -> !id.isArchived() || id.object().corrected().overlap(period), list);
    }

    static Wanted amendments(String list) {
      return new Wanted(id -> !id.isArchived() || id.object().amends(), list);
    }

    Wanted before(long stamp) {
      return among(id -> id.afterStamp() < stamp);
    }

    Wanted among(Predicate<SegmentId> some) {
      return new Wanted(segments.and(some), list);
    }

    private boolean rehearse(Pack.Part part) throws IOException {
      var _ = new AlertSegment(part.pages(), part.afterStamp()).list(list, null);
      return true;
    }
  }

  private static final class Alerts implements Gatherer {
    private final ByteWriter out = new ByteWriter();
    private final AlertTypes types;
    private final AlertSieve sieve;

    /// The alerts of the group that was last counted.
    private int count;

    Alerts(AlertTypes types, AlertSieve sieve) {
      this.types = types;
      this.sieve = sieve;
    }

    @Override
    public AlertSieve sieve() {
      return sieve;
    }

    @Override
    public int count(AlertCursor group) {
      AlertItems items = group.items();
      count = items.count();
      return types.equals(AlertTypes.ALL) || types.mayHaveAnyOf(items) ? count : 0;
    }

    @Override
    public Holes holes() {
      return Holes.ALERTS;
    }

    @Override
    public void take(AlertCursor group, int from, int to) {
      if (to - from == count) {
        out.raw(group.array(), group.offset(), group.length());
      } else {
        group.slice(from, to, out);
      }
    }

    @Override
    public boolean isFull() {
      return out.size() >= MAX_PAGE_BYTES;
    }

    @Override
    public byte[] groups() {
      return out.toByteArray();
    }
  }

  private final SegmentSeries<AlertHead> series;
  private final SegmentReads reads;
  private final LongSupplier lastStamp;
  private final LongSupplier newestDropped;
  private volatile Dropped dropped = _ -> Long.MAX_VALUE;
  private volatile Erased erased = Erased.NOTHING;
  private volatile boolean searched;
  private volatile boolean amended;
  private volatile StampClock clock = StampClock.PLAIN;

  /// `newestDropped` is a stamp after which no alert has been dropped.
  AlertLog(
      SegmentSeries<AlertHead> series,
      SegmentReads reads,
      LongSupplier lastStamp,
      LongSupplier newestDropped) {
    this.newestDropped = newestDropped;
    this.series = series;
    this.reads = reads;
    this.lastStamp = lastStamp;
  }

  public void setDropped(Dropped dropped) {
    this.dropped = dropped;
  }

  void setClock(StampClock clock) {
    this.clock = clock;
  }

  public StampClock clock() {
    return clock;
  }

  void setErased(Erased erased) {
    this.erased = erased;
  }

  /// Up to `limit` alerts of an operator, or of all if null, whose devices are among `slots`, from
  /// a place up to and including the entry at `throughStamp`.
  public Page read(
      @Nullable String operator, SlotRange slots, AlertPlace from, long throughStamp, int limit)
      throws IOException {
    return read(operator, AlertTypes.ALL, AlertSieve.ALL, slots, from, throughStamp, limit);
  }

  /// The same, without the groups that plainly have none of some types, or that a sieve stops.
  public Page read(
      @Nullable String operator,
      AlertTypes types,
      AlertSieve sieve,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      int limit)
      throws IOException {
    return read(
        operator, AlertKeys.of(types), slots, from, throughStamp, limit, new Alerts(types, sieve));
  }

  /// The same for any kind of item.
  ///
  /// @param notices if only some notices are wanted, their [AlertKeys]
  Page read(
      @Nullable String operator,
      int @Nullable [] notices,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      int limit,
      Gatherer items)
      throws IOException {
    long through = Math.min(throughStamp, lastStamp.getAsLong());
    SegmentSeries.View<AlertHead> view = series.view();
    AlertPlace oldest = oldest(view, operator);
    if (from.isBefore(oldest)
        && !from.equals(AlertPlace.START)
        && from.stamp() <= Math.min(newestDropped.getAsLong(), dropped.newest(operator))) {
      return new Page(new byte[0], 0, oldest, false, true);
    }
    AlertPlace start = from.isBefore(oldest) ? oldest : from;
    List<Segment<AlertHead>> ahead = segmentsFrom(view, start.stamp());
    List<SegmentId> holes = ahead.stream().map(Segment::id).takeWhile(SegmentId::isHole).toList();
    if (!holes.isEmpty()) {
      AlertPlace beyond = AlertPlace.after(holes.getLast().lastStamp());
      return new Page(new byte[0], 0, beyond, false, !from.equals(AlertPlace.START));
    }
    long reach =
        ahead.stream()
            .map(Segment::id)
            .filter(SegmentId::isHole)
            .mapToLong(SegmentId::afterStamp)
            .reduce(Math.min(through, reachOf(view, start.stamp())), Math::min);
    var scan = new Scan(slots, start, reach, limit, items);
    forEachPart(
        view,
        start.stamp(),
        new Wanted(
            id -> id.afterStamp() < reach, operator == null ? AlertRecords.SAMPLE : operator),
        records -> {
          IntList listed = notices == null ? null : records.notices(operator, notices);
          if (listed != null) {
            return records.forEach(listed, start, scan);
          }
          return operator == null
              ? records.forEach(start, scan)
              : records.forEachOf(operator, start, scan);
        });
    AlertPlace end = AlertPlace.after(reach);
    AlertPlace next = scan.full || end.isBefore(start) ? scan.next : end;
    return new Page(items.groups(), scan.alerts, next, !scan.full && reach == through, false);
  }

  /// Where a page of visits must end, if it comes to many objects of its period before any file.
  long reachOfVisits(Selection period, long fromStamp) {
    return segmentsFrom(series.view(), fromStamp).stream()
        .map(Segment::id)
        .takeWhile(SegmentId::isArchived)
        .filter(id -> id.mayOverlap(period))
        .skip(MOST_OBJECTS - 1)
        .mapToLong(SegmentId::lastStamp)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  List<Hours> timesOfObjects(long fromStamp, long throughStamp) {
    return segmentsFrom(series.view(), fromStamp).stream()
        .map(Segment::id)
        .filter(id -> id.isArchived() && id.afterStamp() < throughStamp)
        .map(id -> id.object().times())
        .distinct()
        .toList();
  }

  /// The last stamp that a page from this one may come to.
  private static long reachOf(SegmentSeries.View<AlertHead> view, long fromStamp) {
    int objects = 0;
    int segments = 0;
    for (Segment<AlertHead> segment : segmentsFrom(view, fromStamp)) {
      if ((segment.id().isArchived() && ++objects == MOST_OBJECTS) || ++segments == MOST_SEGMENTS) {
        return segment.id().lastStamp();
      }
    }
    return Long.MAX_VALUE;
  }

  private static List<Segment<AlertHead>> segmentsFrom(
      SegmentSeries.View<AlertHead> view, long stamp) {
    int first = view.segments().size();
    while (first > 0 && view.segments().get(first - 1).id().lastStamp() >= stamp) {
      first--;
    }
    return view.segments().subList(first, view.segments().size());
  }

  /// The oldest place from which none of this operator's alerts, or nobody's if null, are missing.
  public AlertPlace oldest(@Nullable String operator) {
    return oldest(series.view(), operator);
  }

  /// Every alert of an operator after this stamp is kept, and no restore has left a hole after it.
  public long wholeAfterStamp(String operator) {
    return Math.max(oldest(series.view(), operator).stamp() - 1, lastLostStamp());
  }

  /// Where the last hole ends, or else before all stamps.
  long lastLostStamp() {
    return series.view().segments().stream()
        .map(Segment::id)
        .filter(SegmentId::isHole)
        .mapToLong(SegmentId::lastStamp)
        .reduce(-1, Math::max);
  }

  /// The operators with alerts after a stamp, unless that stamp is 0 or too long ago to tell
  /// quickly.
  public Optional<Set<String>> alertedAfter(long stamp) {
    SegmentSeries.View<AlertHead> view = series.view();
    return stamp == 0 || stamp < view.headAfterStamp()
        ? Optional.empty()
        : Optional.of(view.head().records().alertedAfter(stamp));
  }

  /// Whether anyone may have had any, as far as [#alertedAfter] would tell.
  public Optional<Boolean> hasAlertsAfter(long stamp) {
    SegmentSeries.View<AlertHead> view = series.view();
    return stamp == 0 || stamp < view.headAfterStamp()
        ? Optional.empty()
        : Optional.of(view.head().lastStamp() > stamp);
  }

  /// As [#alertedAfter], but it reads up to a page of segments before it gives up.
  public Optional<Set<String>> readAlertedAfter(long stamp) throws IOException {
    Optional<Set<String>> known = alertedAfter(stamp);
    if (known.isPresent() || stamp == 0) {
      return known;
    }
    AlertPlace from = AlertPlace.after(stamp);
    Page page = read(null, SlotRange.ALL, from, Long.MAX_VALUE, Integer.MAX_VALUE);
    if (!page.complete() || from.isBefore(oldest(null))) {
      return Optional.empty();
    }
    Set<String> operators = new HashSet<>();
    for (AlertCursor group = AlertCursor.over(page.groups()); group.next(); ) {
      operators.add(group.operator());
    }
    return Optional.of(operators);
  }

  /// For each operator, the bytes of alerts that are kept past their retention for its sinks. Of a
  /// file from before a split, only this half's share counts.
  public Map<String, Long> spooledBytes() throws IOException {
    Map<String, Long> bytes = new HashMap<>();
    for (Segment<AlertHead> segment : series.view().segments()) {
      for (String operator : segment.id().spooled()) {
        forEachPart(
            segment,
            0,
            records -> {
              long weight = records.weight(operator) * series.slots().size();
              bytes.merge(operator, Math.ceilDiv(weight, segment.id().slots().size()), Long::sum);
              return true;
            });
      }
    }
    return bytes;
  }

  /// Says that an amendment is about to be added.
  void expectAmendment() {
    amended = true;
  }

  /// False if there is none, as in every log that was begun after release 0.3.0. Only the first
  /// call reads the segments.
  boolean mayHoldAmendments() throws IOException {
    if (!searched) {
      forEachPart(
          0,
          Wanted.amendments(AlertRecords.SAMPLE),
          records -> {
            if (!records.amendedOperators().isEmpty()) {
              amended = true;
            }
            return !amended;
          });
      searched = true;
    }
    return amended;
  }

  /// The amendments that a retention would drop.
  List<Amendment> amendmentsDroppedBy(Retention retention) throws IOException {
    List<Amendment> amendments = new ArrayList<>();
    for (Segment<AlertHead> segment : series.view().segments()) {
      if (retention.changes(segment.id())) {
        List<String> staying = retention.awaiting(segment.id());
        var _ =
            readExpiring(
                segment,
                records -> {
                  for (String operator : records.amendedOperators()) {
                    if (!staying.contains(operator)) {
                      records.forEach(
                          records.list(AlertRecords.amendmentsOf(operator), null),
                          AlertPlace.START,
                          record ->
                              amendments.add(Amendment.readFrom(new ByteReader(record.bytes()))));
                    }
                  }
                  return true;
                });
      }
    }
    return amendments;
  }

  /// For each operator that a retention would take alerts from, the stamp of the newest of them. A
  /// damaged object counts for [ExpiringTimes#EVERY_OPERATOR].
  public Map<String, Long> newestDroppedBy(Retention retention) throws IOException {
    Map<String, Long> newest = new HashMap<>();
    for (Segment<AlertHead> segment : series.view().segments().reversed()) {
      if (retention.changes(segment.id())) {
        Set<String> settled = new HashSet<>(newest.keySet());
        settled.addAll(retention.awaiting(segment.id()));
        boolean isRead =
            readExpiring(
                segment,
                records -> {
                  for (String operator : records.alertedOperators()) {
                    if (!settled.contains(operator)) {
                      newest.put(operator, newestOf(operator, records));
                    }
                  }
                  return true;
                });
        if (!isRead) {
          newest.putIfAbsent(ExpiringTimes.EVERY_OPERATOR, segment.id().lastStamp());
        }
      }
    }
    return newest;
  }

  /// The stamp of the newest alert that a retention would take from readers of all operators, or 0.
  /// They cannot read spools.
  public long newestDroppedOrSpooledBy(Retention retention) throws IOException {
    long[] newest = {0};
    for (Segment<AlertHead> segment : series.view().segments().reversed()) {
      if (newest[0] == 0 && retention.changes(segment.id()) && segment.id().keeps(null)) {
        var _ =
            readExpiring(
                segment,
                records -> {
                  for (String operator : records.alertedOperators()) {
                    newest[0] = Math.max(newest[0], newestOf(operator, records));
                  }
                  return true;
                });
      }
    }
    return newest[0];
  }

  private static long newestOf(String operator, AlertRecords records) throws IOException {
    return records.record(records.list(operator, null).getLast()).stamp();
  }

  /// Returns false for a damaged object. No replica can repair it, so it expires unread.
  private boolean readExpiring(
      Segment<AlertHead> segment, SegmentReads.Visitor<AlertRecords> reader) throws IOException {
    try {
      forEachPart(segment, 0, reader);
      return true;
    } catch (DamagedSegmentException e) {
      if (!segment.id().isArchived()) {
        throw e;
      }
      return false;
    }
  }

  /// What [#oldest] would be after a retention.
  public AlertPlace oldestAfter(Retention retention, String operator) {
    SegmentSeries.View<AlertHead> view = series.view();
    return view.segments().stream()
        .map(Segment::id)
        .filter(id -> id.keeps(operator))
        .filter(id -> !retention.changes(id) || retention.awaiting(id).contains(operator))
        .findFirst()
        .map(id -> AlertPlace.after(id.afterStamp()))
        .orElse(AlertPlace.after(view.headAfterStamp()));
  }

  /// Gives `reading` each segment, and then the head, that may hold this stamp or later ones, for
  /// as long as it returns true.
  void forEachPart(long fromStamp, SegmentReads.Visitor<AlertRecords> reading) throws IOException {
    forEachPart(fromStamp, new Wanted(_ -> true, AlertRecords.SAMPLE), reading);
  }

  void forEachPart(long fromStamp, Wanted wanted, SegmentReads.Visitor<AlertRecords> reading)
      throws IOException {
    forEachPart(series.view(), fromStamp, wanted, reading);
  }

  private void forEachPart(
      SegmentSeries.View<AlertHead> view,
      long fromStamp,
      Wanted wanted,
      SegmentReads.Visitor<AlertRecords> reading)
      throws IOException {
    List<Segment<AlertHead>> segments = segmentsFrom(view, fromStamp);
    if (segments.isEmpty()
        || new SegmentReadAhead(reads.folder(), wanted::rehearse)
            .forEach(
                segments.stream().filter(each -> wanted.segments.test(each.id())).toList(),
                segment -> forEachPart(segment, fromStamp, reading))) {
      reading.visit(unerased(view.head().records()));
    }
  }

  /// Gives `reading` the head, and then each segment that is on disk from the newest back, for as
  /// long as it returns true. The parts of a pack come oldest first.
  void forEachPartBackwards(SegmentReads.Visitor<AlertRecords> reading) throws IOException {
    SegmentSeries.View<AlertHead> view = series.view();
    if (view.head().isEmpty() || reading.visit(unerased(view.head().records()))) {
      for (Segment<AlertHead> segment : view.segments().reversed()) {
        if (segment.id().isArchived() || !forEachPart(segment, 0, reading)) {
          return;
        }
      }
    }
  }

  SegmentSeries.View<AlertHead> view() {
    return series.view();
  }

  Erased erased() {
    return erased;
  }

  private AlertRecords unerased(AlertRecords records) {
    return UnerasedRecords.of(records, erased);
  }

  boolean forEachPart(
      Segment<AlertHead> segment, long fromStamp, SegmentReads.Visitor<AlertRecords> reading)
      throws IOException {
    return reads.forEach(
        segment,
        head -> reading.visit(unerased(head.records())),
        part ->
            part.lastStamp() < fromStamp
                || reading.visit(unerased(new AlertSegment(part.pages(), part.afterStamp()))));
  }

  private static AlertPlace oldest(SegmentSeries.View<AlertHead> view, @Nullable String operator) {
    for (Segment<AlertHead> segment : view.segments()) {
      if (segment.id().keeps(operator)) {
        return AlertPlace.after(segment.id().afterStamp());
      }
    }
    return AlertPlace.after(view.headAfterStamp());
  }

  private static final class Scan implements AlertRecords.Visitor {
    private final SlotRange slots;
    private final AlertPlace from;
    private final long throughStamp;
    private final int limit;
    private final AlertCursor group = new AlertCursor();
    private final Gatherer items;
    private int alerts;
    private int seen;
    private AlertPlace next;
    private boolean full;

    Scan(SlotRange slots, AlertPlace from, long throughStamp, int limit, Gatherer items) {
      this.items = items;
      this.slots = slots;
      this.from = from;
      this.throughStamp = throughStamp;
      this.limit = limit;
      next = from;
    }

    @Override
    public boolean visit(AlertRecords.Stored record) {
      if (record.stamp() > throughStamp) {
        return false;
      }
      if (++seen - alerts > MOST_PASSED && record.group() > 0) {
        full = true;
        next = new AlertPlace(record.stamp(), record.group(), 0);
        return false;
      }
      if (record.group() == 0
          || !group.wrap(record.bytes(), 0, record.bytes().length).next()
          || !slots.contains(group.slot())) {
        return true;
      }
      int count = items.count(group);
      int skip =
          record.stamp() == from.stamp() && record.group() == from.group()
              ? Math.min(items.holes().itemsBefore(record, from.alert()), count)
              : 0;
      int take = items.isFull() ? 0 : Math.min(count - skip, limit - alerts);
      if (take > 0 && items.sieve().keeps(record.stamp(), group)) {
        items.take(group, skip, skip + take);
      }
      alerts += take;
      full = skip + take < count;
      if (full) {
        next =
            new AlertPlace(
                record.stamp(), record.group(), items.holes().placeOf(record, skip + take));
      }
      return !full;
    }
  }
}
