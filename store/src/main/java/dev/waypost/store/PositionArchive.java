package dev.waypost.store;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Reads saved positions. They come segment by segment, and within one device by device, so each
/// device's are in arrival order. Every row has its `received_at`.
public final class PositionArchive {
  /// A page ends after looking at this many rows, so that a narrow query also answers promptly.
  private static final int MAX_ROWS_SCANNED = 4_000_000;

  /// For the same reason, it ends at the first archived segment that it comes to after this long.
  private static final Duration ARCHIVE_PATIENCE = Duration.ofSeconds(2);

  /// Where a read goes on: in the segment that starts after a stamp, at an operator and rank, past
  /// some rows. It stays valid when the head is cut and when the shard splits.
  ///
  /// @param last whether the read ends with that segment, because it found it still growing. The
  ///   devices that it has passed may have gained rows there, so later ones would leave a hole.
  public record Place(long afterStamp, String operator, long rank, int rows, boolean last) {
    public static final Place START = new Place(0, "", 0, 0, false);
  }

  /// @param rows for a [PositionCursor]
  /// @param next null once there are no more
  public record Page(byte[] rows, int count, @Nullable Place next) {}

  private final SegmentSeries<PositionHead> series;
  private final SegmentReads reads;
  private volatile Erased erased = Erased.NOTHING;
  private volatile StampClock clock = StampClock.PLAIN;

  PositionArchive(SegmentSeries<PositionHead> series, SegmentReads reads) {
    this.series = series;
    this.reads = reads;
  }

  Erased erased() {
    return erased;
  }

  StampClock clock() {
    return clock;
  }

  void setClock(StampClock clock) {
    this.clock = clock;
  }

  void setErased(Erased erased) {
    this.erased = erased;
  }

  /// Up to `limit` of the positions that the selection picks among `slots`. A position with no time
  /// counts as taken when it was received. The selection's zone plays no part. A read with events
  /// tells what the engine saw, and so leaves out imported rows.
  public Page read(Selection selection, SlotRange slots, Place from, int limit) throws IOException {
    return read(selection, slots, from, 0, limit, !selection.events(), ARCHIVE_PATIENCE);
  }

  /// The first page, passing over imported rows and the segments that end before a stamp.
  public Page readSince(Selection selection, long stamp, int limit) throws IOException {
    return read(selection, SlotRange.ALL, Place.START, stamp, limit, false, null);
  }

  private Page read(
      Selection selection,
      SlotRange slots,
      Place from,
      long sinceStamp,
      int limit,
      boolean imported,
      @Nullable Duration patience)
      throws IOException {
    var found = new PositionWriter();
    int[] scanned = {0};
    Predicate<PositionCursor> taker =
        row -> {
          if (found.rows() == limit || scanned[0]++ == MAX_ROWS_SCANNED) {
            return false;
          }
          long time = takenAtMillis(row);
          if (selection.overlaps(time, time)
              && (imported || !row.isImported())
              && (selection.events() || row.event() == ClusterEvent.NONE)) {
            found.add(row);
          }
          return true;
        };
    Place next = scan(new Scan(selection, slots, from, taker), sinceStamp, selection, patience);
    return new Page(found.toByteArray(), found.rows(), next);
  }

  /// Gives a device's rows and events in arrival order, for as long as `taker` takes them, and
  /// returns whether it took all. It passes over imported rows, and the segments that end before a
  /// stamp.
  public boolean forEachSince(
      String operator, String device, long stamp, Predicate<PositionCursor> taker)
      throws IOException {
    return forEachSavedSince(operator, device, stamp, row -> row.isImported() || taker.test(row));
  }

  /// The same for every device, one after another.
  public void forEachLiveSince(long stamp, Predicate<PositionCursor> taker) throws IOException {
    Selection all = Selection.of(Selection.ALL_OPERATORS);
    Predicate<PositionCursor> live = row -> row.isImported() || taker.test(row);
    var _ = scan(new Scan(all, SlotRange.ALL, Place.START, live), stamp, all, null);
  }

  /// As [#forEachSince], with the imported rows.
  public boolean forEachSavedSince(
      String operator, String device, long stamp, Predicate<PositionCursor> taker)
      throws IOException {
    Selection track = Selection.of(operator).withDevice(device);
    return scan(new Scan(track, SlotRange.ALL, Place.START, taker), stamp, track, null) == null;
  }

  /// Gives a device's rows in every segment that may have any of a period, hidden ones too. It
  /// passes over objects that are damaged or missing.
  void forEachThoughErased(Selection period, Consumer<PositionCursor> action) throws IOException {
    var all = new PositionArchive(series, reads);
    Predicate<PositionCursor> taker =
        row -> {
          action.accept(row);
          return true;
        };
    var scan = all.new Scan(period, SlotRange.ALL, Place.START, taker);
    scan.passesOverLostObjects = true;
    var _ = scan(scan, 0, period, null);
  }

  /// Every position after this stamp is on this replica's disk.
  public long archivedThroughStamp() {
    return series.view().segments().stream()
        .map(Segment::id)
        .filter(SegmentId::isArchived)
        .mapToLong(SegmentId::lastStamp)
        .reduce(0, Math::max);
  }

  long headAfterStamp() {
    return series.view().headAfterStamp();
  }

  /// Chooses a visitor for the part of a segment that lies between two stamps.
  interface PartVisitors {
    CodedTrack.Visitor of(long afterStamp, long lastStamp);
  }

  /// Visits an operator's tracks in the first segment that ends after a stamp, and returns its last
  /// stamp, or `Long.MAX_VALUE` for the head.
  long readSegment(long afterStamp, String operator, SlotRange slots, PartVisitors visitors)
      throws IOException {
    try (var _ = series.lease()) {
      return readLeased(afterStamp, operator, slots, visitors);
    }
  }

  private long readLeased(long afterStamp, String operator, SlotRange slots, PartVisitors visitors)
      throws IOException {
    SegmentSeries.View<PositionHead> view = series.view();
    long from = CodedTrack.firstRankOf(slots.from());
    long to = CodedTrack.firstRankOf(slots.to());
    for (Segment<PositionHead> segment : view.segments()) {
      if (segment.id().lastStamp() > afterStamp) {
        reads.forEach(
            segment,
            head ->
                head.forEach(
                    operator,
                    from,
                    to,
                    visitors.of(segment.id().afterStamp(), segment.id().lastStamp())),
            part ->
                part.lastStamp() <= afterStamp
                    || PositionSegment.forEach(
                        part.pages(),
                        operator,
                        from,
                        to,
                        visitors.of(part.afterStamp(), part.lastStamp())));
        return segment.id().lastStamp();
      }
    }
    view.head().forEach(operator, from, to, visitors.of(view.headAfterStamp(), Long.MAX_VALUE));
    return Long.MAX_VALUE;
  }

  int segmentsAfter(long stamp) {
    return (int)
        series.view().segments().stream().filter(each -> each.id().lastStamp() > stamp).count();
  }

  /// Every position after this stamp is kept, and no restore has left a hole after it.
  public long oldestStamp() {
    SegmentSeries.View<PositionHead> view = series.view();
    long first =
        view.segments().isEmpty()
            ? view.headAfterStamp()
            : view.segments().getFirst().id().afterStamp();
    return reads.current().get().stream()
        .filter(SegmentId::isHole)
        .mapToLong(SegmentId::lastStamp)
        .reduce(first, Math::max);
  }

  /// Whether no whole segment lies before a stamp.
  public boolean isInOldestSegment(long stamp) {
    List<Segment<PositionHead>> segments = series.view().segments();
    return segments.isEmpty() || stamp <= segments.getFirst().id().lastStamp();
  }

  /// Returns where it stopped, or null at the end.
  private @Nullable Place scan(
      Scan scan, long sinceStamp, Selection period, @Nullable Duration patience)
      throws IOException {
    try (var _ = series.lease()) {
      return scanLeased(scan, sinceStamp, period, patience);
    }
  }

  private @Nullable Place scanLeased(
      Scan scan, long sinceStamp, Selection period, @Nullable Duration patience)
      throws IOException {
    SegmentSeries.View<PositionHead> view = series.view();
    Place from = scan.from;
    long firstStamp = Math.max(sinceStamp, from.afterStamp() + 1);
    List<Segment<PositionHead>> segments =
        view.segments().stream()
            .filter(each -> each.id().lastStamp() >= firstStamp && each.id().mayOverlap(period))
            .toList();
    long startNanos = System.nanoTime();
    SegmentReads.Visitor<Segment<PositionHead>> reader =
        segment -> {
          SegmentId id = segment.id();
          if (patience != null
              && id.isArchived()
              && !segment.equals(segments.getFirst())
              && System.nanoTime() - startNanos > patience.toNanos()
              && scan.stopBefore(id)) {
            return false;
          }
          try {
            return reads.forEach(
                segment,
                head -> !scan.enter(id.afterStamp(), id.lastStamp()) || scan.head(head),
                part ->
                    part.lastStamp() < sinceStamp
                        || !scan.enter(part.afterStamp(), part.lastStamp())
                        || scan.file(part.pages()));
          } catch (DamagedSegmentException e) {
            if (id.isArchived() && scan.passesOverLostObjects) {
              return true;
            }
            throw e;
          }
        };
    if (!new SegmentReadAhead(
            reads.folder(), part -> part.lastStamp() < firstStamp || rehearse(period, part))
        .forEach(segments, reader)) {
      return scan.place(from.last());
    }
    return scan.enter(view.headAfterStamp(), Long.MAX_VALUE) && !scan.head(view.head())
        ? scan.place(true)
        : null;
  }

  /// Reads the block with the device's track, or else the directory.
  private static boolean rehearse(Selection selection, Pack.Part part) throws IOException {
    if (selection.device() == null) {
      return SegmentDirectory.find(part.pages(), selection.operator()) != null;
    }
    byte[] key = DeviceKey.of(selection.operator(), selection.device());
    return PositionSegment.forDevice(part.pages(), key, _ -> true);
  }

  static long takenAtMillis(PositionCursor row) {
    return row.timeMillis() == Position.ABSENT ? row.receivedAtMillis() : row.timeMillis();
  }

  private final class Scan {
    private final Selection selection;

    private final SlotRange slots;
    private final Place from;
    private final Predicate<PositionCursor> taker;
    private final PositionWriter decoded = new PositionWriter();
    private long afterStamp;
    private long lastStamp;
    private final TrackCodec codec = new TrackCodec(0);
    private String operator = "";
    private byte @Nullable [] key;
    private long rank;
    private long endRank;
    private int rowsAtRank;
    private boolean passesOverLostObjects;

    Scan(Selection selection, SlotRange slots, Place from, Predicate<PositionCursor> taker) {
      this.selection = selection;
      this.from = from;
      this.taker = taker;
      this.slots = slots;
    }

    /// Moves on to the segment that starts there, and says whether any of it is still to be read.
    boolean enter(long segmentAfterStamp, long segmentLastStamp) {
      afterStamp = segmentAfterStamp;
      lastStamp = segmentLastStamp;
      codec.moveTo(afterStamp);
      return from.last() ? afterStamp == from.afterStamp() : afterStamp >= from.afterStamp();
    }

    /// Has its place be the start of a segment, and says whether that is still to be read.
    boolean stopBefore(SegmentId segment) {
      operator = "";
      rank = 0;
      rowsAtRank = 0;
      return enter(segment.afterStamp(), segment.lastStamp());
    }

    boolean head(PositionHead head) throws IOException {
      for (String name : wantsAll() ? head.operators() : List.of(selection.operator())) {
        if (enter(name)
            && !(key == null
                ? head.forEach(name, rank, endRank, this::visit)
                : head.forDevice(key, this::visit))) {
          return false;
        }
      }
      return true;
    }

    boolean file(PageReader file) throws IOException {
      for (String name :
          wantsAll() ? SegmentDirectory.readAll(file).keySet() : List.of(selection.operator())) {
        if (enter(name)
            && !(key == null
                ? PositionSegment.forEach(file, name, rank, endRank, this::visit)
                : PositionSegment.forDevice(file, key, this::visit))) {
          return false;
        }
      }
      return true;
    }

    private boolean wantsAll() {
      return selection.operator().equals(Selection.ALL_OPERATORS);
    }

    /// Moves on to an operator within the segment, and says whether any of it is still to be read.
    private boolean enter(String name) {
      operator = name;
      key = selection.device() == null ? null : DeviceKey.of(name, selection.device());
      rank =
          Math.max(
              CodedTrack.firstRankOf(slots.from()), key == null ? 0 : CodedTrack.rankOf(key, 0));
      endRank =
          Math.min(
              CodedTrack.firstRankOf(slots.to()),
              key == null ? CodedTrack.RANKS : CodedTrack.rankOf(key, 0) + 1);
      rank = isAtFrom() ? Math.max(rank, from.rank()) : rank;
      rowsAtRank = 0;
      return rank < endRank
          && (afterStamp > from.afterStamp() || name.compareTo(from.operator()) >= 0);
    }

    private boolean isAtFrom() {
      return afterStamp == from.afterStamp() && operator.equals(from.operator());
    }

    private boolean visit(CodedTrack track) {
      if (track.rank() != rank) {
        rank = track.rank();
        rowsAtRank = 0;
      }
      int readBefore = isAtFrom() && rank == from.rank() ? from.rows() : 0;
      decoded.clear();
      List<Erased.Logged> erasures = erased.of(track.key(), 0);
      return codec.decode(track, decoded, () -> takeDecoded(readBefore, erasures));
    }

    private boolean takeDecoded(int readBefore, List<Erased.Logged> erasures) {
      for (PositionCursor row = decoded.cursor(); row.next(); rowsAtRank++) {
        if (rowsAtRank >= readBefore
            && Erased.covering(erasures, row, lastStamp) == null
            && !taker.test(row)) {
          return false;
        }
      }
      decoded.clear();
      return true;
    }

    Place place(boolean last) {
      return new Place(afterStamp, operator, rank, rowsAtRank, last);
    }
  }
}
