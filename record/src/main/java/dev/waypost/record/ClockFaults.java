package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Finds where a track's times are not the order in which it was taken.
///
/// However late its positions came, a sound track joins up once it is sorted by time. Where a clock
/// was set, stuck or wild, the track instead leaves off at one time, and goes on at another that is
/// not the next. The counter shows that, or with no counter the rhythm of arrivals and the places.
final class ClockFaults {
  /// One glitch can pass for three in a row: itself and its neighbours.
  private static final int INTRUDERS = 4;

  /// So many positions in a row with one delay show a clock.
  private static final int PACERS = 3;

  /// Beyond so many, they are a burst.
  private static final int MOST_PACERS = 64;

  /// The times, both included, that a fault touches.
  record Fault(long fromMillis, long toMillis) {
    static Fault between(SavedRow one, SavedRow other) {
      return new Fault(
          Math.min(one.timeMillis(), other.timeMillis()),
          Math.max(one.timeMillis(), other.timeMillis()));
    }

    boolean overlaps(Fault other) {
      return fromMillis <= other.toMillis && other.fromMillis <= toMillis;
    }
  }

  private final List<SavedRow> rows = new ArrayList<>();
  private final Predicate<SavedRow> isInside;
  private final long usualMillis;

  /// By how much the counter rises as a rule, since some skip by habit.
  private final long usualRise;

  private final List<Fault> faults = new ArrayList<>();

  /// By the index of a row, a few of the other places with which its time has come again.
  private final Map<Integer, List<SavedRow>> otherPlaces = new HashMap<>();

  /// How often the last row has come again, with no other position in between.
  private int repeats;

  private long repeatMillis;

  /// By the index of an overtaken row that came many times in a row, the mean time between those.
  private final Map<Integer, Long> repeated = new HashMap<>();

  private ClockFaults(List<SavedRow> sorted, Predicate<SavedRow> isInside) {
    this.isInside = isInside;
    sorted.stream().filter(SavedRow::hasFix).forEach(this::add);
    usualMillis = medianOfSteps(this::stepMillis);
    usualRise =
        Math.clamp(
            medianOfSteps(i -> rows.get(i).seq() - rows.get(i - 1).seq()), 1, Integer.MAX_VALUE);
  }

  private long medianOfSteps(IntToLongFunction step) {
    long[] steps = IntStream.range(1, rows.size()).mapToLong(step).sorted().toArray();
    return steps.length == 0 ? 0 : steps[(steps.length - 1) / 2];
  }

  /// Those that touch a period, in no order.
  ///
  /// @param sorted by time: all rows of the period, and those that came beside them
  static List<Fault> in(List<SavedRow> sorted, Predicate<SavedRow> isInside) {
    var faults = new ClockFaults(sorted, isInside);
    faults.followCounts();
    int[] came = SavedRow.orderOfArrival(faults.rows);
    faults.followArrivals(came);
    faults.followPace(came);
    faults.findRepeated(faults::isStuck, Limits.RESET_POSITIONS);
    faults.findRepeated(faults::hasIntruder, INTRUDERS);
    faults.findSharedTimes();
    faults.findParkedAndStuck();
    return faults.faults;
  }

  private void add(SavedRow row) {
    SavedRow last = rows.isEmpty() ? null : rows.getLast();
    if (last == null || !row.isCopyOf(last)) {
      if (last != null && repeats > Limits.RESET_POSITIONS && row.number() < last.number()) {
        repeated.put(rows.size() - 1, (repeatMillis - last.arrivalMillis()) / repeats);
      }
      rows.add(row);

      repeats = 0;
    } else if (areOfTwoBoots(last, row) && !row.hasPlaceOf(last)) {
      found(last, row); // Another boot has passed the same time.
    } else if (isUncounted(row) && row.hasPlaceOf(last)) {
      if (row.number() == last.number() + repeats + 1) {
        repeats++;
        repeatMillis = row.arrivalMillis();
      }
    } else if (isUncounted(row)) {
      List<SavedRow> others = otherPlaces.computeIfAbsent(rows.size() - 1, _ -> new ArrayList<>());
      if (others.size() < Limits.RESET_POSITIONS && others.stream().noneMatch(row::hasPlaceOf)) {
        others.add(row);
      }
    }
    if (last != null && isInside.test(row) && Times.isWild(last.timeMillis(), row.timeMillis())) {
      faults.add(new Fault(last.timeMillis() + 1, row.timeMillis() - 1));
    }
  }

  /// A row with no epoch may be of any.
  private static boolean areOfTwoBoots(SavedRow one, SavedRow other) {
    long epoch = one.position().epoch();
    long others = other.position().epoch();
    return epoch != ABSENT && others != ABSENT && epoch != others;
  }

  /// Looks for a parked device whose clock went back, and has stuck there. A late position that is
  /// sent again and again is none: it fills a gap exactly, or fits in one and comes out of rhythm.
  private void findParkedAndStuck() {
    repeated.forEach(
        (at, everyMillis) -> {
          boolean fits =
              rows.get(at).isWithinReachOf(rows.get(at + 1))
                  && (at == 0 || rows.get(at).isWithinReachOf(rows.get(at - 1)));
          boolean isRetried =
              fits && !isUsual(everyMillis) && (isJoined(at) || isJoined(at + 1) || liesInAGap(at));
          if (!isRetried && !(isJoined(at) && isJoined(at + 1))) {
            found(rows.get(at), rows.get(at + 1));
          }
        });
  }

  private boolean liesInAGap(int at) {
    return at > 0 && 2 * (stepMillis(at) + stepMillis(at + 1)) > 3 * usualMillis;
  }

  /// Looks for a time that has many places, or for times in a row that each have two far apart.
  /// Copies that differ are no fault if they came singly: the first is judged, as it was live.
  private void findSharedTimes() {
    otherPlaces.forEach(
        (at, others) -> {
          SavedRow row = rows.get(at);
          if (!isRounded(at)
              && (others.size() == Limits.RESET_POSITIONS
                  || (!isLoneCopy(at) && !others.stream().allMatch(row::isWithinReachOf)))) {
            found(row, otherPlaces.containsKey(at + 1) ? rows.get(at + 1) : row);
          }
        });
  }

  private boolean isLoneCopy(int at) {
    return !isPassedAgain(at) && (isJoined(at) || isJoined(at + 1));
  }

  /// Whether a row's time and the next came again one after the other, as a second clock has them.
  private boolean isPassedAgain(int at) {
    List<SavedRow> next = otherPlaces.getOrDefault(at + 1, List.of());
    return IntStream.range(at, at + INTRUDERS).allMatch(otherPlaces::containsKey)
        || otherPlaces.getOrDefault(at, List.of()).stream()
            .anyMatch(
                one ->
                    next.stream().anyMatch(other -> Math.abs(other.number() - one.number()) <= 2));
  }

  /// Whether a row's time is cut to a minute or a second, as the next or the last one is.
  private boolean isRounded(int at) {
    long millis = rows.get(at).timeMillis();
    return (usualMillis == Limits.MINUTE || usualMillis == Limits.SECOND)
        && millis % usualMillis == 0
        && ((at > 0 && stepMillis(at) == usualMillis)
            || (at + 1 < rows.size() && stepMillis(at + 1) == usualMillis))
        && (rows.get(at).isImported() || cameBeforeTheNext(at));
  }

  /// A clock that has stuck leaps on afterwards, and one that was set back meets its times again.
  private boolean cameBeforeTheNext(int at) {
    return at + 1 < rows.size()
        && (stepMillis(at + 1) == usualMillis || otherPlaces.containsKey(at - 1))
        && otherPlaces.getOrDefault(at, List.of()).stream()
            .allMatch(other -> other.number() < rows.get(at + 1).number());
  }

  /// For a copy of the last row, whether it has no counter or a stuck one.
  private boolean isUncounted(SavedRow copy) {
    return copy.seq() == ABSENT
        || (rows.size() > 1 && rows.get(rows.size() - 2).seq() == copy.seq());
  }

  /// Looks for a count that neither a gap nor a restart explains, and that goes on from where
  /// another left off.
  private void followCounts() {
    List<SavedRow> starts = new ArrayList<>();
    NavigableMap<Long, SavedRow> ends = new TreeMap<>();
    List<SavedRow> inside = rows.stream().filter(isInside).toList();
    for (int i = 0; i < inside.size(); i++) {
      SavedRow row = inside.get(i);
      SavedRow next = i + 1 == inside.size() ? null : inside.get(i + 1);
      if (next == null || !mayLeadUpTo(row, next)) {
        ends.put(row.seq(), row);
        if (next != null
            && next.seq() != ABSENT
            && !hasTimeToCount((double) next.seq(), row, next)) {
          starts.add(next);
        }
      }
    }
    for (SavedRow start : starts) {
      ends.subMap(start.seq() - Math.max(SavedRow.STEP, usualRise), start.seq()).values().stream()
          .filter(end -> end.position().epoch() == start.position().epoch())
          .forEach(end -> found(end, start));
    }
    // What leads up to the first may lie before the period, so it takes more to suspect that one.
    SavedRow end = inside.isEmpty() ? null : ends.get(inside.getFirst().seq() - 1);
    if (end != null && end.number() < inside.getFirst().number()) {
      found(end, inside.getFirst());
    }
  }

  private boolean mayLeadUpTo(SavedRow last, SavedRow row) {
    return row.seq() >= last.seq() && hasTimeToCount((double) row.seq() - last.seq(), last, row);
  }

  private boolean hasTimeToCount(double positions, SavedRow from, SavedRow to) {
    return (positions / usualRise - SavedRow.STEP) * usualMillis / 2
        <= to.timeMillis() - from.timeMillis();
  }

  /// Looks for a position that came as the next after another, though by their times nothing
  /// follows that one and nothing leads up to this.
  private void followArrivals(int[] came) {
    for (int i = 1; i < came.length; i++) {
      SavedRow end = rows.get(came[i - 1]);
      SavedRow start = rows.get(came[i]);
      if (came[i] != came[i - 1] + 1
          && !start.keepsPaceWith(end)
          && !isJoined(came[i - 1] + 1)
          && !isJoined(came[i])
          && cameAsNext(came, i)) {
        found(end, start);
      }
    }
  }

  /// Looks for a clock that keeps pace with ours, goes back, and keeps pace again. That needs
  /// neither a counter nor even intervals.
  private void followPace(int[] came) {
    for (int i = PACERS; i + 1 < came.length; i++) {
      SavedRow end = rows.get(came[i - 1]);
      SavedRow start = rows.get(came[i]);
      // A position that is only just late keeps pace with those on both sides.
      if (start.timeMillis() < end.timeMillis()
          && end.leadMillis() - start.leadMillis() > 2 * SavedRow.JITTER_MILLIS
          && !fillsGapBefore(came[i], end)
          && keepPace(came, i - 1, -1)
          && keepPace(came, i, 1)) {
        found(end, start);
      }
    }
  }

  /// Whether a row is merely late. Its counter then puts it just where its time does, and with none
  /// it goes on from the row before.
  private boolean fillsGapBefore(int at, SavedRow end) {
    SavedRow row = rows.get(at);
    return row.seq() == ABSENT
        ? isJoined(at)
        : at > 0
            && rows.get(at - 1).seq() < row.seq()
            && row.seq() < rows.get(at + 1).seq()
            && row.seq() < end.seq()
            && !areOfTwoBoots(row, end);
  }

  /// Whether the positions from one on, or up to it, came as they were taken. That takes seconds to
  /// show, however often the device reports. Less is enough at the track's end, since a review may
  /// come before the rest.
  private boolean keepPace(int[] came, int from, int direction) {
    SavedRow first = rows.get(came[from]);
    int paced = 0;
    for (int count = 1; count < MOST_PACERS; count++) {
      int at = from + direction * count;
      if (at < 0 || at == came.length) {
        return direction > 0 && paced > 0 && paced == count - 1;
      }
      SavedRow row = rows.get(came[at]);
      SavedRow beside = rows.get(came[at - direction]);
      if (!row.keepsPaceWith(first)) {
        return false;
      }
      paced += (direction > 0 ? row.cameAtPaceAfter(beside) : beside.cameAtPaceAfter(row)) ? 1 : 0;
      if (paced + 1 >= PACERS
          && Math.abs(row.arrivalMillis() - first.arrivalMillis()) > 2 * SavedRow.JITTER_MILLIS) {
        return true;
      }
    }
    return false;
  }

  private boolean cameAsNext(int[] came, int at) {
    SavedRow end = rows.get(came[at - 1]);
    SavedRow start = rows.get(came[at]);
    long rise = start.seq() - end.seq();
    if (rise == 0 || rise == 1) {
      return rise == 1 || isLive(came, at) || isHalfway(came, at);
    }
    // Positions with no fix came between the two, or the counter has gone wrong with the clock.
    return (came[at] == 0 || !mayLeadUpTo(rows.get(came[at] - 1), start))
        && (rise == start.number() - end.number() || (isLive(came, at) && !isJoined(came[at] + 1)));
  }

  /// Whether the arrivals keep their rhythm across one of them, or take it up there after a sleep.
  /// A backlog comes faster.
  private boolean isLive(int[] came, int at) {
    return isUsual(waitMillis(came, at))
        ? Math.min(waitMillis(came, at - 1), waitMillis(came, at + 1)) > usualMillis / 2
        : isUsual(waitMillis(came, at + 1)) && isUsual(waitMillis(came, at - 1));
  }

  /// Whether one came just halfway between two live ones, which needs no rhythm to be known yet.
  private boolean isHalfway(int[] came, int at) {
    long waitMillis = waitMillis(came, at);
    return waitMillis > SavedRow.JITTER_MILLIS
        && Math.abs(waitMillis(came, at + 1) - waitMillis)
            < Math.min(Limits.SECOND, waitMillis / 10)
        && rows.get(came[at + 1]).keepsPaceWith(rows.get(came[at - 1]));
  }

  private long waitMillis(int[] came, int at) {
    return at == 0 || at == came.length
        ? Limits.NEVER
        : rows.get(came[at]).arrivalMillis() - rows.get(came[at - 1]).arrivalMillis();
  }

  /// Whether a row goes on from the one that is timed before it.
  private boolean isJoined(int at) {
    if (at == 0 || at == rows.size()) {
      return false;
    }
    SavedRow last = rows.get(at - 1);
    SavedRow row = rows.get(at);
    return row.seq() == last.seq()
        ? isUsual(stepMillis(at)) && row.isWithinReachOf(last)
        : row.seq() == last.seq() + 1;
  }

  private long stepMillis(int at) {
    return rows.get(at).timeMillis() - rows.get(at - 1).timeMillis();
  }

  private boolean isUsual(long stepMillis) {
    return Math.abs(stepMillis - usualMillis)
        <= Math.min(Pace.slackMillis(usualMillis), usualMillis / 4);
  }

  /// Looks for a sign that says little alone, at several rows in a row.
  private void findRepeated(IntPredicate sign, int times) {
    int inARow = 0;
    for (int i = 2; i < rows.size(); i++) {
      inARow = sign.test(i) ? inARow + 1 : 0;
      if (inARow >= times) {
        found(rows.get(i - 1), rows.get(i));
      }
    }
  }

  private boolean isStuck(int at) {
    return stepMillis(at) == 0
        && Math.abs(rows.get(at).arrivalMillis() - rows.get(at - 1).arrivalMillis())
            >= Limits.SECOND;
  }

  /// Whether two positions that came one after the other have one between them that is out of their
  /// reach, as when two clocks have passed the same time. They are then nearer to each other than,
  /// on average, to it, which they are not if one is a glitch. Nor does a counter run through all.
  private boolean hasIntruder(int at) {
    SavedRow before = rows.get(at - 2);
    SavedRow between = rows.get(at - 1);
    SavedRow after = rows.get(at);
    return after.number() == before.number() + 1
        && !(between.countsOnFrom(before) && after.countsOnFrom(between))
        && after.isWithinReachOf(before)
        && 2 * after.metersTo(before) < between.metersTo(before) + between.metersTo(after)
        && !(between.isWithinReachOf(before) && between.isWithinReachOf(after));
  }

  private void found(SavedRow one, SavedRow other) {
    Fault fault = Fault.between(one, other);
    if (Times.isWild(fault.fromMillis, fault.toMillis)) {
      Stream.of(one, other).filter(isInside).forEach(row -> found(row, row));
    } else if (isInside.test(one) || isInside.test(other)) {
      faults.add(fault);
    }
  }
}
