package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;
import static java.util.stream.Collectors.toSet;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ClusterEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// One device's saved positions, each once and in the order in which they were taken. Its own times
/// give that order, so whatever shows them to be unsound ends the part that can be used.
///
/// @param events what the cluster did to the device, in order of arrival
/// @param soundFromMillis positions up to here have been left out, as their times cannot be trusted
record SavedTrack(List<SavedRow> rows, List<SavedRow> events, long soundFromMillis) {
  private static final Comparator<SavedRow> AS_TAKEN =
      Comparator.comparingLong(SavedRow::timeMillis)
          .thenComparingLong(SavedRow::seq)
          .thenComparing(row -> !row.hasFix())
          .thenComparingInt(SavedRow::number);

  /// @param doubtMillis the engine did not go by the time of some position that had come by then
  static SavedTrack of(Window window, long doubtMillis) {
    List<SavedRow> events = new ArrayList<>();
    List<SavedRow> timed = new ArrayList<>();
    long doubted = doubtMillis;
    for (SavedRow row : window.rows()) {
      if (!row.isPosition()) {
        events.add(row);
      } else if (row.timeMillis() != ABSENT) {
        timed.add(row);
      } else if (row.hasFix()
          && (window.holds(row) || (!timed.isEmpty() && row.countsOnFrom(timed.getLast())))) {
        doubted = Math.max(doubted, row.arrivalMillis());
      }
    }
    timed.sort(AS_TAKEN);
    long faultMillis = ClockFaults.lastMillis(timed, window::holds);
    timed.removeIf(row -> !window.holds(row));
    long soundFrom = Math.max(lastBy(doubted, timed), faultMillis);
    return new SavedTrack(eachOnce(timed, soundFrom), events, soundFrom);
  }

  /// All positions in the order of their times, sound or not.
  static SavedTrack despiteFaults(Window window) {
    List<SavedRow> timed =
        window.rows().stream()
            .filter(row -> row.isPosition() && row.timeMillis() != ABSENT && window.holds(row))
            .sorted(AS_TAKEN)
            .toList();
    return new SavedTrack(eachOnce(timed, Long.MIN_VALUE), List.of(), Long.MIN_VALUE);
  }

  private static List<SavedRow> eachOnce(List<SavedRow> sorted, long soundFrom) {
    List<SavedRow> rows = new ArrayList<>();
    for (SavedRow row : sorted) {
      SavedRow last = rows.isEmpty() ? null : rows.getLast();
      if (row.timeMillis() > soundFrom
          && (last == null || !row.isCopyOf(last))
          && (row.hasFix() || (last != null && fits(last, row)))) {
        rows.add(row);
      }
    }
    return rows;
  }

  /// The latest time of those that had come by a moment of doubt, and of the first at least.
  private static long lastBy(long doubtMillis, List<SavedRow> sorted) {
    long last = Long.MIN_VALUE;
    for (SavedRow row : doubtMillis == Long.MIN_VALUE ? List.<SavedRow>of() : sorted) {
      if (row.hasFix() && (last == Long.MIN_VALUE || row.arrivalMillis() <= doubtMillis)) {
        last = row.timeMillis();
      }
    }
    return last;
  }

  /// Whether a position with no fix has its place in the sequence where its time puts it.
  private static boolean fits(SavedRow last, SavedRow row) {
    return row.seq() == ABSENT
        ? row.timeMillis() - last.timeMillis() <= Limits.CLOCK_TOLERANCE_MILLIS
        : row.countsOnFrom(last);
  }

  /// Whether any position was overtaken, or came in a backlog.
  boolean hasDelays() {
    for (int i = 1; i < rows.size(); i++) {
      SavedRow last = rows.get(i - 1);
      SavedRow row = rows.get(i);
      long leastMillis = Math.min(Limits.SECOND, (row.timeMillis() - last.timeMillis()) / 2);
      if (last.hasFix()
          && row.hasFix()
          && row.arrivalMillis() - last.arrivalMillis() < leastMillis) {
        return true;
      }
    }
    return false;
  }

  /// Whether all came at the pace at which they were taken, so that the engine has seen them just
  /// as a [TimelyRun] would.
  boolean isLive() {
    SavedRow first = rows.getFirst();
    return rows.getLast().arrivalMillis() - first.arrivalMillis() > SavedRow.JITTER_MILLIS
        && !hasDelays()
        && rows.stream().filter(SavedRow::hasFix).allMatch(first::keepsPaceWith);
  }

  /// The latest time of the positions that had come when the device was last retired.
  OptionalLong lastMillisBeforeRetirement() {
    int retirement =
        events.stream()
            .filter(row -> row.event() == ClusterEvent.RETIRED)
            .mapToInt(SavedRow::number)
            .max()
            .orElse(Integer.MIN_VALUE);
    return rows.stream()
        .filter(row -> row.number() < retirement)
        .mapToLong(SavedRow::timeMillis)
        .max();
  }

  SavedTrack only(Predicate<SavedRow> kept) {
    return new SavedTrack(rows.stream().filter(kept).toList(), events, soundFromMillis);
  }

  /// Without those of the `suspects` that came after a position that was taken later.
  SavedTrack withoutOvertaken(Predicate<SavedRow> suspects) {
    Iterator<SavedRow> first = firstArrivals().iterator();
    List<SavedRow> kept = new ArrayList<>();
    for (SavedRow row : rows) {
      if (first.next().number() == row.number() || !suspects.test(row)) {
        kept.add(row);
      }
    }
    return new SavedTrack(kept, events, soundFromMillis);
  }

  /// In how many places a track that has only some of these rows lacks any.
  long gapsIn(SavedTrack thinner) {
    Set<Integer> kept = thinner.rows.stream().map(SavedRow::number).collect(toSet());
    IntPredicate isLacking = i -> i >= 0 && !kept.contains(rows.get(i).number());
    return IntStream.range(0, rows.size())
        .filter(i -> isLacking.test(i) && !isLacking.test(i - 1))
        .count();
  }

  Set<Long> timesNotIn(SavedTrack part) {
    Set<Long> times = new HashSet<>();
    rows.forEach(row -> times.add(row.timeMillis()));
    part.rows.forEach(row -> times.remove(row.timeMillis()));
    return times;
  }

  /// How many positions were taken before a time.
  int countBefore(long millis) {
    int low = 0;
    for (int high = rows.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (rows.get(middle).timeMillis() < millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /// For each position, the first to arrive of it and all with a fix that were taken later. It is
  /// another one if this position was overtaken.
  List<SavedRow> firstArrivals() {
    SavedRow[] first = new SavedRow[rows.size()];
    SavedRow soonest = null;
    for (int i = first.length - 1; i >= 0; i--) {
      SavedRow row = rows.get(i);
      first[i] = soonest != null && soonest.number() < row.number() ? soonest : row;
      soonest = row.hasFix() ? first[i] : soonest;
    }
    return List.of(first);
  }
}
