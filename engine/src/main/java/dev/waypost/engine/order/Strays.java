package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.tick.Limits;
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
    List<Run> strays = runs.stream().filter(run -> mayBeOne(ledger, run)).toList();
    List<Run> others = runs.stream().filter(run -> !strays.contains(run)).toList();
    return strays.stream()
        .filter(stray -> others.isEmpty() || !leadsUpTo(front, stray, others.getFirst(), costs))
        .toList();
  }

  static boolean mayBeOne(Ledger ledger, Run run) {
    return run.byTime
        && run.size < Limits.RESET_POSITIONS
        && (ledger.judged.stream().anyMatch(judged -> judged.spans(run))
            || ledger.nearest().stream().anyMatch(held -> StatedOrder.hadTimeOf(held, run)));
  }

  private static boolean leadsUpTo(Run front, Run run, Run next, Costs costs) {
    return costs.keepsPace(run, next)
        || (costs.rhythm().link(front, next).missing() > 0
            && Trail.liesOnTheWay(front, run, next)
            && front.metersTo(run) + run.metersTo(run) + run.metersTo(next)
                < front.metersTo(next) + Trail.NOISE_METERS);
  }

  /// The short counted runs of a line that may be repeats, and after which the clock goes on as if
  /// they had never come.
  static List<Run> repeatsIn(@Nullable Run front, List<Run> line, Costs costs) {
    List<Run> repeats = new ArrayList<>();
    List<Run> suspects = new ArrayList<>();
    Run before = front;
    for (Run run : line) {
      if (before != null && mayBeRepeat(before, run, costs.rhythm())) {
        suspects.add(run);
        continue;
      }
      for (Run suspect : suspects) {
        if (before != null
            && run.fromMillis >= before.toMillis
            && !costs.keepsPace(suspect, run)
            && !Trail.liesOnTheWay(before, suspect, run)) {
          repeats.add(suspect);
        }
      }
      suspects.clear();
      before = run;
    }
    return repeats;
  }

  private static boolean mayBeRepeat(Run before, Run run, Rhythm rhythm) {
    return run.seen
        && !run.byTime
        && run.size < Patience.RELAPSE_POSITIONS
        && run.isTimed()
        && run.toMillis <= before.toMillis
        && rhythm.link(before, run).kind() == Link.Kind.RELAPSES;
  }
}
