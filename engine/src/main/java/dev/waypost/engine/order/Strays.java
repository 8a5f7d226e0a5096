package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A stray is a position or two with times that have been judged: a repeat, or a copy with another
/// place. A new clock would bring more of its own, and sound positions are no proof of one.
final class Strays {
  private Strays() {}

  /// The held runs with no `seq` that are strays, unless a late backlog or another run may need
  /// them.
  static List<Run> among(Device device, Ledger ledger, List<Run> runs, Costs costs) {
    Run front = ledger.front();
    if (front == null || (device.has(Device.OUTAGES) && device.outages().unread)) {
      return List.of();
    }
    int mistimed =
        runs.stream().filter(run -> isMistimed(ledger, run, costs)).mapToInt(run -> run.size).sum();
    boolean amidBatch =
        mistimed < Limits.RESET_POSITIONS
            && ledger.held.positions() - mistimed >= Limits.RESET_POSITIONS;
    List<Run> strays =
        runs.stream()
            .filter(run -> mayBeOne(ledger, run) || (amidBatch && isMistimed(ledger, run, costs)))
            .toList();
    List<Run> others = runs.stream().filter(run -> !strays.contains(run)).toList();
    return strays.stream()
        .filter(stray -> others.isEmpty() || !leadsUpTo(front, stray, others.getFirst(), costs))
        .toList();
  }

  /// Whether a run is far in the future, or long before all that was heard.
  private static boolean isMistimed(Ledger ledger, Run run, Costs costs) {
    Run front = ledger.judged.getLast();
    return run.byTime
        && Math.abs(run.fromMillis - front.toMillis) > Neighbours.WILD_MILLIS
        && (costs.runsAhead(front, run) || run.toMillis < ledger.judged.getFirst().fromMillis);
  }

  static boolean mayBeOne(Ledger ledger, Run run) {
    return run.byTime
        && run.size < Limits.RESET_POSITIONS
        && (isWithinJudged(ledger, run)
            || ledger.nearest().stream().anyMatch(held -> StatedOrder.hadTimeOf(held, run)));
  }

  /// Whether the front lies between two runs, by its time and by its place. The second then goes on
  /// from the front, and not from the first.
  static boolean skipsFront(Run before, Run after, Costs costs) {
    Run front = costs.front();
    if (front != null
        && !after.byTime
        && before.lastSeq <= front.lastSeq
        && (after.firstSeq
                > Math.max(front.lastSeq, before.lastSeq + Succession.longestRise(costs.rhythm()))
            || (before.size < Limits.RESET_POSITIONS
                && countsOnPast(front, before, after, costs.rhythm())))) {
      return true;
    }
    boolean fewOrApart =
        before.size < Limits.RESET_POSITIONS
            || after.cameAfterMillis(before) >= Rhythm.BURST_MILLIS;
    return front != null
        && before.toMillis <= front.toMillis
        && front.toMillis < after.fromMillis
        && !shareNewClock(before, after, costs)
        && Run.isKnown(front.toPlace)
        && front.metersTo(after)
            < before.metersTo(after) + (fewOrApart ? Trail.JITTER_METERS : -Trail.JITTER_METERS);
  }

  static boolean isWithinJudged(Ledger ledger, Run run) {
    return ledger.judged.stream().anyMatch(judged -> judged.spans(run))
        || (run.byTime
            && wasJudged(ledger, run.fromMillis)
            && wasJudged(ledger, run.toMillis)
            && run.seen);
  }

  private static boolean wasJudged(Ledger ledger, long millis) {
    return ledger.judged.stream()
        .anyMatch(run -> run.fromMillis <= millis && millis <= run.toMillis);
  }

  /// The runs that are timed after the front, if they go straight on from it and need none of those
  /// before it. Otherwise all of them.
  static List<Run> withoutThePast(@Nullable Run front, List<Run> runs, Costs costs) {
    // A counter that shows each gap keeps the search right, and its stragglers must not be put off.
    if (front == null || !front.isTimed() || !(front.byTime || costs.rhythm().skips())) {
      return runs;
    }
    List<Run> ahead =
        runs.stream()
            .filter(
                run ->
                    !run.isTimed()
                        || run.toMillis >= front.toMillis
                        || run.lastSeq >= front.lastSeq)
            .toList();
    boolean alone =
        !ahead.isEmpty()
            && StatedOrder.isStepOn(front, ahead.getFirst(), costs.rhythm())
            && runs.stream()
                .noneMatch(
                    run -> !ahead.contains(run) && leadsUpTo(front, run, ahead.getFirst(), costs));
    return alone ? ahead : runs;
  }

  static boolean shareNewClock(Run before, Run after, Costs costs) {
    Run front = costs.front();
    return costs.keepsPace(before, after)
        && front != null
        && !costs.hasLagOf(front, after)
        && (costs.rhythm().link(before, after).missing() > Limits.SMALL_GAP_POSITIONS
            || before.metersTo(after) < front.metersTo(after) + Trail.JITTER_METERS);
  }

  /// Keeps a position that has the time of a held one from joining any run beside that one's, which
  /// would put it ahead of the first copy.
  static Neighbours ofCopy(Ledger ledger, Run position, Neighbours near) {
    for (Run held : near.isEmpty() ? List.<Run>of() : ledger.held.near(position)) {
      if (StatedOrder.hadTimeOf(held, position)) {
        return near.only(other -> other.firstSeq <= held.lastSeq && other.lastSeq >= held.firstSeq);
      }
    }
    return near;
  }

  /// Has a position go on from the first of two held copies, unless the second is nearer to it.
  static Neighbours afterFirstCopy(Ledger ledger, Run position, Neighbours near) {
    Run copy = near.below();
    if (copy == null || copy.size > 1) {
      return near;
    }
    for (Run held : ledger.held.near(position)) {
      if (held.firstTurn < copy.firstTurn
          && held.tiesWith(copy)
          && !Trail.isNearer(position, copy, held)) {
        return new Neighbours(held, near.around(), near.above());
      }
    }
    return near;
  }

  private static boolean leadsUpTo(Run front, Run run, Run next, Costs costs) {
    return shareNewClock(run, next, costs)
        || (costs.rhythm().link(front, next).missing() > 0
            && Trail.liesOnTheWay(front, run, next)
            && front.metersTo(run) + run.metersTo(run) + run.metersTo(next)
                < front.metersTo(next) + Trail.NOISE_METERS);
  }

  /// The short runs of a line that may be repeats, and after which the clock goes on as if they had
  /// never come.
  static List<Run> repeatsIn(Ledger ledger, List<Run> line, Costs costs) {
    List<Run> repeats = new ArrayList<>();
    List<Run> suspects = new ArrayList<>();
    Run before = ledger.front();
    for (Run run : line) {
      if (before != null
          && mayBeRepeat(before, run, costs.rhythm())
          && (run.byTime
              ? run.follows == Run.NOWHERE && mayBeOne(ledger, run)
              : run.seen || (isWithinJudged(ledger, run) && !beginsCount(run, costs)))) {
        suspects.add(run);
        continue;
      }
      for (Run suspect : suspects) {
        if (before != null
            && run.fromMillis >= before.toMillis
            && !shareNewClock(suspect, run, costs)
            && (countsOnPast(before, suspect, run, costs.rhythm())
                || !Trail.liesOnTheWay(before, suspect, run))) {
          repeats.add(suspect);
        }
      }
      suspects.clear();
      before = run;
    }
    return repeats;
  }

  private static boolean beginsCount(Run run, Costs costs) {
    return run.firstSeq <= 1
        && costs.rhythm().rules().has(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER);
  }

  /// Whether a count goes on from one run to another, and a third has numbers that begin none.
  private static boolean countsOnPast(Run before, Run suspect, Run after, Rhythm rhythm) {
    return !suspect.byTime
        && suspect.firstSeq > Patience.RELAPSE_POSITIONS
        && rhythm.skips()
        && rhythm.link(before, after).isPlain();
  }

  private static boolean mayBeRepeat(Run before, Run run, Rhythm rhythm) {
    return run.size < Patience.RELAPSE_POSITIONS
        && !run.isBlind()
        && run.toMillis <= before.toMillis
        && rhythm.link(before, run).kind() == Link.Kind.RELAPSES;
  }
}
