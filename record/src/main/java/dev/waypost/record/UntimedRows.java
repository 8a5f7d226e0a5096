package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Gives the late positions of a device with no clock their places in its track, by their counter.
/// They count as taken at even steps between the two that their gap lay between. Any other position
/// keeps the time of its arrival, as it had live.
final class UntimedRows {
  /// Those of the present count that came in time, by their counter.
  private final NavigableMap<Long, SavedRow> timely = new TreeMap<>();

  private long filledMillis = Long.MIN_VALUE;

  private UntimedRows() {}

  /// Leaves out repeats, which come at other times than what they repeat.
  ///
  /// @param came positions that came live, in order of arrival
  static List<SavedRow> placed(List<SavedRow> came) {
    var count = new UntimedRows();
    return came.stream()
        .map(row -> row.isTimed() ? row : count.place(row))
        .filter(Objects::nonNull)
        .toList();
  }

  /// A dossier knows only when its late positions came. Returns the earliest time that they get.
  static long earliestMillis(Archive archive, Present present)
      throws IOException, UnreviewableException {
    Dossier dossier = present.dossier();
    Selection period =
        Selection.of(dossier.operator())
            .withDevice(dossier.device())
            .between(dossier.fromMillis() - 2 * Limits.LATE_BACKLOG_MILLIS, dossier.toMillis() + 1);
    List<SavedRow> came = Window.read(archive, period, 0).positions(false);
    return placed(came).stream()
        .filter(
            row -> !row.isTimed() && row.arrivalMillis() >= dossier.latecomers().firstCameMillis())
        .mapToLong(SavedRow::timeMillis)
        .reduce(dossier.fromMillis(), Math::min);
  }

  private @Nullable SavedRow place(SavedRow row) {
    SavedRow same = timely.get(row.seq());
    boolean isSameEpoch =
        timely.isEmpty()
            || timely.lastEntry().getValue().position().epoch() == row.position().epoch();
    if (same != null && isSameEpoch && same.hasPlaceOf(row)) {
      return null;
    }
    if (same != null || !isSameEpoch) {
      timely.clear(); // The counter has restarted.
    }
    Map.Entry<Long, SavedRow> before = timely.lowerEntry(row.seq());
    Map.Entry<Long, SavedRow> after = timely.higherEntry(row.seq());
    if (before != null && after != null) {
      long steps = after.getKey() - before.getKey();
      if (isLate(row, steps - 1, after.getValue())) {
        long fromMillis = before.getValue().timeMillis();
        double stepMillis =
            (double) Math.max(0, after.getValue().timeMillis() - fromMillis) / steps;
        return row.takenAt(fromMillis + Math.round(stepMillis * (row.seq() - before.getKey())));
      }
      filledMillis = row.arrivalMillis();
    }
    timely.put(row.seq(), row);
    return row;
  }

  private boolean isLate(SavedRow row, long missing, SavedRow after) {
    boolean isSmall = missing <= Limits.SMALL_GAP_POSITIONS && filledMillis < after.arrivalMillis();
    return after.position().floor() > row.seq()
        || row.arrivalMillis() - Math.max(filledMillis, after.arrivalMillis())
            > (isSmall ? Limits.SMALL_GAP_WAIT_MILLIS : Limits.OUTAGE_WAIT_MILLIS);
  }
}
