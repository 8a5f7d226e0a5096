package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.recall.Verdict;
import dev.waypost.engine.sequence.Doubted;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Finds the run that a position belongs to. It is a copy, or goes on from the front, a late run or
/// a held one, or begins a held run of its own.
final class Intake {
  /// What became of a position.
  ///
  /// @param isNew whether it was judged or is held
  /// @param run the held run that it is in
  /// @param above the gap before the held run that it leads up to, if there was one
  record Taken(
      boolean isNew,
      @Nullable Run run,
      boolean isFirstOfRun,
      @Nullable Gap above,
      long timeMillis) {
    static final Taken DROPPED = new Taken(false, null, false, null, 0);
    static final Taken SET_ASIDE = new Taken(false, null, false, null, Run.NO_TIME);

    /// Names the run that the position is in now, if the runs have been chained afresh.
    Taken foundIn(List<Run> line, long seq) {
      for (Run other : run == null || line.contains(run) ? List.<Run>of() : line) {
        if ((other.firstSeq == seq && other.fromMillis == timeMillis)
            || (other.lastSeq == seq && other.toMillis == timeMillis)) {
          return new Taken(isNew, other, isFirstOfRun, above, timeMillis);
        }
      }
      return this;
    }

    boolean isAlone() {
      return isFirstOfRun && above == null;
    }
  }

  /// So many of a shuffled batch come in order less than once in a million million times.
  private static final int NO_CHANCE_POSITIONS = 16;

  private final World world;
  private final Front front;
  private final Past past;
  private final Inquiries inquiries;
  private final Vetting vetting;

  Intake(World world, Front front, Past past) {
    this.world = world;
    this.front = front;
    this.past = past;
    inquiries = new Inquiries(world);
    vetting = new Vetting(world);
  }

  /// @param hash that of the position as it was sent
  /// @param verdict what is known of a position that was set aside, and now comes again
  Taken take(Device device, Ledger ledger, Fix fix, long hash, @Nullable Verdict verdict) {
    if (ledger.ignoresCounter) {
      Run counted = Front.runOf(device, fix, 0);
      Costs costs = past.costs(device, ledger);
      boolean doubted = vetting.mayBeNext(ledger, counted, costs) && !ledger.recent.contains(hash);
      if (!(doubted && verdict == Verdict.NEW) && Copies.isOfFormerCount(ledger, counted, costs)) {
        if (doubted && verdict == null) {
          vetting.setAside(device, ledger, Doubted.Entry.of(fix, hash));
          return Taken.SET_ASIDE;
        }
        world.count(Counter.DUPLICATES);
        return Taken.DROPPED;
      }
    }
    boolean recovered = UselessCounter.recovers(world, device, ledger, fix);
    if (fix.byTime && Tracker.isUnusable(device, fix) && !isAwaited(device, ledger, fix)) {
      world.count(Counter.UNUSABLE); // Its time would be its place in the sequence.
      Habits.noteNoFix(device, fix);
      return Taken.DROPPED;
    }
    Run position = Front.runOf(device, fix, ledger.turns + 1);
    HiddenGaps.reveal(world, device, ledger, position);
    Costs costs = past.costs(device, ledger);
    Run source =
        costs.keepsRhythm(position)
                && ledger.replayed == null
                && !costs.runsAhead(ledger.judged.getLast(), position)
            ? null
            : Copies.source(ledger, position);
    source = source != null && Copies.startsElsewhere(source, position, costs) ? null : source;
    boolean ofBacklog = EqualRows.isNextOfBacklog(device, ledger, position, costs);
    boolean known =
        !ofBacklog
            && (ledger.recent.contains(hash)
                || Copies.isHeld(world, device, ledger, fix, position));
    boolean dismissed = Vetting.wasDismissed(fix, hash);
    boolean doubted =
        source != null
            && !known
            && (dismissed
                || (verdict != null && Vetting.isUnusualRepeat(position, costs))
                || vetting.doubts(device, position, source, costs));
    doubted |= source == null && !known && vetting.mayBeRetry(device, position, costs);
    if (verdict == null
        && (vetting.questionsDismissed(device, ledger, position, costs) || doubted)) {
      vetting.setAside(device, ledger, Doubted.Entry.of(fix, hash));
      return Taken.SET_ASIDE;
    }
    boolean cleared = doubted && vetting.clears(verdict, source, position, dismissed);
    source = cleared ? null : source;
    position.seen = source != null;
    position.contradicts = cleared && world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
    boolean certain = !cleared && !ofBacklog && Copies.isCertain(ledger, position, costs);
    certain |= dismissed && position.timeless && position.seen; // It is not asked about twice.
    if (certain || known || (doubted && verdict == Verdict.COPY)) {
      past.dropCopiesBefore(device, ledger, position);
      if (!dismissed) {
        past.dropCopy(device, ledger, fix, known ? null : source);
      }
      return Taken.DROPPED;
    }
    ledger.recent.add(hash, ++ledger.turns);
    inquiries.note(device, ledger, fix, position);
    if (world.has(Provision.HIDDEN_GAPS_ARE_AWAITED)) {
      Doubts.noteOrder(ledger, position, device.wallAt(fix), costs);
    }
    if (recovered) {
      return judge(device, ledger, fix, position, false);
    }
    Taken taken = sort(device, ledger, fix, position, source, doubted, ofBacklog);
    if (taken.run() != null
        && world.has(Provision.TWO_COUNTERS_ARE_IGNORED)
        && UselessCounter.hasRival(ledger, taken.run(), costs)) {
      return ignoreCounter(device, ledger, List.of(), taken, true);
    }
    return taken.isAlone()
        ? reviewCounter(device, ledger, costs, costs.isCurrent(position), taken)
        : taken;
  }

  /// Ignores the counter if the held positions, which have stopped coming, show it to be no use.
  void reviewCounter(Device device, Ledger ledger) {
    reviewCounter(device, ledger, past.costs(device, ledger), true, Taken.DROPPED);
  }

  private Taken reviewCounter(
      Device device, Ledger ledger, Costs costs, boolean settled, Taken taken) {
    if (!UselessCounter.mayBeShown(ledger, costs.rhythm())) {
      return taken;
    }
    List<Run> due = UselessCounter.due(device, ledger, costs);
    return UselessCounter.isShown(ledger, due, costs.rhythm(), settled)
            && LiveOrder.heardAt(world, device) == Limits.LONG_AGO
        ? ignoreCounter(device, ledger, due, taken, false)
        : taken;
  }

  /// Whether a position with no `seq` is timed within a gap that is open.
  private static boolean isAwaited(Device device, Ledger ledger, Fix fix) {
    Run last = ledger.front();
    return device.has(Device.GAPS)
        && last != null
        && !ledger.held.isEmpty()
        && ledger.held.last().gap.kind() != Gap.Kind.SMALL
        && fix.timeMillis > last.toMillis
        && fix.timeMillis < ledger.held.last().fromMillis;
  }

  private Taken sort(
      Device device,
      Ledger ledger,
      Fix fix,
      Run position,
      @Nullable Run source,
      boolean lookedUp,
      boolean ofBacklog) {
    if (source == null || position.timeless) {
      noteSkip(device, ledger, position);
    }
    Costs costs = past.costs(device, ledger);
    Rhythm rhythm = costs.rhythm();
    Run last = ledger.interrupted == null ? ledger.front() : null;
    Neighbours near = Neighbours.of(position, ledger.held, rhythm);
    boolean unmeasured = position.byTime && !rhythm.measured();
    if (position.byTime || (rhythm.skips() && position.isTimed())) {
      near =
          near.only(
              other ->
                  !((unmeasured || other.mayHideGap()) && isHeldBetween(ledger, other, position)));
    }
    if (last != null && unmeasured) {
      near =
          near.only(
              other -> (other.fromMillis > last.toMillis) == (position.fromMillis > last.toMillis));
    }
    if (last != null && position.byTime) {
      near =
          near.only(
              other ->
                  !costs.isWildBeside(position, other) && !costs.isWildBeside(other, position));
    }
    if (last != null
        && (position.byTime || rhythm.skips())
        && world.has(Provision.STRAYS_BEGIN_NO_EPOCH)) {
      near =
          near.only(
              other ->
                  !Strays.skipsFront(other, position, costs)
                      && !Strays.skipsFront(position, other, costs)
                      && !Stragglers.endsBefore(ledger, other, position, costs));
    }
    if ((position.byTime || rhythm.skips()) && world.has(Provision.STRAYS_BEGIN_NO_EPOCH)) {
      near = Strays.afterFirstCopy(ledger, position, Strays.ofCopy(ledger, position, near));
    }
    if (last != null && !position.byTime && SoundPast.precedes(last, position)) {
      near = near.only(other -> !Latecomers.isInMidCount(ledger, other, rhythm));
    }
    if (world.has(Provision.COPIES_PROVE_NO_COUNT)) {
      near = DifferingCopy.keepApart(ledger, position, near, costs);
    }
    if (last != null
        && rhythm.adjoins(last, position)
        && !(unmeasured && isHeldBetween(ledger, last, position))
        && !(world.has(Provision.STATED_ORDER_IS_KEPT)
            && StatedOrder.overtakes(ledger, last, position))
        && !Doubts.holdsBack(ledger, position, costs)
        && !ofBacklog
        && prefersFront(ledger, position, near, costs)) {
      HiddenGaps.note(device, ledger, last, position, costs);
      if (!HiddenGaps.areAwaited(position, rhythm)) {
        return judge(device, ledger, fix, position, position.firstSeq == last.lastSeq);
      }
      position.seen = false; // It would have been judged, but for that wait.
      near = near.withBelow(null);
    } else {
      HiddenGaps.note(device, ledger, near.below() == null ? last : near.below(), position, costs);
      near =
          HiddenGaps.needsOwnWait(device, ledger, near, position, rhythm)
              ? near.withBelow(null)
              : near;
    }
    if (near.around() != null && Copies.isStranger(ledger, near.around(), position)) {
      near = near.withAround(null);
    }
    if ((near.around() != null && !position.byTime && !near.around().loose)
        || (ledger.interrupted != null && ledger.interrupted.spans(position))) {
      world.count(Counter.DUPLICATES);
      return Taken.DROPPED;
    }
    if (!near.countsOn(position)
        && source != null
        && Copies.fitsInto(source, position, ledger.front(), rhythm)
        && !Copies.mayBeOfNewCount(position, costs)
        && !Past.countsOnFromLate(device, position, rhythm)
        && !Doubts.followsNewCount(ledger, position, rhythm)) {
      if (!lookedUp) {
        vetting.noteDismissed(ledger, fix, position, costs);
      }
      past.dropCopy(device, ledger, fix, source);
      return Taken.DROPPED;
    }
    if (position.seen
        && position.byTime
        && near.above() != null
        && Pace.arrivals(near.above().pace) > 1
        && costs.areApart(position, near.above())) {
      near = new Neighbours(near.below(), near.around(), null);
    }
    if (!near.isEmpty() && past.bridgeToLate(device, ledger, position, near)) {
      return Taken.DROPPED;
    }
    position.seen |= Copies.mayBeHeld(ledger, position);
    position.floor = fix.floor;
    position.loose = rhythm.skips();
    position.gap = new Gap(Gap.Kind.SMALL, fix.arrivedAt, device.has(Device.BEHIND_BACKLOG));
    position.keep(fix, world.spill);
    if (near.isEmpty()
        && (!position.seen || Past.countsOnFromLate(device, position, rhythm))
        && past.extendLate(device, fix, position, rhythm)) {
      return Taken.DROPPED;
    }
    return !position.seen
            && (past.latecomers.takeIfInHole(device, ledger, fix, position, rhythm)
                || past.latecomers.takeIfBeforeStep(device, ledger, fix, position, rhythm))
        ? Taken.DROPPED
        : hold(ledger, position, near, rhythm);
  }

  /// Until a device with no `seq` has an interval, positions are chained by arriving together. That
  /// must not pass over one that is held, and nor must a chain to a run with a wait of its own.
  private static boolean isHeldBetween(Ledger ledger, Run run, Run position) {
    long fromMillis = Math.min(run.toMillis, position.toMillis);
    long toMillis = Math.max(run.fromMillis, position.fromMillis);
    for (Run other : ledger.held.near(position)) {
      if (other.fromMillis > fromMillis && other.toMillis < toMillis) {
        return true;
      }
    }
    return false;
  }

  private Taken judge(Device device, Ledger ledger, Fix fix, Run position, boolean ties) {
    long timeMillis = fix.timeMillis;
    ledger.replayed = ties ? ledger.replayed : null;
    position.seen = false;
    front.take(device, ledger, fix, position, ties);
    return new Taken(!ties, null, false, null, timeMillis);
  }

  /// For a position that goes on from the front, whether it is neither a copy from a former clock
  /// nor better explained by a held run.
  private static boolean prefersFront(Ledger ledger, Run position, Neighbours near, Costs costs) {
    Run last = requireNonNull(ledger.front());
    Rhythm rhythm = costs.rhythm();
    if (position.timeless && position.firstSeq == last.lastSeq && ledger.waiting > 0) {
      return false;
    }
    Run above = near.above();
    if (position.byTime
        && above != null
        && !above.seen
        && rhythm.lacksByOwnInterval(above, position.fromMillis - last.toMillis)) {
      return false;
    }
    Run rival = near.below();
    if (rival != null
        && !rival.seen
        && !position.byTime
        && last.spans(rival)
        && last.tiesWith(position)) {
      return false; // A second count from the same values has reached the end of the first.
    }
    if (rival != null && !position.byTime && position.isTimed() && rival.isTimed()) {
      return last.toMillis > rival.toMillis
          || (last.toMillis == rival.toMillis && last.lastTurn > rival.lastTurn);
    }
    if (rival != null
        && rival.lastTurn > last.lastTurn
        && costs.hasLagOf(rival, position)
        && !costs.hasLagOf(last, position)
        && Pace.arrivals(last.pace) > 1) {
      return false;
    }
    if (rival != null
        && position.byTime
        && (rival.isFoundAfter(last) || Trail.isNearer(position, rival, last))) {
      return false;
    }
    boolean inBurst =
        rival != null
            && rival.size >= Limits.RESET_POSITIONS
            && position.arrivedAt - rival.arrivedAt < Rhythm.BURST_MILLIS;
    if (position.isTimed() && !inBurst && Copies.isDue(ledger, position, costs)) {
      return true;
    }
    long slackMillis = Pace.slackMillis(rhythm.intervalMillis());
    if (rival != null) {
      boolean keepsPace =
          costs.hasArrivals()
              && Pace.arrivals(Pace.join(rival.pace, position.pace, rhythm.intervalMillis())) > 1;
      return position.isTimed()
          ? !keepsPace && rival.size < Limits.RESET_POSITIONS
          : last.lastTurn > rival.lastTurn;
    }
    boolean early = Pace.slowerMillis(last.pace, position.pace) > slackMillis;
    boolean doubtful = early && (position.seen || (position.byTime && ledger.wary > 0));
    return !(doubtful && position.isTimed() && costs.isCurrent(last));
  }

  /// Counts the steps of a counter that skips at each. The device's [Habits] will say so too, but
  /// only once the first of these gaps are given up.
  private void noteSkip(Device device, Ledger ledger, Run position) {
    Run top = ledger.held.isEmpty() ? ledger.front() : ledger.held.last();
    if (top == null
        || position.byTime
        || top.byTime
        || position.isBlind()
        || top.isBlind()
        || (ledger.skips == Habits.HABITUAL_SKIPS && position.firstSeq != top.lastSeq + 1)) {
      return;
    }
    Habits.forgetSkipsIfSteady(device);
    long spanMillis =
        position.isTimed() && top.isTimed()
            ? position.fromMillis - top.toMillis
            : position.cameAfterMillis(top);
    boolean needless =
        position.firstSeq > top.lastSeq + 1
            && spanMillis >= (position.seen ? Rhythm.BURST_MILLIS : 0)
            && Habits.rhythm(device, ledger).missingIn(spanMillis) == 0;
    if (needless
        && ledger.skips + 1 == Habits.HABITUAL_SKIPS
        && (world.has(Provision.STATED_ORDER_IS_KEPT) || !Habits.rhythm(device, ledger).measured())
        && mayBeShuffled(ledger, top, position)) {
      return;
    }
    ledger.skips = needless ? ledger.skips + 1 : 0;
    if (ledger.skips == Habits.HABITUAL_SKIPS) {
      Habits.expectNoBacklog(device);
      joinLatest(ledger, past.costs(device, ledger));
    }
  }

  /// Makes one run of the positions that have just shown the habit.
  private void joinLatest(Ledger ledger, Costs costs) {
    Runs held = ledger.held;
    Rhythm rhythm = costs.rhythm();
    while (held.count() > 1) {
      Run last = held.last();
      Run before = requireNonNull(held.before(last));
      if (before.lastTurn + 1 != last.firstTurn
          || !rhythm.adjoins(before, last)
          || (world.has(Provision.COPIES_PROVE_NO_COUNT)
              && DifferingCopy.isOne(ledger, before, costs))) {
        return;
      }
      held.remove(last);
      last.loose = true;
      held.extend(before, last, rhythm.intervalMillis(), world.spill);
    }
  }

  /// Whether the latest of a batch may have come in rising order by chance.
  private boolean mayBeShuffled(Ledger ledger, Run top, Run position) {
    if (!(position.isTimed() || world.has(Provision.STATED_ORDER_IS_KEPT))
        || position.cameAfterMillis(top) >= Rhythm.BURST_MILLIS) {
      return false;
    }
    Run after = position;
    Run run = top;
    for (int rising = 1; rising < NO_CHANCE_POSITIONS; rising++) {
      if (run == null || run.lastTurn > after.firstTurn) {
        return true;
      }
      after = run;
      run = ledger.held.before(run);
    }
    return false;
  }

  private Taken hold(Ledger ledger, Run position, Neighbours near, Rhythm rhythm) {
    long timeMillis = position.fromMillis;
    Run around = near.around();
    if (around != null && around.within != null) {
      return holdInBundle(ledger, position, around, around.within, rhythm);
    }
    if (around != null && position.byTime && rhythm.measured()) {
      // It is a copy, a position between two others, or from another clock.
      position.seen = true;
      around = null;
    }
    Gap above = around == null && near.above() != null ? near.above().gap : null;
    boolean first = around == null && near.below() == null;
    Run run = near.withAround(around).join(position, ledger.held, rhythm, world.spill);
    if (!rhythm.measured() && !run.byTime && run.size >= Patience.RELAPSE_POSITIONS) {
      ledger.heldIntervalMillis = run.intervalMillis();
    }
    return new Taken(true, run, first, above, timeMillis);
  }

  /// Holds a position in one of the [Bundles], whose gaps it may help to fill.
  private Taken holdInBundle(Ledger ledger, Run position, Run bundle, Gap gap, Rhythm rhythm) {
    bundle.within = gap.kind() == Gap.Kind.SMALL ? gap : gap.atLeast(Gap.Kind.FILLING);
    ledger.held.extend(bundle, position, rhythm.intervalMillis(), world.spill);
    return new Taken(true, bundle, false, gap, position.fromMillis);
  }

  /// Whether the front has gone through the times of a run since that came.
  private static boolean isOverrun(Run run, Run front) {
    return run.lastTurn < front.lastTurn
        && run.fromMillis > front.fromMillis
        && run.toMillis < front.toMillis;
  }

  /// Sorts the held positions again, by their times.
  ///
  /// @param oneClock whether those that are timed before the front are known to be late
  private Taken ignoreCounter(
      Device device, Ledger ledger, List<Run> due, Taken taken, boolean oneClock) {
    ledger.ignoresCounter = true;
    ledger.rises = 0;
    Run judged = ledger.front();
    List<Fix> fixes = new ArrayList<>();
    for (Run run : ledger.held.all()) {
      if (run.isTimed()
          && !run.byTime
          && !due.contains(run)
          && (oneClock || run.size < Patience.RELAPSE_POSITIONS || run.firstSeq == run.lastSeq)) {
        if (judged != null && isOverrun(run, judged)) {
          past.drop(device, ledger, run);
          continue;
        }
        ledger.held.remove(run);
        requireNonNull(run.rows).release(() -> false, fixes::add, world.spill);
      }
    }
    Rhythm rhythm = past.costs(device, ledger).rhythm();
    Taken last = taken;
    for (Fix fix : fixes) {
      if (oneClock && judged != null && fix.timeMillis <= judged.toMillis) {
        past.dropLate(device, fix);
        continue;
      }
      fix.epoch = ABSENT;
      fix.floor = ABSENT;
      fix.ignoreCounter();
      Run position = Front.runOf(device, fix, fix.serial);
      position.seen = Copies.source(ledger, position) != null;
      inquiries.note(device, ledger, fix, position);
      position.gap = new Gap(Gap.Kind.SMALL, device.arrivalAt(), device.has(Device.BEHIND_BACKLOG));
      position.keep(fix, world.spill);
      last = hold(ledger, position, Neighbours.of(position, ledger.held, rhythm), rhythm);
    }
    return last;
  }
}
