package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The positions with no `time` from one start of their counter to the next. Those that came in
/// time give each number of that count a time, which never goes back.
final class UntimedCount {
  /// So many steps after the first position show at which pace those before it were taken.
  private static final int PACE_STEPS = 8;

  /// A backlog ends within so many numbers of the position that came ahead of it.
  static final int NEAR_STEPS = 32;

  /// Fewer steps show no pace.
  private static final int LEAST_STEPS = 3;

  private final NavigableMap<Long, SavedRow> rows = new TreeMap<>();

  private final NavigableMap<Long, SavedRow> late = new TreeMap<>();

  UntimedCount(SavedRow first) {
    rows.put(first.seq(), first);
  }

  /// Keeps only the first with each number.
  void add(SavedRow row, boolean isLate) {
    if (get(row.seq()) == null) {
      (isLate && row.seq() < rows.lastKey() ? late : rows).put(row.seq(), row);
    }
  }

  @Nullable SavedRow get(long seq) {
    return rows.getOrDefault(seq, late.get(seq));
  }

  SavedRow last() {
    return rows.lastEntry().getValue();
  }

  /// Whether a number lies between its first and its last.
  boolean spans(long seq) {
    return rows.firstKey() <= seq && seq <= rows.lastKey();
  }

  /// Whether it has a position with that one's number and place.
  boolean repeats(SavedRow row) {
    SavedRow same = get(row.seq());
    return same != null && same.hasPlaceOf(row);
  }

  /// How far above a number it begins, with the late ones that lie above that number.
  long stepsAbove(long seq) {
    Long lateAbove = late.ceilingKey(seq);
    return Math.min(rows.firstKey(), lateAbove == null ? Long.MAX_VALUE : lateAbove) - seq;
  }

  /// Whether it ends too far below a number for that to go on from it.
  boolean isFarBelow(long seq) {
    return seq - rows.lastKey() > NEAR_STEPS;
  }

  /// Whether the positions from one to another came no more than twice as fast as its own.
  boolean hasPaceOf(SavedRow from, SavedRow to) {
    return to.seq() - from.seq() >= LEAST_STEPS && 2 * stepMillis(from, to) >= firstStepMillis();
  }

  /// Once all have been added. A position that waited for another was judged at that one's time.
  void settle() {
    long millis = Long.MIN_VALUE;
    for (Map.Entry<Long, SavedRow> each : rows.entrySet()) {
      millis = Math.max(millis, each.getValue().timeMillis());
      each.setValue(each.getValue().takenAt(millis));
    }
  }

  /// For a number up to the last. Those of a gap count as taken at even steps through it.
  long millisOf(long seq) {
    SavedRow after = rows.ceilingEntry(seq).getValue();
    Map.Entry<Long, SavedRow> before = rows.lowerEntry(seq);
    double stepMillis = before == null ? firstStepMillis() : stepMillis(before.getValue(), after);
    long backMillis = Math.round(stepMillis * (after.seq() - seq));
    return after.timeMillis()
        - (before == null ? Math.min(backMillis, Limits.LATE_BACKLOG_MILLIS) : backMillis);
  }

  private double firstStepMillis() {
    SavedRow first = rows.firstEntry().getValue();
    SavedRow later = rows.values().stream().skip(PACE_STEPS).findFirst().orElse(last());
    return later.timeMillis() > first.timeMillis() ? stepMillis(first, later) : Limits.SECOND;
  }

  private static double stepMillis(SavedRow from, SavedRow to) {
    return (double) (to.timeMillis() - from.timeMillis()) / (to.seq() - from.seq());
  }
}
