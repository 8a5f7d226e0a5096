package dev.waypost.record;

import dev.waypost.engine.Rerun;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.LateStretch;
import dev.waypost.model.Position;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Gives the late positions of a device with no clock their places in its track, by their counter.
/// They count as taken at even steps between the two that their gap lay between. Any other position
/// keeps the time of its arrival, as it had live.
final class UntimedRows {
  /// Those of the present count that came in time, by their counter.
  private final NavigableMap<Long, SavedRow> timely = new TreeMap<>();

  /// The moments at which late ones came: by the first of each run, its last.
  private final NavigableMap<Long, Long> late = new TreeMap<>();

  /// A wait depends on the operator's settings and the device's habits. So an engine is given the
  /// positions as they came, and says which were late.
  private UntimedRows(Archive archive, List<SavedRow> came) {
    Position first = came.getFirst().position();
    var run = new Rerun(archive.edits(), first.operator(), first.device(), archive.hasTrueClock());
    for (SavedRow row : came) {
      run.add(row.position(), row.arrivalMillis(), row.version());
      noteLate(run);
    }
    run.engine().finish(run.alerts());
    noteLate(run);
  }

  private void noteLate(Rerun run) {
    run.alerts().clear();
    for (LateStretch stretch : run.engine().takeOutcome().late()) {
      long fromMillis =
          cameLate(stretch.fromMillis())
              ? late.floorKey(stretch.fromMillis())
              : stretch.fromMillis();
      SortedMap<Long, Long> covered = late.subMap(fromMillis, stretch.toMillis() + 1);
      long toMillis = covered.values().stream().reduce(stretch.toMillis(), Math::max);
      covered.clear();
      late.put(fromMillis, toMillis);
    }
  }

  private boolean cameLate(long millis) {
    Map.Entry<Long, Long> run = late.floorEntry(millis);
    return run != null && millis <= run.getValue();
  }

  /// Leaves out repeats, which come at other times than what they repeat.
  ///
  /// @param rows in order of arrival
  static List<SavedRow> placed(Archive archive, List<SavedRow> rows) {
    if (rows.stream().allMatch(UntimedRows::keepsItsTime)) {
      return rows;
    }
    var count =
        new UntimedRows(
            archive, rows.stream().filter(row -> row.isPosition() && !row.isImported()).toList());
    return rows.stream()
        .map(row -> keepsItsTime(row) ? row : count.place(row))
        .filter(Objects::nonNull)
        .toList();
  }

  private static boolean keepsItsTime(SavedRow row) {
    return row.isTimed() || !row.isPosition();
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
    return came.stream()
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
    if (before != null && after != null && cameLate(row.arrivalMillis())) {
      long fromMillis = before.getValue().timeMillis();
      double stepMillis =
          (double) Math.max(0, after.getValue().timeMillis() - fromMillis)
              / (after.getKey() - before.getKey());
      return row.takenAt(fromMillis + Math.round(stepMillis * (row.seq() - before.getKey())));
    }
    timely.put(row.seq(), row);
    return row;
  }
}
