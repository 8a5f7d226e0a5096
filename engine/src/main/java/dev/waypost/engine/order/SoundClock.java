package dev.waypost.engine.order;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A device that uploads is ordered by its clock until something shows that clock to be wrong. That
/// a place would suit another order shows nothing.
final class SoundClock {
  private SoundClock() {}

  /// Whether each held run has a time of its own, which neither a counter nor our clock
  /// contradicts.
  static boolean orders(Ledger ledger, List<Run> runs, Costs costs) {
    Run front = ledger.front();
    if (front == null
        || !costs.hasArrivals()
        || !ledger.held.areFew()
        || lagMillis(front, costs) < -Limits.CLOCK_TOLERANCE_MILLIS) {
      return false;
    }
    Run before = null;
    for (Run run : ledger.judged) {
      if (run.size == 1
          && before != null
          && runs.getFirst().fromMillis > before.toMillis
          && run.toMillis < before.toMillis) {
        continue; // One wild time contradicts nothing that is later than all.
      }
      if (!follows(before, run) || Pace.arrivals(run.pace) > 1) {
        return false;
      }
      before = run;
    }
    before = null;
    for (Run run : runs) {
      if (run.seen
          || (!isAhead(front, run)
              && Math.abs(run.firstArrivedAt - front.arrivedAt) < Rhythm.BURST_MILLIS)
          || !follows(before, run)
          || Times.isWild(front.toMillis, run.fromMillis)
          || Times.isWild(run.toMillis, front.toMillis)
          || costs.isInOurFuture(run)
          || costs.isCurrent(run)
          || lagMillis(run, costs) < Limits.CLOCK_TOLERANCE_MILLIS
          || Pace.arrivals(run.pace) > 1
          || (!isAhead(front, run)
              && (holeOf(ledger, run) == null || isNewClock(ledger, run, costs)))) {
        return false;
      }
      before = run;
    }
    return true;
  }

  /// How old a run's times were when they came. Its age now also counts the time that we held it.
  private static long lagMillis(Run run, Costs costs) {
    long ageMillis = costs.wallMillis() - run.toMillis;
    return run.pace == Pace.UNKNOWN ? ageMillis : Pace.lagMillis(run.pace, ageMillis);
  }

  static boolean isAhead(Run front, Run run) {
    return run.fromMillis > front.toMillis;
  }

  private static boolean follows(@Nullable Run before, Run run) {
    return run.isTimed() && (before == null || run.fromMillis > before.toMillis);
  }

  /// The sender says so by its counter or its epoch. With neither, it drives on to another place,
  /// or it has never paused, and its batch spans just the time for which it was silent.
  private static boolean isNewClock(Ledger ledger, Run run, Costs costs) {
    Run front = ledger.judged.getLast();
    if (run.byTime) {
      long spareMillis = run.beatAfterMillis(front) - (run.toMillis - run.fromMillis);
      boolean fillsSilence =
          ledger.judged.size() == 1
              && spareMillis >= 0
              && spareMillis <= costs.rhythm().reachMillis();
      return Costs.isStepFrom(front, run) && (fillsSilence || !Costs.isStepFrom(run, run));
    }
    Link link = costs.rhythm().link(front, run);
    return (front.epoch != Position.ABSENT && run.epoch > front.epoch)
        || Costs.isNextNumber(link, front, run);
  }

  static @Nullable Slot holeOf(Ledger ledger, Run run) {
    Run before = null;
    for (Run after : ledger.judged) {
      if (run.toMillis < after.fromMillis) {
        return follows(before, run) ? new Slot(before, after) : null;
      }
      before = after;
    }
    return null;
  }
}
