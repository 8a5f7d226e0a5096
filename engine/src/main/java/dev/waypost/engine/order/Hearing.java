package dev.waypost.engine.order;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Unheard;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/// Tells from places and arrivals alone that the [Unheard] positions are the device's present.
/// Counters and clocks can make new positions look like anything. But a replay or a backlog does
/// not take up the device's beat and drive on from where it last was.
final class Hearing {
  private static final int MOST_KEPT = 64;

  private Hearing() {}

  /// Notes a position that was not judged. Returns whether there are now enough of them, and they
  /// lead on.
  ///
  /// @param leftToLookUp whether a look-up will say if it is a copy
  static boolean note(
      Device device, Ledger ledger, Fix fix, long turnsBefore, boolean leftToLookUp) {
    Unheard unheard = ledger.unheard;
    Run front = ledger.front();
    if (front == null
        || ledger.hasJudgedAfter(turnsBefore)
        || (unheard.alone == Patience.RELAPSE_POSITIONS && !unheard.fixes.isEmpty())
        || Tracker.isUnusable(device, fix)
        || front.endsWith(Run.of(fix, true))
        || (device.follows(Provision.COUNTS_WITHOUT_TIMES_ARE_TOLD_APART)
            && !fix.ownTime
            && unheard.has(fix))) {
      return false;
    }
    long gapMillis = device.wallAt(fix) - unheard.heardMillis;
    if (beginsBacklog(device, ledger, Run.of(fix, true), gapMillis)) {
      return false;
    }
    boolean bunched = gapMillis < Rhythm.BURST_MILLIS || fix.arrivedAt == front.arrivedAt;
    if ((bunched || unheard.alone == 0) && !goesOn(device, ledger, front, Run.of(fix, true))) {
      if (bunched) {
        return false;
      }
      unheard.fixes.clear();
    }
    if (device.follows(Provision.STRAYS_BEGIN_NO_EPOCH)
        && showsRepeats(front, Run.of(fix, true), unheard.fixes)) {
      unheard.fixes.clear();
    }
    if (device.follows(Provision.COPIES_PROVE_NO_COUNT)
        && leavesCopies(device, ledger, Run.of(fix, true))) {
      unheard.fixes.clear();
    }
    if (unheard.fixes.isEmpty()) {
      unheard.alone = 0;
      unheard.turns = turnsBefore;
      unheard.firstMillis = device.wallAt(fix);
      unheard.leftToLookUp = true;
    }
    unheard.leftToLookUp &= leftToLookUp;
    unheard.fixes.add(fix.copy());
    unheard.alone += bunched ? 0 : 1;
    return unheard.alone == Patience.RELAPSE_POSITIONS
        && !unheard.leftToLookUp
        && !Past.liesInHole(
            ledger, Run.of(fix, true), new Costs(Habits.rhythm(device), front, false, 0))
        && leadsOn(device, ledger, front, device.wallAt(fix));
  }

  /// Whether all that were noted may be copies, and a position is neither one nor the next after
  /// them.
  private static boolean leavesCopies(Device device, Ledger ledger, Run position) {
    List<Fix> noted = ledger.unheard.fixes;
    return !noted.isEmpty()
        && noted.stream().allMatch(fix -> Strays.isWithinJudged(ledger, Run.of(fix, true)))
        && !Strays.isWithinJudged(ledger, position)
        && !Habits.rhythm(device).link(Run.of(noted.getLast(), true), position).isPlain();
  }

  /// Whether a position goes on from the front by its time and its place, as if those that were
  /// noted had never come.
  private static boolean showsRepeats(Run front, Run position, List<Fix> noted) {
    return !noted.isEmpty()
        && front.isTimed()
        && position.fromMillis > front.toMillis
        && noted.stream().allMatch(fix -> fix.timeMillis < front.toMillis)
        && front.metersTo(position) < Run.of(noted.getLast(), true).metersTo(position);
  }

  /// Whether a position cuts in on those noted, off the device's beat, with a time that lies in an
  /// outage. The first of a late batch comes as alone as a live one does.
  private static boolean beginsBacklog(Device device, Ledger ledger, Run position, long gapMillis) {
    List<Run> judged = ledger.judged;
    long beatMillis = device.usualIntervalMillis();
    return !ledger.unheard.fixes.isEmpty()
        && Math.abs(gapMillis - beatMillis) > Pace.slackMillis(beatMillis)
        && !goesOn(device, ledger, judged.getLast(), position)
        && IntStream.range(1, judged.size())
            .anyMatch(
                i ->
                    judged.get(i).outage != 0
                        && judged.get(i - 1).toMillis < position.fromMillis
                        && position.toMillis < judged.get(i).fromMillis);
  }

  /// Whether a position is the next after those noted, and further from the front. A first one must
  /// be a step from the front, and no retry of that.
  private static boolean goesOn(Device device, Ledger ledger, Run front, Run position) {
    Unheard unheard = ledger.unheard;
    Rhythm rhythm = Habits.rhythm(device);
    if (unheard.fixes.isEmpty()) {
      return !front.spans(position) && Trail.isInReach(front, position, rhythm.intervalMillis());
    }
    Run before = Run.of(unheard.fixes.getLast(), true);
    // With no times, any higher number adjoins where a counter skips. So does a retry.
    boolean mayBeRetry =
        position.timeless
            && position.firstSeq > before.lastSeq + 1
            && ledger.judged.stream().anyMatch(run -> run.spans(position));
    return unheard.fixes.size() < MOST_KEPT
        && rhythm.adjoins(before, position)
        && !mayBeRetry
        && front.metersTo(position) > front.metersTo(before);
  }

  private static boolean leadsOn(Device device, Ledger ledger, Run front, long wallMillis) {
    List<Run> steps = ledger.unheard.fixes.stream().map(fix -> Run.of(fix, true)).toList();
    Run last = front;
    for (Run run : ledger.nearest()) {
      last = run.lastTurn <= ledger.unheard.turns && run.lastTurn > last.lastTurn ? run : last;
    }
    // Some may have been let go of since, one by one.
    long beats = Math.clamp(ledger.unheard.turns - last.lastTurn + 1, 1, steps.size());
    Beat beat =
        new Beat(
            (wallMillis - ledger.unheard.firstMillis) / (steps.size() - 1),
            wallMillis - ledger.unheard.heardMillis);
    return ledger.held.areFew()
        && Run.isKnown(last.toPlace)
        && ledger.judged.stream().noneMatch(run -> repeatAnEnd(steps, run))
        && !areShuffled(device, ledger, steps)
        && (follow(last, steps, 1, beat) || follow(last, steps, beats, beat));
  }

  private static boolean repeatAnEnd(List<Run> steps, Run run) {
    return steps.stream()
        .anyMatch(step -> run.spans(step) && (run.startsAt(step) || run.toPlace == step.toPlace));
  }

  private static boolean follow(Run last, List<Run> steps, long beats, Beat beat) {
    return beat.isKept(last, steps, beats)
        && (drivesOn(last, steps, beats) || windsOn(last, steps, beats));
  }

  /// The time between arrivals, over all that were noted and between the latest two.
  private record Beat(long meanMillis, long latestMillis) {
    /// Whether the first came at its turn or, where some were bunched, the last did.
    boolean isKept(Run last, List<Run> steps, long beats) {
      return isAt(steps.getFirst().beatAfterMillis(last), beats, meanMillis)
          || (steps.size() > Patience.RELAPSE_POSITIONS
              && isAt(
                  steps.getLast().beatAfterMillis(last), beats + steps.size() - 1, latestMillis));
    }

    private static boolean isAt(long millis, long beats, long beatMillis) {
      return Math.abs(millis - beats * beatMillis) <= beatMillis / 2 + Limits.SMALL_GAP_WAIT_MILLIS;
    }
  }

  /// Whether they go on from the last place in like strides, too long for noise, whichever way.
  private static boolean windsOn(Run last, List<Run> steps, long beats) {
    DoubleSummaryStatistics strides =
        IntStream.range(1, steps.size())
            .mapToDouble(i -> steps.get(i - 1).metersTo(steps.get(i)))
            .summaryStatistics();
    return strides.getMin() > Trail.NOISE_METERS / 2
        && strides.getMax() <= 2 * strides.getAverage()
        && last.metersTo(steps.getFirst()) <= (beats + 0.25) * strides.getMax();
  }

  /// Whether counter and clock go back together more than once, as in retries or a backlog that is
  /// not sent oldest first. A clock alone has to at every step, and once will do if all may be
  /// copies, but for one whose time may be wild.
  private static boolean areShuffled(Device device, Ledger ledger, List<Run> steps) {
    boolean seen =
        steps.stream()
                .filter(step -> ledger.judged.stream().noneMatch(run -> run.spans(step)))
                .count()
            <= (device.follows(Provision.STRAYS_BEGIN_NO_EPOCH) ? 1 : 0);
    return IntStream.range(1, steps.size())
            .filter(i -> countsBack(device, steps.get(i - 1), steps.get(i)))
            .filter(i -> steps.get(i).fromMillis < steps.get(i - 1).fromMillis)
            .count()
        > (steps.getFirst().byTime ? steps.size() - 2 : seen ? 0 : 1);
  }

  private static boolean countsBack(Device device, Run before, Run step) {
    return step.firstSeq < before.firstSeq
        || (device.follows(Provision.RETRIES_GO_BACK_ACROSS_A_WRAP)
            && Habits.rhythm(device).link(step, before).kind() == Link.Kind.ROLLS_OVER);
  }

  /// Whether each is further from the last place, by no more than twice their mean stride.
  private static boolean drivesOn(Run last, List<Run> steps, long beats) {
    double mostMeters = 2 * last.metersTo(steps.getLast()) / (steps.size() + beats - 1);
    double meters = 0;
    Run before = last;
    for (Run step : steps) {
      double further = last.metersTo(step);
      if (further <= meters || before.metersTo(step) > (before == last ? beats : 1) * mostMeters) {
        return false;
      }
      meters = further;
      before = step;
    }
    return meters > Trail.NOISE_METERS;
  }
}
