package dev.waypost.engine.order;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Held runs that a device sent as it went along, while its counter restarted or its clock leapt.
/// Each stretch between such breaks keeps the order that its sender states, however uneven it is.
/// The stretches must join up by their places, and leave our clock no time for an outage.
record Succession(Run front, Costs costs) {
  /// A fault, and its end.
  private static final int MOST_BREAKS = 2;

  /// A counter that skips unevenly goes no further than this with one position.
  static final int LONGEST_SKIP = 16;

  private static final Comparator<Run> BY_REQUEST =
      Comparator.comparingLong((Run run) -> run.firstArrivedAt)
          .thenComparingLong(run -> run.arrivedAt);

  private static final Comparator<Run> AS_STATED =
      Comparator.comparingLong((Run run) -> run.fromMillis).thenComparingLong(run -> run.firstSeq);

  /// The runs that are ahead of the front in that order, or null if they are no succession.
  ///
  /// @param whole whether the latest request has ended
  static @Nullable List<Run> of(Ledger ledger, Costs costs, boolean whole) {
    Run front = costs.front();
    List<Run> news = unseen(ledger.nearest());
    if (front == null
        || !costs.hasArrivals()
        || !costs.rhythm().measured()
        || news.isEmpty()
        || !ledger.held.areFew()
        || Past.arePlain(front, news, costs)
        || (front.timeless && news.size() < ledger.held.count())
        || !mayAllBeAhead(ledger, news, costs)) {
      return null;
    }
    Succession succession = new Succession(front, costs);
    return Stream.of(
            Procession.BY_ARRIVAL, Procession.BY_ARRIVAL.reversed(), succession.asStated(news))
        .map(inRequest -> news.stream().sorted(BY_REQUEST.thenComparing(inRequest)).toList())
        .filter(line -> succession.joinsUp(line) && succession.fillsOurTime(line, whole))
        .findFirst()
        .map(succession::withoutStrays)
        .orElse(null);
  }

  /// The same for single positions, whose requests have all ended. A counter that joins them up
  /// needs no break for that. With no times, it also shows those with judged numbers to be new.
  static @Nullable List<Run> ofPositions(Ledger ledger, List<Run> positions, Costs costs) {
    Run front = costs.front();
    if (front == null
        || !costs.hasArrivals()
        || (front.byTime && !costs.rhythm().measured())
        || !mayAllBeAhead(ledger, unseen(positions), costs)) {
      return null;
    }
    Succession succession = new Succession(front, costs);
    List<Run> line = new ArrayList<>();
    var requests =
        positions.stream().collect(groupingBy(run -> run.arrivedAt, TreeMap::new, toList()));
    for (List<Run> request : requests.values()) {
      Run last = line.isEmpty() ? front : line.getLast();
      List<Run> part = front.timeless ? succession.arrange(last, request) : null;
      part = part == null ? succession.arrange(last, unseen(request)) : part;
      if (part == null) {
        return null;
      }
      line.addAll(part);
    }
    int breaks = succession.breaks(front, line);
    boolean holds =
        breaks == 0
            ? !line.isEmpty() && !front.byTime && (front.timeless || costs.rhythm().skips())
            : breaks <= MOST_BREAKS
                && ((!costs.isInOurFuture(front) && line.stream().anyMatch(costs::isInOurFuture))
                    || !Past.arePlain(front, line.stream().sorted(AS_STATED).toList(), costs))
                && succession.fillsOurTime(line, true);
    return holds ? succession.withoutStrays(line) : null;
  }

  private static List<Run> unseen(List<Run> runs) {
    return runs.stream().filter(run -> !run.seen).toList();
  }

  private static boolean mayAllBeAhead(Ledger ledger, List<Run> runs, Costs costs) {
    return runs.stream()
        .noneMatch(
            run ->
                run.isBlind()
                    || run.byTime != ledger.judged.getLast().byTime
                    || Stragglers.holeOf(ledger, run, costs) != null
                    || beginsOutage(ledger.judged, run, costs.rhythm()));
  }

  /// The order of one request's positions that needs the fewest breaks, or null if none joins up.
  private @Nullable List<Run> arrange(Run last, List<Run> request) {
    Comparator<Run> stated =
        Comparator.comparing((Run run) -> beginsAfresh(last, run))
            .thenComparingLong(run -> run.firstSeq);
    return Stream.of(Procession.BY_ARRIVAL, Procession.BY_ARRIVAL.reversed(), stated)
        .map(order -> request.stream().sorted(order).toList())
        .min(Comparator.comparingInt(line -> breaks(last, line)))
        .filter(line -> breaks(last, line) <= MOST_BREAKS)
        .orElse(null);
  }

  /// The furthest that a counter goes with one position.
  static long longestRise(Rhythm rhythm) {
    return rhythm.stride() > 0 ? rhythm.stride() : LONGEST_SKIP;
  }

  /// Whether a run is timed just after the start of an outage that our clock saw.
  private static boolean beginsOutage(List<Run> judged, Run run, Rhythm rhythm) {
    return IntStream.range(1, judged.size())
        .anyMatch(
            i ->
                judged.get(i).outage != 0
                    && rhythm.missingIn(judged.get(i).cameAfterMillis(judged.get(i - 1)))
                        > Limits.SMALL_GAP_POSITIONS
                    && run.fromMillis > judged.get(i - 1).toMillis
                    && rhythm.missingIn(run.fromMillis - judged.get(i - 1).toMillis) == 0);
  }

  /// For a shuffled request: first what goes on from the request before, and then the rest.
  private Comparator<Run> asStated(List<Run> runs) {
    return Comparator.comparing((Run run) -> beginsAfresh(lastBefore(run, runs), run))
        .thenComparingLong(run -> run.firstSeq);
  }

  private Run lastBefore(Run run, List<Run> runs) {
    return runs.stream()
        .filter(other -> other.arrivedAt < run.firstArrivedAt && beginsAfresh(front, other))
        .max(BY_REQUEST)
        .orElse(front);
  }

  private boolean beginsAfresh(Run before, Run run) {
    return run.byTime ? leaps(before, run) : run.firstSeq <= before.lastSeq;
  }

  private boolean joinsUp(List<Run> line) {
    int breaks = breaks(front, line);
    return breaks > 0 && breaks <= MOST_BREAKS;
  }

  /// How many a line needs after a run, which is far too many if it does not join up.
  private int breaks(Run last, List<Run> line) {
    int breaks = 0;
    Run before = last;
    for (Run run : line) {
      if (run.firstArrivedAt < before.arrivedAt || !follows(before, run)) {
        return Integer.MAX_VALUE;
      }
      breaks += isBreak(before, run) ? 1 : 0;
      before = run;
    }
    return breaks;
  }

  private boolean follows(Run before, Run run) {
    Rhythm rhythm = costs.rhythm();
    long rise = run.firstSeq - before.lastSeq;
    boolean counts =
        run.byTime || restarts(before, run) || (rise > 0 && rise <= longestRise(rhythm));
    double meters = before.metersTo(run);
    long passedMillis =
        run.isTimed() && !leaps(before, run) ? stepMillis(before, run) : run.cameAfterMillis(front);
    Rhythm slowest = rhythm.at(Math.max(rhythm.intervalMillis(), run.byTime ? 0 : passedMillis));
    return counts
        && before.epoch == run.epoch
        && (leaps(before, run) || stepMillis(before, run) >= 0)
        && (!isBreak(before, run)
            || (meters >= 0
                && meters
                    <= Trail.NOISE_METERS
                        + Limits.QUIET_INTERVALS * Trail.ordinaryMeters(slowest)));
  }

  private boolean isBreak(Run before, Run run) {
    return leaps(before, run) || restarts(before, run);
  }

  private static boolean restarts(Run before, Run run) {
    return !run.byTime && !run.seen && run.firstSeq <= 1 && run.firstSeq < before.lastSeq;
  }

  private boolean leaps(Run before, Run run) {
    return Math.abs(stepMillis(before, run))
        > Math.max(Neighbours.WILD_MILLIS, costs.rhythm().reachMillis());
  }

  private static long stepMillis(Run before, Run run) {
    return before.isTimed() && run.isTimed() ? run.fromMillis - before.toMillis : 0;
  }

  /// Whether none came before it can have been taken, and the last came soon after.
  private boolean fillsOurTime(List<Run> line, boolean whole) {
    if (front.timeless && line.stream().allMatch(run -> run.timeless)) {
      return true;
    }
    Rhythm rhythm = costs.rhythm();
    long leadMillis = line.getFirst().firstArrivedAt - front.arrivedAt;
    long sinceMillis = line.getFirst().firstDatedMillis - front.toMillis;
    long takenAt =
        front.isTimed()
            ? front.toMillis + Pace.lagMillis(front.pace, sinceMillis)
            : line.getFirst().firstDatedMillis - leadMillis;
    long slackMillis =
        front.toMillis % Limits.MINUTE == 0 ? Limits.MINUTE : Limits.SMALL_GAP_WAIT_MILLIS;
    // The start of a request by a new clock does not show that clock's lag.
    boolean lagIsKnown =
        Pace.arrivals(front.pace) > 1
            || Pace.isOurs(front.pace, slackMillis)
            || (leadMillis > 0 && front.judgedEpoch > 0)
            || (leadMillis > 0 && !front.byTime);
    long unknownMillis = slackMillis;
    Run before = front;
    for (Run run : line) {
      takenAt += (leaps(before, run) ? 0 : stepMillis(before, run)) + run.toMillis - run.fromMillis;
      unknownMillis +=
          leaps(before, run) || !run.isTimed()
              ? Limits.QUIET_INTERVALS * rhythm.intervalMillis() + Limits.SMALL_GAP_SPAN_MILLIS
              : 0;
      if (lagIsKnown && takenAt > run.datedMillis + slackMillis) {
        return false;
      }
      before = run;
    }
    return (!whole || before.datedMillis - takenAt <= unknownMillis)
        && (lagIsKnown || costs.isCurrent(before) || Pace.isOurs(before.pace, slackMillis));
  }

  /// With no `seq`, too few positions to prove their clock are left out once it has come back.
  private List<Run> withoutStrays(List<Run> line) {
    List<Run> strays =
        line.stream()
            .filter(run -> run.byTime && leaps(front, run) && leaps(run, line.getLast()))
            .toList();
    return strays.stream().mapToInt(run -> run.size).sum() < Patience.RELAPSE_POSITIONS
        ? line.stream().filter(run -> !strays.contains(run)).toList()
        : line;
  }
}
