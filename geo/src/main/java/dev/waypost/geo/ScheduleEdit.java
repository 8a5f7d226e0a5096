package dev.waypost.geo;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Timetable;
import dev.waypost.geo.zone.Traces;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/// What one edit does to one zone that existed before it, under [EditRules#SCHEDULE] or one of its
/// earlier forms.
///
/// A state overrides those before it that are dated no earlier, and what is left is a schedule. The
/// schedule of the given states is compared with the zone's, and only the difference makes
/// revisions: at most one for each given state and each pending one, and one more.
final class ScheduleEdit {
  private static final long UNDATED = Long.MIN_VALUE;
  private static final long NO_RECORD = -1;

  private final Revisions revisions;
  private final MemorySegment records;
  private final int zone;
  private final boolean isLoose;
  private final boolean mendsShapes;
  private final Traces traces;
  private final long timeMillis;
  private final long inForce;
  private final LongList pending = new LongArrayList();

  /// The given states, without those that repeat the one before.
  private final LongList states = new LongArrayList();

  /// Those of them whose time has come.
  private final LongList due = new LongArrayList();

  /// The same with the repeats, which a history can hold.
  private final LongList allDue = new LongArrayList();

  /// The given states that are to come and are not overridden, by date.
  private final LongArrayList coming = new LongArrayList();

  private boolean cancelsPending;

  ScheduleEdit(Revisions revisions, int zone, EditRules rules, long timeMillis) {
    this.revisions = revisions;
    this.records = revisions.records();
    this.zone = zone;
    this.timeMillis = timeMillis;
    mendsShapes = rules == EditRules.SCHEDULE || rules == EditRules.UNGUARDED_SCHEDULE;
    isLoose = !mendsShapes && rules != EditRules.UNMENDED_SCHEDULE;
    traces = isLoose ? Traces.none(revisions) : Traces.of(revisions, zone);
    Timetable timetable = Timetable.of(revisions, zone, Long.MAX_VALUE, timeMillis);
    inForce = timetable.inForce() == NONE ? NO_RECORD : revisions.record(timetable.inForce());
    for (int revision : timetable.pending()) {
      pending.add(revisions.record(revision));
    }
  }

  void give(long record) {
    cancelsPending |= deleted(record) && date(record) == UNDATED;
    if (states.isEmpty() || !repeats(last(states), record)) {
      states.add(record);
      if (date(record) <= timeMillis) {
        due.add(record);
      }
    }
    override(coming, record);
    if (date(record) > timeMillis) {
      coming.push(record);
    } else {
      allDue.add(record);
    }
  }

  /// Passes on the records of the new revisions, and returns how many given states were news.
  int apply(LongConsumer revise) {
    if (isOldHistory()) {
      return 0;
    }
    boolean holdsWithRepeats = allDue.size() > due.size() && holding(allDue) == allDue.size();
    LongList made =
        new LongArrayList(due.subList(holdsWithRepeats ? due.size() : holding(due), due.size()));
    long present = made.isEmpty() ? inForce : last(made);
    LongList wanted = wantedPending(present);
    if (made.isEmpty()) {
      if (sameStates(
          withoutIdleDeletions(present, wanted, this::precedesPendingShape),
          withoutIdleDeletions(present, pending, this::precedesPendingShape))) {
        return 0;
      }
      if (cancelsPending && !due.isEmpty()) {
        made.add(last(due));
      }
    }
    int news = made.size() + newlyComing(wanted);
    int kept = made.isEmpty() ? commonStart(wanted, pending) : 0;
    long before = kept > 0 ? wanted.getLong(kept - 1) : inForce;
    if (made.isEmpty()
        && before != NO_RECORD
        && kept < pending.size()
        && (kept == wanted.size() || date(pending.getLong(kept)) < date(wanted.getLong(kept)))) {
      // Only a revision with an earlier date can override the one that must go.
      made.add(before);
    }
    made.addAll(wanted.subList(kept, wanted.size()));
    made.forEach(revise);
    return Math.max(1, news);
  }

  /// Whether the states tell a part of the history that later edits have only added to: they all
  /// have past dates, or several of them have come and they follow one another there.
  private boolean isOldHistory() {
    int latest = revisions.latest(zone);
    boolean allDated =
        (due.size() == states.size() || onlyAddsWhatIsPending())
            && allDue.longStream().allMatch(this::dated);
    if ((revisions.deleted(latest) && !revisions.dated(latest)) || (!allDated && due.size() < 2)) {
      return false;
    }
    LongArrayList schedule = new LongArrayList();
    for (int i = 0; i < states.size(); i++) {
      override(schedule, states.getLong(i));
      schedule.push(states.getLong(i));
    }
    long lastDate = date(last(due));
    long knownFrom = Math.min(traces.knownFromMillis(revisions, zone), lastDate);
    schedule.removeIf(record -> !dated(record) || date(record) < knownFrom);
    if (!schedule.isEmpty()) {
      var known = scheduleFrom(date(schedule.getLong(0)), false);
      if (!schedule.longStream().allMatch(record -> isIn(known, record))
          || (firstCutShort(known, schedule) != NO_RECORD && endsPostponed())) {
        return false;
      }
    }
    return allDated
        || new KnownHistory(revisions, zone, traces, timeMillis).retold(states) == states.size();
  }

  private boolean onlyAddsWhatIsPending() {
    var known = byDate(pending);
    return !isLoose && !due.isEmpty() && coming.longStream().allMatch(state -> isIn(known, state));
  }

  private boolean endsPostponed() {
    return endsWithSecondDeletion() || (mendsShapes && endsWithSecondShape());
  }

  /// Whether the last state is the zone's last revision, and only repeated the one before at a
  /// later date. If the zone had that state earlier too, the one before is an edit that brought it
  /// forward.
  private boolean endsWithSecondShape() {
    int latest = revisions.latest(zone);
    int previous = revisions.previous(latest);
    long state = last(states);
    if (previous == NONE
        || revisions.deleted(previous)
        || !revisions.dated(previous)
        || revisions.effectiveMillis(previous) >= date(state)
        || !same(state, revisions.record(latest))) {
      return false;
    }
    Zone postponed = revisions.read(previous).zone().withEffectiveAt(date(state));
    return revisions.isEncodedAs(latest, ZoneCodec.encode(postponed))
        && IntStream.iterate(previous, r -> r != NONE, revisions::previous)
            .noneMatch(r -> same(state, revisions.record(r)));
  }

  /// Whether the last state is the zone's last revision, and deleted nothing. That is what
  /// [EditRules#LOOSE_SCHEDULE] makes of a later end for a job that has ended.
  private boolean endsWithSecondDeletion() {
    int latest = revisions.latest(zone);
    int previous = revisions.previous(latest);
    return previous != NONE
        && revisions.deleted(previous)
        && revisions.deleted(latest)
        && revisions.effectiveMillis(previous) < revisions.effectiveMillis(latest)
        && same(last(states), revisions.record(latest));
  }

  /// The first state of a schedule that the known one would end before the next begins.
  private long firstCutShort(NavigableMap<Long, Long> known, LongList schedule) {
    for (int i = 1; !isLoose && i < schedule.size(); i++) {
      long state = schedule.getLong(i - 1);
      if (known.subMap(date(state), false, date(schedule.getLong(i)), false).values().stream()
          .anyMatch(between -> !deleted(between) || !deleted(state))) {
        return state;
      }
    }
    return NO_RECORD;
  }

  /// How many of the first due states leave nothing that the zone's schedule lacks.
  private int holding(LongList due) {
    if (due.isEmpty()) {
      return 0;
    }
    long earliest = due.longStream().map(this::date).min().orElseThrow();
    // One undated shape can hold only if it is in force, so the history need not be read.
    boolean lone = due.size() == 1 && earliest == UNDATED && !deleted(last(due));
    var known = scheduleFrom(lone ? timeMillis : earliest, true);
    LongArrayList schedule = new LongArrayList();
    int hold = 0;
    int holding = 0;
    for (int i = 0; i < due.size(); i++) {
      long record = due.getLong(i);
      override(schedule, record);
      holding = Math.min(holding, schedule.size());
      schedule.push(record);
      boolean deletesNothing = deleted(record) && known.floorKey(date(record)) == null;
      if (holding == schedule.size() - 1 && (isIn(known, record) || deletesNothing)) {
        holding++;
        hold = i + 1;
      }
    }
    long last = last(due);
    if (schedule.size() == 1 && deleted(last) && (inForce == NO_RECORD || repeats(inForce, last))) {
      return due.size();
    }
    int cutShort = due.lastIndexOf(firstCutShort(known, schedule));
    if (cutShort >= 0 && cutShort < hold && (hold < due.size() || endsPostponed())) {
      return cutShort;
    }
    return hold < due.size() || same(last, inForce) || (gone(last) && gone(inForce))
        ? hold
        : hold - 1;
  }

  /// The zone's schedule by date, back to a time at least.
  private NavigableMap<Long, Long> scheduleFrom(long fromMillis, boolean withUndated) {
    NavigableMap<Long, Long> schedule = new TreeMap<>();
    long until = Long.MAX_VALUE;
    LongList dropped = traces.states();
    for (int r = revisions.latest(zone), left = dropped.size();
        (r != NONE || left > 0) && until > fromMillis;
        r = r == NONE ? NONE : revisions.previous(r)) {
      long state = r == NONE ? dropped.getLong(--left) : revisions.record(r);
      long millis = r == NONE ? date(state) : revisions.effectiveMillis(r);
      if (millis < until && (withUndated || millis != UNDATED)) {
        until = millis;
        schedule.put(millis, state);
      }
    }
    return schedule;
  }

  private boolean isIn(NavigableMap<Long, Long> schedule, long record) {
    return same(schedule.getOrDefault(date(record), NO_RECORD), record);
  }

  /// The pending states, with the given ones among them.
  private LongList wantedPending(long present) {
    var wanted = byDate(cancelsPending ? LongList.of() : pending);
    long lastGivenMillis = timeMillis;
    for (long record : coming) {
      long millis = date(record);
      Map.Entry<Long, Long> before = wanted.floorEntry(millis);
      while (deleted(record)
          && before != null
          && deleted(before.getValue())
          && before.getKey() > lastGivenMillis
          && before.getKey() < millis
          && (!gone(present) || wanted.lowerKey(before.getKey()) != null)) {
        // It puts off the pending deletion.
        wanted.remove(before.getKey());
        before = wanted.floorEntry(millis);
      }
      if (!deleted(record)
          || !gone(before == null ? present : before.getValue())
          || precedesPendingShape(record)) {
        wanted.put(millis, record);
      }
      lastGivenMillis = millis;
    }
    var given = byDate(coming);
    // What lies before every change is not made again, and so stays as it is.
    long firstChange = present != inForce || coming.isEmpty() ? UNDATED : date(coming.getLong(0));
    return withoutIdleDeletions(
        present,
        new LongArrayList(wanted.values()),
        record -> date(record) < firstChange || isIn(given, record));
  }

  /// Whether the edit ends with this deletion, and the zone is to begin after it. It deletes
  /// nothing yet, but the zone may still be given an earlier start.
  private boolean precedesPendingShape(long deletion) {
    return !cancelsPending
        && !coming.isEmpty()
        && same(deletion, last(coming))
        && pending.longStream().anyMatch(shape -> !deleted(shape) && date(shape) > date(deletion));
  }

  /// Leaves out deletions of what is gone already.
  private LongList withoutIdleDeletions(long present, LongList schedule, LongPredicate stays) {
    LongList needed = new LongArrayList();
    for (long record : schedule) {
      long before = needed.isEmpty() ? present : last(needed);
      if (!deleted(record) || !gone(before) || stays.test(record)) {
        needed.add(record);
      }
    }
    return needed;
  }

  private int newlyComing(LongList wanted) {
    var before = byDate(pending);
    var after = byDate(wanted);
    return (int) coming.longStream().filter(r -> isIn(after, r) && !isIn(before, r)).count();
  }

  private NavigableMap<Long, Long> byDate(LongList schedule) {
    NavigableMap<Long, Long> byDate = new TreeMap<>();
    schedule.forEach(record -> byDate.put(date(record), record));
    return byDate;
  }

  private int commonStart(LongList one, LongList other) {
    int count = 0;
    while (count < Math.min(one.size(), other.size())
        && same(one.getLong(count), other.getLong(count))) {
      count++;
    }
    return count;
  }

  private boolean sameStates(LongList one, LongList other) {
    return one.size() == other.size() && commonStart(one, other) == one.size();
  }

  /// Takes from the end of a schedule what a new state overrides.
  private void override(LongArrayList schedule, long record) {
    while (!schedule.isEmpty() && date(schedule.topLong()) >= date(record)) {
      schedule.popLong();
    }
  }

  /// Deletions differ only by their dates.
  private boolean same(long record, long other) {
    if (record == NO_RECORD || other == NO_RECORD) {
      return false;
    }
    return (deleted(record) && deleted(other))
        ? date(record) == date(other)
        : traces.sameBytes(record, other);
  }

  private boolean repeats(long before, long record) {
    return ZoneEdit.repeats(records, before, record, EditRules.SCHEDULE, timeMillis);
  }

  private boolean gone(long record) {
    return record == NO_RECORD || deleted(record);
  }

  private boolean deleted(long record) {
    return traces.deleted(record);
  }

  private boolean dated(long record) {
    return date(record) != UNDATED;
  }

  private long date(long record) {
    return traces.date(record);
  }

  private static long last(LongList list) {
    return list.getLong(list.size() - 1);
  }
}
