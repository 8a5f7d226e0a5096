package dev.waypost.record;

import static java.util.stream.Collectors.toSet;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// One device's saved positions, each once and in the order in which they were taken. See
/// [SoundStretches].
///
/// @param events what the cluster did to the device, in order of arrival
/// @param soundFromMillis positions up to here have been left out, as their times cannot be trusted
/// @param soundUntilMillis so have those from here on
record SavedTrack(
    List<SavedRow> rows, List<SavedRow> events, long soundFromMillis, long soundUntilMillis) {
  static SavedTrack whole(List<SavedRow> rows, List<SavedRow> events) {
    return new SavedTrack(rows, events, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /// The part between two faults.
  SavedTrack between(long afterMillis, long beforeMillis) {
    int first = countBefore(afterMillis + 1);
    return new SavedTrack(
        rows.subList(first, Math.max(first, countBefore(beforeMillis))),
        events,
        afterMillis,
        beforeMillis);
  }

  boolean beginsAtFault() {
    return soundFromMillis != Long.MIN_VALUE;
  }

  boolean endsAtFault() {
    return soundUntilMillis != Long.MAX_VALUE;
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

  /// Whether two positions have one time and number. Which of those the engine judges depends on
  /// all that the device has sent.
  boolean hasTies() {
    return IntStream.range(1, rows.size()).anyMatch(i -> rows.get(i).isCopyOf(rows.get(i - 1)));
  }

  /// Whether all came at the pace at which they were taken, so that the engine has seen them just
  /// as a [TimelyRun] would.
  boolean isLive() {
    SavedRow first = rows.getFirst();
    return rows.getLast().arrivalMillis() - first.arrivalMillis() > SavedRow.JITTER_MILLIS
        && !hasDelays()
        && withoutOvertaken(row -> !row.hasFix()).rows.size() == rows.size()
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
        .filter(row -> row.number() < retirement && !row.isImported())
        .mapToLong(SavedRow::timeMillis)
        .max();
  }

  SavedTrack only(Predicate<SavedRow> kept) {
    return new SavedTrack(
        rows.stream().filter(kept).toList(), events, soundFromMillis, soundUntilMillis);
  }

  /// Without those of the `suspects` that came after a position that was taken later.
  SavedTrack withoutOvertaken(Predicate<SavedRow> suspects) {
    Iterator<SavedRow> first = firstArrivals().iterator();
    List<SavedRow> kept = new ArrayList<>();
    for (SavedRow row : rows) {
      if (first.next().number() == row.number() || row.isImported() || !suspects.test(row)) {
        kept.add(row);
      }
    }
    return new SavedTrack(kept, events, soundFromMillis, soundUntilMillis);
  }

  /// Without the positions that the live engine may have lacked.
  SavedTrack asHeard() {
    return withoutOvertaken(_ -> true).only(row -> !row.isImported());
  }

  /// The periods in which those of the `suspects` that were overtaken can move an enter or an exit
  /// directly.
  List<Merge.Period> backlogs(Predicate<SavedRow> suspects) {
    List<SavedRow> bounds = firstArrivals();
    IntPredicate isOvertaken =
        i ->
            i < rows.size()
                && bounds.get(i).number() != rows.get(i).number()
                && suspects.test(rows.get(i));
    List<Merge.Period> periods = new ArrayList<>();
    for (int first = 0, last = 0; first < rows.size(); first = ++last) {
      if (isOvertaken.test(first)) {
        while (isOvertaken.test(last + 1)) {
          last++;
        }
        periods.add(
            new Merge.Period(
                millisBeside(rows.get(first).timeMillis(), -Merge.BESIDE),
                millisBeside(rows.get(last).timeMillis(), Merge.BESIDE)));
      }
    }
    return periods;
  }

  /// Whether rules that a run no longer has judged any of it.
  boolean hasOlderRules() {
    return rows.stream().anyMatch(row -> row.rules() != Rules.CURRENT);
  }

  /// Tells whether a time lies in a gap that a position has come into since a moment of ours.
  LongPredicate inGapsFilledSince(long cameMillis) {
    List<SavedRow> bounds = firstArrivals();
    Set<SavedRow> ends =
        IntStream.range(0, rows.size())
            .filter(i -> rows.get(i).arrivalMillis() >= cameMillis)
            .filter(i -> !rows.get(i).equals(bounds.get(i)))
            .mapToObj(bounds::get)
            .collect(toSet());
    return millis ->
        countBefore(millis) < rows.size() && ends.contains(bounds.get(countBefore(millis)));
  }

  /// Whether any of the `suspects` was overtaken, but so briefly that it may have come in time.
  boolean mayHaveAwaited(Predicate<SavedRow> suspects) {
    List<SavedRow> bounds = firstArrivals();
    return IntStream.range(0, rows.size())
        .filter(i -> !rows.get(i).equals(bounds.get(i)) && suspects.test(rows.get(i)))
        .mapToLong(i -> rows.get(i).arrivalMillis() - bounds.get(i).arrivalMillis())
        .anyMatch(millis -> millis <= Limits.LONGEST_WAIT_MILLIS);
  }

  /// In how many places a track that has only some of these rows lacks any.
  long gapsIn(SavedTrack thinner) {
    Set<Integer> kept = thinner.rows.stream().map(SavedRow::number).collect(toSet());
    IntPredicate isLacking = i -> i >= 0 && !kept.contains(rows.get(i).number());
    return IntStream.range(0, rows.size())
        .filter(i -> isLacking.test(i) && !isLacking.test(i - 1))
        .count();
  }

  /// The time of the position that lies so many after a time, or before it.
  long millisBeside(long millis, int positions) {
    return rows.get(Math.clamp(countBefore(millis) + positions, 0, rows.size() - 1)).timeMillis();
  }

  /// Whether a position has the very next number after the one before it.
  boolean countsStraightOnTo(int at) {
    return at > 0
        && at < rows.size()
        && rows.get(at).countsOnFrom(rows.get(at - 1))
        && rows.get(at).seq() == rows.get(at - 1).seq() + 1;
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

  /// For each position, the first to come live of it and all with a fix that were taken later. It
  /// is another one if this position was overtaken. An imported one with none after it stands for
  /// itself.
  List<SavedRow> firstArrivals() {
    SavedRow[] first = new SavedRow[rows.size()];
    SavedRow soonest = null;
    for (int i = first.length - 1; i >= 0; i--) {
      SavedRow row = rows.get(i);
      first[i] =
          soonest != null && (row.isImported() || soonest.number() < row.number()) ? soonest : row;
      soonest = row.hasFix() && !row.isImported() ? first[i] : soonest;
    }
    return List.of(first);
  }
}
