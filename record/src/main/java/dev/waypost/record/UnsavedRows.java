package dev.waypost.record;

import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.model.Alert;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// Makes up the rows that a track lacks from what the engine and the alerts still show of them.
final class UnsavedRows {
  private static final int TEACHING_STEPS = 8;

  private UnsavedRows() {}

  /// Rows at the place where the device stands, if it keeps our time, since a sleep can outlast the
  /// positions' retention. They are enough for an engine to learn its usual interval.
  static List<SavedRow> lastPlace(Archive archive, Present present) {
    DeviceStatus status = present.status();
    DevicePlace place = present.place();
    if (status == null || place == null || !status.keepsTime()) {
      return List.of();
    }
    List<SavedRow> rows = new ArrayList<>();
    for (int left = status.usualIntervalMillis() > 0 ? TEACHING_STEPS : 0; left >= 0; left--) {
      long millis = place.timeMillis() - left * status.usualIntervalMillis();
      Position position =
          Position.of(
              status.operator(),
              place.device(),
              Position.ABSENT,
              millis,
              place.latE7() / 1e7,
              place.lonE7() / 1e7);
      long version = archive.edits().catalog().versionAt(millis);
      rows.add(
          new SavedRow(
              position,
              ClusterEvent.NONE,
              -1 - left,
              millis,
              version,
              false,
              Rules.CURRENT,
              millis));
    }
    return rows;
  }

  /// Release 0.2.0 saved no row for a retirement, so only the exits that it caused tell of it.
  static List<SavedRow> withRetirements(
      List<SavedRow> rows, Recomputation job, Selection period, Archive archive, Present present)
      throws IOException {
    Set<Long> lastTimes =
        archive
            .visits()
            .newestVersions(
                period, job.firstStampOf(period.fromMillis()), present.stamp(), Integer.MAX_VALUE)
            .stream()
            .map(Correction::visit)
            .filter(visit -> (visit.flags() & Alert.RETIRED) != 0)
            .map(Visit::lastInsideAtMillis)
            .collect(Collectors.toCollection(HashSet::new));
    List<SavedRow> all = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      SavedRow row = rows.get(i);
      all.add(row);
      boolean hasNoEvent = i + 1 == rows.size() || rows.get(i + 1).isPosition();
      if (row.isPosition()
          && !row.isImported()
          && lastTimes.remove(row.timeMillis())
          && hasNoEvent) {
        all.add(
            new SavedRow(
                row.position(),
                ClusterEvent.RETIRED,
                row.number(),
                row.arrivalMillis(),
                row.version(),
                false,
                row.rules(),
                row.timeMillis()));
      }
    }
    return all;
  }
}
