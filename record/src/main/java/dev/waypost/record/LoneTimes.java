package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;

import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// Deals with a single wrong time amid sound ones as the live engine does, so that it is no fault
/// of the clock. With a counter the position keeps its place. With none, or one that has stuck, it
/// is left out.
final class LoneTimes {
  private LoneTimes() {}

  /// @param came positions that came live, in order of arrival
  static List<SavedRow> mended(List<SavedRow> came) {
    List<SavedRow> rows = new ArrayList<>(came.size());
    boolean hasStuck = false;
    for (int i = 0; i < came.size(); i++) {
      SavedRow row = came.get(i);
      hasStuck |= sticksAt(came, i);
      if (i == 0 || i + 1 == came.size() || !liesOutside(came.get(i - 1), row, came.get(i + 1))) {
        rows.add(row);
        continue;
      }
      SavedRow last = came.get(i - 1);
      SavedRow next = came.get(i + 1);
      if (row.countsOnFrom(last) && next.countsOnFrom(row)) {
        if (hasStuck) {
          continue;
        }
        long stepMillis = (next.timeMillis() - last.timeMillis()) / 2;
        long usualMillis = i > 1 ? last.timeMillis() - came.get(i - 2).timeMillis() : 0;
        rows.add(
            row.takenAt(
                last.timeMillis()
                    + (usualMillis > 0 ? Math.min(usualMillis, stepMillis) : stepMillis)));
      } else if (row.seq() != Position.ABSENT || !isMisplaced(last, row, next, rows)) {
        rows.add(row);
      }
    }
    placeThoseWithNoFix(rows);
    return rows;
  }

  /// Whether so many positions have had one number that the engine goes by their times from here.
  private static boolean sticksAt(List<SavedRow> came, int at) {
    SavedRow row = came.get(at);
    return at >= Limits.RESET_POSITIONS
        && row.seq() != Position.ABSENT
        && IntStream.range(at - Limits.RESET_POSITIONS, at)
            .allMatch(
                i ->
                    came.get(i).seq() == row.seq()
                        && came.get(i).timeMillis() < came.get(i + 1).timeMillis());
  }

  /// A receiver with no fix may give any time. Such a row still fills its place in the count, so
  /// that no time goes unobserved.
  private static void placeThoseWithNoFix(List<SavedRow> rows) {
    int nextFix = 0;
    for (int i = 1; i < rows.size(); i++) {
      SavedRow last = rows.get(i - 1);
      SavedRow row = rows.get(i);
      if (row.hasFix() || !row.countsOnFrom(last)) {
        continue;
      }
      while (nextFix < rows.size() && (nextFix < i || !rows.get(nextFix).hasFix())) {
        nextFix++;
      }
      boolean isAhead =
          nextFix < rows.size()
              && rows.get(nextFix).seq() > row.seq()
              && rows.get(nextFix).timeMillis() < row.timeMillis();
      if (isAhead || row.timeMillis() < last.timeMillis()) {
        rows.set(i, row.takenAt(last.timeMillis()));
      }
    }
  }

  private static boolean liesOutside(SavedRow last, SavedRow row, SavedRow next) {
    return row.hasFix()
        && last.hasFix()
        && next.hasFix()
        && last.timeMillis() < next.timeMillis()
        && !Times.isWild(last.timeMillis(), next.timeMillis())
        && (row.timeMillis() < last.timeMillis() - CLOCK_TOLERANCE_MILLIS
            || row.timeMillis() > next.timeMillis() + CLOCK_TOLERANCE_MILLIS);
  }

  /// Whether a position's time is wild, or the track lacks one just where it came, and has no room
  /// for it where its time would put it. A late position is the other way round.
  private static boolean isMisplaced(
      SavedRow last, SavedRow row, SavedRow next, List<SavedRow> earlier) {
    if (Times.isWild(last.timeMillis(), row.timeMillis())) {
      return true;
    }
    double meters = row.metersTo(last) + row.metersTo(next);
    int at = Collections.binarySearch(earlier, row, Comparator.comparingLong(SavedRow::timeMillis));
    if (at >= -1 || ~at == earlier.size() || meters > 2 * last.metersTo(next)) {
      return false;
    }
    SavedRow before = earlier.get(~at - 1);
    SavedRow after = earlier.get(~at);
    return after.number() == before.number() + 1
        && 3 * (after.timeMillis() - before.timeMillis())
            < 2 * (next.timeMillis() - last.timeMillis())
        && row.metersTo(before) + row.metersTo(after) > 2 * (meters + before.metersTo(after));
  }
}
