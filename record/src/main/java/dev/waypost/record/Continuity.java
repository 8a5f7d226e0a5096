package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/// Where a track goes on without a break, once it is sorted by time. A clock that leaps leaves a
/// long step there, and one that is set back crowds the times that it passes twice. So positions
/// with no break between them have one clock, however much their delays differ.
final class Continuity {
  private final List<SavedRow> rows;
  private final long usualMillis;

  /// The last time of each unbroken part, by its first.
  private final NavigableMap<Long, Long> parts = new TreeMap<>();

  /// The times after which more than a few positions are missing.
  private final NavigableSet<Long> holes = new TreeSet<>();

  /// @param positions in any order
  Continuity(List<SavedRow> positions) {
    rows = LoneCopies.leftOut(positions);
    long[] steps = IntStream.range(1, rows.size()).mapToLong(this::stepMillis).sorted().toArray();
    usualMillis = steps.length == 0 ? 0 : steps[steps.length / 2];
    for (int first = 0, end = 1; end <= rows.size(); end++) {
      if (end < rows.size() && stepMillis(end) > (SavedRow.STEP + 1) * usualMillis) {
        holes.add(rows.get(end - 1).timeMillis());
      }
      if (end == rows.size() || !goesOnTo(end)) {
        parts.put(rows.get(first).timeMillis(), rows.get(end - 1).timeMillis());
        first = end;
      }
    }
  }

  /// Those with a fix, in order of time, without repeats and [LoneCopies].
  List<SavedRow> rows() {
    return rows;
  }

  /// Whether one was taken before the other, with no break between them.
  boolean leads(SavedRow from, SavedRow to) {
    Map.Entry<Long, Long> part = parts.floorEntry(from.timeMillis());
    return part != null
        && from.timeMillis() <= to.timeMillis()
        && to.timeMillis() <= part.getValue()
        && SavedRow.AS_TAKEN.compare(from, to) < 0
        && (from.timeMillis() < to.timeMillis() || to.countsOnFrom(from));
  }

  /// The same with no hole between them either, as when a backlog has come whole.
  boolean leadsClosely(SavedRow from, SavedRow to) {
    return leads(from, to) && holes.subSet(from.timeMillis(), to.timeMillis()).isEmpty();
  }

  private boolean goesOnTo(int at) {
    return stepMillis(at) <= usualMillis + Limits.CLOCK_TOLERANCE_MILLIS
        && (countsOnTo(at)
            || (3 * stepMillis(at) > 2 * usualMillis && isWithinReach(at) && !mixesCounts(at)));
  }

  /// A counter that wraps or restarts goes back to its start, and counts on either side of that.
  private boolean mixesCounts(int at) {
    return rows.get(at).seq() < rows.get(at - 1).seq()
        && !(rows.get(at).seq() <= SavedRow.STEP && countsOnTo(at - 1) && countsOnTo(at + 1));
  }

  private boolean countsOnTo(int at) {
    return at > 0 && at < rows.size() && rows.get(at).seq() == rows.get(at - 1).seq() + 1;
  }

  /// One of the two may be a glitch, if the track goes on beside it.
  private boolean isWithinReach(int at) {
    return reaches(at - 1, at)
        || (reaches(at - 2, at) && reaches(at, at + 1))
        || (reaches(at - 1, at + 1) && reaches(at - 2, at - 1));
  }

  private boolean reaches(int from, int to) {
    return from >= 0 && to < rows.size() && rows.get(to).isWithinReachOf(rows.get(from));
  }

  private long stepMillis(int at) {
    return rows.get(at).timeMillis() - rows.get(at - 1).timeMillis();
  }
}
