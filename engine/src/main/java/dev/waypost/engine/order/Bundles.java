package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;

/// While we hold up an operator's backlog, its gaps do not end, and each new one would add a held
/// run. So the runs of a device that goes on past its gaps are made one, whose positions take a few
/// bytes each and go to disk. It keeps the longest of their waits as [Run#within], and takes in
/// what they lack. No wait ends sooner for that.
final class Bundles {
  /// So many runs are held apart in any case.
  static final int MOST_RUNS = 8;

  private Bundles() {}

  /// Joins the held runs before one that has just begun, if they are too many and wait for our
  /// sake.
  static void tie(World world, Device device, Ledger ledger, long now) {
    Runs held = ledger.held;
    long refusedAt = device.operator().clock.backlogRefusedAt;
    if (held.count() <= MOST_RUNS
        || held.last().firstTurn != ledger.turns
        || ledger.waitEnd <= now
        || refusedAt < held.first().firstArrivedAt + Limits.SMALL_GAP_WAIT_MILLIS
        || ledger.letGoAt != Limits.NEVER
        || ledger.inquiry != null
        || !world.has(Provision.HELD_POSITIONS_ARE_BOUNDED)) {
      return;
    }
    Costs costs = Costs.of(world, device, ledger);
    Run upper = requireNonNull(held.before(held.last()));
    Run lower = held.before(upper);
    for (int apart = 0; lower != null && apart < MOST_RUNS; lower = held.before(upper)) {
      if (wentOn(lower, upper, costs)) {
        join(world, ledger, lower, upper, costs);
      } else {
        apart++;
      }
      upper = lower;
    }
  }

  static boolean areHeld(Ledger ledger) {
    for (Run run : ledger.held.all()) {
      if (run.within != null) {
        return true;
      }
    }
    return false;
  }

  /// A shuffled backlog is left in pieces, since only they show when it is whole.
  private static boolean wentOn(Run lower, Run upper, Costs costs) {
    return !(lower.seen || upper.seen || lower.isBlind() || upper.isBlind())
        && lower.firstTurn < upper.firstTurn
        && lower.epoch == upper.epoch
        && lower.timeless == upper.timeless
        && costs.rhythm().link(lower, upper).kind() == Link.Kind.COUNTS_ON
        && costs.goesOn(lower, upper);
  }

  private static void join(World world, Ledger ledger, Run lower, Run upper, Costs costs) {
    Runs held = ledger.held;
    Link link = costs.rhythm().link(lower, upper);
    boolean isLost = upper.gap.isLoss(link) && Patience.isNearlyWhole(ledger.held);
    Gap wait = isLost ? new Gap(Gap.Kind.SMALL, upper.gap.narrowedAt(), false) : upper.gap;
    held.remove(upper);
    upper.within = Gap.longerOf(upper.within, isLost ? wait : Gaps.widened(wait, link));
    upper.loose = true;
    held.extend(lower, upper, costs.rhythm().intervalMillis(), world.spill);
  }
}
