package dev.waypost.engine.order;

import static dev.waypost.engine.order.Trail.JITTER_METERS;
import static dev.waypost.engine.order.Trail.NOISE_METERS;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;

/// Tells when a run may only seem to go on from the front. It then waits for the rest of its batch,
/// and for the search for the likeliest [Way].
final class Doubts {
  /// So many of the latest holes are looked at.
  private static final int HOLES = 4;

  /// A sender is trusted again after so many requests that were in order.
  private static final int ORDERLY_REQUESTS = 16;

  private Doubts() {}

  /// Notes whether a new position came straight after a later one. Unless its counter shows each
  /// gap, such a sender's positions wait for the rest of their request from then on.
  static void noteOrder(Ledger ledger, Run position, long wallMillis, Costs costs) {
    Run top = ledger.held.isEmpty() ? ledger.front() : ledger.held.last();
    if (!position.byTime
        && !costs.rhythm().skips()
        && ledger.front() != null
        && (costs.rhythm().steady() || costs.rhythm().measured())) {
      ledger.unruly = 0;
    } else if (top != null
        && costs.hasArrivals()
        && (position.arrivedAt - top.arrivedAt < Rhythm.BURST_MILLIS
            || (costs.rhythm().stride() == 0 && !position.seen))
        && position.firstSeq < top.lastSeq
        && position.fromMillis <= top.toMillis) {
      ledger.unruly = ORDERLY_REQUESTS;
    } else if (wallMillis != ledger.unheard.heardMillis) {
      ledger.unruly = Math.max(0, ledger.unruly - 1);
    }
  }

  /// Whether the held positions wait for the rest of their request, however sound they seem.
  static boolean awaitRest(Ledger ledger, Rhythm rhythm) {
    Run front = ledger.front();
    return ledger.unruly > 0
        && front != null
        && (front.byTime || rhythm.skips())
        && ledger.held.positions() < Recent.MOST;
  }

  /// For a position that has just come. One that came in its turn is doubted only by its place.
  static boolean holdsBack(Ledger ledger, Run position, Costs costs) {
    if (awaitRest(ledger, costs.rhythm()) && position.firstSeq != ledger.judged.getLast().lastSeq) {
      return true;
    }
    if (followsNewCount(ledger, position, costs.rhythm())) {
      return true;
    }
    return Copies.isDue(ledger, position, costs)
        ? position.byTime && isAstray(ledger, position, costs.rhythm())
        : (position.byTime
                || (!costs.isCurrent(position)
                    && position.firstSeq != ledger.judged.getLast().lastSeq))
            && isInDoubt(ledger, position, costs.rhythm());
  }

  /// Whether a run goes on, by counter and clock, from a new count that is still held. It may then
  /// be of that one, however well it would fit the old.
  static boolean followsNewCount(Ledger ledger, Run run, Rhythm rhythm) {
    Run front = ledger.front();
    return front != null
        && !ledger.held.isEmpty()
        && run.isTimed()
        && !run.byTime
        && rhythm.rules().has(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER)
        && ledger.nearest().stream()
            .anyMatch(
                held ->
                    !held.seen
                        && held.size > 1
                        && held.arrivedAt >= front.arrivedAt
                        && held.firstSeq < front.lastSeq
                        && held.isTimed()
                        && held.fromMillis < run.fromMillis
                        && countsOn(rhythm.link(held, run)));
  }

  private static boolean countsOn(Link link) {
    return link.kind() == Link.Kind.COUNTS_ON
        && link.stepMillis() >= 0
        && link.stepMillis() < Neighbours.WILD_MILLIS;
  }

  /// For held runs in the order of their times.
  static boolean areInDoubt(Ledger ledger, List<Run> runs, Rhythm rhythm) {
    return !runs.isEmpty()
        && ledger.front() != null
        && (isInDoubt(ledger, runs.getFirst(), rhythm)
            || (runs.size() > 1
                && ledger.held.positions() < Recent.MOST
                && isAstray(ledger, runs.getLast(), rhythm)));
  }

  static boolean isInDoubt(Ledger ledger, Run run, Rhythm rhythm) {
    Run front = ledger.front();
    return front != null
        && rhythm.measured()
        && ledger.held.positions() < Recent.MOST
        && (isAstray(ledger, run, rhythm)
            || followsNewCount(ledger, run, rhythm)
            || (rhythm.link(front, run).missing() == 0 && mayCutIn(ledger, front, run, rhythm)));
  }

  /// Whether it is nearer to the edge of a hole than to the front.
  static boolean isAstray(Ledger ledger, Run run, Rhythm rhythm) {
    List<Run> judged = ledger.judged;
    double meters = judged.getLast().metersTo(run);
    for (int i = Math.max(1, judged.size() - HOLES);
        (run.byTime
                || (run.size == 1
                    && rhythm.link(judged.getLast(), run).missing() > Limits.SMALL_GAP_POSITIONS))
            && i < judged.size();
        i++) {
      if (judged.get(i).outage != 0
          && meters > NOISE_METERS
          && rhythm.measured()
          && (isWithin(judged.get(i - 1).metersTo(run), meters)
              || isWithin(run.metersTo(judged.get(i)), meters))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isWithin(double meters, double mostMeters) {
    return meters > 0 && meters < mostMeters - JITTER_METERS;
  }

  /// Whether others may belong before a run, though nothing seems to be missing there.
  private static boolean mayCutIn(Ledger ledger, Run front, Run run, Rhythm rhythm) {
    Link link = rhythm.link(front, run);
    double meters = front.metersTo(run);
    boolean offBeat =
        link.stepMillis() != 0
            && Math.abs(link.stepMillis() - rhythm.intervalMillis()) > rhythm.intervalMillis() / 3;
    if (ledger.held.positions() <= 1
        && cameAfterSilence(front, run, rhythm)
        && meters > JITTER_METERS
        && (run.byTime ? link.stepMillis() > 0 : offBeat)) {
      return true;
    }
    if (ledger.held.isEmpty()) {
      return false;
    }
    Run last = ledger.held.last();
    boolean alone = run == last && ledger.held.count() == 1 && run.lastTurn >= front.lastTurn;
    boolean hurried =
        run.comingMillis() < run.toMillis - run.fromMillis - rhythm.intervalMillis() / 2;
    boolean inBatch =
        hurried
            || Math.abs(run.arrivedAt - front.arrivedAt) < Rhythm.BURST_MILLIS
            || run.lastTurn < front.lastTurn
            || (run != last && Math.abs(run.arrivedAt - last.arrivedAt) < Rhythm.BURST_MILLIS);
    boolean moves =
        Math.max(meters, Math.max(front.metersTo(last), last.metersTo(last))) > JITTER_METERS;
    boolean hasRoom = !link.isClosed() && link.stepMillis() <= Limits.WILD_TIME_MILLIS;
    if ((offBeat || !link.keepsEpoch())
        && inBatch
        && last.arrivedAt - Math.max(front.arrivedAt, run.arrivedAt) < Limits.SMALL_GAP_WAIT_MILLIS
        && meters > 0
        && moves
        && (!alone || hurried || hasRoom)) {
      return true;
    }
    if (ledger.held.count() == 1 && rhythm.isNext(front, run)) {
      return false;
    }
    if ((run != last || run.lastTurn < front.lastTurn) && Trail.parts(front, run, rhythm)) {
      return true;
    }
    if (!run.byTime) {
      double strideMeters = Trail.movingMeters(last);
      // A run that took too long for its numbers may have passed from one count to another.
      boolean stretched = run.intervalMillis() > 4 * rhythm.intervalMillis() / 3;
      return (stretched && inBatch && moves)
          || (ledger.fillMillis < Rhythm.BURST_MILLIS
              && strideMeters > 0
              && Trail.isBreak(meters, strideMeters));
    }
    if (alone
        && run.size == 2
        && ledger.recent.endsWith(Recent.hash(run.lastSeq, run.toMillis, run.toPlace))
        && Trail.isStep(meters, run.metersTo(run))) {
      return false; // So begins each batch of a sender that is in order.
    }
    return moves && (!alone || hurried);
  }

  /// Whether a run came after a silence of a live device that its time does not show.
  static boolean cameAfterSilence(Run front, Run run, Rhythm rhythm) {
    return rhythm.measured()
        && run.isTimed()
        && front.isTimed()
        && Pace.isLive(front.pace)
        && (run.byTime || rhythm.hasTimeToCountTo(run.firstSeq, run.cameAfterMillis(front)))
        && run.cameAfterMillis(front) - (run.fromMillis - front.toMillis)
            > Limits.SMALL_GAP_SPAN_MILLIS;
  }
}
