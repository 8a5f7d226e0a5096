package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Keeps each held run's [Gap] up to date: a new position opens one, or fills a part of one.
final class Gaps {
  /// What a position says as it comes, and is not kept with it.
  record Sent(long floor, long previousMillis) {
    static Sent with(Fix fix) {
      return new Sent(fix.floor, fix.previousMillis);
    }

    /// Whether the row just before was the last of one run, and only a few are missing up to the
    /// position's own.
    boolean passesUp(Run lower, Run own, Costs costs) {
      return previousMillis == lower.toMillis
          && lower.toSeq == lower.lastSeq
          && areNear(lower, own, costs);
    }

    /// The same where that row was the first of a later run.
    boolean passesDown(Run upper, Run own, Costs costs) {
      return previousMillis == upper.fromMillis
          && upper.fromSeq == upper.firstSeq
          && areNear(own, upper, costs);
    }

    private boolean areNear(Run lower, Run upper, Costs costs) {
      return previousMillis != Position.ABSENT && costs.rhythm().link(lower, upper).lacksFew();
    }
  }

  private Gaps() {}

  /// Takes note of a position, given the runs that are now ahead of the front.
  static void note(
      Device device, Ledger ledger, List<Run> line, Intake.Taken taken, Sent sent, Costs costs) {
    Run run = taken.run();
    int index = run == null ? -1 : line.indexOf(run);
    if (run == null
        && !line.isEmpty()
        && sent.floor != Position.ABSENT
        && Floors.reachesFromFront(device, ledger, line.getFirst())) {
      line.getFirst().floor = Math.max(line.getFirst().floor, sent.floor);
    }
    if (run != null && taken.isNew() && run.isBlind() && (index < 0 || !ledger.held.areFew())) {
      noteByNumbers(device, ledger, line, taken, sent, run, costs);
      return;
    }
    boolean inLine =
        run == null
            || index >= 0
            || (!ledger.held.areFew()
                && !(device.follows(Provision.STATED_ORDER_IS_KEPT)
                    && Past.liesInHole(ledger, run, costs)));
    if (!taken.isNew() || !inLine || line.isEmpty()) {
      return;
    }
    boolean few = run == null || ledger.held.areFew();
    Run before = run == null ? null : few ? at(line, index - 1) : ledger.held.before(run);
    Run after = run != null && !few ? ledger.held.after(run) : at(line, index + 1);
    noteBetween(device, ledger, line.getLast(), taken, sent, before, after, costs);
  }

  private static void noteBetween(
      Device device,
      Ledger ledger,
      Run newest,
      Intake.Taken taken,
      Sent sent,
      @Nullable Run before,
      @Nullable Run after,
      Costs costs) {
    Run run = taken.run();
    if (run != null && before == null && ledger.front() == null && taken.isFirstOfRun()) {
      noteLowest(device, ledger, run, taken.isAlone() ? after : null);
      return;
    }
    if (after != null
        && after.isLone()
        && !isAwaited(run == null ? ledger.front() : run, after, costs)) {
      after = null;
    }
    Run own = run == null && device.follows(Provision.LOSSES_ARE_SMALL_GAPS) ? ledger.front() : run;
    if (own != null && after != null && taken.above() == null) {
      after = nextByNumber(ledger, own, after);
    }
    Gap filled = taken.above() != null ? taken.above() : after == null ? null : after.gap;
    Run lower = before == null ? ledger.front() : before;
    if (filled == null) {
      if (run != null && taken.isAlone()) {
        open(device, run, lower);
        if (lower != null && run.gap.behindBacklog()) {
          run.gap = narrowed(device, run.gap, Gap.ABOVE, sent.passesUp(lower, run, costs));
        }
      }
      return;
    }
    boolean ofOutage = filled.kind() != Gap.Kind.SMALL;
    Habits.noteFill(device, newest.toMillis - taken.timeMillis(), ofOutage);
    if (ofOutage) {
      filled = filled.atLeast(Gap.Kind.FILLING);
      noteFilling(device, ledger, filled);
    }
    if (after != null && taken.above() == null) {
      boolean together = run != null && sent.passesDown(after, run, costs);
      after.gap = ofOutage ? narrowed(device, filled, Gap.BELOW, together) : filled;
    }
    if (run != null && taken.isFirstOfRun()) {
      boolean together = lower != null && sent.passesUp(lower, run, costs);
      run.gap = ofOutage ? narrowed(device, filled, Gap.ABOVE, together) : filled;
    }
  }

  /// What is left of a gap on one side of which a backlog has just brought a position.
  ///
  /// @param together whether the row before that was the one on the other side
  private static Gap narrowed(Device device, Gap gap, int side, boolean together) {
    // Sides that came at different moments may be of two parts, and a third may be on its way.
    boolean forgets =
        gap.narrowedAt() != device.arrivalAt()
            && device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
    return device.follows(Provision.LOSSES_ARE_SMALL_GAPS)
        ? (forgets ? gap.withoutSides() : gap)
            .narrowed(together ? Gap.TOGETHER : side, device.arrivalAt())
        : gap;
  }

  /// Notes that an outage's backlog has just brought something new.
  static void noteFilling(Device device, Ledger ledger, Gap gap) {
    ledger.fillMillis = device.arrivalAt() - Math.max(ledger.filledAt, gap.openedAt());
    ledger.filledAt = device.arrivalAt();
  }

  /// A run with no fix may have no place in the line yet. It lies in the gap that its numbers say.
  private static void noteByNumbers(
      Device device,
      Ledger ledger,
      List<Run> line,
      Intake.Taken taken,
      Sent sent,
      Run run,
      Costs costs) {
    List<Run> others = new ArrayList<>(line);
    if (!ledger.held.areFew()) {
      ledger.held.near(run).forEach(others::add);
      others.removeIf(Run::isBlind);
      others.sort(Comparator.comparingLong(other -> other.fromMillis));
    }
    Run before = ledger.front();
    for (Run after : others) {
      if (before == null ? costs.goesOn(run, after) : costs.liesBetween(before, run, after)) {
        noteBetween(device, ledger, others.getLast(), taken, sent, before, after, costs);
        return;
      }
      before = after;
    }
    if (before != null && taken.isAlone() && costs.goesOn(before, run)) {
      open(device, run, before);
    }
  }

  /// The run that follows in the line, or one with no fix that lies before that.
  private static Run nextByNumber(Ledger ledger, Run run, Run after) {
    Run next = after;
    for (Run other : ledger.held.hasBlind() ? ledger.held.near(run) : List.<Run>of()) {
      if (other.isBlind() && other.firstSeq > run.lastSeq && other.lastSeq < next.firstSeq) {
        next = other;
      }
    }
    return next;
  }

  /// A lone position that waits at the very end, and may be wild, makes no backlog of the others.
  /// Beside one with no fix, there is no time to show that its number is no leap.
  private static boolean isAwaited(@Nullable Run before, Run after, Costs costs) {
    return before == null
        || costs.goesOn(before, after)
        || costs.isCurrent(after)
        || ((before.isBlind() || after.isBlind())
            && before.lastSeq < after.firstSeq
            && after.gap.kind() != Gap.Kind.SMALL);
  }

  private static @Nullable Run at(List<Run> line, int index) {
    return index >= 0 && index < line.size() ? line.get(index) : null;
  }

  /// The wait before a device's first position starts again with each that is lower.
  private static void noteLowest(Device device, Ledger ledger, Run run, @Nullable Run after) {
    ledger.filledAt = device.arrivalAt();
    if (after != null) {
      run.gap = after.gap;
      after.gap = new Gap(Gap.Kind.SMALL, device.arrivalAt(), device.has(Device.BEHIND_BACKLOG));
      open(device, after, run);
    }
  }

  private static void open(Device device, Run run, @Nullable Run before) {
    if (before != null) {
      Link link = Habits.rhythm(device).link(before, run);
      run.gap = widened(run.gap, link);
      if (run.timeless
          && link.kind() == Link.Kind.COUNTS_ON
          && device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION)) {
        run.gap = run.gap.watched();
      }
    }
  }

  /// A gap that is to wait for a backlog, if one starts, where the link leaves room for one.
  static Gap widened(Gap gap, Link link) {
    boolean silent =
        link.hole() != Link.Hole.NONE
            && (link.missing() > 0 || link.stepMillis() < -Limits.CLOCK_TOLERANCE_MILLIS);
    return silent ? gap.atLeast(Gap.Kind.SILENT) : gap;
  }
}
