package dev.waypost.geo;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Timetable;
import dev.waypost.geo.zone.Traces;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;

/// What one edit does to one zone that existed before it, under the rules of releases 0.1.0 and
/// 0.2.0. Later records name revisions by handle, so its results must never change.
///
/// The highest revision that applies to a position governs it, so a new revision overrides any that
/// wait for a later date. Those are kept by making them again, from the same records.
final class ZoneEdit {
  private static final long UNDATED = Long.MIN_VALUE;

  private final Revisions revisions;
  private final MemorySegment records;
  private final int zone;
  private final boolean keepsPending;
  private final long timeMillis;

  /// Revisions are pending if they are dated later than this.
  private final long pendingAfterMillis;

  private final LongList given = new LongArrayList(1);
  private final BitSet known = new BitSet(1);
  private int taken;
  private int inForce = NONE;
  private boolean changed;
  private long latest;

  /// Of the records that were pending before the edit: those that still stand, the earliest first,
  /// and those that have been overridden, the earliest last.
  private final LongArrayList standing = new LongArrayList();

  private final LongArrayList overridden = new LongArrayList();

  ZoneEdit(Revisions revisions, int zone, EditRules rules, long timeMillis) {
    this.revisions = revisions;
    this.records = revisions.records();
    this.zone = zone;
    this.timeMillis = timeMillis;
    latest = revisions.record(revisions.latest(zone));
    keepsPending = rules == EditRules.KEEP_PENDING;
    pendingAfterMillis = keepsPending ? timeMillis : Long.MAX_VALUE;
  }

  /// Whether a state says nothing new after the one before it. A deletion after a deletion does
  /// not, unless it brings that forward.
  static boolean repeats(
      MemorySegment records, long before, long record, EditRules rules, long timeMillis) {
    if (rules == EditRules.VERBATIM) {
      return false;
    }
    if (!ZoneCodec.deleted(records, before) || !ZoneCodec.deleted(records, record)) {
      return ZoneCodec.sameBytes(records, before, record);
    }
    long millis = ZoneCodec.effectiveMillis(records, record);
    return rules == EditRules.OVERRIDE_PENDING
        || (millis == UNDATED ? timeMillis : millis) >= ZoneCodec.effectiveMillis(records, before);
  }

  void give(long record) {
    given.add(record);
  }

  /// Compares all the given states with the history, before any revision is made.
  ///
  /// @param lastEffectiveMillis no revision of the zone is dated later
  void prepare(long lastEffectiveMillis) {
    if (keepsPending) {
      Timetable timetable = Timetable.of(revisions, zone, Long.MAX_VALUE, timeMillis);
      inForce = timetable.inForce();
      Arrays.stream(timetable.pending()).forEach(r -> standing.add(revisions.record(r)));
    }
    LongList states = new LongArrayList();
    LongList dated = new LongArrayList();
    for (int i = 0; i < given.size(); i++) {
      long record = given.getLong(i);
      if (i == 0 || !repeats(states.getLong(states.size() - 1), record)) {
        states.add(record);
      } else {
        known.set(i, keepsPending);
      }
      if (isPastDated(record, lastEffectiveMillis)) {
        dated.add(record);
      }
    }
    KnownHistory history =
        new KnownHistory(revisions, zone, Traces.none(revisions), pendingAfterMillis);
    // An export lists what is pending after the present state. That makes it no retelling.
    while (states.size() > 1 && isStanding(states.getLong(states.size() - 1))) {
      states.removeLong(states.size() - 1);
    }
    int retold = history.retold(states);
    LongSet lacking = retold == states.size() || dated.isEmpty() ? null : history.lacking(dated);
    for (int i = 0, state = -1; i < given.size(); i++) {
      long record = given.getLong(i);
      if (state + 1 < states.size() && record == states.getLong(state + 1)) {
        state++;
      }
      if (state < retold
          || isStanding(record)
          || (lacking != null
              && isPastDated(record, lastEffectiveMillis)
              && !lacking.contains(record))) {
        known.set(i);
      }
    }
  }

  private boolean isPastDated(long record, long lastEffectiveMillis) {
    long millis = date(record);
    return millis != UNDATED && millis <= Math.min(pendingAfterMillis, lastEffectiveMillis);
  }

  private boolean isStanding(long record) {
    int place = standingBy(date(record));
    return place > 0 && ZoneCodec.sameBytes(records, standing.getLong(place - 1), record);
  }

  /// How many of the standing records take effect by a time.
  private int standingBy(long millis) {
    int low = 0;
    int high = standing.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (date(standing.getLong(middle)) <= millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /// Passes on the records of the revisions that the next given state makes.
  void next(LongConsumer revise) {
    long record = given.getLong(taken);
    if (!known.get(taken++)) {
      if ((changed || standing.isEmpty()) ? !repeats(latest, record) : isNews(record, revise)) {
        place(record, revise);
      }
    }
  }

  /// Makes again the pending revisions that the edit has overridden.
  void finish(LongConsumer revise) {
    restoreBefore(Long.MAX_VALUE, revise);
  }

  /// Whether the edit's first new state changes a zone that has pending revisions. A deletion that
  /// is dated after a pending one puts that off.
  private boolean isNews(long record, LongConsumer revise) {
    if (!ZoneCodec.deleted(records, record)) {
      return inForce == NONE || !ZoneCodec.sameBytes(records, revisions.record(inForce), record);
    }
    int place = standingBy(date(record));
    if (place > 0 && ZoneCodec.deleted(records, standing.getLong(place - 1))) {
      if (place == 1 && inForce == NONE) {
        return false;
      }
      long before = place > 1 ? standing.getLong(place - 2) : revisions.record(inForce);
      overrideFrom(place - 1);
      overridden.popLong();
      make(before, revise);
    }
    return true;
  }

  private void place(long record, LongConsumer revise) {
    changed = true;
    long millis = date(record);
    restoreBefore(millis, revise);
    overrideFrom(millis == UNDATED ? 0 : standingBy(millis - 1));
    if (millis == UNDATED && ZoneCodec.deleted(records, record)) {
      overridden.clear();
    } else if (!overridden.isEmpty() && date(overridden.topLong()) == millis) {
      overridden.popLong();
    }
    make(record, revise);
  }

  private void overrideFrom(int place) {
    while (standing.size() > place) {
      overridden.push(standing.popLong());
    }
  }

  private void restoreBefore(long millis, LongConsumer revise) {
    while (!overridden.isEmpty() && date(overridden.topLong()) < millis) {
      long record = overridden.popLong();
      if (!repeats(latest, record)) {
        standing.push(record);
        make(record, revise);
      }
    }
  }

  private boolean repeats(long before, long record) {
    EditRules rules = keepsPending ? EditRules.KEEP_PENDING : EditRules.OVERRIDE_PENDING;
    return repeats(records, before, record, rules, timeMillis);
  }

  private void make(long record, LongConsumer revise) {
    latest = record;
    revise.accept(record);
  }

  private long date(long record) {
    return ZoneCodec.effectiveMillis(records, record);
  }
}
