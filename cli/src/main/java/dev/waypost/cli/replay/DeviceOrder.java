package dev.waypost.cli.replay;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/// Finds the order in which one device took the rows of a file that does not say when they came.
///
/// The candidates are the file's order, that of the times and that of the counter. The one that
/// needs the fewest faults of counter and clock wins, and the file's own wins a tie. So trips that
/// are out of order are sorted, while a restart or a clock that is set back stays where it is. If
/// both have happened and the trips are out of order too, it takes a [TripChain].
final class DeviceOrder {
  // What each fault counts against an order.
  private static final int CROWDED = 1;
  private static final int SKIP = 2;
  private static final int CLOCK_STEP = 3;
  private static final int BREAK = 4;

  /// So many changes in a row between two counts are no chance.
  private static final int TWO_COUNTERS = 4;

  /// @param timeMillis absent too for a receiver with no fix, which may have any date
  record Row(long epoch, long seq, long timeMillis, int latE7, int lonE7) {
    static final Comparator<Row> BY_COUNTER =
        Comparator.comparingLong(Row::epoch).thenComparingLong(Row::seq);

    static Row of(PositionCursor row) {
      boolean blind =
          row.accuracyDm() == Position.NO_FIX_DM || (row.latE7() == 0 && row.lonE7() == 0);
      return new Row(
          row.epoch(), row.seq(), blind ? ABSENT : row.timeMillis(), row.latE7(), row.lonE7());
    }

    boolean restartsAfter(Row last) {
      int order = BY_COUNTER.compare(this, last);
      return order < 0 || (order == 0 && timeMillis != last.timeMillis);
    }

    boolean countsOnFrom(Row last) {
      return epoch == last.epoch && seq == last.seq + 1 && timeMillis > last.timeMillis;
    }

    boolean skipsAfter(Row last) {
      return epoch == last.epoch && seq > last.seq + 1;
    }
  }

  private final List<Row> rows;
  private final boolean counted;
  private final long usualStepMillis;

  private DeviceOrder(List<Row> rows) {
    this.rows = rows;
    counted =
        rows.stream().noneMatch(row -> row.seq == ABSENT)
            && rows.stream().anyMatch(row -> row.seq != rows.getFirst().seq)
            && !hasTwoCounters(rows);
    usualStepMillis = usualRise(rows, Row::timeMillis);
  }

  /// Whether the counter keeps going back to a count that it has left, while the clock goes on. Two
  /// trackers then report under one id, and only the time orders their rows.
  private static boolean hasTwoCounters(List<Row> rows) {
    int returns = 0;
    Row other = rows.getFirst();
    for (int i = 1; i < rows.size() && returns < TWO_COUNTERS; i++) {
      Row last = rows.get(i - 1);
      Row next = rows.get(i);
      if (!next.countsOnFrom(last)) {
        returns = next.countsOnFrom(other) && next.timeMillis >= last.timeMillis ? returns + 1 : 0;
        other = last;
      }
    }
    return returns == TWO_COUNTERS;
  }

  /// The median rise of a field from one row to the next, or 0 if it never rises.
  static long usualRise(List<Row> rows, ToLongFunction<Row> field) {
    long[] values = rows.stream().mapToLong(field).toArray();
    long[] rises =
        IntStream.range(1, values.length)
            .filter(i -> values[i - 1] != ABSENT && values[i] > values[i - 1])
            .mapToLong(i -> values[i] - values[i - 1])
            .sorted()
            .toArray();
    return rises.length == 0 ? 0 : rises[(rises.length - 1) / 2];
  }

  /// @param order the rows' numbers, in the order in which they were taken
  /// @param guessedMillis the times of those for which that is only a guess
  record Found(int[] order, LongSummaryStatistics guessedMillis) {}

  static Found of(List<Row> rows) {
    var device = new DeviceOrder(rows);
    if (!device.counted) {
      return new Found(device.bestSort(), new LongSummaryStatistics());
    }
    var trips = new TripChain(rows);
    int[] order = trips.improve(device.bestSort());
    return new Found(order, trips.guessedMillis(order));
  }

  private int[] bestSort() {
    int[] best = IntStream.range(0, rows.size()).toArray();
    long least = faults(best, false);
    long[] times = placingTimes();
    Comparator<Integer> byTime = Comparator.comparingLong(i -> times[i]);
    Comparator<Integer> byCounter = Comparator.comparing(rows::get, Row.BY_COUNTER);
    for (var order :
        counted ? List.of(byTime.thenComparing(byCounter), byCounter) : List.of(byTime)) {
      int[] sorted =
          IntStream.range(0, rows.size()).boxed().sorted(order).mapToInt(i -> i).toArray();
      long faults = faults(sorted, true);
      if (faults < least) {
        best = sorted;
        least = faults;
      }
    }
    return best;
  }

  /// A row with no time, or with a lone wild one, goes with the row before it.
  private long[] placingTimes() {
    long[] all =
        rows.stream().mapToLong(Row::timeMillis).filter(t -> t != ABSENT).sorted().toArray();
    long[] times = new long[rows.size()];
    long last = all.length == 0 ? 0 : all[0];
    for (int i = 0; i < times.length; i++) {
      last = time(i) == ABSENT || isLone(i, all) ? last : time(i);
      times[i] = last;
    }
    return times;
  }

  /// Whether the rows on both sides of one go on from each other, and none is near it in time.
  private boolean isLone(int i, long[] allTimes) {
    if (i == 0 || i == rows.size() - 1 || time(i - 1) == ABSENT || time(i + 1) == ABSENT) {
      return false;
    }
    long near = Limits.QUIET_INTERVALS * usualStepMillis;
    long span = time(i + 1) - time(i - 1);
    int at = Arrays.binarySearch(allTimes, time(i));
    return span >= 0
        && span <= near
        && (at == 0 || time(i) - allTimes[at - 1] > near)
        && (at == allTimes.length - 1 || allTimes[at + 1] - time(i) > near);
  }

  /// @param sorted such an order answers for every fault at a step, and the file's for the worst
  private long faults(int[] order, boolean sorted) {
    long faults = 0;
    int timed = time(order[0]) == ABSENT ? -1 : order[0];
    for (int i = 1; i < order.length; i++) {
      int next = order[i];
      int counter = counterFault(rows.get(order[i - 1]), rows.get(next));
      int clock = timed < 0 || time(next) == ABSENT ? 0 : clockFault(timed, next, sorted);
      if (counted && counter == 0) {
        clock = Math.min(clock, CLOCK_STEP);
      }
      faults += sorted ? counter + clock : Math.max(counter, clock);
      timed = time(next) == ABSENT ? timed : next;
    }
    return faults;
  }

  private int counterFault(Row last, Row next) {
    return !counted ? 0 : next.restartsAfter(last) ? BREAK : next.skipsAfter(last) ? SKIP : 0;
  }

  /// Sorting by a clock that was set back shuffles two stretches together. With no counter, that
  /// shows as rows from different parts of the file which are closer than the device's rhythm.
  private int clockFault(int last, int next, boolean sorted) {
    long step = time(next) - time(last);
    if (Math.abs(step) > Limits.WILD_TIME_MILLIS) {
      return sorted ? 2 * BREAK : BREAK;
    }
    if (step < 0) {
      return BREAK;
    }
    return !counted && next != last + 1 && step <= usualStepMillis / 2 ? CROWDED : 0;
  }

  private long time(int row) {
    return rows.get(row).timeMillis;
  }
}
