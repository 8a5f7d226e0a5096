package dev.waypost.record;

import dev.waypost.engine.Rerun;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.LateStretch;
import dev.waypost.model.Position;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Gives the positions of a device with no clock their places in its track, by their counter. Those
/// that came in time keep the times that they had live, and the late ones get theirs from an
/// [UntimedCount].
final class UntimedRows {
  private final List<UntimedCount> counts = new ArrayList<>();

  /// The count of each position that is no repeat, by its number.
  private final Map<Integer, UntimedCount> countOf = new HashMap<>();

  /// The numbers of the rows by which the engine had taken the counter to have begun anew.
  private final NavigableSet<Integer> restarts = new TreeSet<>();

  /// The moments at which late ones came: by the first of each run, its last.
  private final NavigableMap<Long, Long> late = new TreeMap<>();

  /// The positions before this index belong to a rise that has been looked at.
  private int risenUntil;

  /// A wait depends on the operator's settings and the device's habits. So an engine is given the
  /// positions as they came, and says which were late and where the counter has restarted.
  private UntimedRows(Archive archive, List<SavedRow> came) {
    Position first = came.getFirst().position();
    var run = new Rerun(archive.edits(), first.operator(), first.device(), archive.hasTrueClock());
    for (SavedRow row : came) {
      long before = run.engine().count(Counter.RESTARTS);
      run.add(row.position(), row.arrivalMillis(), row.version());
      if (row.number() == came.getLast().number()) {
        run.engine().finish(run.alerts());
      }
      noteLate(run);
      if (run.engine().count(Counter.RESTARTS) > before) {
        restarts.add(row.number());
      }
    }
    List<SavedRow> untimed = came.stream().filter(row -> !row.isTimed()).toList();
    for (int i = 0; i < untimed.size(); i++) {
      take(untimed, i);
    }
    counts.forEach(UntimedCount::settle);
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
    return row.isTimed() || !row.isPosition() || row.isImported();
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

  private void take(List<SavedRow> came, int at) {
    SavedRow row = came.get(at);
    boolean isLate = cameLate(row.arrivalMillis());
    UntimedCount count = counts.isEmpty() ? null : counts.getLast();
    if (count != null && count.last().position().epoch() == row.position().epoch()) {
      if (count.repeats(row) || (isLate && counts.stream().anyMatch(each -> each.repeats(row)))) {
        return;
      }
      UntimedCount gap = isLate ? withGapAt(row.seq()) : null;
      UntimedCount older = count.isFarBelow(row.seq()) ? olderWithRoomFor(row.seq()) : null;
      if (older != null) {
        count = older;
        isLate = true;
      } else if (gap != null && gap != count) {
        count = gap;
      } else if (count.get(row.seq()) != null
          || (!isLate && ledToRestart(count, came, at))
          || (at >= risenUntil && risesAnew(count, came, at))) {
        count = null;
      }
    } else {
      count = null;
    }
    if (count == null) {
      count = new UntimedCount(row);
      counts.add(count);
      risenUntil = at;
    }
    count.add(row, isLate);
    countOf.put(row.number(), count);
  }

  private @Nullable UntimedCount withGapAt(long seq) {
    return counts.reversed().stream()
        .filter(each -> each.spans(seq) && each.get(seq) == null)
        .findFirst()
        .orElse(null);
  }

  /// The end of a count may come after the next has begun.
  private @Nullable UntimedCount olderWithRoomFor(long seq) {
    return counts.reversed().stream()
        .filter(each -> !each.isFarBelow(seq) && each.stepsAbove(seq) <= 0 && each.get(seq) == null)
        .findFirst()
        .orElse(null);
  }

  /// Whether a position is the first of those below the count's last that led to a restart.
  private boolean ledToRestart(UntimedCount count, List<SavedRow> came, int at) {
    Integer restart = restarts.ceiling(came.get(at).number());
    return restart != null
        && came.get(at).seq() < count.last().seq()
        && came.subList(at, came.size()).stream()
            .takeWhile(each -> each.number() < restart)
            .allMatch(each -> each.seq() <= count.last().seq());
  }

  /// Whether the rising numbers from a position on are a new count, though the engine may have
  /// taken them for a backlog. They are if they run into a used number with another place. Unless
  /// they fill a gap, they also are if they end short of the count or came at its pace. If the
  /// count goes on after them, they must end far below it, and have its pace or outlast it.
  private boolean risesAnew(UntimedCount count, List<SavedRow> came, int at) {
    SavedRow first = came.get(at);
    if (first.seq() > count.last().seq()) {
      return false;
    }
    SavedRow last = first;
    for (risenUntil = at + 1; risenUntil < came.size(); risenUntil++) {
      SavedRow next = came.get(risenUntil);
      if (count.repeats(next) || (next.seq() == last.seq() && next.hasPlaceOf(last))) {
        continue;
      }
      if (next.seq() > count.last().seq()
          || next.seq() <= last.seq()
          || next.position().epoch() != first.position().epoch()) {
        break;
      }
      if (count.get(next.seq()) != null) {
        return true;
      }
      last = next;
    }
    long steps = count.stepsAbove(last.seq());
    boolean isFar = steps > UntimedCount.NEAR_STEPS;
    boolean isLive = count.hasPaceOf(first, last);
    return !count.spans(first.seq())
        && (goesOn(count, came, risenUntil)
            ? isFar && (isLive || came.getLast().seq() <= count.last().seq())
            : steps > SavedRow.STEP || isLive);
  }

  /// Whether a count has its next position before any other reaches its numbers. More of a backlog
  /// may come in between.
  private static boolean goesOn(UntimedCount count, List<SavedRow> came, int from) {
    return came.subList(from, came.size()).stream()
        .limit(UntimedCount.NEAR_STEPS)
        .filter(row -> !count.repeats(row))
        .filter(row -> count.spans(row.seq()) || row.seq() > count.last().seq())
        .findFirst()
        .filter(row -> !count.spans(row.seq()))
        .isPresent();
  }

  private @Nullable SavedRow place(SavedRow row) {
    UntimedCount count = countOf.get(row.number());
    return count == null ? null : row.takenAt(count.millisOf(row.seq()));
  }
}
