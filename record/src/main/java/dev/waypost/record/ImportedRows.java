package dev.waypost.record;

import dev.waypost.engine.EditIndex;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/// Sifts imported history, which may repeat itself and the positions that came live.
final class ImportedRows {
  /// An export may round a place by this much.
  private static final double SAME_PLACE_METERS = 2;

  private static final Comparator<SavedRow> BY_TIME =
      Comparator.comparingLong(SavedRow::timeMillis);

  private ImportedRows() {}

  /// Those that repeat no live position. Another system's export may have another counter or none,
  /// and times in whole seconds or minutes. Both lists are in order of time.
  static List<SavedRow> beside(List<SavedRow> live, List<SavedRow> imported) {
    return IntStream.range(0, imported.size())
        .filter(i -> !repeatsAny(imported.get(i), roundingMillis(imported, i), live))
        .mapToObj(imported::get)
        .toList();
  }

  /// One time in sixty falls on a whole minute by chance, but then its neighbours do not.
  private static long roundingMillis(List<SavedRow> rows, int at) {
    return rows.subList(Math.max(0, at - 1), Math.min(rows.size(), at + 2)).stream()
            .allMatch(row -> row.timeMillis() % Limits.MINUTE == 0)
        ? Limits.MINUTE
        : Limits.SECOND;
  }

  private static boolean repeatsAny(SavedRow row, long reach, List<SavedRow> live) {
    long millis = row.timeMillis();

    int found =
        Collections.binarySearch(
            live, row.takenAt(millis - Math.max(Limits.SECOND - 1, reach / 2)), BY_TIME);
    return live.subList(found < 0 ? ~found : found, live.size()).stream()
        .takeWhile(other -> other.timeMillis() < millis + reach)
        .anyMatch(
            other ->
                Math.abs(other.timeMillis() - millis) < Limits.SECOND
                    || other.metersTo(row) < SAME_PLACE_METERS);
  }

  /// One row for each place that a time has. A later import lets it meet newer zones, but only if
  /// none that it has met was changed or deleted in between, which would take its visits away.
  static List<SavedRow> eachOnce(List<SavedRow> sorted, EditIndex edits) {
    Map<Long, Long> changes = new HashMap<>();
    BinaryOperator<SavedRow> counting =
        (one, other) -> {
          SavedRow first = one.number() < other.number() ? one : other;
          SavedRow last = one.number() < other.number() ? other : one;
          long changed =
              changes.computeIfAbsent(
                  Math.max(first.version(), edits.catalog().horizon().version()),
                  version ->
                      edits.firstChangeAfter(
                          first.position().operator(), first.position().device(), version));
          return last.version() < changed ? last : first;
        };
    List<SavedRow> rows = new ArrayList<>();
    Map<Long, SavedRow> byPlace = new LinkedHashMap<>();
    for (int i = 0; i < sorted.size(); i++) {
      SavedRow row = sorted.get(i);
      byPlace.merge(
          ((long) row.position().latE7() << Integer.SIZE) + row.position().lonE7(), row, counting);
      if (i + 1 == sorted.size() || sorted.get(i + 1).timeMillis() > row.timeMillis()) {
        rows.addAll(byPlace.values());
        byPlace.clear();
      }
    }
    return rows;
  }
}
