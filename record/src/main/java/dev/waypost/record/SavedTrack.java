package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/// One device's saved positions, each once and in the order in which they were taken. Its own times
/// give that order, so whatever shows them to be unsound ends the part that can be used.
///
/// @param events what the cluster did to the device, in order of arrival
/// @param soundFromMillis positions up to here have been left out, as their times cannot be trusted
record SavedTrack(List<SavedRow> rows, List<SavedRow> events, long soundFromMillis) {
  /// A counter that rises by no more than this goes on.
  private static final int STEP = 3;

  private static final Comparator<SavedRow> AS_TAKEN =
      Comparator.comparingLong(SavedRow::timeMillis)
          .thenComparingLong(SavedRow::seq)
          .thenComparing(row -> !row.hasFix())
          .thenComparingInt(SavedRow::number);

  /// @param saved in order of arrival
  /// @param doubtMillis the engine did not go by the time of some position that had come by then
  static SavedTrack of(List<SavedRow> saved, long doubtMillis) {
    List<SavedRow> events = new ArrayList<>();
    List<SavedRow> timed = new ArrayList<>();
    long doubted = doubtMillis;
    for (SavedRow row : saved) {
      if (!row.isPosition()) {
        events.add(row);
      } else if (row.timeMillis() != ABSENT) {
        timed.add(row);
      } else if (row.hasFix()) {
        doubted = Math.max(doubted, row.arrivalMillis());
      }
    }
    timed.sort(AS_TAKEN);
    long soundFrom = Math.max(lastBy(doubted, timed), lastUnsound(timed));
    List<SavedRow> rows = new ArrayList<>();
    for (SavedRow row : timed) {
      SavedRow last = rows.isEmpty() ? null : rows.getLast();
      if (row.timeMillis() > soundFrom
          && (last == null || !row.isCopyOf(last))
          && (row.hasFix() || (last != null && fits(last, row)))) {
        rows.add(row);
      }
    }
    return new SavedTrack(rows, events, soundFrom);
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
    return row.seq() == ABSENT || goesOn(last.seq(), row.seq());
  }

  /// Where a clock was set back, stuck or wild, a count leaves off at one time and goes on at
  /// another that is not the next. With no counter, two places have one time.
  private static long lastUnsound(List<SavedRow> sorted) {
    List<SavedRow> rows = sorted.stream().filter(SavedRow::hasFix).toList();
    long unsound = Long.MIN_VALUE;
    List<SavedRow> starts = new ArrayList<>();
    NavigableMap<Long, SavedRow> ends = new TreeMap<>();
    for (int i = 0; i <= rows.size(); i++) {
      SavedRow last = i == 0 ? null : rows.get(i - 1);
      SavedRow row = i == rows.size() ? null : rows.get(i);
      if (last != null && row != null && Times.isWild(last.timeMillis(), row.timeMillis())) {
        unsound = last.timeMillis();
      }
      if (last != null
          && row != null
          && (row.seq() == last.seq() || goesOn(last.seq(), row.seq()))) {
        boolean clash = row.seq() == ABSENT && row.isCopyOf(last) && !row.isAt(last);
        unsound = clash ? row.timeMillis() : unsound;
        continue;
      }
      if (last != null) {
        ends.put(last.seq(), last);
      }
      if (row != null && row.seq() != ABSENT) {
        starts.add(row);
      }
    }
    for (SavedRow start : starts) {
      for (SavedRow end : ends.subMap(start.seq() - STEP, start.seq()).values()) {
        unsound = Math.max(unsound, Math.max(start.timeMillis(), end.timeMillis()));
      }
    }
    return unsound;
  }

  private static boolean goesOn(long seq, long next) {
    return seq != ABSENT && next > seq && next <= seq + STEP;
  }

  /// Whether positions that are timed well after the one at `millis` came before it, though it is
  /// the last that the engine believed.
  boolean wentBackTo(long millis) {
    int last = millis == Long.MAX_VALUE ? -1 : countBefore(millis + 1) - 1;
    return last >= 0
        && rows.subList(countBefore(millis + Limits.CLOCK_TOLERANCE_MILLIS), rows.size()).stream()
                .filter(row -> row.hasFix() && row.number() < rows.get(last).number())
                .count()
            >= Limits.RESET_POSITIONS;
  }

  SavedTrack only(Predicate<SavedRow> kept) {
    return new SavedTrack(rows.stream().filter(kept).toList(), events, soundFromMillis);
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

  /// For each position, the first to arrive of it and all that were taken later. It is another one
  /// if this position was overtaken.
  List<SavedRow> firstArrivals() {
    SavedRow[] first = new SavedRow[rows.size()];
    for (int i = first.length - 1; i >= 0; i--) {
      boolean overtaken = i + 1 < first.length && first[i + 1].number() < rows.get(i).number();
      first[i] = overtaken ? first[i + 1] : rows.get(i);
    }
    return List.of(first);
  }
}
