package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Finds the positions of a device with no `seq` that a second, slower clock has timed. They come
/// between those of the first and go along the same road at the same moments, which no backlog
/// does. The live engine has left them out, and so does a review.
final class SecondClock {
  /// So many such positions are no chance.
  private static final int ENOUGH = 3;

  /// The share of them that may be glitches.
  private static final double MOST_ASTRAY = 0.1;

  private static final double NOISE_METERS = 60;

  /// A position whose time is too early for its turn, between the nearest two that are in theirs.
  private record Stray(SavedRow last, SavedRow row, @Nullable SavedRow next) {
    long behindMillis() {
      return last.timeMillis() - row.timeMillis();
    }

    long stepMillis() {
      return next == null ? 0 : next.timeMillis() - last.timeMillis();
    }

    boolean hasClockOf(Stray other) {
      return Math.abs(behindMillis() - other.behindMillis())
          <= Math.max(stepMillis(), other.stepMillis());
    }

    boolean isOnTheWay() {
      return next == null
          || (behindMillis() > 2 * stepMillis()
              && row.metersTo(last) + row.metersTo(next)
                  <= 1.5 * last.metersTo(next) + NOISE_METERS);
    }

    /// A parked device's backlog is on the way too. But it comes faster, or with a live position.
    boolean showsItsClock(Stray before) {
      if (next == null || last.equals(before.last) || !isOnTheWay()) {
        return false;
      }
      long aloneMillis =
          Math.min(
              row.arrivalMillis() - last.arrivalMillis(),
              next.arrivalMillis() - row.arrivalMillis());
      return last.metersTo(next) > 2 * NOISE_METERS
          || (row.keepsPaceWith(before.row) && aloneMillis > stepMillis() / 5);
    }
  }

  private SecondClock() {}

  /// @param came positions that came live, in order of arrival
  static List<SavedRow> leftOut(List<SavedRow> came) {
    Set<SavedRow> unwanted = new HashSet<>();
    List<Stray> strays = strays(came);
    for (int first = 0, end = 1; end <= strays.size(); end++) {
      if (end == strays.size() || !strays.get(end).hasClockOf(strays.get(end - 1))) {
        List<Stray> series = strays.subList(first, end);
        if (isOfAClock(series)) {
          series.forEach(stray -> unwanted.add(stray.row));
        }
        first = end;
      }
    }
    return unwanted.isEmpty()
        ? came
        : came.stream().filter(row -> !unwanted.contains(row)).toList();
  }

  private static List<Stray> strays(List<SavedRow> came) {
    List<Stray> strays = new ArrayList<>();
    List<SavedRow> early = new ArrayList<>();
    SavedRow last = null;
    for (SavedRow row : came) {
      if (!row.hasFix() || row.seq() != Position.ABSENT) {
        continue;
      }
      if (last == null || row.timeMillis() > last.timeMillis()) {
        add(last, early, row, strays);
        last = row;
      } else if (row.timeMillis() < last.timeMillis() - Limits.CLOCK_TOLERANCE_MILLIS) {
        early.add(row);
      }
    }
    add(last, early, null, strays);
    return strays;
  }

  /// A longer row of them is a backlog, or a clock that was set back.
  private static void add(
      @Nullable SavedRow last, List<SavedRow> early, @Nullable SavedRow next, List<Stray> strays) {
    if (last != null && early.size() <= Review.DATED_BACK_POSITIONS) {
      early.forEach(row -> strays.add(new Stray(last, row, next)));
    }
    early.clear();
  }

  private static boolean isOfAClock(List<Stray> series) {
    int shown = 0;
    for (int i = 1; i < series.size(); i++) {
      shown += series.get(i).showsItsClock(series.get(i - 1)) ? 1 : 0;
    }
    return shown + 1 >= ENOUGH
        && series.stream().filter(stray -> !stray.isOnTheWay()).count()
            <= MOST_ASTRAY * series.size();
  }
}
