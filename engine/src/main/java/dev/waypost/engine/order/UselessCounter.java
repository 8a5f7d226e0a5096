package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/// Tells when a counter has stopped counting, so that the time has to stand in for it, and when it
/// counts again.
final class UselessCounter {
  /// It must go up this often in a row to be used again.
  private static final int RECOVERY_STEPS = 32;

  private UselessCounter() {}

  /// Whether the counter breaks twice in a row among a few held positions. Once is enough just
  /// after another restart, unless that count goes on. Until they have `settled`, a part of a
  /// shuffled backlog may look the same, so they must have one number or follow each other.
  ///
  /// @param due see [#due]
  static boolean isShown(Ledger ledger, List<Run> due, Rhythm rhythm, boolean settled) {
    List<Run> past = new ArrayList<>(ledger.judged);
    past.addAll(due);
    Run front = past.isEmpty() ? null : past.getLast();
    boolean young =
        front != null
            && past.size() > 1
            && rhythm.link(past.get(past.size() - 2), front).kind() == Link.Kind.RESTARTS
            && front.lastSeq - front.firstSeq < Patience.RELAPSE_POSITIONS;
    int breaks = 0;
    Run before = null;
    List<Run> runs = ledger.nearest();
    for (Run run : runs) {
      if (due.contains(run) || hasWildTime(run, runs, rhythm)) {
        continue;
      }
      boolean few = isScrap(run);
      breaks =
          few
                  && before != null
                  && (settled || before.lastSeq == run.firstSeq || cameNext(before, run, rhythm))
                  && breaks(before, run, rhythm)
              ? breaks + 1
              : 0;
      if (breaks >= 2
          || (breaks == 1
              && young
              && rhythm.link(requireNonNull(front), requireNonNull(before)).kind()
                  != Link.Kind.COUNTS_ON)) {
        return true;
      }
      before = few ? run : null;
    }
    return false;
  }

  /// Whether a held run is of a second counter that runs beside another by the same clock, as when
  /// two trackers report under one id.
  static boolean hasRival(Ledger ledger, Run run, Costs costs) {
    if (run.byTime || run.seen || run.size < 2 || !run.isTimed() || ledger.held.count() > 2) {
      return false;
    }
    Run front = ledger.front();
    if (front != null && runsBeside(front, run, costs.rhythm())) {
      return (costs.keepsPace(front, run) && run.firstTurn < front.lastTurn)
          || alternate(front, run, costs.rhythm());
    }
    return ledger.nearest().stream()
        .anyMatch(
            other ->
                other.size > 1
                    && runsBeside(other, run, costs.rhythm())
                    && alternate(other, run, costs.rhythm()));
  }

  /// Whether a run has other numbers than another, and times on both sides of its end.
  private static boolean runsBeside(Run other, Run run, Rhythm rhythm) {
    return !other.byTime
        && (other.epoch == Position.ABSENT || run.epoch <= other.epoch)
        && other.isTimed()
        && run.fromMillis < other.toMillis
        && run.toMillis > other.toMillis
        && !(rhythm.wraps(other, run) && rhythm.rules().has(Provision.A_WRAP_IS_NO_SECOND_COUNTER))
        && (run.lastSeq < other.lastSeq || rhythm.link(other, run).kind() == Link.Kind.LEAPS);
  }

  /// Whether the other's last came just before the run's last, and from close by.
  private static boolean alternate(Run other, Run run, Rhythm rhythm) {
    return other.lastTurn == run.lastTurn - 1
        && run.firstTurn < other.lastTurn
        && other.metersTo(run.toPlace)
            <= Trail.JITTER_METERS + Trail.ordinaryMeters(rhythm.at(run.toMillis - other.toMillis))
        && StatedOrder.cameInOrder(other.rows == null ? List.of(run) : List.of(other, run));
  }

  private static boolean hasWildTime(Run lone, List<Run> runs, Rhythm rhythm) {
    return lone.size == 1 && runs.stream().anyMatch(run -> isMistimedBeside(lone, run, rhythm));
  }

  /// Whether a position has the number before a run that is timed before it, or came and is
  /// numbered just after one that is timed after it.
  private static boolean isMistimedBeside(Run lone, Run run, Rhythm rhythm) {
    return rhythm.isNext(lone, run)
        ? run.firstSeq < run.lastSeq && run.fromMillis < lone.fromMillis
        : rhythm.isNext(run, lone)
            && lone.firstTurn == run.lastTurn + 1
            && run.toMillis > lone.fromMillis;
  }

  private static boolean cameNext(Run before, Run run, Rhythm rhythm) {
    return run.firstTurn == before.lastTurn + 1
        && rhythm.measured()
        && rhythm.missingIn(run.fromMillis - before.toMillis) == 0;
  }

  static boolean mayBeShown(Ledger ledger, Rhythm rhythm) {
    if (ledger.held.count() < 2 || ledger.ignoresCounter) {
      return false;
    }
    List<Run> scraps = ledger.nearest();
    scraps.removeIf(run -> !isScrap(run));
    return scraps.size() > 2
        || (scraps.size() == 2 && breaks(scraps.getFirst(), scraps.getLast(), rhythm));
  }

  private static boolean isScrap(Run run) {
    return run.size < Limits.RESET_POSITIONS && run.isTimed() && !run.byTime && !run.seen;
  }

  /// The held runs that were believed before the latest batch came, and only wait. With no delay of
  /// ours they might have been judged by now, so they count as judged.
  static List<Run> due(Device device, Ledger ledger, Costs costs) {
    Run latest = Collections.max(ledger.nearest(), Procession.BY_ARRIVAL);
    return dueBefore(latest.firstTurn, latest.firstDatedMillis, device, ledger, costs);
  }

  private static List<Run> dueBefore(
      long turn, long wallMillis, Device device, Ledger ledger, Costs costs) {
    List<Run> runs = ledger.nearest();
    // A stall of ours makes a batch of live positions, but keeps their order.
    boolean inOrder = runs.equals(runs.stream().sorted(Procession.BY_ARRIVAL).toList());
    boolean allNew = Procession.of(ledger, runs, costs) != null;
    List<Run> line =
        runs.stream()
            .filter(run -> allNew || !run.seen)
            .filter(run -> !run.isBlind() && run.firstTurn < turn)
            .filter(run -> inOrder || wallMillis - run.firstDatedMillis >= Rhythm.BURST_MILLIS)
            .sorted(Procession.BY_ARRIVAL)
            .toList();
    Run before = ledger.front();
    int count = 0;
    while (before != null
        && count < line.size()
        && new Patience(device, ledger, costs, line.subList(count, line.size()))
            .isProven(before, costs.rhythm().link(before, line.get(count)), false)) {
      before = line.get(count++);
    }
    return line.subList(0, count);
  }

  private static boolean breaks(Run before, Run after, Rhythm rhythm) {
    Link link = rhythm.link(before, after);
    boolean soon = link.stepMillis() <= (rhythm.measured() ? rhythm.reachMillis() : Limits.HOUR);
    return (link.kind() == Link.Kind.RESTARTS || link.kind() == Link.Kind.LEAPS)
        && (soon || after.firstSeq == before.lastSeq);
  }

  /// Has the time stand in for a position's `seq` if that is no use, or was none when it was taken.
  /// Returns whether the counter is used again from this position on, and it is the next.
  static boolean recovers(World world, Device device, Ledger ledger, Fix fix) {
    Run front = ledger.front();
    if (fix.byTime || !fix.ownTime) {
      return false;
    }
    if (!ledger.ignoresCounter) {
      if (isOfIgnoredStretch(world, device, ledger, fix)) {
        fix.ignoreCounter();
      }
      return false;
    }
    // This goes by the positions alone. What has been judged by now depends on our own delays.
    boolean later = fix.timeMillis > ledger.ignoredMillis;
    long rise = fix.seq - ledger.ignoredSeq;
    if (later || rise >= 0) {
      boolean rose =
          fix.timeMillis >= ledger.ignoredMillis && rise > 0 && rise <= Rhythm.SPARSE_JUMP;
      ledger.rises = rose ? Math.min(ledger.rises + 1, RECOVERY_STEPS) : 0;
      ledger.ignoredSeq = fix.seq;
    }
    ledger.ignoredMillis = fix.timeMillis;
    if (ledger.rises == RECOVERY_STEPS
        && later
        && !Tracker.isUnusable(device, fix)
        && !wasIgnored(ledger.judged, fix)) {
      ledger.ignoresCounter = false;
      long stepMillis = front == null ? 0 : fix.timeMillis - front.toMillis;
      return ledger.heldPositions() == 0 && stepMillis > 0 && Habits.isTimely(device, stepMillis);
    }
    fix.ignoreCounter();
    return false;
  }

  /// For a counter that is in use again, whether a position is from when it was not.
  private static boolean isOfIgnoredStretch(World world, Device device, Ledger ledger, Fix fix) {
    boolean judged = wasIgnored(ledger.judged, fix);
    if (!judged && (ledger.ignoredMillis == 0 || !wasIgnored(ledger.nearest(), fix))) {
      return false;
    }
    List<Run> due =
        dueBefore(
            ledger.turns + 1, world.wallMillis, device, ledger, Costs.of(world, device, ledger));
    Run front = due.isEmpty() ? ledger.front() : due.getLast();
    return front != null
        && !front.byTime
        && fix.timeMillis < front.fromMillis
        && (fix.seq <= front.lastSeq || fix.seq > front.lastSeq + Patience.RELAPSE_POSITIONS)
        && (judged || wasIgnored(due, fix));
  }

  private static boolean wasIgnored(List<Run> runs, Fix fix) {
    for (Run run : runs) {
      if (run.byTime && fix.timeMillis >= run.fromMillis && fix.timeMillis <= run.toMillis) {
        return true;
      }
    }
    return false;
  }
}
