package dev.waypost.cli.replay;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.cli.replay.DeviceOrder.Row;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiPredicate;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Orders the trips of a device whose counter and clock have both gone back, so that neither sorts
/// them. It joins those that plainly go on from each other, and looks for the cheapest [Tour] of
/// the chains.
final class TripChain {
  // What each counts against a step. Both going back must cost more than a restart and a move that
  // nobody saw, or an archive that lacks the journeys between its trips would be chained by chance.
  private static final int SKIP = 2;
  private static final int RESTART = 4;
  private static final int UNSEEN_MOVE = 3;
  private static final int SET_BACK = 6;
  private static final int SET_BACK_ALONE = 3;
  private static final int LEAP = 7;
  private static final int OUT_OF_REACH = 12;

  /// What it counts, once, that a file is not in order.
  private static final int OUT_OF_ORDER = 8;

  /// A counter that restarts more often does so by habit, and casts no doubt on a sound clock.
  private static final int RARE_RESTARTS = 2;

  /// A counter may skip so many positions more than there was time for.
  private static final int MOST_SKIPPED = 100;

  /// The most for a step that the file has in the midst of a drive.
  private static final int AMID_TRIP = 5;

  private static final double NEAR_METERS = 100;
  private static final double ORDINARY_MPS = 30;
  private static final double FASTEST_MPS = 100;

  /// A tour of more would take too long, so those are first joined across restarts too.
  private static final int FEW_CHAINS = 100;

  /// An end is tried with so many starts that follow it by time, and as many by counter.
  private static final int NEXT_FEW = 3;

  /// From the end of one chain to the start of another.
  private record Joint(int before, int after, int cost, double distance) {}

  private final List<Row> rows;
  private final long stepMillis;
  private final long stride;

  /// The numbers of the rows that have a time.
  private List<IntList> chains = new ArrayList<>();

  TripChain(List<Row> rows) {
    this.rows = rows;
    stepMillis = DeviceOrder.usualRise(rows, Row::timeMillis);
    stride = Math.max(1, DeviceOrder.usualRise(rows, Row::seq));
  }

  /// The order of the chained trips if that is likelier than `order`, and otherwise `order` itself.
  int[] improve(int[] order) {
    int[] timed = IntStream.of(order).filter(this::isTimed).toArray();
    if (IntStream.range(1, timed.length).noneMatch(i -> goesBack(timed[i - 1], timed[i]))) {
      return order;
    }
    cutIntoTrips();
    join(nextFew(), 0);
    if (chains.size() > FEW_CHAINS) {
      join(nextFew(), RESTART + UNSEEN_MOVE);
    }
    if (chains.size() > FEW_CHAINS) {
      return order;
    }
    chains.sort(Comparator.comparingLong(chain -> rows.get(chain.getInt(0)).timeMillis()));
    int[] chained =
        Tour.of(chains.size(), (before, after) -> joint(before, after).cost).stream()
            .flatMapToInt(chain -> chains.get(chain).intStream())
            .toArray();
    return cost(chained) + (isAsFiled(order) ? OUT_OF_ORDER : 0) < cost(timed)
        ? IntStream.of(chained).flatMap(this::withUntimed).toArray()
        : order;
  }

  /// The times of the rows whose place in an order is a guess: those of the stretches that could
  /// change places, and be less than one unseen move the worse for it.
  LongSummaryStatistics guessedMillis(int[] order) {
    int[] timed = IntStream.of(order).filter(this::isTimed).toArray();
    long setBacks = count(timed, (last, next) -> millis(last, next) < 0);
    long restarts = count(timed, (last, next) -> counterCost(last, next) >= RESTART);
    if (restarts == 0 || (setBacks == 0 && restarts > RARE_RESTARTS)) {
      return new LongSummaryStatistics();
    }
    List<IntList> stretches = stretchesOf(timed);
    var doubted = new BitSet();
    if (stretches.size() <= FEW_CHAINS) {
      IntBinaryOperator step =
          (before, after) -> cost(stretches.get(before).getLast(), stretches.get(after).getInt(0));
      // If shuffled trips do not join up anyway, one more unseen move settles nothing.
      boolean isLoose = setBacks > 0 && !isAsFiled(order) && count(timed, this::movesUnseen) > 0;
      doubted = Tour.inDoubt(stretches.size(), step, UNSEEN_MOVE + (isLoose ? 1 : 0));
    } else if (setBacks > 0 && !isAsFiled(order)) {
      doubted.set(0, stretches.size());
    }
    return doubted.stream()
        .flatMap(stretch -> stretches.get(stretch).intStream())
        .mapToLong(row -> rows.get(row).timeMillis())
        .summaryStatistics();
  }

  /// Cuts an order wherever it does not plainly go on. A stretch in which the device only stands
  /// goes with the one before it.
  private List<IntList> stretchesOf(int[] order) {
    List<IntList> stretches = new ArrayList<>();
    for (int from = 0, to = 1; from < order.length; to++) {
      if (to == order.length
          || (cost(order[to - 1], order[to]) > 0 && !isAmidDrive(order[to - 1], order[to]))) {
        var stretch = new IntArrayList(order, from, to - from);
        if (from > 0
            && stretch.intStream().allMatch(row -> meters(stretch.getInt(0), row) < NEAR_METERS)) {
          stretches.getLast().addAll(stretch);
        } else {
          stretches.add(stretch);
        }
        from = to;
      }
    }
    return stretches;
  }

  private static long count(int[] order, BiPredicate<Integer, Integer> step) {
    return IntStream.range(1, order.length).filter(i -> step.test(order[i - 1], order[i])).count();
  }

  private static boolean isAsFiled(int[] order) {
    return IntStream.range(0, order.length).allMatch(i -> order[i] == i);
  }

  private boolean isTimed(int row) {
    return row >= 0 && row < rows.size() && rows.get(row).timeMillis() != ABSENT;
  }

  /// A row with no time goes with the row before it or, at the very start, with the next.
  private IntStream withUntimed(int row) {
    boolean first = IntStream.iterate(row - 1, i -> i >= 0, i -> i - 1).noneMatch(this::isTimed);
    return IntStream.range(first ? 0 : row, rows.size()).takeWhile(i -> i <= row || !isTimed(i));
  }

  private void cutIntoTrips() {
    int last = -1;
    for (int row : IntStream.range(0, rows.size()).filter(this::isTimed).toArray()) {
      if (last < 0
          || millis(last, row) > Limits.QUIET_INTERVALS * stepMillis
          || cost(last, row) > 0) {
        chains.add(new IntArrayList());
      }
      chains.getLast().add(row);
      last = row;
    }
  }

  private Stream<Joint> nextFew() {
    Comparator<Row> byTime = Comparator.comparingLong(Row::timeMillis);
    return Stream.of(byTime, Row.BY_COUNTER.thenComparing(byTime)).flatMap(this::nextFewBy);
  }

  private Stream<Joint> nextFewBy(Comparator<Row> order) {
    List<Integer> sorted =
        IntStream.range(0, chains.size())
            .boxed()
            .sorted(Comparator.comparing(this::start, order))
            .toList();
    List<Row> starts = sorted.stream().map(this::start).toList();
    return sorted.stream()
        .flatMap(
            before -> {
              int found = Collections.binarySearch(starts, rows.get(end(before)), order);
              int from = found < 0 ? ~found : found;
              return sorted.subList(from, Math.min(sorted.size(), from + NEXT_FEW)).stream()
                  .map(after -> joint(before, after));
            });
  }

  private Row start(int chain) {
    return rows.get(chains.get(chain).getInt(0));
  }

  private int end(int chain) {
    return chains.get(chain).getInt(chains.get(chain).size() - 1);
  }

  /// Of two that cost the same, the one that is shorter in time and on the ground goes first.
  private Joint joint(int before, int after) {
    int last = end(before);
    int next = chains.get(after).getInt(0);
    double distance = (NEAR_METERS + meters(last, next)) * Math.abs(millis(last, next));
    return new Joint(before, after, cost(last, next), distance);
  }

  /// Makes each joint that costs no more than this, unless one of its ends is taken or it would
  /// close a ring.
  private void join(Stream<Joint> joints, int mostCost) {
    int[] next = new int[chains.size()];
    Arrays.fill(next, -1);
    boolean[] follows = new boolean[next.length];
    int[] otherEnd = IntStream.range(0, next.length).toArray();
    for (Joint joint :
        joints
            .filter(each -> each.cost <= mostCost)
            .sorted(Comparator.comparingInt(Joint::cost).thenComparingDouble(Joint::distance))
            .toList()) {
      int head = otherEnd[joint.before];
      int tail = otherEnd[joint.after];
      if (next[joint.before] < 0 && !follows[joint.after] && head != joint.after) {
        next[joint.before] = joint.after;
        follows[joint.after] = true;
        otherEnd[head] = tail;
        otherEnd[tail] = head;
      }
    }
    List<IntList> joined = new ArrayList<>();
    for (int head = 0; head < next.length; head++) {
      if (!follows[head]) {
        joined.add(chains.get(head));
        for (int i = next[head]; i >= 0; i = next[i]) {
          joined.getLast().addAll(chains.get(i));
        }
      }
    }
    chains = joined;
  }

  private long cost(int[] order) {
    return IntStream.range(1, order.length).mapToLong(i -> cost(order[i - 1], order[i])).sum();
  }

  private int cost(int last, int next) {
    long millis = millis(last, next);
    int counter = counterCost(last, next);
    int faults = millis >= 0 ? counter : counter == 0 ? SET_BACK_ALONE : counter + SET_BACK;
    if (faults > AMID_TRIP && isAmidDrive(last, next)) {
      return AMID_TRIP;
    }
    double meters = meters(last, next) - NEAR_METERS;
    if (millis >= 0 && meters > FASTEST_MPS * millis / Limits.SECOND) {
      return faults + OUT_OF_REACH;
    }
    return faults + (movesUnseen(last, next) ? UNSEEN_MOVE : 0);
  }

  private boolean movesUnseen(int last, int next) {
    boolean rested = millis(last, next) > Limits.QUIET_INTERVALS * stepMillis;
    double stepMeters = rested ? 0 : ORDINARY_MPS * stepMillis / Limits.SECOND;
    return meters(last, next) - NEAR_METERS > stepMeters;
  }

  private boolean goesBack(int last, int next) {
    return millis(last, next) < 0 || counterCost(last, next) >= RESTART;
  }

  private int counterCost(int last, int next) {
    Row before = rows.get(last);
    Row after = rows.get(next);
    if (!after.skipsAfter(before)) {
      return after.restartsAfter(before) ? RESTART : 0;
    }
    long steps = (after.seq() - before.seq()) / stride;
    long timedSteps = Math.max(0, millis(last, next)) / Math.max(1, stepMillis);
    return steps <= 1 ? 0 : steps > 2 * timedSteps + MOST_SKIPPED ? LEAP : SKIP;
  }

  /// Whether two rows are neighbours in the file, and the device moves on through both.
  private boolean isAmidDrive(int last, int next) {
    if (next != last + 1 || !isTimed(last - 1) || !isTimed(next + 1)) {
      return false;
    }
    double besideMeters = meters(last - 1, last) + meters(next, next + 1);
    return besideMeters > NEAR_METERS
        && meters(last, next) < besideMeters
        && meters(last - 1, next + 1) > besideMeters;
  }

  private long millis(int last, int next) {
    return rows.get(next).timeMillis() - rows.get(last).timeMillis();
  }

  private double meters(int last, int next) {
    Row before = rows.get(last);
    Row after = rows.get(next);
    return Ground.meters(before.lonE7(), before.latE7(), after.lonE7(), after.latE7());
  }
}
