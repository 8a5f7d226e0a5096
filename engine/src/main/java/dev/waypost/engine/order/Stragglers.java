package dev.waypost.engine.order;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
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

  private static boolean isInReach(Run before, Run after) {
    return Trail.isInReach(before, after, after.fromMillis - before.toMillis);
  }

  /// Whether a position has come since a run did, and was live by the front's clock.
  static boolean isLeftBehind(Ledger ledger, Run run, Costs costs) {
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
