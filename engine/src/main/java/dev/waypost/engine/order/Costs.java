package dev.waypost.engine.order;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.SECOND;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import org.jspecify.annotations.Nullable;

/// How unlikely it is that one run comes right after another. Each thing that must have happened
/// has a cost, which is roughly the logarithm of how rare it is. `journal/runs-and-holes.md` says
/// what each is worth.
///
/// @param front the last run that was judged
/// @param hasArrivals whether our clock says anything of how positions came
record Costs(Rhythm rhythm, @Nullable Run front, boolean hasArrivals, long wallMillis) {
  static final int SMALL_GAP = 2;
  static final int LARGE_GAP = 3;
  private static final int ROLL_OVER = 1;
  private static final int RESTART = 5;
  private static final int LEAP = 7;

  private static final int OFF_RHYTHM = 2;
  private static final int TOO_FAST = 5;
  private static final int CLOCK_STEP = 6;
  private static final int OUR_TIME = 3;

  /// The next number is seldom there by chance, so it makes up for any time.
  private static final int MOST_FOR_NEXT = 3;

  /// It is all but certain at the next place too.
  private static final int TIED = 1;

  /// The next place on a trail. A round trip ends there too, so a step of the clock must stay
  /// dearer than any gap. Only at the end of a hole, which nothing can be put after, is it worth as
  /// much.
  private static final int NEAR = LARGE_GAP + 1 - CLOCK_STEP;

  private static final int FAR = 2;
  private static final int OUT_OF_REACH = 8;

  private static final int CAME_FIRST = 1;
  private static final int CAME_BEFORE_TAKEN = 8;
  private static final int BACKLOG_AT_ITS_PACE = 6;
  private static final int LIVE_IN_THE_PAST = 20;

  private static final int BEFORE_FIRST = 2;
  private static final int SET_CLOCK = 2;
  private static final int COPY = 2;

  private static final int LIVE_COPY = 12;

  /// A clock that agrees with ours is no further out than this.
  private static final long SKEW_MILLIS = 3 * SECOND;

  /// The least that a wrong time zone puts a clock out by.
  private static final long TIME_ZONE_MILLIS = 25 * Limits.MINUTE;

  private static final double GLITCH_METERS = 500;
  static final double TOWN_MPS = 15;
  private static final double IMPOSSIBLE_MPS = 100;

  static Costs of(World world, Device device, Ledger ledger) {
    return new Costs(
        Habits.rhythm(device, ledger), ledger.front(), world.hasTrueClock, world.wallMillis);
  }

  int between(Run before, Run after) {
    if (after.isFoundAfter(before)) {
      return 0;
    }
    Link link = rhythm.link(before, after);
    boolean counted = !before.byTime && !after.byTime;
    int cost =
        ofCounter(link, (before.byTime && after.byTime) || (counted && rhythm.ignoresCounter()));
    if (before.isTimed() && after.isTimed() && !undoesWildTime(link, before, after)) {
      cost += ofClock(link, before, after, counted);
    }
    if (cost > TIED && Trail.ties(before, after, rhythm)) {
      cost = TIED;
    } else if (isNextNumber(link, before, after)) {
      cost = Math.min(cost, MOST_FOR_NEXT);
    } else if (!counted || !link.isPlain()) {
      cost = Math.max(Math.min(cost, TIED), cost + ofPlaces(link, before, after));
    }
    return link.isPlain() || after.rows == null ? cost : cost + ofArrivals(link, before, after);
  }

  /// Whether a run wraps from the front's lone next position, and goes on from the front's time.
  private boolean undoesWildTime(Link link, Run before, Run after) {
    return link.kind() == Link.Kind.ROLLS_OVER
        && front != null
        && before.isLone()
        && before.firstSeq == front.lastSeq + 1
        && goesOn(front, after);
  }

  /// The first few numbers are no evidence, as every count has them.
  static boolean isNextNumber(Link link, Run before, Run after) {
    return !before.byTime
        && !after.byTime
        && link.missing() == 0
        && isCounting(link)
        && before.lastSeq >= Limits.RESET_POSITIONS;
  }

  /// Whether a lone position has the only number that two runs lack, whatever its time.
  boolean isTheOneMissing(@Nullable Run before, Run lone, @Nullable Run after) {
    return before != null
        && after != null
        && lone.isLone()
        && lone.isTimed()
        && hasRoomForOne(before, lone, after)
        && !Trail.breaks(before, lone)
        && !Trail.breaks(lone, after);
  }

  /// Beside a restart its number says less, so its place has to fit too.
  private boolean hasRoomForOne(Run before, Run lone, Run after) {
    boolean follows = rhythm.isNext(before, lone);
    boolean leads = rhythm.isNext(lone, after);
    if (follows && leads) {
      return isInRhythm(rhythm.link(before, after));
    }
    return !lone.byTime
        && (follows || lone.firstSeq <= 1)
        && (leads || after.firstSeq <= 1)
        && rhythm.missingIn(rhythm.link(before, after).stepMillis()) == 1
        && Trail.liesOnTheWay(before, lone, after);
  }

  static boolean isCounting(Link link) {
    return link.kind() == Link.Kind.COUNTS_ON || link.kind() == Link.Kind.ROLLS_OVER;
  }

  private static int ofCounter(Link link, boolean byTime) {
    int gap =
        link.missing() == 0
            ? 0
            : link.missing() <= Limits.SMALL_GAP_POSITIONS ? SMALL_GAP : LARGE_GAP;
    return gap
        + switch (link.kind()) {
          case COUNTS_ON -> 0;
          case ROLLS_OVER -> ROLL_OVER;
          case LEAPS -> byTime ? -gap : LEAP;
          case RESTARTS, RELAPSES -> byTime ? 0 : RESTART;
        };
  }

  private int ofClock(Link link, Run before, Run after, boolean counted) {
    long stepMillis = link.stepMillis();
    double countedMillis = (link.missing() + 1.0) * rhythm.intervalMillis();
    boolean inRhythm = isInRhythm(link);
    if (stepMillis < 0) {
      boolean leaves = showsOurTime(before) && !isCurrent(after) && after.rows != null;
      boolean comes = !showsOurTime(before) && showsOurTime(after) && after.rows != null;
      if (isInOurFuture(before)
          && !after.seen
          && after.rows != null
          && after.toMillis <= wallMillis + CLOCK_TOLERANCE_MILLIS) {
        // Such a clock has to come back. But a few such positions that still wait are wild.
        return CLOCK_STEP
            + (before.rows == null || before.size >= Limits.RESET_POSITIONS ? -OUR_TIME : OUR_TIME);
      }
      return CLOCK_STEP + (leaves ? OUR_TIME : comes ? -OUR_TIME : 0);
    }
    if (stepMillis > Limits.WILD_TIME_MILLIS
        || (!(counted && inRhythm && isCounting(link)) && runsAhead(before, after))) {
      return CLOCK_STEP;
    }
    if (!counted || inRhythm || !rhythm.measured() || link.kind() == Link.Kind.LEAPS) {
      return 0;
    }
    return link.missing() > 0 && stepMillis < countedMillis / 2 ? TOO_FAST : OFF_RHYTHM;
  }

  private boolean isInRhythm(Link link) {
    double countedMillis = (link.missing() + 1.0) * rhythm.intervalMillis();
    return Math.abs(link.stepMillis() - countedMillis)
        <= rhythm.intervalMillis() / 2.0 + countedMillis / 10;
  }

  /// Whether a run is just as far beyond the front by its counter as by its clock.
  boolean keepsRhythm(Run run) {
    if (front == null
        || run.byTime
        || front.byTime
        || rhythm.stride() == 0
        || !run.isTimed()
        || !front.isTimed()) {
      return false;
    }
    Link link = rhythm.link(front, run);
    return link.kind() == Link.Kind.COUNTS_ON && link.stepMillis() > 0 && isInRhythm(link);
  }

  boolean isInOurFuture(Run run) {
    return hasArrivals && run.toMillis > wallMillis + TIME_ZONE_MILLIS;
  }

  boolean leavesOurTime(Run run) {
    return front != null && !isInOurFuture(front) && isInOurFuture(run) && !wasInOurFuture(front);
  }

  /// Whether a run was timed in our future when it came, though we have caught up with it since.
  private boolean wasInOurFuture(Run run) {
    return run.isTimed()
        && run.pace != Pace.UNKNOWN
        && Pace.lagMillis(run.pace, wallMillis - run.toMillis) < -TIME_ZONE_MILLIS
        && rhythm.rules().has(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
  }

  private boolean showsOurTime(Run run) {
    return Pace.isOurs(run.pace, CLOCK_TOLERANCE_MILLIS) && isCurrent(run);
  }

  /// Whether nothing has to have gone wrong between two runs.
  boolean goesOn(Run before, Run after) {
    Link link = rhythm.link(before, after);
    return link.isPlain() && !runsAhead(before, after);
  }

  /// Whether a run came between two others, on the clock of the first, and the counter restarts
  /// there with it or without it, or has stuck. A few such positions are no wild ones.
  boolean isAmidRestart(@Nullable Run before, Run run, Run after) {
    return before != null
        && Pace.laterMillis(run.pace, before.pace) >= Rhythm.BURST_MILLIS
        && Pace.laterMillis(after.pace, run.pace) >= Rhythm.BURST_MILLIS
        && (hasLagOf(before, run) || hasLagOf(run, after))
        && rhythm.link(before, run).kind() == Link.Kind.RESTARTS
        && (!rhythm.link(before, after).keepsEpoch()
            || (before.size > 1 && before.firstSeq == before.lastSeq));
  }

  /// Whether a run was timed in the future of the live clock before it, and not by ours.
  boolean runsAhead(Run before, Run after) {
    long live = Pace.isLive(before.pace) || front == null ? before.pace : front.pace;
    long marginMillis = 2 * SKEW_MILLIS + Pace.slackMillis(rhythm.intervalMillis());
    return hasArrivals
        && Pace.isLive(live)
        && after.isTimed()
        && Pace.slowerMillis(live, after.pace) > marginMillis
        && Pace.slowerMillis(before.pace, after.pace) > marginMillis
        && !(Pace.isOurs(after.pace, CLOCK_TOLERANCE_MILLIS) && !Pace.isOurs(live, marginMillis));
  }

  /// Whether a lone position is in the future of the front's clock, and another run is not.
  boolean isWildBeside(Run lone, Run other) {
    return front != null
        && lone.size == 1
        && runsAhead(front, lone)
        && !runsAhead(front, other)
        && !(lone.toMillis < other.fromMillis
            && rhythm.rules().has(Provision.A_STEP_BEFORE_A_RUN_IS_NOT_WILD));
  }

  /// Whether one run begins further from the end of another than the device usually gets.
  boolean areApart(Run before, Run after) {
    return ofPlaces(rhythm.link(before, after), before, after) > 0;
  }

  /// Whether one run begins within about a step of the end of another, however long after.
  static boolean isStepFrom(Run before, Run after) {
    double strideMeters = Math.max(Trail.strideMeters(before), Trail.strideMeters(after));
    return Run.isKnown(before.toPlace)
        && Run.isKnown(after.fromPlace)
        && before.metersTo(after) <= Trail.NOISE_METERS + 2 * strideMeters;
  }

  private int ofPlaces(Link link, Run before, Run after) {
    if (rhythm.intervalMillis() == 0
        || !Run.isKnown(before.toPlace)
        || !Run.isKnown(after.fromPlace)) {
      return 0;
    }
    if (!link.isPlain() && Trail.leadsTo(before, after)) {
      return after.rows == null ? -CLOCK_STEP : NEAR;
    }
    double meters = before.metersTo(after);
    double steps = link.missing() + 1.0;
    double millis =
        Math.max((double) link.stepMillis(), steps * Math.max(SECOND, rhythm.intervalMillis()));
    if (link.stepMillis() < 0) {
      millis = Math.max(millis, (double) after.firstArrivedAt - before.arrivedAt);
    }
    // Nothing tells how much of a hole is left between two clocks.
    boolean bounded = after.rows != null || link.stepMillis() >= 0;
    if (bounded && meters > GLITCH_METERS + IMPOSSIBLE_MPS * millis / SECOND) {
      return OUT_OF_REACH;
    }
    double strideMeters = Math.max(Trail.strideMeters(before), Trail.strideMeters(after));
    return strideMeters >= 0 && meters > Trail.NOISE_METERS + 2 * steps * strideMeters ? FAR : 0;
  }

  /// The cost of the distance between two runs, whatever the time. The further the device went, the
  /// more places there are that it might have got to. If the place of its very first position has
  /// not been kept, that of the front stands in for it.
  double ofWay(Run before, Run after) {
    long place = Run.isKnown(after.fromPlace) || front == null ? after.fromPlace : front.toPlace;
    double stepMeters = Trail.NOISE_METERS + TOWN_MPS * rhythm.intervalMillis() / SECOND;
    return 2 * StrictMath.log(Math.max(1, before.metersTo(place) / stepMeters));
  }

  /// What came before a live position was taken cannot follow it.
  private int ofArrivals(Link link, Run before, Run after) {
    long laterMillis = Pace.laterMillis(before.pace, after.pace);
    long slackMillis = Pace.slackMillis(rhythm.intervalMillis());
    boolean maySwap = isCurrent(after) && !(link.stepMillis() < 0 && hasLagOf(before, after));
    if (isCurrent(before) && laterMillis > slackMillis + (maySwap ? rhythm.intervalMillis() : 0)) {
      return CAME_BEFORE_TAKEN;
    }
    long takenMillis = after.isTimed() ? after.toMillis - after.fromMillis : 0;
    if (link.stepMillis() < 0
        && hasArrivals
        && Pace.isLive(before.pace)
        && takenMillis
            > rhythm.intervalMillis()
                + 2 * slackMillis
                + Math.max(-laterMillis, after.arrivedAt - before.arrivedAt)
        && !isCurrent(after)) {
      return CAME_BEFORE_TAKEN;
    }
    return after.lastTurn < before.firstTurn ? CAME_FIRST : 0;
  }

  /// Whether a run's newest positions came as they were taken. A backlog from a fast clock passes
  /// through our present on its way, so showing our time once is not enough for it.
  boolean isCurrent(Run run) {
    if (!hasArrivals || run.isBlind() || Pace.isLive(run.pace)) {
      return hasArrivals && !run.isBlind();
    }
    if (run.size >= Limits.RESET_POSITIONS && run.fromMillis == run.toMillis) {
      return run.arrivedAt - run.firstArrivedAt >= (run.size - 1L) * Rhythm.BURST_MILLIS;
    }
    return run.isTimed()
        && (run.size == 1 || Pace.arrivals(run.pace) > 1)
        && (Pace.isOurs(run.pace, SKEW_MILLIS) || isOnFrontsClock(run));
  }

  /// Whether a run came with the lag of another, and later.
  boolean keepsPace(Run before, Run after) {
    long slackMillis = Pace.slackMillis(rhythm.intervalMillis());
    return hasLagOf(before, after) && Pace.laterMillis(after.pace, before.pace) > slackMillis;
  }

  /// Whether a position has the `seq` and the time of a run's last at another place, and came on
  /// its own.
  boolean sticksLive(Run before, Run position) {
    return hasArrivals
        && before.tiesWith(position)
        && !before.endsWith(position)
        && position.cameAfterMillis(before) >= Rhythm.BURST_MILLIS;
  }

  boolean hasLagOf(Run one, Run other) {
    return hasArrivals
        && Math.abs(Pace.slowerMillis(one.pace, other.pace))
            <= Pace.slackMillis(rhythm.intervalMillis());
  }

  private boolean isOnFrontsClock(Run run) {
    return front != null && Pace.isLive(front.pace) && hasLagOf(front, run);
  }

  /// What more it costs for a run to come before the front, between two others. A live one is a
  /// backlog at its own pace only if it keeps the rhythm of the hole.
  int inThePast(@Nullable Run before, Run run, Run after) {
    if (takesOver(before, run, after)) {
      return LIVE_IN_THE_PAST;
    }
    if (front == null || run.lastTurn < front.lastTurn) {
      return 0;
    }
    if (!isCurrent(run)) {
      return cameInTurn(front, run) && !liesPlainly(before, run, after) ? BACKLOG_AT_ITS_PACE : 0;
    }
    if (before != null && isAmidBacklog(before, run, after)) {
      return 0;
    }
    boolean fits =
        before == null
            ? between(run, after) <= (run.byTime ? SMALL_GAP : LARGE_GAP)
                && goesOn(run, after)
                && (run.byTime
                    || after.rough
                    || !rhythm.measured()
                    || rhythm.link(run, after).stepMillis() < TIME_ZONE_MILLIS)
            : between(before, run) <= SMALL_GAP;
    return fits && run.isTimed() ? BACKLOG_AT_ITS_PACE : LIVE_IN_THE_PAST;
  }

  /// Whether a look-up has shown a run to be new, and it came after the front and drives on from
  /// there, and not up to a run of the past.
  private boolean takesOver(@Nullable Run before, Run run, Run after) {
    return run.lookedUp > 0
        && !run.seen
        && front != null
        && run.firstTurn > front.lastTurn
        && !areApart(front, run)
        && (before == null || !isStepFrom(run, after))
        && (!Run.isKnown(after.fromPlace)
            || rhythm.link(run, after).stepMillis() < 0
            || areApart(run, after));
  }

  /// Whether a run came among many other positions, and lies between two runs by both its numbers
  /// and its times. Some runs of a shuffled backlog seem live by chance.
  private boolean isAmidBacklog(Run before, Run run, Run after) {
    return !run.byTime
        && run.lastTurn - run.firstTurn > 2L * run.size
        && liesPlainly(before, run, after);
  }

  private boolean liesPlainly(@Nullable Run before, Run run, Run after) {
    return (before == null || rhythm.link(before, run).isPlain())
        && rhythm.link(run, after).isPlain();
  }

  /// Whether a run's positions came one at a time, from one of the first few turns that a live run
  /// has missed. That shows them to be live even if their clock sticks.
  boolean cameInTurn(Run live, Run run) {
    long intervalMillis = rhythm.intervalMillis();
    return beganInTurn(live, run)
        && Math.abs(run.beatsMillis() - (run.size - 1) * intervalMillis)
            <= Pace.slackMillis(intervalMillis);
  }

  private boolean beganInTurn(Run live, Run run) {
    long intervalMillis = rhythm.intervalMillis();
    if (!hasArrivals || intervalMillis == 0 || !isCurrent(live)) {
      return false;
    }
    long slackMillis = Pace.slackMillis(intervalMillis);
    long sinceMillis = run.beatAfterMillis(live);
    long turn = Math.clamp(rhythm.missingIn(sinceMillis) + 1, 1, Patience.RELAPSE_POSITIONS);
    return Math.abs(sinceMillis - turn * intervalMillis) <= slackMillis;
  }

  /// Whether a position has the next number of a live front, and came at its beat.
  boolean isNextInTurn(Run position) {
    return front != null && rhythm.isNext(front, position) && cameInTurn(front, position);
  }

  /// Whether a live run leaps ahead of a live front, by its clock or else by its counter, while our
  /// clock saw no time for an outage between them.
  boolean leapsAtOnce(Run before, Link link, Run run) {
    return Pace.isLive(run.pace)
        && (rhythm.rules().has(Provision.A_LIVE_LEAP_NEED_ONLY_BEGIN_IN_TURN)
            ? beganInTurn(before, run)
            : cameInTurn(before, run))
        && (run.timeless
            ? link.kind() == Link.Kind.LEAPS
            : runsAhead(before, run) && !keepsRhythm(run));
  }

  /// What more it costs to put a run in a hole that is plain, if it goes on from the front by both
  /// numbers and times. It cannot share the cost of going back with a straggler that lies there.
  int beyondHole(@Nullable Run before, Run run, Run after) {
    boolean beyond =
        before != null
            && front != null
            && run.byTime == front.byTime
            && (!run.byTime || rhythm.rules().has(Provision.A_FAULT_NEEDS_A_CONTRADICTION))
            && rhythm.link(front, run).kind() == Link.Kind.COUNTS_ON
            && goesOn(front, run)
            && rhythm.link(after, run).isPlain()
            && rhythm.link(before, after).isPlain();
    return beyond ? RESTART + CLOCK_STEP : 0;
  }

  /// What more it costs to put a run in any hole, if it came after the front and goes on from there
  /// after a rest. A trip from a depot fits the ends of every earlier rest there just as well.
  int asNextTrip(Run run) {
    boolean next =
        front != null
            && rhythm.rules().has(Provision.STATED_ORDER_IS_KEPT)
            && run.firstTurn > front.lastTurn
            && !run.seen
            && Trail.restsBetween(front, run, rhythm)
            && !runsAhead(front, run)
            && !isInOurFuture(run);
    return next ? CLOCK_STEP : 0;
  }

  /// Whether a run with no fix needs a restart of its own to lie between two others. It has only
  /// its numbers to go by, so it never does.
  boolean breaksCount(Run before, Run run, Run after) {
    return run.isBlind() && breaks(before, run) + breaks(run, after) > breaks(before, after);
  }

  /// Whether a counted run lies between two others of one count, with nothing gone wrong. Without a
  /// time it may seem to leap from either, so then its numbers will do.
  boolean liesBetween(Run before, Run run, Run after) {
    boolean numbered = before.lastSeq < run.firstSeq && run.lastSeq < after.firstSeq;
    return !run.byTime
        && ((run.isBlind() && numbered && goesOn(before, after))
            || (goesOn(before, run) && goesOn(run, after)));
  }

  private int breaks(Run before, Run after) {
    return rhythm.link(before, after).keepsEpoch() ? 0 : 1;
  }

  /// What it costs for a run to come before all that was heard. One that is out by a time zone, or
  /// by years, is more likely from a clock that was set.
  int beforeFirst(Run run, Run first) {
    long backMillis =
        front != null && front.isTimed() && run.isTimed() ? front.toMillis - run.fromMillis : 0;
    boolean set =
        (backMillis >= TIME_ZONE_MILLIS && backMillis <= Limits.DAY)
            || backMillis > Limits.WILD_TIME_MILLIS;
    Link link = rhythm.link(run, first);
    boolean restarted = !run.byTime && !first.rough && !link.keepsEpoch();
    set |= link.stepMillis() < 0 || link.stepMillis() > Limits.WILD_TIME_MILLIS;
    boolean drivesOn = set && front != null && Trail.drivesOn(front, run, rhythm);
    return BEFORE_FIRST
        + (set ? SET_CLOCK : 0)
        + (restarted ? RESTART : 0)
        + (drivesOn || (set && run.size == 1) ? LARGE_GAP : 0)
        + (run.byTime && correctsFastClock(run) ? OUR_TIME : 0);
  }

  /// Whether a run showed our time when it came, while the front is in our future.
  private boolean correctsFastClock(Run run) {
    return front != null
        && isInOurFuture(front)
        && Pace.isOurs(run.pace, CLOCK_TOLERANCE_MILLIS)
        && rhythm.rules().has(Provision.OUR_TIME_FOLLOWS_A_FAST_CLOCK);
  }

  /// What it costs for a run that may be a copy to be one.
  int asCopy(Run run) {
    return !isCurrent(run) || run.size == 1
        ? COPY
        : run.byTime || !run.isTimed() ? LIVE_COPY : LIVE_COPY + RESTART;
  }

  /// The most that it may cost to put so many positions between others that wait. Beyond that they
  /// are more likely wild.
  static int mostToInsert(int positions) {
    return 4 + 2 * Math.min(positions, 8);
  }
}
