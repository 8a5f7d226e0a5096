package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Ledger.Awaited;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Takes a position by its number alone, while its device's counter and clock keep step and only a
/// gap is in the way. Nothing is then in doubt, so no search is made and no hash is kept.
///
/// The held runs and their gaps are those that [Intake] would make, so either can go on from the
/// other.
final class InStep {
  private static final int PLAIN = Device.STARTED | Device.PLACED;
  private static final int UNUSUAL = Device.BY_TIME | Device.DOUBT | Device.LEAP | Device.BLIND;

  private final World world;
  private final Front front;

  InStep(World world, Front front) {
    this.world = world;
    this.front = front;
  }

  /// Whether it is worth opening the ledger for a position.
  static boolean mayTake(Device device, Fix fix) {
    return fix.seq > device.seq() + (device.has(Device.GAPS) ? 0 : 1)
        && fix.timeMillis > device.timeMillis()
        && isPlain(device, fix)
        && hasBeat(device);
  }

  /// Whether a position has a number, a time and a fix, and says nothing more.
  static boolean isPlain(Device device, Fix fix) {
    return fix.ownTime
        && !fix.byTime
        && !fix.refuted
        && fix.floor == ABSENT
        && !Tracker.isUnusable(device, fix);
  }

  private static boolean hasBeat(Device device) {
    return (device.flags() & (PLAIN | UNUSUAL)) == PLAIN
        && device.usualIntervalMillis() > 0
        && !Habits.skips(device)
        && device.follows(Provision.POSITIONS_IN_STEP_GO_BY_NUMBER);
  }

  /// The held runs, if they go on from the front and each other, and only gaps keep them waiting.
  @Nullable List<Run> line(Device device, Ledger ledger) {
    Run before = ledger.front();
    if (before == null || !hasBeat(device) || !onlyWaits(device, ledger, before)) {
      return null;
    }
    List<Run> line = ledger.held.all();
    Costs costs = Costs.of(world, device, ledger);
    for (Run run : line) {
      if (!isSound(run) || run.epoch != before.epoch || !goesOn(before, run, costs)) {
        return null;
      }
      before = run;
    }
    return line;
  }

  private static boolean onlyWaits(Device device, Ledger ledger, Run front) {
    return ledger.isCalm()
        && ledger.awaited != Awaited.PROOF
        && ledger.held.areFew()
        && ledger.ties.isEmpty()
        && ledger.wary == 0
        && ledger.rises == 0
        && !(ledger.mayBeLate || ledger.ofRetired || ledger.sticks)
        && front.isTimed()
        && Upload.endBy(front, ledger.judged)
        && Upload.endBy(front, ledger.spent)
        && device.activeOutages().isEmpty();
  }

  private static boolean isSound(Run run) {
    return !(run.byTime || run.seen || run.loose)
        && run.isTimed()
        && run.fromSeq == run.firstSeq
        && run.toSeq == run.lastSeq
        && run.floor == ABSENT
        && run.follows == Run.NOWHERE;
  }

  /// With nothing missing between them, two runs must also be in step.
  private static boolean goesOn(Run before, Run after, Costs costs) {
    Link link = costs.rhythm().link(before, after);
    return link.kind() == Link.Kind.COUNTS_ON
        && link.stepMillis() > 0
        && link.stepMillis() <= Limits.WILD_TIME_MILLIS
        && !costs.runsAhead(before, after)
        && (link.missing() > 0
            || (link.isClosed() && Trail.areInStep(before, after, costs.rhythm())));
  }

  /// Judges or holds a position that lies in a gap or beyond all, and is in step with a neighbour.
  /// Otherwise it changes nothing, and returns null.
  Intake.@Nullable Taken take(Device device, Ledger ledger, Fix fix) {
    List<Run> line = line(device, ledger);
    if (line == null) {
      return null;
    }
    Run last = ledger.judged.getLast();
    int index = 0;
    while (index < line.size() && line.get(index).firstSeq < fix.seq) {
      index++;
    }
    Run below = index == 0 ? last : line.get(index - 1);
    Run above = index < line.size() ? line.get(index) : null;
    Run position = Front.runOf(device, fix, ledger.turns + 1);
    Costs costs = Costs.of(world, device, ledger);
    if (!fitsBetween(below, position, above, costs)) {
      return null;
    }
    Habits.forgetSkipsIfSteady(device);
    ledger.setOff = false;
    long timeMillis = fix.timeMillis;
    boolean follows = fix.seq == below.lastSeq + 1;
    if (follows && below == last) {
      if (!front.takeNext(device, ledger, fix)) {
        countTurn(ledger, fix);
        front.takeInStep(device, ledger, fix, position);
      }
      return new Intake.Taken(true, null, false, null, timeMillis);
    }
    Run next = above != null && fix.seq == above.firstSeq - 1 ? above : null;
    Gap gapAbove = next == null ? null : next.gap;
    Run run = follows ? below : next;
    if (run == null) {
      run = position;
      begin(device, ledger, fix, position, costs);
    } else {
      lengthen(world, device, ledger, run, fix);
    }
    if (follows && next != null) {
      ledger.held.remove(next);
      ledger.held.extend(run, next, costs.rhythm().intervalMillis(), world.spill);
    }
    return new Intake.Taken(true, run, !follows, gapAbove, timeMillis);
  }

  private void begin(Device device, Ledger ledger, Fix fix, Run position, Costs costs) {
    countTurn(ledger, fix);
    HiddenGaps.note(device, ledger, ledger.front(), position, costs);
    position.gap = new Gap(Gap.Kind.SMALL, fix.arrivedAt, device.has(Device.BEHIND_BACKLOG));
    position.keep(fix, world.spill);
    ledger.held.add(position);
  }

  /// Holds a position that has the next number at either end of a held run. A row of backlog was
  /// let into its tick to be judged, so it leaves that room to one that has waited.
  static void lengthen(World world, Device device, Ledger ledger, Run run, Fix fix) {
    countTurn(ledger, fix);
    fix.serial = ledger.turns;
    ledger.held.lengthen(run, fix, device.usualIntervalMillis(), world.spill);
    if (device.has(Device.BEHIND_BACKLOG) && world.releasable < Long.MAX_VALUE) {
      world.releasable++;
    }
  }

  private static boolean fitsBetween(Run below, Run position, @Nullable Run above, Costs costs) {
    return position.epoch == below.epoch
        && !costs.isInOurFuture(position)
        && goesOn(below, position, costs)
        && (above == null || goesOn(position, above, costs))
        && (Trail.areInStep(below, position, costs.rhythm())
            || (above != null && Trail.areInStep(position, above, costs.rhythm())));
  }

  /// Hashes are kept only if there are some already.
  static void countTurn(Ledger ledger, Fix fix) {
    ledger.turns++;
    if (!ledger.recent.isEmpty()) {
      ledger.recent.add(Recent.hash(fix), ledger.turns);
    }
  }

  /// Works out the hashes of the positions that were held without, if there is room for all.
  void catchUpHashes(Ledger ledger) {
    if (ledger.held.isEmpty()
        || !ledger.recent.isEmpty()
        || ledger.held.positions() > Recent.MOST
        || !world.has(Provision.POSITIONS_IN_STEP_GO_BY_NUMBER)) {
      return;
    }
    List<Fix> fixes = new ArrayList<>();
    ledger.held.all().forEach(run -> fixes.addAll(run.fixes()));
    fixes.sort(Comparator.comparingLong(fix -> fix.serial));
    fixes.forEach(fix -> ledger.recent.add(Recent.hash(fix), fix.serial));
  }
}
