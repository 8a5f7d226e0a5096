package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// Held runs that took up where the front left off, both by our clock and by their places. They lie
/// ahead of it in the order in which they came, whatever their counters and clocks say.
final class Procession {
  static final Comparator<Run> BY_ARRIVAL = Comparator.comparingLong(run -> run.firstTurn);

  private Procession() {}

  /// The runs in that order, or null if they are no procession.
  static @Nullable List<Run> of(Ledger ledger, List<Run> runs, Costs costs) {
    Run front = costs.front();
    if (front == null
        || !costs.hasArrivals()
        || runs.isEmpty()
        || runs.size() > 2 * Patience.RELAPSE_POSITIONS
        || runs.stream().anyMatch(run -> Past.liesInHole(ledger, run, costs))) {
      return null;
    }
    List<Run> line = runs.stream().sorted(BY_ARRIVAL).toList();
    boolean backlog = beginsHole(ledger.judged, line.getFirst(), costs.rhythm());
    if (line.size() == 1 && !backlog && fillsSilence(front, line.getFirst(), costs.rhythm())) {
      return line;
    }
    long positions = line.stream().mapToLong(run -> run.size).sum();
    if (positions < 2 || isPlainButForRetry(front, line, costs)) {
      return null;
    }
    // Where their own clock shows the beat, they may have come together.
    Rhythm rhythm = costs.rhythm();
    if (line.stream().noneMatch(run -> run.seen || run.byTime)
        && eachFollows(front, line, (before, run) -> isTimely(before, run, rhythm))) {
      return line;
    }
    // The turns between them went to retries, or else to new positions that were let go of.
    return keepsGait(Gait.of(front, line, positions, false), line, rhythm, backlog)
            || keepsGait(
                Gait.of(front, line, line.getLast().lastTurn - front.lastTurn, true),
                line,
                rhythm,
                backlog)
        ? line
        : null;
  }

  /// Whether all go on from the front, but for one position with a number and a time that the
  /// device has had before. A retry can come at the beat by chance.
  private static boolean isPlainButForRetry(Run front, List<Run> line, Costs costs) {
    List<Run> rest = line.stream().filter(run -> !run.seen || run.byTime || run.size > 1).toList();
    return rest.size() == line.size() - 1 && Past.arePlain(front, rest, costs);
  }

  private static boolean keepsGait(Gait gait, List<Run> line, Rhythm rhythm, boolean backlog) {
    if (gait.beatMillis < Rhythm.BURST_MILLIS) {
      return false;
    }
    return (gait.strideMeters * gait.beats > Trail.NOISE_METERS
            && eachFollows(gait.front, line, gait::drivesOn))
        || (gait.beats >= Limits.RESET_POSITIONS
            && line.size() > 1
            && !backlog
            && eachFollows(gait.front, line, gait::keepsBeat)
            && line.stream().anyMatch(run -> !run.seen)
            && !maySwap(line, rhythm));
  }

  private static boolean isTimely(Run before, Run run, Rhythm rhythm) {
    long stepMillis = rhythm.link(before, run).stepMillis();
    return stepMillis > 0
        && rhythm.measured()
        && rhythm.missingIn(stepMillis) == 0
        && Trail.isInReach(before, run, stepMillis);
  }

  private static boolean beginsHole(List<Run> judged, Run run, Rhythm rhythm) {
    for (int i = 1; i < judged.size(); i++) {
      if (judged.get(i).outage != 0 && rhythm.adjoins(judged.get(i - 1), run)) {
        return true;
      }
    }
    return false;
  }

  /// Whether the runs came one after the other, and each passes a test with the one before.
  private static boolean eachFollows(Run front, List<Run> line, BiPredicate<Run, Run> test) {
    Run before = front;
    for (Run run : line) {
      if (run.firstTurn <= before.lastTurn || before.metersTo(run) < 0 || !test.test(before, run)) {
        return false;
      }
      before = run;
    }
    return true;
  }

  /// The mean time and the mean progress of each position since the front.
  private record Gait(
      Run front, long beats, boolean byTurns, long beatMillis, double strideMeters) {
    static Gait of(Run front, List<Run> line, long beats, boolean byTurns) {
      Run last = line.getLast();
      long millis = last.beatAfterMillis(front) + last.beatsMillis();
      long parts = Math.max(1, beats);
      return new Gait(front, beats, byTurns, millis / parts, front.metersTo(last.toPlace) / parts);
    }

    private long steps(Run before, Run run) {
      return byTurns ? Math.min(run.firstTurn - before.lastTurn, Patience.RELAPSE_POSITIONS) : 1;
    }

    /// Whether each came roughly at the beat, a like stride further from the front.
    boolean drivesOn(Run before, Run run) {
      return isOnBeat(before, run, beatMillis * 3 / 4) && stridesOn(before, run);
    }

    boolean stridesOn(Run before, Run run) {
      double meters = front.metersTo(run);
      return strides(steps(before, run), meters - front.metersTo(before.toPlace))
          && strides(run.size - 1, front.metersTo(run.toPlace) - meters);
    }

    private boolean strides(long steps, double meters) {
      return Math.abs(meters - steps * strideMeters) <= steps * strideMeters / 2;
    }

    /// For a device that stands or turns: whether each came just at the beat, and within reach.
    boolean keepsBeat(Run before, Run run) {
      return isOnBeat(before, run, Pace.slackMillis(beatMillis))
          && Trail.isInReach(before, run, run.beatAfterMillis(before));
    }

    private boolean isOnBeat(Run before, Run run, long slackMillis) {
      long steps = steps(before, run);
      return Math.abs(run.beatAfterMillis(before) - steps * beatMillis) <= slackMillis
          && Math.abs(run.beatsMillis() - (run.size - 1) * beatMillis) <= slackMillis;
    }
  }

  /// Whether a run comes just before one that came earlier, by counter and clock.
  private static boolean maySwap(List<Run> line, Rhythm rhythm) {
    for (int later = 1; later < line.size(); later++) {
      for (Run earlier : line.subList(0, later)) {
        Link link = rhythm.link(line.get(later), earlier);
        if (link.kind() == Link.Kind.COUNTS_ON
            && link.stepMillis() >= 0
            && link.missing() <= Limits.SMALL_GAP_POSITIONS) {
          return true;
        }
      }
    }
    return false;
  }

  /// Whether a run begins where the front ended, and took just as long as the device has been
  /// unheard. That holds for batches too. One that may be copies must also end there, since the
  /// look-up tells of any other.
  private static boolean fillsSilence(Run front, Run run, Rhythm rhythm) {
    if (run.size < 2 || !run.isTimed() || run.firstTurn < front.lastTurn) {
      return false;
    }
    long takenMillis = run.toMillis - run.fromMillis + rhythm.intervalMillis();
    return Math.abs(run.beatAfterMillis(front) + run.beatsMillis() - takenMillis)
            <= takenMillis / 10 + Pace.slackMillis(rhythm.intervalMillis())
        && (Run.isKnown(front.toPlace)
            ? Costs.isStepFrom(front, run)
            : run.metersTo(run) <= Trail.NOISE_METERS)
        && (!run.seen || (run.byTime && front.metersTo(run.toPlace) <= Trail.NOISE_METERS));
  }
}
