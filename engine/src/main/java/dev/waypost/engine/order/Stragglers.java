package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Knows late positions that no counter puts in a hole. Their times fall in a hole, and the vehicle
/// can have been at their places then. That their places would also suit a later time is no sign of
/// another clock.
final class Stragglers {
  private Stragglers() {}

  /// The remembered hole that a run with no `seq` fits by its times and its places, or the room
  /// before all that was heard if a counted run leads up to that.
  static @Nullable Slot holeOf(Ledger ledger, Run run, Costs costs) {
    List<Run> judged = ledger.judged;
    if (!run.byTime && !judged.isEmpty() && leadsUpToFirst(judged, run, costs.rhythm())) {
      return new Slot(null, judged.getFirst());
    }
    for (int i = judged.size() - 1;
        run.byTime && i > 0 && run.toMillis < judged.get(i).fromMillis;
        i--) {
      Run before = judged.get(i - 1);
      Run after = judged.get(i);
      if (!costs.goesOn(before, after)) {
        return null;
      }
      if (before.toMillis < run.fromMillis) {
        return after.outage != 0 && isInReach(before, run) && isInReach(run, after)
            ? new Slot(before, after)
            : null;
      }
    }
    return null;
  }

  private static boolean leadsUpToFirst(List<Run> judged, Run run, Rhythm rhythm) {
    Run first = judged.getFirst();
    return (judged.size() == 1 && rhythm.adjoins(run, first) && Trail.areInStep(run, first, rhythm))
        || (rhythm.rules().has(Provision.FIRST_POSITIONS_MAY_STRAGGLE)
            && rhythm.link(run, first).kind() == Link.Kind.COUNTS_ON
            && first.fromSeq - run.toSeq <= Limits.SMALL_GAP_POSITIONS + 1
            && Trail.keepsStepUpToFirst(run, first, rhythm));
  }

  /// As [#holeOf], if the run cannot be the present by another clock: the device has gone on
  /// without it, it just fills the hole, or it took longer than we have waited for it.
  ///
  /// @param alone whether nothing else has come with it
  static @Nullable Slot sureHoleOf(Ledger ledger, Run run, Costs costs, boolean alone) {
    Slot inStep =
        ledger.held.count() > 1 ? holeInStepWith(ledger.judged, run, costs.rhythm()) : null;
    if (inStep != null) {
      return inStep;
    }
    Slot hole = holeOf(ledger, run, costs);
    if (hole != null && fillsAtOwnBeat(hole, run, costs)) {
      return hole;
    }
    if (hole == null && isJustBeforeFirst(ledger, run, costs) && isLeftBehind(ledger, run, costs)) {
      return new Slot(null, ledger.judged.getFirst());
    }
    if (!wasStored(run, costs)) {
      return hole != null
              && (isLeftBehind(ledger, run, costs) || (alone && fillsOutOfTurn(hole, run, costs)))
          ? hole
          : null;
    }
    Run first = ledger.judged.getFirst();
    // A round trip begins at the last place whenever it was driven, so that shows no new clock.
    boolean drivesOn =
        run.byTime && Costs.isStepFrom(ledger.judged.getLast(), run) && !Costs.isStepFrom(run, run);
    boolean earliest =
        !drivesOn
            && !countsOnFromHeld(ledger, run, costs.rhythm())
            && first.isTimed()
            && !Pace.isLive(ledger.judged.getLast().pace)
            && costs.rhythm().link(run, first).isPlain()
            && !Times.isWild(first.fromMillis, run.toMillis)
            && ledger.judged.stream().allMatch(judged -> judged.fromMillis > run.toMillis);
    return hole == null && earliest ? new Slot(null, first) : hole;
  }

  /// Whether a run with times has the last numbers before a [SoundPast], at whatever interval.
  private static boolean isJustBeforeFirst(Ledger ledger, Run run, Costs costs) {
    SoundPast sound = run.byTime || !run.isTimed() ? null : SoundPast.of(ledger, costs.rhythm());
    Slot hole = sound == null ? null : sound.holeOf(run);
    return hole != null
        && hole.before == null
        && costs.rhythm().isNext(run, ledger.judged.getFirst())
        && ledger.nearest().stream()
            .allMatch(other -> other == run || SoundPast.precedes(ledger.judged.getLast(), other));
  }

  /// The remembered hole with both sides of which a run's counter and clock keep step. Left among
  /// the held runs, it would have a search put those in another order.
  private static @Nullable Slot holeInStepWith(List<Run> judged, Run run, Rhythm rhythm) {
    for (int i = judged.size() - 1; i > 0 && run.toMillis < judged.get(i).fromMillis; i--) {
      if (judged.get(i).outage != 0
          && Trail.areInStep(judged.get(i - 1), run, rhythm)
          && Trail.areInStep(run, judged.get(i), rhythm)
          && rhythm.rules().has(Provision.STRAGGLERS_IN_STEP_NEED_NO_SEARCH)) {
        return new Slot(judged.get(i - 1), judged.get(i));
      }
    }
    return null;
  }

  private static boolean countsOnFromHeld(Ledger ledger, Run run, Rhythm rhythm) {
    return rhythm.rules().has(Provision.A_COUNT_THAT_GOES_ON_IS_NO_EARLIER_TRIP)
        && ledger.nearest().stream()
            .anyMatch(
                held ->
                    held.lastTurn < run.firstTurn
                        && Costs.isNextNumber(rhythm.link(held, run), held, run));
  }

  /// Whether a batch is all that a hole lacks, whatever gaps have made of the usual interval.
  private static boolean fillsAtOwnBeat(Slot hole, Run run, Costs costs) {
    return hole.before != null
        && hole.after != null
        && run.size > Limits.SMALL_GAP_POSITIONS
        && run.comingMillis() < Rhythm.BURST_MILLIS
        && HiddenGaps.isOnBeat(run.fromMillis - hole.before.toMillis, run.intervalMillis())
        && HiddenGaps.isOnBeat(hole.after.fromMillis - run.toMillis, run.intervalMillis())
        && costs.rhythm().rules().has(Provision.LATE_POSITIONS_KEEP_TO_THEIR_HOLES);
  }

  private static boolean fillsOutOfTurn(Slot hole, Run run, Costs costs) {
    long beatMillis = costs.rhythm().intervalMillis();
    return hole.before != null
        && hole.after != null
        && costs.hasArrivals()
        && HiddenGaps.isOnBeat(run.fromMillis - hole.before.toMillis, beatMillis)
        && HiddenGaps.isOnBeat(hole.after.fromMillis - run.toMillis, beatMillis)
        && !HiddenGaps.isOnBeat(run.beatAfterMillis(requireNonNull(costs.front())), beatMillis);
  }

  /// Whether a run came apart from the front, and sooner after it than it can have been taken.
  private static boolean wasStored(Run run, Costs costs) {
    Run front = costs.front();
    return front != null
        && costs.hasArrivals()
        && run.isTimed()
        && run.firstArrivedAt > front.arrivedAt
        && run.toMillis - run.fromMillis
            > run.beatAfterMillis(front) + run.beatsMillis() + costs.rhythm().reachMillis();
  }

  private static boolean isInReach(Run before, Run after) {
    return Trail.isInReach(before, after, after.fromMillis - before.toMillis);
  }

  /// Whether a position has come since a run did, and was live by the front's clock.
  private static boolean isLeftBehind(Ledger ledger, Run run, Costs costs) {
    Run front = ledger.judged.getLast();
    return (front.lastTurn > run.lastTurn && costs.isCurrent(front))
        || ledger.nearest().stream()
            .anyMatch(
                other ->
                    other.lastTurn > run.lastTurn
                        && other.fromMillis > front.toMillis
                        && StatedOrder.endsLive(front, other));
  }

  /// Whether the first of two runs fits a hole, and the second lies beyond it.
  static boolean endsBefore(Ledger ledger, Run run, Run next, Costs costs) {
    Slot hole = holeOf(ledger, run, costs);
    return hole != null && hole.after != null && next.fromMillis > hole.after.fromMillis;
  }
}
