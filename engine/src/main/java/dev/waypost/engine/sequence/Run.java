package dev.waypost.engine.sequence;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.ByteReader;
import dev.waypost.model.Halves;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Positions of one device in which the counter and the clock rise together. It is known by its two
/// ends and by how it came. One position is a run too.
public final class Run {
  /// For the ends of a run none of whose positions has a time to go by.
  public static final long NO_TIME = Long.MIN_VALUE;

  /// See [#outline].
  public static final int OUTLINE_BITS = 10;

  /// For a place that is not known.
  public static final long NOWHERE = Halves.pair(Integer.MIN_VALUE, -1);

  // Flags as they are saved. Rules before version 7 set only the first.
  private static final int HAS_ROWS = 1;
  private static final int HAS_GAPS = 2;
  private static final int CONTRADICTS = 4;

  /// The sender's, or [dev.waypost.model.Position#ABSENT], which matches any.
  public long epoch = ABSENT;

  public long firstSeq;
  public long lastSeq;

  // The first and the last position with a time to go by. An unusable one has none.
  public long fromSeq;
  public long toSeq;
  public long fromMillis = NO_TIME;
  public long toMillis = NO_TIME;
  public long fromPlace = NOWHERE;
  public long toPlace = NOWHERE;

  public int size = 1;

  /// The time stands in for the `seq`.
  public boolean byTime;

  /// Its positions are dated by their arrival.
  public boolean timeless;

  /// Positions that never came may belong inside it.
  public boolean loose;

  /// It began at [#firstSeq] or at any higher number.
  public boolean rough;

  /// Each of its positions may be a copy of one that came before.
  public boolean seen;

  /// A look-up has found that a saved position contradicts one of its own.
  public boolean contradicts;

  /// A look-up has found that the track of its times is no longer kept.
  public boolean untracked;

  /// When the last of its positions came that others may belong before, though no gap shows there.
  public long hiddenGapAt = Limits.LONG_AGO;

  /// Each has been reported as late, in case it proves to be.
  public boolean reported;

  /// How many it had when a look-up last found no copy among them.
  public int lookedUp;

  /// The place of the position that a search found to be just before its first.
  public long follows = NOWHERE;

  /// See [Pace].
  public long pace;

  // When its earliest and its latest position came, by its operator's clock.
  public long firstArrivedAt;
  public long arrivedAt;

  // The same by the wall clock, or 0 if it has no fix.
  public long firstDatedMillis;
  public long datedMillis;

  // The least and the greatest of its positions' numbers in the order of arrival.
  public long firstTurn;
  public long lastTurn;

  /// Its positions, until they have been judged.
  public @Nullable Backlog rows;

  /// The wait for whatever is missing before it, while it is held.
  public Gap gap = Gap.UNOPENED;

  /// The wait for whatever is missing inside it, if it is held and was made of several.
  public @Nullable Gap within;

  /// The highest `floor` that it has brought.
  public long floor = ABSENT;

  /// Once it is judged: the serial of the [Outage] before it, or 0.
  public int outage;

  /// Once it is judged: our epoch for its first position.
  public long judgedEpoch;

  /// For whoever is comparing runs just now. It is no part of the state.
  public int number;

  /// The run of one position, without its row.
  public static Run of(Fix fix, boolean usable) {
    Run run = new Run();
    run.epoch = fix.epoch;
    run.firstSeq = fix.seq;
    run.lastSeq = fix.seq;
    run.fromSeq = fix.seq;
    run.toSeq = fix.seq;
    run.byTime = fix.byTime;
    run.timeless = !fix.ownTime;
    run.firstArrivedAt = fix.arrivedAt;
    run.arrivedAt = fix.arrivedAt;
    run.datedMillis = run.timeless ? fix.timeMillis : usable ? fix.wallMillis : 0;
    run.firstDatedMillis = run.datedMillis;
    if (fix.ownTime && (usable || fix.byTime)) {
      run.fromMillis = fix.timeMillis;
      run.toMillis = fix.timeMillis;
    }
    if (usable) {
      run.fromPlace = Halves.pair(fix.latE7, fix.lonE7);
      run.toPlace = run.fromPlace;
    }
    return run;
  }

  /// Gives the run of one position its row. The run keeps the sender's epoch for it.
  public void keep(Fix fix, Spill spill) {
    fix.epoch = 0;
    rows = new Backlog();
    rows.add(fix, firstTurn, spill);
  }

  /// A copy without its rows.
  public Run ends() {
    Backlog own = rows;
    rows = null;
    StateWriter out = new StateWriter();
    writeTo(out);
    rows = own;
    return readFrom(StateReader.of(out.bytes.toByteArray()));
  }

  /// Copies of its rows, in sequence.
  public List<Fix> fixes() {
    List<Fix> fixes = new ArrayList<>();
    requireNonNull(rows).copy(Spill.HEAP).release(() -> false, fixes::add, Spill.HEAP);
    return fixes;
  }

  public boolean mayHideGap() {
    return hiddenGapAt != Limits.LONG_AGO;
  }

  public boolean isTimed() {
    return fromMillis != NO_TIME;
  }

  /// The times of its ends, which are those of their arrival if it has no other. None if it is
  /// blind.
  public LongStream times() {
    if (isTimed()) {
      return LongStream.of(fromMillis, toMillis);
    }
    return timeless ? LongStream.of(firstDatedMillis, datedMillis) : LongStream.empty();
  }

  public void forgetTimes() {
    fromMillis = NO_TIME;
    toMillis = NO_TIME;
    fromPlace = NOWHERE;
    toPlace = NOWHERE;
    pace = Pace.UNKNOWN;
  }

  /// Whether it shows nothing but that some numbers were used.
  public boolean isBlind() {
    return !isTimed() && !timeless;
  }

  /// Whether it is one position, but for any with no fix. Its time may then be wild.
  public boolean isLone() {
    return size == 1 || (isTimed() && fromSeq == toSeq && firstSeq < lastSeq);
  }

  /// How long after another's last position its first came. The operator's clock runs unevenly
  /// while we lag, so it does not measure those that have no other time.
  public long cameAfterMillis(Run other) {
    return (timeless && other.timeless)
        ? firstDatedMillis - other.datedMillis
        : firstArrivedAt - other.arrivedAt;
  }

  /// How long its positions took to come.
  public long comingMillis() {
    return timeless ? datedMillis - firstDatedMillis : arrivedAt - firstArrivedAt;
  }

  /// As [#cameAfterMillis], but by the wall clock. Only that shows a device's beat while we lag.
  public long beatAfterMillis(Run other) {
    return datedMillis == 0 || other.datedMillis == 0
        ? cameAfterMillis(other)
        : firstDatedMillis - other.datedMillis;
  }

  /// The same for [#comingMillis].
  public long beatsMillis() {
    return datedMillis == 0 ? comingMillis() : datedMillis - firstDatedMillis;
  }

  /// The mean time between its positions, or 0.
  public long intervalMillis() {
    return size > 1 && isTimed() ? (toMillis - fromMillis) / (size - 1) : 0;
  }

  /// Whether another lies between its ends, by the counter and by the clock.
  public boolean spans(Run other) {
    if (epoch != other.epoch && epoch != ABSENT && other.epoch != ABSENT) {
      return false;
    }
    boolean counted = !byTime && !other.byTime;
    if (counted && (other.firstSeq < firstSeq || other.lastSeq > lastSeq)) {
      return false;
    }
    if (!isTimed() || !other.isTimed()) {
      return counted;
    }
    // A gap that was given up before a last position with no fix has no time at its end.
    boolean inLastGap =
        counted && loose && rows == null && other.fromSeq > toSeq && other.fromMillis > toMillis;
    boolean inside = other.fromMillis >= fromMillis && (other.toMillis <= toMillis || inLastGap);
    return inside && !(counted && contradictsAnEnd(other));
  }

  /// The time of a device's very first position is known only to the second.
  private boolean contradictsAnEnd(Run other) {
    return (other.toSeq == toSeq && other.toMillis != toMillis)
        || (other.fromSeq == fromSeq && !rough && other.fromMillis - fromMillis >= Limits.SECOND);
  }

  /// Whether it [#follows] the last position of another.
  public boolean isFoundAfter(Run other) {
    return follows != NOWHERE && follows == other.toPlace;
  }

  /// Whether a position is its first.
  public boolean beginsWith(Run position) {
    boolean thence = startsAt(position);
    if (!isTimed() || !position.isTimed()) {
      return thence && position.timeless && position.firstSeq == firstSeq && spans(position);
    }
    boolean numbered = !byTime && !position.byTime && position.firstSeq == fromSeq;
    return (thence || numbered)
        && position.fromMillis - fromMillis < Limits.SECOND
        && spans(position);
  }

  /// Whether a position has the place of its first.
  public boolean startsAt(Run position) {
    return fromPlace == position.fromPlace
        || fromPlace == outline(position.fromPlace)
        || fromPlace == fineOutline(position.fromPlace);
  }

  /// Whether a position has the `seq` and the time of its last.
  public boolean tiesWith(Run position) {
    return position.toMillis == toMillis
        && ((byTime || position.byTime) ? isTimed() : position.firstSeq == lastSeq)
        && spans(position);
  }

  /// Whether a position is its last.
  public boolean endsWith(Run position) {
    return tiesWith(position) && (toPlace == NOWHERE || toPlace == position.toPlace);
  }

  /// What stands for a place of which only a few bits of a hash are kept.
  public static long outline(long place) {
    return outlineOf((int) ((place * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - OUTLINE_BITS)));
  }

  /// The same with 30 bits, above a bit that tells it from an [#outline].
  public static long fineOutline(long place) {
    return outlineOf(1 << 30 | (int) ((place * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - 30)));
  }

  public static long outlineOf(int bits) {
    return Halves.pair(Integer.MIN_VALUE, bits);
  }

  public static boolean isKnown(long place) {
    return Halves.high(place) != Integer.MIN_VALUE;
  }

  /// From its end to the start of another, or -1 if either is not known.
  public double metersTo(Run after) {
    return metersTo(after.fromPlace);
  }

  /// The same to a place.
  public double metersTo(long place) {
    return isKnown(toPlace) && isKnown(place)
        ? Ground.meters(
            Halves.low(toPlace), Halves.high(toPlace), Halves.low(place), Halves.high(place))
        : -1;
  }

  /// Takes in another run of the same count and clock, with its rows.
  public void absorb(Run other, long intervalMillis, Spill spill) {
    boolean marks = other.isTimed() || (!isTimed() && other.toPlace != NOWHERE);
    if (marks && (!hasEnds() || other.fromSeq < fromSeq)) {
      fromSeq = other.fromSeq;
      fromPlace = other.fromPlace;
      follows = other.follows;
    }
    if (marks && (!hasEnds() || toPlace == NOWHERE || other.toSeq >= toSeq)) {
      toSeq = other.toSeq;
      toPlace = other.toPlace;
    }
    if (other.isTimed()) {
      fromMillis = isTimed() ? Math.min(fromMillis, other.fromMillis) : other.fromMillis;
      toMillis = Math.max(toMillis, other.toMillis);
    }
    firstSeq = Math.min(firstSeq, other.firstSeq);
    lastSeq = Math.max(lastSeq, other.lastSeq);
    epoch = other.epoch == ABSENT ? epoch : other.epoch;
    size = (int) Math.min(Integer.MAX_VALUE, (long) size + other.size);
    if (other.datedMillis != 0) {
      firstDatedMillis =
          datedMillis != 0
              ? Math.min(firstDatedMillis, other.firstDatedMillis)
              : other.firstDatedMillis;
      datedMillis = Math.max(datedMillis, other.datedMillis);
    }
    timeless = !isTimed() && (timeless || other.timeless);
    loose |= other.loose;
    hiddenGapAt = rows == null ? Limits.LONG_AGO : Math.max(hiddenGapAt, other.hiddenGapAt);
    within = rows == null ? null : Gap.longerOf(within, other.within);
    seen &= other.seen;
    contradicts |= other.contradicts;
    reported &= other.reported;
    lookedUp = Math.max(lookedUp, other.lookedUp);
    long ownMillis = intervalMillis();
    pace =
        Pace.join(
            pace,
            other.pace,
            rows != null && ownMillis > 0 && (ownMillis < intervalMillis || intervalMillis == 0)
                ? ownMillis
                : intervalMillis);
    firstArrivedAt = Math.min(firstArrivedAt, other.firstArrivedAt);
    arrivedAt = Math.max(arrivedAt, other.arrivedAt);
    firstTurn = Math.min(firstTurn, other.firstTurn);
    lastTurn = Math.max(lastTurn, other.lastTurn);
    floor = Math.max(floor, other.floor);
    if (rows != null && other.rows != null) {
      rows = rows.join(other.rows, spill);
    }
  }

  /// The same for a usable position with the next number at either end, and its own time. It does
  /// not take the row.
  public void lengthen(Fix fix, long wallMillis, long intervalMillis) {
    long place = Halves.pair(fix.latE7, fix.lonE7);
    if (fix.seq > lastSeq) {
      lastSeq = fix.seq;
      toSeq = fix.seq;
      toMillis = fix.timeMillis;
      toPlace = place;
    } else {
      firstSeq = fix.seq;
      fromSeq = fix.seq;
      fromMillis = fix.timeMillis;
      fromPlace = place;
    }
    size += size < Integer.MAX_VALUE ? 1 : 0;
    reported = false;
    pace = Pace.join(pace, Pace.of(fix.timeMillis, wallMillis), intervalMillis);
    firstDatedMillis = datedMillis == 0 ? wallMillis : Math.min(firstDatedMillis, wallMillis);
    datedMillis = Math.max(datedMillis, wallMillis);
    firstArrivedAt = Math.min(firstArrivedAt, fix.arrivedAt);
    arrivedAt = Math.max(arrivedAt, fix.arrivedAt);
    firstTurn = Math.min(firstTurn, fix.serial);
    lastTurn = Math.max(lastTurn, fix.serial);
  }

  /// Gives up all of a counted run that lies before one of its positions.
  public void beginAt(Run position) {
    firstSeq = position.firstSeq;
    fromSeq = position.fromSeq;
    fromMillis = position.fromMillis;
    fromPlace = position.fromPlace;
    firstArrivedAt = position.firstArrivedAt;
    firstDatedMillis = position.firstDatedMillis;
    size = (int) Math.min(Integer.MAX_VALUE, lastSeq - firstSeq + 1);
    follows = NOWHERE;
    loose = false;
    rough = false;
  }

  private boolean hasEnds() {
    return isTimed() || (timeless && toPlace != NOWHERE);
  }

  /// See `ReadAhead`.
  long touch() {
    return epoch + fromPlace + datedMillis + number;
  }

  /// An estimate, with its [Gap].
  public long heapBytes() {
    return 240 + (rows == null ? 0 : rows.heapBytes());
  }

  public void writeTo(StateWriter out) {
    int flags = (byTime ? 1 : 0) | (timeless ? 2 : 0) | (loose ? 4 : 0) | (rough ? 8 : 0);
    flags |=
        (seen ? 16 : 0) | (reported ? 32 : 0) | (mayHideGap() ? 64 : 0) | (untracked ? 128 : 0);
    out.bytes.u8(flags).signed(epoch - ABSENT).signed(firstSeq);
    out.bytes.signed(lastSeq - firstSeq).signed(fromSeq - firstSeq).signed(toSeq - lastSeq);
    out.bytes.signed(fromMillis).signed(toMillis - fromMillis).i64(fromPlace).i64(toPlace);
    out.bytes
        .varint(size)
        .i64(pace)
        .signed(arrivedAt)
        .signed(arrivedAt - firstArrivedAt)
        .varint(firstTurn)
        .varint(lastTurn);
    out.bytes.signed(floor - ABSENT).varint(outage).varint(judgedEpoch);
    out.bytes.varint(lookedUp).varint(follows ^ NOWHERE);
    out.bytes.signed(datedMillis).signed(datedMillis - firstDatedMillis);
    gap.writeTo(out.bytes);
    if (mayHideGap()) {
      out.bytes.signed(arrivedAt - hiddenGapAt);
    }
    out.bytes.u8(
        (rows == null ? 0 : HAS_ROWS)
            | (within == null ? 0 : HAS_GAPS)
            | (contradicts ? CONTRADICTS : 0));
    if (rows != null) {
      rows.writeTo(out);
    }
    if (within != null) {
      within.writeTo(out.bytes);
    }
  }

  public static Run readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Run run = new Run();
    int flags = bytes.u8();
    run.byTime = (flags & 1) != 0;
    run.timeless = (flags & 2) != 0;
    run.loose = (flags & 4) != 0;
    run.rough = (flags & 8) != 0;
    run.seen = (flags & 16) != 0;
    run.reported = (flags & 32) != 0;
    run.untracked = (flags & 128) != 0;
    run.epoch = bytes.signed() + ABSENT;
    run.firstSeq = bytes.signed();
    run.lastSeq = run.firstSeq + bytes.signed();
    run.fromSeq = run.firstSeq + bytes.signed();
    run.toSeq = run.lastSeq + bytes.signed();
    run.fromMillis = bytes.signed();
    run.toMillis = run.fromMillis + bytes.signed();
    run.fromPlace = bytes.i64();
    run.toPlace = bytes.i64();
    run.size = bytes.count();
    run.pace = bytes.i64();
    run.arrivedAt = bytes.signed();
    run.firstArrivedAt = run.arrivedAt - bytes.signed();
    run.firstTurn = bytes.varint();
    run.lastTurn = bytes.varint();
    run.floor = bytes.signed() + ABSENT;
    run.outage = bytes.count();
    run.judgedEpoch = bytes.varint();
    run.lookedUp = bytes.count();
    run.follows = bytes.varint() ^ NOWHERE;
    run.datedMillis = bytes.signed();
    run.firstDatedMillis = run.datedMillis - bytes.signed();
    run.gap = Gap.readFrom(bytes);
    run.hiddenGapAt = (flags & 64) == 0 ? Limits.LONG_AGO : run.arrivedAt - bytes.signed();
    int parts = bytes.u8();
    run.rows = (parts & HAS_ROWS) == 0 ? null : Backlog.readFrom(in);
    run.contradicts = (parts & CONTRADICTS) != 0;
    run.within = (parts & HAS_GAPS) == 0 ? null : Gap.readFrom(bytes);
    return run;
  }
}
