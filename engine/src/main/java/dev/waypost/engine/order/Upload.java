package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Ledger.Awaited;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A short way for a backlog while some of it is held: rows of one device that follow each other in
/// a tick, and count up or down by one.
///
/// The first goes the [Sequencer]'s whole way, which sorts the held runs and sets their wait. If
/// those are sound, the rest can change neither, and only make their run longer. The state that
/// results is the same but for the work charged, so nothing here is saved.
final class Upload {
  /// All the held runs are looked at once for each upload. A lost position begins another.
  private static final int MOST_RUNS = 256;

  /// A run that grows at one end, and those on either side of it. The front is its own `before`.
  ///
  /// @param hidden whether it is amid so many that they are sorted without it
  private record Growth(
      Run before, Run run, @Nullable Run after, boolean rises, boolean hidden, Costs costs) {
    boolean isOfFront() {
      return run == before;
    }

    /// The gap that it grows into.
    @Nullable Gap gap() {
      return !rises ? run.gap : after == null ? null : after.gap;
    }

    /// Whether a position joins the run and no other, and leaves them all going on from each other.
    boolean takes(Run position) {
      Rhythm rhythm = costs.rhythm();
      Run lower = rises ? run : position;
      Run upper = rises ? position : run;
      return rhythm.adjoins(lower, upper)
          && upper.fromMillis > lower.toMillis
          && !Trail.parts(lower, upper, rhythm)
          && (rises ? !costs.runsAhead(before, position) : leavesGap(before, position))
          && (after == null
              || (rises ? leavesGap(position, after) : !costs.runsAhead(position, after)))
          && (Pace.laterMillis(position.pace, run.pace) == 0
              || Math.abs(Pace.slowerMillis(position.pace, run.pace))
                  > Pace.slackMillis(rhythm.intervalMillis()));
    }

    private boolean leavesGap(Run lower, Run upper) {
      Link link = costs.rhythm().link(lower, upper);
      return link.kind() == Link.Kind.COUNTS_ON
          && link.stepMillis() > 0
          && link.missing() > 0
          && !(link.lacksFew() && costs.rhythm().rules().has(Provision.LOSSES_ARE_SMALL_GAPS))
          && !costs.runsAhead(lower, upper);
    }
  }

  private final World world;
  private final Front judging;

  // The last position, if it had a turn and nothing has been done to its ledger since.
  private @Nullable Ledger ledger;
  private int deviceIndex;
  private long tick;
  private long seq;
  private boolean behindBacklog;

  /// What that position did, once the next has asked.
  private @Nullable Growth growth;

  Upload(World world, Front judging) {
    this.judging = judging;
    this.world = world;
  }

  /// Notes a position that has just gone the whole way, and was no known copy.
  void begin(Device device, Ledger own, Fix fix) {
    ledger = own;
    deviceIndex = device.index();
    world.pasts.pin(deviceIndex);
    tick = world.meter.tick();
    seq = fix.seq;
    behindBacklog = device.has(Device.BEHIND_BACKLOG);
    growth = null;
  }

  /// For when anything else works on a ledger.
  void end() {
    ledger = null;
  }

  /// Takes a position if it goes on from the last in this way. Otherwise it changes no state and
  /// returns false, and [#end] must follow.
  boolean goesOn(Device device, Fix fix) {
    Ledger own = ledger;
    if (own == null || device.index() != deviceIndex || !isLikeLast(device, own, fix)) {
      return false;
    }
    boolean rises = fix.seq > seq;
    Growth now = growth == null ? growthOf(device, own, rises) : growth;
    if (now == null || now.rises != rises || fix.epoch != now.run.epoch) {
      return false;
    }
    Run position = Front.runOf(device, fix, own.turns + 1);
    if (own.recent.contains(Recent.hash(fix))) {
      return false;
    }
    boolean taken =
        now.isOfFront()
            ? judge(device, own, now, fix, position)
            : hold(device, own, now, fix, position);
    growth = now;
    seq = position.firstSeq;
    return taken;
  }

  private boolean judge(Device device, Ledger own, Growth was, Fix fix, Run position) {
    Costs costs = Costs.of(world, device, own); // Each judged position may change the rhythm.
    if (was.run != own.front()
        || !new Growth(was.run, was.run, was.after, true, false, costs).takes(position)
        || Doubts.holdsBack(own, position, costs)) {
      return false;
    }
    own.recent.add(Recent.hash(fix), ++own.turns);
    judging.take(device, own, fix, position, false);
    Gaps.noteFilling(device, own, requireNonNull(was.gap()));
    Ledgers.close(device, own);
    return true;
  }

  private boolean hold(Device device, Ledger own, Growth now, Fix fix, Run position) {
    Run front = own.judged.getLast();
    long intervalMillis = now.costs.rhythm().intervalMillis();
    if (!now.takes(position)
        || (now.rises ? now.costs.runsAhead(front, position) : !now.costs.goesOn(front, position))
        || (now.hidden && Trail.isInReach(front, position, intervalMillis))) {
      return false;
    }
    own.recent.add(Recent.hash(fix), ++own.turns);
    own.held.lengthen(now.run, position, fix, intervalMillis, world.spill);
    Gap gap = now.gap();
    if (gap != null) {
      Gaps.noteFilling(device, own, gap);
    }
    own.awaitedSeq = now.before == front ? now.run.firstSeq : own.awaitedSeq;
    own.waiting++;
    world.count(Counter.HELD);
    world.count(Counter.WAITED, now.hidden ? 0 : 1);
    return true;
  }

  private boolean isLikeLast(Device device, Ledger own, Fix fix) {
    return Math.abs(fix.seq - seq) == 1
        && tick == world.meter.tick()
        && device.has(Device.GAPS)
        && device.ledger() == own
        && device.has(Device.BEHIND_BACKLOG) == behindBacklog
        && fix.ownTime
        && !fix.byTime
        && fix.floor == ABSENT
        && !Tracker.isUnusable(device, fix);
  }

  private @Nullable Growth growthOf(Device device, Ledger own, boolean rises) {
    Run front = own.front();
    if (front == null || !onlyWaits(device, own)) {
      return null;
    }
    Costs costs = Costs.of(world, device, own);
    List<Run> line = own.held.all();
    if (front.lastTurn == own.turns) {
      Growth found = new Growth(front, front, line.getFirst(), true, false, costs);
      // A lone position may come to lie nearer to a hole than to the front.
      boolean mayStray =
          own.judged.size() > 1 && Math.min(line.getFirst().size, line.getLast().size) == 1;
      return front.toSeq == seq && !mayStray && isSettled(device, own, line, found) ? found : null;
    }
    for (int i = 0; i < line.size(); i++) {
      Run run = line.get(i);
      if (run.lastTurn == own.turns && (rises ? run.toSeq : run.fromSeq) == seq) {
        Run after = i + 1 < line.size() ? line.get(i + 1) : null;
        boolean hidden = !own.held.areFew() && !own.nearest().contains(run);
        Growth found =
            new Growth(i == 0 ? front : line.get(i - 1), run, after, rises, hidden, costs);
        return costs.goesOn(front, run) && isSettled(device, own, line, found) ? found : null;
      }
    }
    return null;
  }

  private static boolean isSettled(Device device, Ledger ledger, List<Run> line, Growth growth) {
    return keepsWait(device, ledger, growth) && areSound(ledger, line, growth.costs);
  }

  /// Whether a gap that is not yet due is all that keeps the device from being ordinary.
  private static boolean onlyWaits(Device device, Ledger ledger) {
    return (ledger.awaited == Awaited.OUTAGE || ledger.awaited == Awaited.SMALL_GAP)
        && ledger.deadline > device.now()
        && ledger.isCalm()
        && !Patience.mayProveLoss(device, ledger)
        && ledger.held.count() <= MOST_RUNS
        && (!device.has(Device.OUTAGES) || device.outages().active.isEmpty());
  }

  /// Whether the held runs are of one count and one clock, and later than all that has come before.
  /// None may have a floor, since the position that reaches it ends the wait.
  private static boolean areSound(Ledger ledger, List<Run> line, Costs costs) {
    Run front = ledger.judged.getLast();
    Run before = front;
    for (Run run : line) {
      if (run.byTime
          || !run.isTimed()
          || run.within != null
          || run.firstSeq <= before.lastSeq
          || run.floor != ABSENT) {
        return false;
      }
      before = run;
    }
    return costs.rhythm().measured()
        && !costs.rhythm().skips()
        && front.isTimed()
        && costs.rhythm().link(front, line.getFirst()).missing() > 0
        && endBy(front, ledger.judged)
        && endBy(front, ledger.spent)
        && !Doubts.areInDoubt(ledger, line, costs.rhythm())
        && Past.arePlain(front, line, costs)
        && (ledger.held.areFew() || Past.arePlain(front, ledger.nearest(), costs));
  }

  static boolean endBy(Run front, List<Run> runs) {
    for (Run run : runs) {
      boolean endsBlind = !run.isTimed() || run.toSeq < run.lastSeq;
      if (run.byTime
          || run.toMillis > front.toMillis
          || (endsBlind && run.lastSeq > front.lastSeq)) {
        return false;
      }
    }
    return true;
  }

  /// Whether the last position has done to the wait all that the next ones would.
  private static boolean keepsWait(Device device, Ledger ledger, Growth growth) {
    Gap gap = growth.gap();
    return gap == null
        ? !Pace.isLive(growth.run.pace) && !device.has(Device.SWEEP_SOON)
        : gap.kind() == Gap.Kind.FILLING
            && ledger.filledAt == device.arrivalAt()
            && !(growth.rises && Pace.isLive(growth.run.pace));
  }
}
