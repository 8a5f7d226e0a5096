package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.storage.Locker;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import org.jspecify.annotations.Nullable;

/// The state that only some devices have, some of the time. A flag of [Device] stands for each
/// part.
public final class Extras {
  /// A past with more runs and outages than this is long. Shorter ones are packed instead.
  static final int SHORT_PAST = 5;

  /// The same under the rules by which none was packed.
  static final int SHORT_UNPACKED_PAST = 2;

  /// With more positions than this, a past is little beside them, and slow to take out.
  private static final int MOST_STOWED_POSITIONS = 1_024;

  /// In a snapshot, it stands where 0 or 1 would say whether a ledger follows.
  private static final int STOWED = 2;

  /// The same, and the time until which it rests follows.
  private static final int STOWED_UNTIL = 3;

  /// Unless it is empty, it has the ledger and the outages. See [PastCache].
  @Nullable Locker locker;

  // What they hold meanwhile.
  private int stowedHeld;
  private int stowedGaps;
  private int stowedLate;

  /// See [#restsUntil].
  private long stowedUntil = Limits.LONG_AGO;

  @Nullable Ledger ledger;
  @Nullable Pins pins;

  /// The last suspect at which a pair was reclassified. Those up to it leave pinned pairs alone.
  public @Nullable Fix pinnedAt;

  @Nullable Outages outages;

  public @Nullable Leap leap;

  /// How many times in a row disagreed with the device's clock so far, and the last of them.
  public int doubts;

  public long doubtedMillis;

  /// How far the device's clock moved when it went plainly wrong, until it comes back.
  public long clockErrorMillis;

  final DoubtfulSteps doubtfulSteps = new DoubtfulSteps();

  /// How far unusable positions with no `seq` have gone on from the last usable one, with no
  /// outage.
  public long noFixUntilMillis;

  /// For each zone, the last revision that the pair has had an alert under before its date had
  /// come.
  public ZoneNotes earlyRevisions = new ZoneNotes(1);

  /// The latest of those dates.
  public long earlyUntilMillis = Long.MIN_VALUE;

  /// The latest date of such a revision that an earlier release kept no note of.
  public long earlyDateMillis;

  /// What the operator's [Tally] has of these.
  int countedHeld;

  int countedGaps;
  int countedLate;
  long countedBytes;

  int heldPositions() {
    return stowedHeld
        + (ledger == null ? 0 : ledger.heldPositions())
        + (outages == null ? 0 : outages.heldPositions());
  }

  int openGaps() {
    return ledger == null ? stowedGaps : ledger.held.count();
  }

  int latePositions() {
    return outages == null ? stowedLate : outages.latePositions();
  }

  /// Whether it has one on the heap that could be stowed.
  boolean hasPastLongerThan(int length) {
    return pastLength() > length
        && (long) heldPositions() + latePositions() <= MOST_STOWED_POSITIONS;
  }

  /// Whether they are only a short past in which nothing waits. See [ExtrasRows].
  boolean isAtRest() {
    return pins == null
        && leap == null
        && !isStowed()
        && pastLength() <= SHORT_PAST
        && (ledger == null || ledger.heldPositions() == 0)
        && (outages == null || restsUntil() != Limits.LONG_AGO);
  }

  /// Until when none of its outages has a backlog or needs anything, by its operator's clock, or
  /// else [Limits#LONG_AGO].
  long restsUntil() {
    if (outages == null) {
      return stowedUntil;
    }
    boolean rests =
        outages.active.isEmpty() && !outages.unread && !outages.isWatched() && !outages.isEmpty();
    return rests ? outages.deadline : Limits.LONG_AGO;
  }

  boolean isStowed() {
    return locker != null && !locker.isEmpty();
  }

  private int pastLength() {
    int runs = ledger == null ? 0 : ledger.judged.size() + ledger.spent.size();
    return runs + (outages == null ? 0 : outages.count());
  }

  /// About what would be left of it once nothing is held.
  long pastBytes() {
    return 1_000 + 250L * pastLength();
  }

  /// Puts its past away, and returns how many more bytes of the spill that took.
  long stow(Spill spill, boolean isCanonical) {
    StateWriter past = encodePast(isCanonical);
    stowedHeld = heldPositions();
    stowedGaps = openGaps();
    stowedLate = latePositions();
    stowedUntil = restsUntil();
    ledger = null;
    outages = null;
    locker = locker == null ? new Locker() : locker;
    return locker.put(past, spill);
  }

  private StateWriter encodePast(boolean isCanonical) {
    var past = new StateWriter(isCanonical);
    past.optional(ledger, part -> part.writeTo(past));
    past.optional(outages, part -> part.writeTo(past));
    return past;
  }

  /// Brings its past onto the heap, if it is stowed.
  void unstow(Spill spill) {
    if (locker != null && !locker.isEmpty()) {
      StateReader past = locker.takeOut(spill);
      ledger = past.optional(() -> Ledger.readFrom(past));
      outages = past.optional(() -> Outages.readFrom(past));
      stowedHeld = 0;
      stowedGaps = 0;
      stowedLate = 0;
      stowedUntil = Limits.LONG_AGO;
    }
  }

  /// An estimate.
  long heapBytes() {
    return 400
        + (locker == null ? 0 : locker.heapBytes())
        + earlyRevisions.heapBytes()
        + doubtfulSteps.heapBytes()
        + (ledger == null ? 0 : ledger.heapBytes())
        + (outages == null ? 0 : outages.heapBytes())
        + (pins == null ? 0 : pins.heapBytes());
  }

  void make(int part) {
    switch (part) {
      case Device.LEDGER -> ledger = new Ledger();
      case Device.PINS -> pins = new Pins();
      case Device.OUTAGES -> outages = new Outages();
      default -> {}
    }
  }

  void clear(int parts) {
    ledger = (parts & Device.LEDGER) == 0 ? ledger : null;
    pins = (parts & Device.PINS) == 0 ? pins : null;
    pinnedAt = (parts & Device.PINS) == 0 ? pinnedAt : null;
    outages = (parts & Device.OUTAGES) == 0 ? outages : null;
    leap = (parts & Device.LEAP) == 0 ? leap : null;
  }

  /// Reads what an ordinary position needs of its outages. See `ReadAhead`.
  long touchOutages(int depth) {
    return depth == 0 ? countedGaps : outages == null ? 0 : outages.touch(depth - 1);
  }

  /// The same for all that the order stage needs.
  long touch(int depth) {
    if (depth == 0) {
      return (long) doubts + countedGaps;
    }
    return (ledger == null ? 0 : ledger.touch(depth - 1)) + touchOutages(depth);
  }

  public void writeTo(StateWriter out) {
    boolean asStowed = out.isCanonical && hasPastLongerThan(SHORT_PAST);
    if (locker != null && !locker.isEmpty()) {
      writeWhatIsStowed(out);
      locker.writeTo(out);
    } else if (asStowed) {
      writeWhatIsStowed(out);
      Locker.writeAsPut(encodePast(true), out);
    } else {
      out.optional(ledger, part -> part.writeTo(out));
    }
    out.optional(pins, part -> part.writeTo(out));
    out.optional(asStowed ? null : outages, part -> part.writeTo(out));
    out.optional(leap, part -> part.writeTo(out.bytes));
    out.optional(pinnedAt, fix -> fix.writeTo(out.bytes));
    out.bytes.varint(doubts).signed(doubtedMillis);

    out.bytes.signed(clockErrorMillis).signed(noFixUntilMillis).signed(earlyDateMillis);
    out.bytes.varint(earlyUntilMillis ^ Long.MIN_VALUE);
    earlyRevisions.writeTo(out, true);
    doubtfulSteps.writeTo(out);
  }

  private void writeWhatIsStowed(StateWriter out) {
    out.bytes.u8(out.isCanonical ? STOWED_UNTIL : STOWED);
    out.bytes.varint(heldPositions()).varint(openGaps()).varint(latePositions());
    if (out.isCanonical) {
      out.bytes.signed(restsUntil());
    }
  }

  public static Extras readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Extras extras = new Extras();
    int past = bytes.u8();
    if (past >= STOWED) {
      extras.stowedHeld = bytes.count();
      extras.stowedGaps = bytes.count();
      extras.stowedLate = bytes.count();
      extras.stowedUntil = past == STOWED ? Limits.LONG_AGO : bytes.signed();
      extras.locker = Locker.readFrom(in);
    } else if (past != 0) {
      extras.ledger = Ledger.readFrom(in);
    }
    extras.pins = in.optional(() -> Pins.readFrom(in));
    extras.outages = in.optional(() -> Outages.readFrom(in));
    extras.leap = in.optional(() -> Leap.readFrom(bytes));
    extras.pinnedAt = in.optional(() -> Fix.readFrom(bytes));
    extras.doubts = bytes.count();
    extras.doubtedMillis = bytes.signed();
    extras.clockErrorMillis = bytes.signed();
    extras.noFixUntilMillis = bytes.signed();
    extras.earlyDateMillis = bytes.signed();

    extras.earlyUntilMillis = bytes.varint() ^ Long.MIN_VALUE;
    extras.earlyRevisions.readFrom(in, true);
    extras.doubtfulSteps.readFrom(in);
    return extras;
  }
}
