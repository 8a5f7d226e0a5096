package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells whether a position has come before. Most are known only by the ends of the run that they
/// are in. With a counter and a clock that is nearly proof. With only one of them it is not, so the
/// position is held as `seen`, and is a copy unless it turns out to be live.
final class Copies {
  /// A copy whose degrees were cut to five decimals is no further from its original.
  private static final double ROUNDING_METERS = 2;

  private Copies() {}

  /// The latest run of the past that a position may be a copy from.
  static @Nullable Run source(Ledger ledger, Run position) {
    for (int i = ledger.judged.size() - 1; i >= 0; i--) {
      if (mayHold(ledger, ledger.judged.get(i), position)) {
        return ledger.judged.get(i);
      }
    }
    for (Run run : ledger.spent) {
      if (mayHold(ledger, run, position)) {
        return run;
      }
    }
    return null;
  }

  /// Whether a position with no time has a count's first number but not its place, and is a step
  /// from the front. A batch has no pace that would show it to be new.
  static boolean startsElsewhere(Run source, Run position, Costs costs) {
    Run front = costs.front();
    return position.timeless
        && costs.rhythm().rules().has(Provision.COUNTS_WITHOUT_TIMES_ARE_TOLD_APART)
        && front != null
        && position.firstSeq <= 1
        && position.firstSeq == source.firstSeq
        && position.firstSeq < front.lastSeq
        && source.fromPlace != Run.NOWHERE
        && !source.startsAt(position)
        && Trail.isInReach(
            front,
            position,
            Math.max(costs.rhythm().intervalMillis(), position.cameAfterMillis(front)));
  }

  /// Whether a run with no time of its own has numbers that a new count can reach in one request.
  /// The rest of that may bring the count's first number, so it is no copy until then.
  static boolean mayBeOfNewCount(Run run, Costs costs) {
    return (run.timeless || sharesFrontsTime(run, costs))
        && !run.byTime
        && costs.hasArrivals()
        && costs.rhythm().rules().has(Provision.COUNTS_WITHOUT_TIMES_ARE_TOLD_APART)
        && run.firstSeq <= Recent.MOST * Succession.longestRise(costs.rhythm());
  }

  /// Times in whole minutes can be as good as none.
  private static boolean sharesFrontsTime(Run run, Costs costs) {
    Run front = costs.front();
    return front != null
        && run.isTimed()
        && run.fromMillis == front.toMillis
        && costs.rhythm().rules().has(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER);
  }

  /// Whether such a run is a copy after all, as no first number has come with it.
  static boolean isOfNoNewCount(Ledger ledger, Run run, Costs costs) {
    Run source = run.seen && mayBeOfNewCount(run, costs) ? source(ledger, run) : null;
    return source != null
        && fitsInto(source, run, ledger.front(), costs.rhythm())
        && ledger.nearest().stream().noneMatch(other -> !other.seen && other.firstSeq <= 1);
  }

  /// Whether a position may be a copy of one that is held.
  static boolean mayBeHeld(Ledger ledger, Run position) {
    for (Run run : ledger.held.near(position)) {
      if (run.spans(position) && !ledger.recent.covers(run)) {
        return true;
      }
    }
    return false;
  }

  /// Whether a position is a copy of a held one, of which there are more than hashes are kept. Amid
  /// a counted run its number shows that, but at an end it could pass for one that goes on.
  static boolean isHeld(World world, Device device, Ledger ledger, Fix fix, Run position) {
    if (ledger.held.isEmpty() || !world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)) {
      return false;
    }
    for (Run run : ledger.held.near(position)) {
      if (run.spans(position)
          && !ledger.recent.covers(run)
          && (run.byTime
              || run.loose
              || position.firstSeq == run.firstSeq
              || position.firstSeq == run.lastSeq
              || !Habits.rhythm(device, ledger).fits(run, position))) {
        world.meter.chargeWork(device, Effort.ofFinding(run.size));
        if (requireNonNull(run.rows).hasCopyOf(fix)) {
          return true;
        }
      }
    }
    return false;
  }

  /// Whether a position lies within a short counted run that had its number at another time and
  /// place. It is then of another count.
  static boolean isStranger(Ledger ledger, Run run, Run position) {
    if (position.byTime
        || !position.isTimed()
        || !run.isTimed()
        || run.loose
        || !ledger.recent.covers(run)) {
      return false;
    }
    List<Fix> fixes = new ArrayList<>();
    requireNonNull(run.rows).copy(Spill.HEAP).release(() -> false, fixes::add, Spill.HEAP);
    return fixes.stream()
        .filter(fix -> fix.seq == position.firstSeq)
        .allMatch(
            twin ->
                twin.timeMillis != position.fromMillis
                    && Run.of(twin, true).metersTo(position) > ROUNDING_METERS);
  }

  /// Where its hash would have shown a copy, only a differing one is left, and that takes a `seq`.
  private static boolean mayHold(Ledger ledger, Run run, Run position) {
    return run.spans(position)
        && !(ledger.recent.covers(run) && (position.byTime || position.timeless || run.byTime));
  }

  /// Whether a position is known to be a copy, whatever it may seem to go on from: it is the first
  /// or the last of a run, or follows such a first in a replay.
  static boolean isCertain(Ledger ledger, Run position, Costs costs) {
    Run replayed = ledger.replayed;
    for (Run run : ledger.judged) {
      boolean last = run == ledger.front();
      if (run.endsWith(position)
          || (!last
              && !run.byTime
              && !position.byTime
              && run.isTimed()
              && run.tiesWith(position)
              && !costs.rhythm().adjoins(ledger.judged.getLast(), position)
              && !goesOn(ledger, position, costs))) {
        run.toPlace = run.toPlace == Run.NOWHERE ? position.toPlace : run.toPlace;
        ledger.replayed = last || replayed == null ? null : position;
        return true;
      }
      if (run.beginsWith(position)
          && !(last && run.tiesWith(position))
          && (run.startsAt(position) || !goesOn(ledger, position, costs))) {
        ledger.replayed = position;
        return true;
      }
    }
    if (replayed == null || !position.seen) {
      return false;
    }
    boolean inBatch =
        position.arrivedAt - replayed.arrivedAt < Rhythm.BURST_MILLIS
            && costs.rhythm().adjoins(replayed, position);
    if (position.isTimed()
        && !inBatch
        && (isDue(ledger, position, costs) || goesOn(ledger, position, costs))) {
      return false;
    }
    if (costs.rhythm().rules().has(Provision.COUNTS_WITHOUT_TIMES_ARE_TOLD_APART)
        && position.timeless
        && !inBatch
        && position.firstSeq <= Limits.SMALL_GAP_POSITIONS
        && replayed.toPlace == ledger.judged.getLast().toPlace) {
      ledger.replayed = null; // A receiver that holds its place has the same one after a reboot.
      return false;
    }
    long stepMillis =
        position.isTimed() && replayed.isTimed() ? position.fromMillis - replayed.toMillis : 0;
    boolean follows =
        (position.isTimed() ? stepMillis >= 0 : position.firstSeq >= replayed.lastSeq)
            && position.arrivedAt - replayed.arrivedAt
                <= Math.max(0, stepMillis) + costs.rhythm().reachMillis();
    ledger.replayed = follows ? position : replayed;
    return follows;
  }

  /// Whether a position may be among the front's next. A time and a number that it shares with an
  /// earlier count then show nothing, as times can be coarse.
  private static boolean goesOn(Ledger ledger, Run position, Costs costs) {
    return costs.rhythm().rules().has(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER)
        && costs.goesOn(ledger.judged.getLast(), position);
  }

  /// Whether a position is from a count that was judged before the counter came to be ignored.
  static boolean isOfFormerCount(Ledger ledger, Run position, Costs costs) {
    Run front = ledger.front();
    for (Run run : position.byTime || !position.isTimed() ? List.<Run>of() : ledger.judged) {
      if (!run.byTime && run.isTimed() && run.firstSeq < run.lastSeq && run.spans(position)) {
        position.seen = true;
        boolean due =
            (costs.hasLagOf(requireNonNull(front), position)
                    && position.fromMillis > front.toMillis)
                || position.fromMillis
                    == (ledger.held.isEmpty() ? front : ledger.held.last()).toMillis;
        return (due && ledger.replayed == null)
            ? run.endsWith(position) || (run.startsAt(position) && run.beginsWith(position))
            : isCertain(ledger, position, costs) || (!due && costs.rhythm().fits(run, position));
      }
    }
    return false;
  }

  /// Whether a position is the next of a live front, and came at its turn.
  static boolean isDue(Ledger ledger, Run position, Costs costs) {
    Run front = ledger.front();
    return front != null
        && costs.hasLagOf(front, position)
        && costs.rhythm().adjoins(front, position);
  }

  /// Whether a counted run lies in another by both its numbers and its times, with time for the
  /// numbers on either side, and could not be the next of the front instead.
  static boolean fitsInto(Run source, Run run, @Nullable Run front, Rhythm rhythm) {
    if (run.byTime || source.byTime || !source.spans(run)) {
      return false;
    }
    Link link = front == null ? null : rhythm.link(front, run);
    if (link != null
        && link.kind() == Link.Kind.COUNTS_ON
        && link.stepMillis() >= 0
        && link.stepMillis()
            <= rhythm.reachMillis() + 2.0 * link.missing() * rhythm.intervalMillis()) {
      return false;
    }
    return (run.isTimed() && source.isTimed())
        ? rhythm.fits(source, run)
        : run.firstSeq > Limits.SMALL_GAP_POSITIONS;
  }
}
