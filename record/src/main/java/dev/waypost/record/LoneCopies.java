package dev.waypost.record;

import java.util.ArrayList;
import java.util.List;

/// Finds the positions that repeat a time and a number with another place, and come alone. The
/// engine judges the first copy, so those say nothing of the clock. One that was set back, or has
/// stuck, repeats several times in a row.
final class LoneCopies {
  /// So many other places at times in a row are no chance, however they came.
  private static final int ENOUGH = 3;

  private LoneCopies() {}

  /// Returns the positions with a fix in order of time, and also leaves out exact repeats.
  static List<SavedRow> leftOut(List<SavedRow> positions) {
    List<List<SavedRow>> times = placesByTime(positions);
    List<SavedRow> rows = new ArrayList<>();
    for (int first = 0, end = 1; end <= times.size(); end++) {
      if (end == times.size() || times.get(end).size() == 1 || times.get(first).size() == 1) {
        boolean areLone = areLone(times, first, end);
        for (List<SavedRow> places : times.subList(first, end)) {
          rows.addAll(areLone ? places.subList(0, 1) : places);
        }
        first = end;
      }
    }
    return rows;
  }

  /// Each list begins with the first copy to come.
  private static List<List<SavedRow>> placesByTime(List<SavedRow> positions) {
    List<List<SavedRow>> times = new ArrayList<>();
    for (SavedRow row :
        positions.stream().filter(SavedRow::hasFix).sorted(SavedRow.AS_TAKEN).toList()) {
      List<SavedRow> places = times.isEmpty() ? List.of() : times.getLast();
      if (places.isEmpty() || !row.isCopyOf(places.getFirst())) {
        times.add(new ArrayList<>(List.of(row)));
      } else if (!row.hasPlaceOf(places.getFirst()) && !row.hasPlaceOf(places.getLast())) {
        places.add(row);
      }
    }
    return times;
  }

  private static boolean areLone(List<List<SavedRow>> times, int first, int end) {
    int count = 0;
    for (int at = first; at < end; at++) {
      SavedRow original = times.get(at).getFirst();
      for (SavedRow copy : times.get(at).subList(1, times.get(at).size())) {
        if (++count == ENOUGH
            || copy.position().epoch() != original.position().epoch()
            || (at > 0 && isOfASecondPass(copy, original, times.get(at - 1)))) {
          return false;
        }
      }
    }
    return true;
  }

  /// Whether a position of the time before came beside it, when its own had already been passed.
  private static boolean isOfASecondPass(SavedRow copy, SavedRow original, List<SavedRow> before) {
    return before.stream()
        .anyMatch(
            row -> row.number() > original.number() && Math.abs(row.number() - copy.number()) == 1);
  }
}
