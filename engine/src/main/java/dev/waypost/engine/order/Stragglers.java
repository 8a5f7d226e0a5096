package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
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
    if (!run.byTime
        && judged.size() == 1
        && costs.rhythm().adjoins(run, judged.getFirst())
        && Trail.areInStep(run, judged.getFirst(), costs.rhythm())) {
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

  /// The same, if the run cannot be the present by another clock: the device has gone on without
  /// it, it just fills the hole, or it took longer than we have waited for it.
  ///
  /// @param alone whether nothing else has come with it
  static @Nullable Slot sureHoleOf(Ledger ledger, Run run, Costs costs, boolean alone) {
    if (isFromBeforeFirst(ledger, run, costs)) {
      return new Slot(null, ledger.judged.getFirst());
    }
    Slot hole = holeOf(ledger, run, costs);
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
            && first.isTimed()
            && !Pace.isLive(ledger.judged.getLast().pace)
            && costs.rhythm().link(run, first).isPlain()
            && !Times.isWild(first.fromMillis, run.toMillis)
            && ledger.judged.stream().allMatch(judged -> judged.fromMillis > run.toMillis);
    return hole == null && earliest ? new Slot(null, first) : hole;
  }

  /// Whether a batch lies before all that was heard, by both its counter and its clock, and these
  /// agree on how far, or its epoch says so. A buffer often begins where the vehicle stands again
  /// by now, so its place is no sign that both went back.
  private static boolean isFromBeforeFirst(Ledger ledger, Run run, Costs costs) {
    if (run.byTime
        || !run.isTimed()
        || run.size < Limits.RESET_POSITIONS
        || !costs.hasArrivals()
        || costs.isCurrent(run)
        || ledger.judged.isEmpty()) {
      return false;
    }
    Run first = ledger.judged.getFirst();
    Link link = costs.rhythm().link(run, first);
    if (!first.isTimed()
        || link.kind() != Link.Kind.COUNTS_ON
        || !link.isPlain()
        || Times.isWild(first.fromMillis, run.toMillis)
        || ledger.judged.stream().anyMatch(judged -> judged.fromMillis <= run.toMillis)) {
      return false;
    }
    boolean ofOneEpoch = run.epoch != ABSENT && run.epoch == ledger.judged.getLast().epoch;
    // Over a long way, a clock that was set back is too often in step by chance.
    return ofOneEpoch
        || (link.missing() < Recent.MOST
            && Trail.areInStep(run, first, costs.rhythm().at(run.intervalMillis())));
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
