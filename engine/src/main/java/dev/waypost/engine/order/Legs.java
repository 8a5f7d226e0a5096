package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Chains single positions wherever there is no doubt which is next, so that the search for a [Way]
/// has only a few legs to put in order.
final class Legs {
  /// So many later positions are tried as the next of each.
  private static final int CANDIDATES = 5;

  private static final int NONE = -1;
  private static final double JITTER_METERS = 8;

  private final List<Run> positions;
  private final Costs costs;
  private final boolean isFrontLive;
  private final Rhythm rhythm;
  private final long[] arrivals;

  // The nearest position that could be the next of each, and the one before it.
  private final int[] next;
  private final int[] previous;

  // How far the second nearest is.
  private final double[] nextRivalMeters;
  private final double[] previousRivalMeters;

  Legs(List<Run> unsorted, Costs costs, boolean isFrontLive) {
    this.isFrontLive = isFrontLive;
    this.costs = costs;
    positions = unsorted.stream().sorted(Comparator.comparingLong(run -> run.fromMillis)).toList();
    rhythm = ownRhythm(positions, costs.rhythm());
    arrivals = positions.stream().mapToLong(this::momentOf).sorted().toArray();
    next = new int[positions.size()];
    Arrays.fill(next, NONE);
    previous = next.clone();
    nextRivalMeters = new double[next.length];
    Arrays.fill(nextRivalMeters, Double.MAX_VALUE);
    previousRivalMeters = nextRivalMeters.clone();
    for (int from = 0; from < next.length; from++) {
      for (int to = from + 1; to < Math.min(from + 1 + CANDIDATES, next.length); to++) {
        if (mayBeNext(positions.get(from), positions.get(to))) {
          offer(from, to);
        }
      }
    }
  }

  /// A few losses are enough to double the usual interval. The time from each position to the
  /// nearest later one shows that.
  private static Rhythm ownRhythm(List<Run> positions, Rhythm usual) {
    long[] millis = new long[Math.max(0, positions.size() - 1)];
    for (int i = 0; i < millis.length; i++) {
      Run from = positions.get(i);
      List<Run> later = positions.subList(i + 1, Math.min(i + 1 + CANDIDATES, positions.size()));
      Run nearest = Collections.min(later, Comparator.comparingDouble(from::metersTo));
      millis[i] = nearest.fromMillis - from.toMillis;
    }
    Arrays.sort(millis);
    long ownMillis = millis.length < Limits.RESET_POSITIONS ? 0 : millis[millis.length / 2];
    return ownMillis > 0 && ownMillis < 0.7 * usual.intervalMillis() ? usual.at(ownMillis) : usual;
  }

  private boolean mayBeNext(Run before, Run after) {
    return (!after.byTime || after.fromMillis - before.toMillis >= rhythm.intervalMillis() / 2)
        && rhythm.adjoins(before, after);
  }

  private void offer(int from, int to) {
    double meters = meters(from, to);
    double onward = meters(from, next[from]);
    double back = meters(previous[to], to);
    nextRivalMeters[from] = Math.min(nextRivalMeters[from], Math.max(meters, onward));
    previousRivalMeters[to] = Math.min(previousRivalMeters[to], Math.max(meters, back));
    next[from] = meters < onward ? to : next[from];
    previous[to] = meters < back ? from : previous[to];
  }

  private double meters(int from, int to) {
    return from == NONE || to == NONE
        ? Double.MAX_VALUE
        : positions.get(from).metersTo(positions.get(to));
  }

  private boolean isPaired(int from) {
    return from != NONE && next[from] != NONE && previous[next[from]] == from;
  }

  private long turnsToNext(int from) {
    return positions.get(next[from]).firstTurn - positions.get(from).firstTurn;
  }

  /// What the pairs of positions show of how the device moves and sends.
  Steps steps(List<Run> judged) {
    int[] paired = IntStream.range(0, next.length).filter(this::isPaired).toArray();
    double[] meters = Arrays.stream(paired).mapToDouble(i -> meters(i, next[i])).sorted().toArray();
    int together = 0;
    long sent = 0;
    for (int from : paired) {
      if (cameTogether(positions.get(from), positions.get(next[from]))) {
        together++;
        sent += Math.abs(turnsToNext(from)) == 1 ? turnsToNext(from) : 0;
      }
    }
    return new Steps(
        rhythm,
        meters.length > 0 ? meters[(meters.length - 1) / 2] : leastMeters(),
        Math.abs(sent) >= 1 + 0.6 * together ? Long.signum(sent) : 0,
        positions.stream().mapToLong(run -> run.lastTurn).max().orElse(0),
        setMillis(judged),
        StreetGrid.of(Arrays.stream(paired).mapToObj(this::shiftToNext).toList()));
  }

  private Shift shiftToNext(int from) {
    return Shift.between(positions.get(from).toPlace, positions.get(next[from]).toPlace);
  }

  /// How far the clock was set among the judged runs, or else after them. A live position comes
  /// alone before a backlog, or straight after it.
  private long setMillis(List<Run> judged) {
    List<Run> live = judged.stream().filter(run -> Pace.isLive(run.pace)).toList();
    if (live.isEmpty() || positions.isEmpty()) {
      return 0;
    }
    Comparator<Run> byTurn = Comparator.comparingLong(run -> run.lastTurn);
    Run first = Collections.min(positions, byTurn);
    Run latest = cameAlone(first) ? first : Collections.max(positions, byTurn);
    return LongStream.of(
            Pace.slowerMillis(live.getFirst().pace, live.getLast().pace),
            Pace.slowerMillis(live.getLast().pace, latest.pace))
        .filter(millis -> Math.abs(millis) > Limits.SMALL_GAP_WAIT_MILLIS)
        .findFirst()
        .orElse(0);
  }

  /// Any rival casts doubt on a step, unless that would make too many legs.
  List<Leg> chain(Steps steps, int most) {
    List<Leg> legs = chainWithout(Float.MAX_VALUE, steps);
    legs = legs.size() <= most / 2 ? legs : chainWithout(2.5 * steps.strideMeters(), steps);
    return legs.size() <= most ? legs : chainWithout(0, steps);
  }

  private List<Leg> chainWithout(double rivalMeters, Steps steps) {
    List<Leg> legs = new ArrayList<>();
    boolean[] taken = new boolean[next.length];
    for (int first = 0; first < next.length; first++) {
      if (taken[first]) {
        continue;
      }
      List<Run> parts = new ArrayList<>(List.of(positions.get(first)));
      for (int at = first; isSure(at, rivalMeters, steps); at = next[at]) {
        parts.add(positions.get(next[at]));
        taken[next[at]] = true;
      }
      legs.add(new Leg(parts, cameAlone(parts.getFirst()), cameAlone(parts.getLast())));
    }
    return legs;
  }

  /// Whether a step has no close rival, is not much longer than those beside it, and was sent in
  /// turn.
  private boolean isSure(int from, double rivalMeters, Steps steps) {
    if (!isPaired(from)) {
      return false;
    }
    int to = next[from];
    Run before = positions.get(from);
    Run after = positions.get(to);
    double meters = meters(from, to);
    double beside = Math.min(meters(previous[from], from), meters(to, next[to]));
    return before.seen == after.seen
        && Math.min(nextRivalMeters[from], previousRivalMeters[to])
            > JITTER_METERS + Math.max(rivalMeters, 1.5 * meters)
        && cameAlone(before) == cameAlone(after)
        && meters <= JITTER_METERS + 1.8 * (beside == Double.MAX_VALUE ? 0 : beside)
        && (steps.sending() == 0
            || !cameTogether(before, after)
            || turnsToNext(from) == steps.sending());
  }

  /// For want of any pair, the least distance from the front or between two positions.
  private double leastMeters() {
    double least = Costs.TOWN_MPS * rhythm.intervalMillis() / Limits.SECOND;
    Run before = costs.front();
    for (Run position : positions) {
      double meters = before == null ? -1 : before.metersTo(position);
      least = meters < 0 ? least : Math.min(least, meters);
      before = position;
    }
    return least;
  }

  private boolean cameAlone(Run position) {
    int at = Arrays.binarySearch(arrivals, momentOf(position));
    return costs.hasArrivals()
        && (at == 0 || arrivals[at] - arrivals[at - 1] >= Rhythm.BURST_MILLIS)
        && (at == arrivals.length - 1 || arrivals[at + 1] - arrivals[at] >= Rhythm.BURST_MILLIS)
        && (costs.front() == null
            || Math.abs(position.cameAfterMillis(costs.front())) >= Rhythm.BURST_MILLIS
            || (isFrontLive && !cameTogether(costs.front(), position)));
  }

  private long momentOf(Run position) {
    return Steps.cameAfterMillis(positions.getFirst(), position);
  }

  private static boolean cameTogether(Run one, Run other) {
    return Math.abs(Steps.cameAfterMillis(one, other)) < Rhythm.BURST_MILLIS;
  }
}
