package dev.waypost.engine.order;

import static dev.waypost.engine.tick.Limits.LONGEST_WAIT_MILLIS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_WAIT_MILLIS;

import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;
import java.util.stream.IntStream;

/// Says when the first of the runs that are ahead of the front may be judged: once enough positions
/// bear out whatever went wrong before it, and the wait for what is missing there is over.
record Patience(Device device, Ledger ledger, Costs costs, List<Run> line) {
  /// So many show that positions which seem old are new.
  static final int RELAPSE_POSITIONS = 5;

  /// A backlog with fewer between its gaps is not nearly whole.
  private static final int POSITIONS_PER_LOSS = 8;

  /// Whether the run is believed. `last` says that no more positions will come.
  boolean isProven(Run front, Link link, boolean last) {
    Run next = line.getFirst();
    long positions = 0;
    for (Run run : line) {
      positions += run.size;
    }
    int needed =
        switch (link.kind()) {
          case COUNTS_ON ->
              isOfFormerCount(link)
                  ? RELAPSE_POSITIONS
                  : next.byTime && isWildTime(front, link) ? RESET_POSITIONS : 1;
          case ROLLS_OVER -> 1;
          case LEAPS -> next.byTime || isWild(link) ? RESET_POSITIONS : 2;
          case RESTARTS -> last && beginsCount(front, link) ? 1 : RESET_POSITIONS;
          case RELAPSES -> RELAPSE_POSITIONS;
        };
    return positions >= needed && (needed == 1 || !line.stream().allMatch(Run::isBlind));
  }

  /// Whether the run skips numbers and goes back in time, to where an earlier count had both.
  private boolean isOfFormerCount(Link link) {
    return link.stepMillis() < 0
        && link.missing() > 0
        && device.follows(Provision.STRAYS_BEGIN_NO_EPOCH)
        && Strays.isWithinJudged(ledger, line.getFirst());
  }

  private static boolean isWild(Link link) {
    return link.stepMillis() < 0 || link.stepMillis() > Limits.WILD_TIME_MILLIS;
  }

  /// With no `seq`, a wild time sorts itself after all the others. It is in the future of a live
  /// clock, or came among older positions.
  private boolean isWildTime(Run front, Link link) {
    Run next = line.getFirst();
    long wildMillis =
        costs.isCurrent(front) ? costs.rhythm().reachMillis() : Limits.FUTURE_TIME_MILLIS;
    return costs.runsAhead(front, next)
        || (link.stepMillis() > wildMillis
            && next.lastTurn < front.lastTurn
            && !costs.isCurrent(next)
            && !(Pace.isOurs(next.pace, Limits.CLOCK_TOLERANCE_MILLIS)
                && costs.hasArrivals()
                && device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION)));
  }

  private boolean beginsCount(Run front, Link link) {
    Run next = line.getFirst();
    return !next.byTime
        && next.isTimed()
        && next.firstSeq <= RESET_POSITIONS
        && !isWild(link)
        && !costs.runsAhead(front, next);
  }

  /// When the wait before a device's first position ends.
  long firstDeadline() {
    Run next = line.getFirst();
    if (Floors.endWait(device, ledger, line)
        || (!next.byTime && next.firstSeq <= 1 && !next.isBlind())) {
      return Limits.LONG_AGO;
    }
    long start = start(next.gap);
    return Math.min(
        Math.max(start, ledger.filledAt) + SMALL_GAP_WAIT_MILLIS, start + LONGEST_WAIT_MILLIS);
  }

  /// When the wait for what is missing after the front ends.
  long deadline(Run front, Link link) {
    Run next = line.getFirst();
    if (Floors.endWait(device, ledger, line)) {
      return Limits.LONG_AGO;
    }
    long start = start(next.gap);
    long since = Math.max(start, ledger.filledAt);
    boolean filling = next.gap.kind() == Gap.Kind.FILLING;
    long end;
    if (isLoss(front, link)) {
      end = lossStart(next.gap) + SMALL_GAP_WAIT_MILLIS;
    } else if (link.missing() > 0) {
      end =
          filling || (isUnfilledOutage(front, link) && Habits.expectsBacklog(device))
              ? since + device.operator().outageWaitMillis
              : start + SMALL_GAP_WAIT_MILLIS;
    } else if (filling && link.hole() != Link.Hole.NONE) {
      // The first few of another count may be yet to come.
      long moreMillis = (RESET_POSITIONS + 1) * ledger.fillMillis;
      end =
          since + Math.min(SMALL_GAP_WAIT_MILLIS + moreMillis, device.operator().outageWaitMillis);
    } else {
      boolean unmeasured = next.byTime && !costs.rhythm().measured();
      boolean setsOff = link.hole() != Link.Hole.NONE && costs.rhythm().setsOff(front, next);

      end = unmeasured || setsOff ? start + SMALL_GAP_WAIT_MILLIS : Limits.LONG_AGO;
    }
    if (HiddenGaps.areAwaited(next, costs.rhythm())) {
      end = Math.max(end, HiddenGaps.deadline(device, line));
    }
    return Math.min(Math.max(end, frontsTurn(front, link)), start + LONGEST_WAIT_MILLIS);
  }

  /// When the wait for what is missing inside the run ends, if it is one of the [Bundles].
  long deadlineWithin() {
    Run next = line.getFirst();
    Gap gap = next.within;
    if (gap == null || line.stream().anyMatch(run -> run.floor >= next.lastSeq)) {
      return Limits.LONG_AGO;
    }
    long start = start(gap);
    return gap.kind() == Gap.Kind.FILLING
            || (gap.kind() == Gap.Kind.SILENT && Habits.expectsBacklog(device))
        ? Math.min(
            Math.max(start, ledger.filledAt) + device.operator().outageWaitMillis,
            start + LONGEST_WAIT_MILLIS)
        : start + SMALL_GAP_WAIT_MILLIS;
  }

  /// Positions that take another clock, and are not live, may be a backlog. The front's next
  /// position would show that, so they wait until it is overdue.
  private long frontsTurn(Run front, Link link) {
    Run next = line.getFirst();
    boolean counts = !next.byTime && link.keepsEpoch() && link.hole() == Link.Hole.NONE;
    boolean otherClock =
        link.kind() == Link.Kind.RELAPSES || link.stepMillis() < 0 || costs.runsAhead(front, next);
    if (counts || !otherClock || line.stream().anyMatch(costs::isCurrent)) {
      return Limits.LONG_AGO;
    }
    long turnMillis = Pace.isLive(front.pace) ? costs.rhythm().intervalMillis() * 3 / 2 : 0;
    return start(next.gap) + turnMillis + SMALL_GAP_WAIT_MILLIS;
  }

  /// Whether nothing has come of what is plainly an outage.
  boolean isUnfilledOutage(Run front, Link link) {
    Run next = line.getFirst();
    return link.hole() == Link.Hole.OUTAGE
        && next.gap.kind() != Gap.Kind.FILLING
        && !costs.leapsAtOnce(front, link, next)
        && !(next.byTime && Habits.hadNoFixBetween(device, front.toMillis, next.fromMillis));
  }

  /// Whether a backlog has lost the few positions after the front. With no counter only times show
  /// that, so they must be in no doubt.
  boolean isLoss(Run front, Link link) {
    Run next = line.getFirst();
    return next.gap.isLoss(link)
        && (!device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION) || isNearlyWhole(ledger.held))
        && !holdsAnyBetween(front, next)
        && (!next.byTime || onlyGapsPart(front, ledger.nearest()));
  }

  /// A backlog that is not may be coming in parts, of which another has what is missing.
  static boolean isNearlyWhole(Runs held) {
    return held.positions() - held.last().size >= POSITIONS_PER_LOSS * (held.count() - 1L);
  }

  /// Whether more positions in the held runs could shorten the wait of the first.
  static boolean mayProveLoss(Device device, Ledger ledger) {
    return !ledger.held.isEmpty()
        && ledger.held.first().gap.has(Gap.BELOW | Gap.ABOVE)
        && !isNearlyWhole(ledger.held)
        && device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
  }

  /// A search may leave such a run out of the line for a moment.
  private boolean holdsAnyBetween(Run front, Run next) {
    for (Run run : ledger.held.near(next)) {
      if (run.firstSeq > front.lastSeq && run.lastSeq < next.firstSeq) {
        return true;
      }
    }
    return false;
  }

  private boolean onlyGapsPart(Run front, List<Run> runs) {
    return Past.arePlain(front, runs, costs)
        && IntStream.range(1, runs.size())
            .allMatch(i -> costs.rhythm().link(runs.get(i - 1), runs.get(i)).missing() > 0);
  }

  /// Between two rows that came together there is none that we can have refused.
  private long lossStart(Gap gap) {
    return gap.has(Gap.TOGETHER)
        ? gap.narrowedAt()
        : Math.max(gap.narrowedAt(), device.operator().clock.backlogRefusedAt);
  }

  private long start(Gap gap) {
    return gap.kind() != Gap.Kind.SMALL || gap.behindBacklog()
        ? Math.max(gap.openedAt(), device.operator().clock.backlogRefusedAt)
        : device.waitStart(gap.openedAt());
  }
}
