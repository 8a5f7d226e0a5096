package dev.waypost.record;

import dev.waypost.engine.Rerun;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.record.ClockFaults.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Puts a window's positions in the order in which they were taken. Their own times give that
/// order, so the track is cut wherever something shows those to be unsound.
final class SoundStretches {
  /// So few positions between two faults are taken to be part of one.
  private static final int FEWEST_BETWEEN = 16;

  private SoundStretches() {}

  /// In order. There is one more than there are faults, so the first or the last may be empty.
  ///
  /// @param doubt where the live engine did not go by the device's times
  static List<SavedTrack> of(Archive archive, Window window, ClockDoubts.@Nullable Doubt doubt) {
    return stretches(archive, window, live -> doubt == null ? List.of() : faultsOf(doubt, live));
  }

  /// For a track of any age. The live engine's doubts are kept for only two days, so another engine
  /// is asked about the steps back that nothing has refuted.
  static List<SavedTrack> inHindsight(Archive archive, Window window) {
    return stretches(
        archive,
        window,
        live -> {
          List<Fault> steps = new Contradictions(live).unrefuted();
          long doubtedMillis = steps.isEmpty() ? 0 : firstDoubtedMillis(archive, window);
          return steps.stream().filter(step -> step.toMillis() >= doubtedMillis).toList();
        });
  }

  private static long firstDoubtedMillis(Archive archive, Window window) {
    List<SavedRow> came = Repeats.without(window.positions(false));
    Position first = came.getFirst().position();
    var run = new Rerun(archive.edits(), first.operator(), first.device(), archive.hasTrueClock());
    long version = archive.edits().catalog().horizon().version();
    came.forEach(row -> run.add(row.position(), row.arrivalMillis(), version));
    run.advanceTo(came.getLast().arrivalMillis() + Limits.HOUR, version);
    run.takeDoubt();
    return run.doubtedMillis();
  }

  /// @param doubted gives the faults that an engine has found among the live positions
  private static List<SavedTrack> stretches(
      Archive archive, Window window, Function<List<SavedRow>, List<Fault>> doubted) {
    List<SavedRow> live = live(window);
    List<SavedRow> imported = ImportedRows.beside(live, sorted(window.positions(true)));
    List<Fault> faults = new ArrayList<>(ClockFaults.in(imported, window::holds));
    if (live.stream().anyMatch(SavedRow::isTimed)) {
      faults.addAll(faultsIn(window, live));
    }
    live.removeIf(row -> !window.holds(row));
    faults.addAll(doubted.apply(live));
    faults.sort(Comparator.comparingLong(Fault::fromMillis));
    return cut(joined(archive, window, live, imported), faults);
  }

  /// Those that the arrivals of live positions suggest, and that [Contradictions] bear out.
  private static List<Fault> faultsIn(Window window, List<SavedRow> live) {
    List<Fault> faults = new ArrayList<>(ClockFaults.in(live, window::holds));
    new ArrivalClock(SecondClock.leftOut(window.positions(false)))
        .faults().stream()
            .filter(fault -> window.period().overlaps(fault.fromMillis(), fault.toMillis()))
            .forEach(faults::add);
    return faults.isEmpty()
        ? faults
        : faults.stream().filter(new Contradictions(live)::bearOut).toList();
  }

  /// All in the order of their times, sound or not.
  static SavedTrack despiteFaults(Archive archive, Window window) {
    List<SavedRow> live = live(window);
    List<SavedRow> imported = ImportedRows.beside(live, sorted(window.positions(true)));
    live.removeIf(row -> !window.holds(row));
    return joined(archive, window, live, imported);
  }

  private static SavedTrack joined(
      Archive archive, Window window, List<SavedRow> live, List<SavedRow> imported) {
    List<SavedRow> all = eachOnce(live);
    all.addAll(ImportedRows.eachOnce(imported, archive.edits()));
    List<SavedRow> rows = new ArrayList<>();
    for (SavedRow row : sorted(all)) {
      if (row.hasFix() || (!rows.isEmpty() && fits(rows.getLast(), row))) {
        rows.add(row);
      }
    }
    return SavedTrack.whole(rows, window.rows().stream().filter(row -> !row.isPosition()).toList());
  }

  private static List<SavedRow> live(Window window) {
    return sorted(LoneTimes.mended(SecondClock.leftOut(window.positions(false))));
  }

  private static List<SavedRow> sorted(List<SavedRow> rows) {
    List<SavedRow> sorted = new ArrayList<>(rows);
    sorted.sort(SavedRow.AS_TAKEN);
    for (int first = 0, end = 1; end <= sorted.size(); end++) {
      if (end == sorted.size() || sorted.get(end).timeMillis() > sorted.get(first).timeMillis()) {
        if (first > 0 && sorted.get(first).seq() < sorted.get(first - 1).seq()) {
          putOldCountFirst(sorted.get(first - 1), sorted.subList(first, end));
        }
        first = end;
      }
    }
    return sorted;
  }

  /// For positions that share a time, within which their counter has restarted.
  private static void putOldCountFirst(SavedRow last, List<SavedRow> rows) {
    Collections.rotate(rows, (int) rows.stream().filter(row -> row.seq() > last.seq()).count());
  }

  /// It reaches to the latest time of those that had come by then.
  private static List<Fault> faultsOf(ClockDoubts.Doubt doubt, List<SavedRow> sorted) {
    long lastMillis =
        sorted.stream()
            .filter(row -> row.hasFix() && row.arrivalMillis() <= doubt.micros() / 1000)
            .mapToLong(SavedRow::timeMillis)
            .reduce(doubt.fromMillis(), Math::max);
    var fault = new Fault(doubt.fromMillis(), Math.min(lastMillis, doubt.toMillis()));
    return !doubt.isQuestioned() || new Contradictions(sorted).uphold(fault)
        ? List.of(fault)
        : List.of();
  }

  /// Other places that come straight after a position, with its time and number, are kept. The
  /// engine tells whether they are copies, or a device's that reports faster than its clock ticks.
  private static List<SavedRow> eachOnce(List<SavedRow> sorted) {
    List<SavedRow> rows = new ArrayList<>();
    int nextNumber = 0;
    for (SavedRow row : sorted) {
      SavedRow last = rows.isEmpty() ? null : rows.getLast();
      if (last != null && row.isCopyOf(last)) {
        if (row.number() == nextNumber) {
          nextNumber++;
          if (row.hasFix() && !row.hasPlaceOf(last)) {
            rows.add(row);
          }
        }
      } else {
        rows.add(row);
        nextNumber = row.number() + 1;
      }
    }
    return rows;
  }

  /// Whether a position with no fix has its place in the sequence where its time puts it.
  private static boolean fits(SavedRow last, SavedRow row) {
    boolean isUncounted = !row.countsOnFrom(last);
    if (isUncounted
        && (row.isImported() || last.isImported() || row.number() == last.number() + 1)) {
      return row.timeMillis() - last.timeMillis() <= Limits.LONG_SILENCE_MILLIS;
    }
    return row.seq() == Position.ABSENT
        ? row.timeMillis() - last.timeMillis() <= Limits.CLOCK_TOLERANCE_MILLIS
        : row.countsOnFrom(last);
  }

  private static List<SavedTrack> cut(SavedTrack whole, List<Fault> faults) {
    List<SavedTrack> stretches = new ArrayList<>();
    long after = Long.MIN_VALUE;
    for (Fault fault : faults) {
      SavedTrack before = whole.between(after, fault.fromMillis());
      if (stretches.isEmpty() || before.rows().size() >= FEWEST_BETWEEN) {
        stretches.add(before);
      }
      after = Math.max(after, fault.toMillis());
    }
    stretches.add(whole.between(after, Long.MAX_VALUE));
    return stretches;
  }
}
