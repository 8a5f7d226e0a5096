package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;

/// What places say of order. Counter and clock can both be wrong, but a vehicle that is moving
/// leaves a trail. One that stands leaves none, and nothing here speaks for it.
final class Trail {
  /// A run that covers less may be a receiver's noise.
  static final double NOISE_METERS = 50;

  /// So may this much of one step.
  static final double JITTER_METERS = 15;

  private static final double ORDINARY_MPS = 30;
  static final double FASTEST_MPS = 70;

  private static final double BEAT_TOLERANCE = 0.1;

  private Trail() {}

  /// Whether a run has the number after another's last, and begins a step from where that ends.
  /// Both at once are no chance, so it follows whatever its times.
  static boolean ties(Run before, Run after, Rhythm rhythm) {
    return (rhythm.isNext(before, after) || rhythm.wraps(before, after))
        && (leadsTo(before, after) || isOrdinaryStep(before, after, rhythm));
  }

  /// Where neither run shows a stride, any distance that a vehicle usually covers is one.
  private static boolean isOrdinaryStep(Run before, Run after, Rhythm rhythm) {
    double meters = movingMeters(before) + movingMeters(after) > 0 ? -1 : before.metersTo(after);
    return meters > JITTER_METERS && meters <= ordinaryMeters(rhythm);
  }

  static double ordinaryMeters(Rhythm rhythm) {
    return ORDINARY_MPS * rhythm.intervalMillis() / Limits.SECOND;
  }

  /// Whether the device was moving, and one run begins a step from where another ends.
  static boolean leadsTo(Run before, Run after) {
    double strideMeters = Math.max(movingMeters(before), movingMeters(after));
    double meters = strideMeters > 0 ? before.metersTo(after) : -1;
    return meters >= 0 && isStep(meters, strideMeters);
  }

  /// Whether the way from a run's end to a position leads past another's start, and well beyond it.
  static boolean passes(Run before, Run passed, Run position) {
    double first = before.metersTo(passed);
    double beyond = position.metersTo(passed);
    return first >= 0
        && beyond > JITTER_METERS
        && first + beyond <= before.metersTo(position) + JITTER_METERS;
  }

  static boolean isStep(double meters, double strideMeters) {
    return meters <= JITTER_METERS + 1.5 * strideMeters;
  }

  /// Whether the device was moving fast, and one run begins several steps from where another ends.
  static boolean breaks(Run before, Run after) {
    double strideMeters = Math.max(movingMeters(before), movingMeters(after));
    double meters = strideMeters > 2 * JITTER_METERS ? before.metersTo(after) : -1;
    return isBreak(meters, strideMeters);
  }

  static boolean isBreak(double meters, double strideMeters) {
    return meters > JITTER_METERS + 2.5 * strideMeters;
  }

  /// The same or, where neither shows a stride, further than any vehicle gets. Such runs are not
  /// made one, though they may still be judged one after the other.
  static boolean parts(Run before, Run after, Rhythm rhythm) {
    if (after.byTime && isTooSoon(before, after, rhythm)) {
      return true;
    }
    if (areInStep(before, after, rhythm) || cameInStep(before, after, rhythm)) {
      return false;
    }
    // The ends of a run that winds understate its stride, so an ordinary speed parts nothing.
    if ((before.seen && after.seen) || before.metersTo(after) <= ordinaryMeters(rhythm)) {
      return false;
    }
    if (showsStride(before)
        || showsStride(after)
        || !rhythm.measured()
        || !before.isTimed()
        || !after.isTimed()) {
      return breaks(before, after);
    }
    long millis = Math.max(rhythm.intervalMillis(), after.fromMillis - before.toMillis);
    return breaks(before, after) || !isInReach(before, after, millis);
  }

  static boolean isInReach(Run before, Run after, long millis) {
    return before.metersTo(after) <= NOISE_METERS + FASTEST_MPS * millis / Limits.SECOND;
  }

  /// Whether a run begins where another ended, after a silence that their times show.
  static boolean restsBetween(Run before, Run after, Rhythm rhythm) {
    long millis = after.fromMillis - before.toMillis;
    double meters = before.metersTo(after);
    return millis > rhythm.reachMillis()
        && millis <= Limits.WILD_TIME_MILLIS
        && meters >= 0
        && meters <= NOISE_METERS;
  }

  /// Whether a run begins with the next position after another, an ordinary drive from it.
  static boolean isNextStep(Run before, Run after, Rhythm rhythm) {
    return rhythm.adjoins(before, after)
        && after.fromMillis - before.toMillis >= rhythm.intervalMillis() / 2
        && before.metersTo(after) <= NOISE_METERS + ordinaryMeters(rhythm);
  }

  /// Whether counter and clock both go on from one run to another, by the same number of steps. A
  /// jump between them is then a glitch, and says nothing of their order.
  static boolean areInStep(Run before, Run after, Rhythm rhythm) {
    return areInStep(before, after, 0, rhythm);
  }

  /// The same up to a device's very first position, whose time is kept only to the second.
  static boolean keepsStepUpToFirst(Run before, Run first, Rhythm rhythm) {
    long dueMillis = before.toMillis + (first.fromSeq - before.toSeq) * rhythm.intervalMillis();
    return areInStep(
        before, first, Math.clamp(dueMillis - first.fromMillis, 0, Limits.SECOND - 1), rhythm);
  }

  private static boolean areInStep(Run before, Run after, long laterMillis, Rhythm rhythm) {
    if (after.byTime || !before.isTimed() || !after.isTimed()) {
      return false;
    }
    double steps = (double) after.fromSeq - before.toSeq;
    double beats =
        (double) (after.fromMillis + laterMillis - before.toMillis) / rhythm.intervalMillis();
    return steps > 0 && Math.abs(beats - steps) <= steps * BEAT_TOLERANCE;
  }

  /// The same for two positions with neighbouring numbers.
  static boolean isOneBeat(long stepMillis, long beatMillis) {
    return Math.abs(stepMillis - beatMillis) <= beatMillis * BEAT_TOLERANCE;
  }

  /// The same for held runs with no `seq`, where the order of arrival stands in for the counter.
  private static boolean cameInStep(Run before, Run after, Rhythm rhythm) {
    long beatMillis = beatMillis(before, after, rhythm);
    return after.byTime
        && (after.firstTurn == before.lastTurn + 1 || before.firstTurn == after.lastTurn + 1)
        && Math.abs(after.arrivedAt - before.arrivedAt) < Rhythm.BURST_MILLIS
        && Math.abs(after.fromMillis - before.toMillis - beatMillis) <= beatMillis * BEAT_TOLERANCE;
  }

  /// Whether a run is timed well before the next was due, and no vehicle got that far so soon.
  static boolean isTooSoon(Run before, Run after, Rhythm rhythm) {
    long millis = after.fromMillis - before.toMillis;
    return millis > 0
        && millis < beatMillis(before, after, rhythm) / 2
        && before.metersTo(after) > JITTER_METERS + FASTEST_MPS * millis / Limits.SECOND;
  }

  /// The usual interval, or that of a held run which was taken faster.
  private static long beatMillis(Run before, Run after, Rhythm rhythm) {
    return Math.min(beatMillis(before, rhythm), beatMillis(after, rhythm));
  }

  private static long beatMillis(Run run, Rhythm rhythm) {
    return showsStride(run)
        ? Math.min(run.intervalMillis(), rhythm.intervalMillis())
        : rhythm.intervalMillis();
  }

  /// Whether a position is nearer to each of two runs than they are to each other.
  static boolean liesOnTheWay(Run before, Run position, Run after) {
    return furtherMeters(before, position, after) < before.metersTo(after);
  }

  /// Whether the device moved between two runs, and a position is several times as far from one.
  static boolean liesOffTheWay(Run before, Run position, Run after) {
    double meters = before.metersTo(after);
    double furtherMeters = furtherMeters(before, position, after);
    return meters > 0 && furtherMeters > NOISE_METERS && isBreak(furtherMeters, meters);
  }

  private static double furtherMeters(Run before, Run position, Run after) {
    return Math.max(before.metersTo(position), position.metersTo(after));
  }

  /// Whether a run came after a silence that its time does not show, and from further away than one
  /// step. A clock that was set back may have hidden an outage.
  static boolean hidesOutage(Run front, Run run, Rhythm rhythm) {
    return Doubts.cameAfterSilence(front, run, rhythm)
        && front.metersTo(run) > NOISE_METERS + ordinaryMeters(rhythm);
  }

  /// Whether a position is plainly nearer to the end of one run than to that of another.
  static boolean isNearer(Run position, Run one, Run other) {
    double meters = one.metersTo(position);
    return meters >= 0 && !isStep(other.metersTo(position), meters);
  }

  /// Whether a moving run begins an ordinary step from the end of another, however it then winds.
  static boolean drivesOn(Run before, Run after, Rhythm rhythm) {
    double meters = movingMeters(after) > 0 ? before.metersTo(after) : -1;
    return meters >= 0 && (meters <= ordinaryMeters(rhythm) || leadsTo(before, after));
  }

  private static boolean showsStride(Run run) {
    return run.rows != null && run.size > 2;
  }

  static double movingMeters(Run run) {
    double strideMeters = strideMeters(run);
    return strideMeters * (run.size - 1) > NOISE_METERS ? strideMeters : 0;
  }

  /// How far a held run got with each position. Negative if that is not known.
  static double strideMeters(Run run) {
    return run.rows == null || run.size < 2 ? -1 : run.metersTo(run) / (run.size - 1);
  }
}
