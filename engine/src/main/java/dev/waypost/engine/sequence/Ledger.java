package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The runs of one device. One whose whole past is a single run has no ledger, since its row says
/// as much.
public final class Ledger {
  /// What the first of the held runs waits for.
  public enum Awaited {
    NOTHING,
    /// More positions, as it has too few to be believed.
    PROOF,
    EARLIER_POSITIONS,
    SMALL_GAP,
    OUTAGE
  }

  /// So many equal steps of a counter are its stride.
  private static final int EVEN_STEPS = 8;

  private static final int AWAITED_BITS = 3;

  /// Those that have been judged, in order. The last is the front.
  public final List<Run> judged = new ArrayList<>(2);

  /// Those that have yet to be given a place, or wait for their turn.
  public final Runs held = new Runs();

  /// Those that came late or fitted nowhere, so that their copies are known.
  public final List<Run> spent = new ArrayList<>(0);

  public final Recent recent = new Recent();

  public final Unheard unheard = new Unheard();

  /// For how many more positions the [#recent] ones are worth keeping.
  public int wary;

  /// For how many more requests it is remembered that one was not in order. At most 31.
  public int unruly;

  /// Its last position, with no `seq`, left a standstill. It may report more often from then on.
  public boolean setOff;

  /// The rest of a run that was being judged when the operator's credit ran out.
  public @Nullable Run interrupted;

  /// The latest position of a replay that began at the start of a run.
  public @Nullable Run replayed;

  public @Nullable Inquiry inquiry;

  /// Its device is retired, and has a row only until what it holds proves old or new.
  public boolean ofRetired;

  /// It is never empty.
  public @Nullable Doubted doubted;

  /// Positions that were taken for copies, though they are old or ended a silence. What follows may
  /// yet put them in doubt.
  public final List<Doubted.Entry> dismissed = new ArrayList<>(0);

  /// Until when such positions are known for retries, since the last one has come again.
  public long retriesUntil = Limits.LONG_AGO;

  /// Positions with the `seq` and time of the last, at other places.
  public final List<Fix> ties = new ArrayList<>(0);

  /// Such positions have proved to be new.
  public boolean sticks;

  /// The counter is no use, so the time stands in for it.
  public boolean ignoresCounter;

  /// That is only because some positions have no `seq`.
  public boolean isMixed;

  /// Meanwhile, its last value.
  public long ignoredSeq;

  /// The time of the last position that came meanwhile.
  public long ignoredMillis;

  /// How often in a row it has gone up, until a position is judged by it again.
  public int rises;

  /// How often in a row the held positions skip numbers with no time for them.
  public int skips;

  // If its counter skips by habit: by how much it last rose, and how often in a row it did so.
  private long step;
  private int steps;

  /// The interval of its held positions, for as long as none that was judged has shown one.
  public long heldIntervalMillis;

  /// How many positions have come.
  public long turns;

  /// How many had when the held ones were last chained afresh.
  public long untangledTurns;

  /// When an awaited backlog last brought something new, and how long that took.
  public long filledAt = Limits.LONG_AGO;

  public long fillMillis;

  /// Some held run may be a late backlog.
  public boolean mayBeLate;

  public Awaited awaited = Awaited.NOTHING;

  /// The first `seq` of that run.
  public long awaitedSeq;

  /// When the next held run that is not ahead is let go of.
  public long letGoAt = Limits.NEVER;

  /// Since when decisions have been put off because positions keep coming in disorder.
  public long unsettledAt = Limits.NEVER;

  /// When that wait ends if nothing more comes.
  public long waitEnd = Limits.NEVER;

  /// When something is to be done even if no position comes.
  public long deadline = Limits.NEVER;

  /// How many positions are counted as waiting.
  public int waiting;

  /// How many were held when judging last failed, and how often it has failed with so many.
  public int failedWith;

  public int failures;

  public @Nullable Run front() {
    return judged.isEmpty() ? null : judged.getLast();
  }

  /// Whether nothing is in doubt or under way, but for any wait of the held runs.
  public boolean isCalm() {
    return letGoAt == Limits.NEVER
        && unsettledAt == Limits.NEVER
        && interrupted == null
        && replayed == null
        && inquiry == null
        && doubted == null
        && dismissed.isEmpty()
        && retriesUntil == Limits.LONG_AGO
        && unheard.fixes.isEmpty()
        && !ignoresCounter
        && skips == 0
        && unruly == 0;
  }

  /// Whether a position that came after a turn has been judged.
  public boolean hasJudgedAfter(long turn) {
    for (int i = judged.size() - 1; i >= 0; i--) {
      if (judged.get(i).lastTurn > turn) {
        return true;
      }
    }
    return false;
  }

  /// Notes how far a counter that skips by habit rose between two judged positions.
  public void noteStep(long rise) {
    if (rise == step) {
      steps = Math.min(steps + 1, EVEN_STEPS);
    } else if (steps == 0 || rise % step != 0) {
      step = rise;
      steps = 1;
    }
  }

  /// Notes that it rose by one.
  public void forgetStride() {
    step = 0;
    steps = 0;
  }

  /// How far such a counter goes with each position, or 0 if that varies.
  public long stride() {
    return steps == EVEN_STEPS ? step : 0;
  }

  /// The highest held number, if our clock saw time for the gap before it. A backlog that comes at
  /// once has then made no leap.
  public long reachedSeq() {
    return !held.isEmpty() && held.last().gap.has(Gap.WATCHED)
        ? held.last().lastSeq
        : Long.MIN_VALUE;
  }

  /// How long its device took over the positions that came at one moment, and are not yet judged.
  public long storedMillis(long arrivedAt) {
    List<Run> runs = nearest();
    if (interrupted != null) {
      runs.add(interrupted);
    }
    runs.removeIf(
        run ->
            !run.isTimed()
                || run.seen
                || Math.abs(run.firstArrivedAt - arrivedAt) >= Rhythm.BURST_MILLIS);
    runs.sort(Comparator.comparingLong(run -> run.fromMillis));
    long millis = 0;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      long stepMillis = i == 0 ? 0 : Math.max(0, run.fromMillis - runs.get(i - 1).toMillis);
      millis += stepMillis < Limits.LONGEST_WAIT_MILLIS ? stepMillis : 0;
      millis += Math.max(0, run.toMillis - run.fromMillis - run.comingMillis());
    }
    return millis;
  }

  /// The held runs that matter now. See [Runs#outermost].
  public List<Run> nearest() {
    return held.outermost(front());
  }

  public int heldPositions() {
    return held.positions()
        + doubtedPositions()
        + (interrupted == null || interrupted.rows == null ? 0 : interrupted.rows.size());
  }

  /// The times at the ends of all that it has yet to judge. No row is read for them.
  public LongStream heldTimes() {
    return LongStream.concat(
        Stream.concat(held.all().stream(), Stream.ofNullable(interrupted))
            .flatMapToLong(Run::times),
        doubted == null
            ? LongStream.empty()
            : LongStream.of(doubted.first().timeMillis, doubted.last().timeMillis));
  }

  private int doubtedPositions() {
    return doubted == null ? 0 : doubted.size();
  }

  /// Reads what lies so many references away. See `ReadAhead`.
  public long touch(int depth) {
    return switch (depth) {
      case 0 -> retriesUntil + filledAt + deadline + failures;
      case 1 -> unheard.heardMillis + judged.size() + held.positions() + spent.size() + ties.size();
      case 2 -> (long) held.count() + unheard.fixes.size() + dismissed.size() + recent.heapBytes();
      default -> judged.isEmpty() ? 0 : judged.getLast().touch();
    };
  }

  /// An estimate.
  public long heapBytes() {
    return 200L * (1 + judged.size() + spent.size() + ties.size())
        + (long) Fix.HEAP_BYTES * unheard.fixes.size()
        + Doubted.ENTRY_BYTES * dismissed.size()
        + (doubted == null ? 0 : doubted.heapBytes())
        + held.heapBytes()
        + recent.heapBytes()
        + (interrupted == null ? 0 : interrupted.heapBytes());
  }

  public void writeTo(StateWriter out) {
    out.each(judged, run -> run.writeTo(out));
    held.writeTo(out);
    out.each(spent, run -> run.writeTo(out));
    recent.writeTo(out);
    unheard.writeTo(out);
    out.optional(interrupted, run -> run.writeTo(out));
    out.optional(replayed, run -> run.writeTo(out));
    out.optional(inquiry, open -> open.writeTo(out.bytes));
    out.optional(doubted, some -> some.writeTo(out));
    out.each(dismissed, entry -> entry.writeTo(out));
    out.each(ties, fix -> fix.writeTo(out.bytes));
    out.bytes.varint(wary).bool(sticks).bool(ignoresCounter).signed(ignoredSeq).varint(rises);
    out.bytes
        .signed(ignoredMillis)
        .varint(heldIntervalMillis)
        .varint(skips)
        .varint(step)
        .varint(steps)
        .varint(turns)
        .varint(untangledTurns)
        .signed(filledAt - Limits.LONG_AGO)
        .signed(fillMillis)
        .u8((mayBeLate ? 1 : 0) | (setOff ? 2 : 0) | (isMixed ? 4 : 0))
        .bool(ofRetired);
    out.bytes.u8(unruly << AWAITED_BITS | awaited.ordinal()).signed(awaitedSeq);
    out.bytes
        .signed(retriesUntil - Limits.LONG_AGO)
        .varint(Limits.NEVER - letGoAt)
        .varint(Limits.NEVER - unsettledAt)
        .varint(Limits.NEVER - waitEnd)
        .varint(Limits.NEVER - deadline)
        .varint(waiting)
        .varint(failedWith)
        .varint(failures);
  }

  public static Ledger readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Ledger ledger = new Ledger();
    in.each(() -> ledger.judged.add(Run.readFrom(in)));
    ledger.held.readFrom(in);
    in.each(() -> ledger.spent.add(Run.readFrom(in)));
    ledger.recent.readFrom(in);
    ledger.unheard.readFrom(in);
    ledger.interrupted = in.optional(() -> Run.readFrom(in));
    ledger.replayed = in.optional(() -> Run.readFrom(in));
    ledger.inquiry = in.optional(() -> Inquiry.readFrom(bytes));
    ledger.doubted = in.optional(() -> Doubted.readFrom(in));
    in.each(() -> ledger.dismissed.add(Doubted.Entry.readFrom(in)));
    in.each(() -> ledger.ties.add(Fix.readFrom(bytes)));
    ledger.wary = bytes.count();
    ledger.sticks = bytes.bool();
    ledger.ignoresCounter = bytes.bool();
    ledger.ignoredSeq = bytes.signed();
    ledger.rises = bytes.count();
    ledger.ignoredMillis = bytes.signed();
    ledger.heldIntervalMillis = bytes.varint();
    ledger.skips = bytes.count();
    ledger.step = bytes.varint();
    ledger.steps = bytes.count();
    ledger.turns = bytes.varint();
    ledger.untangledTurns = bytes.varint();
    ledger.filledAt = bytes.signed() + Limits.LONG_AGO;
    ledger.fillMillis = bytes.signed();
    int flags = bytes.u8();
    ledger.mayBeLate = (flags & 1) != 0;
    ledger.setOff = (flags & 2) != 0;
    ledger.isMixed = (flags & 4) != 0;
    ledger.ofRetired = bytes.bool();
    int waits = bytes.u8();
    ledger.awaited = Awaited.values()[waits % (1 << AWAITED_BITS)];
    ledger.unruly = waits >> AWAITED_BITS;
    ledger.awaitedSeq = bytes.signed();
    ledger.retriesUntil = bytes.signed() + Limits.LONG_AGO;
    ledger.letGoAt = Limits.NEVER - bytes.varint();
    ledger.unsettledAt = Limits.NEVER - bytes.varint();
    ledger.waitEnd = Limits.NEVER - bytes.varint();
    ledger.deadline = Limits.NEVER - bytes.varint();
    ledger.waiting = bytes.count();
    ledger.failedWith = bytes.count();
    ledger.failures = bytes.count();
    return ledger;
  }
}
