package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Guess;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Sorts held runs into those that are ahead of the front and those that are not, and lets go of
/// the second kind once that is sure. They go to [LateVisits] if they fit a hole, and are otherwise
/// copies or wild.
final class Past {
  /// The newest holes are tried for any run. Older ones must fit by its times or its numbers.
  private static final int NEWEST_HOLES = 4;

  /// With so many runs that do not simply follow each other, part of a batch would mislead.
  private static final int DISORDER = 3;

  /// Meanwhile more than so many are taken to be in the order of their times.
  private static final int MOST_PLACED_EARLY = 6;

  /// Letting go of more runs than this may be left to a later tick.
  private static final int MOST_LET_GO_AT_ONCE = 256;

  private final World world;
  private final LateVisits lateVisits;
  final Latecomers latecomers;

  Past(World world, LateVisits lateVisits) {
    this.world = world;
    this.lateVisits = lateVisits;
    latecomers = new Latecomers(world, this);
  }

  Costs costs(Device device, Ledger ledger) {
    return Costs.of(world, device, ledger);
  }

  /// The held runs that are ahead of the front, in order. If they are many, those in the middle are
  /// left out. `arriving` is the run of a position that has just come, which others may follow at
  /// once. If the runs are in disorder, the ledger is then left unsettled.
  List<Run> sort(Device device, Ledger ledger, long now, @Nullable Run arriving) {
    if (arriving == null || now - Limits.SMALL_GAP_WAIT_MILLIS >= ledger.unsettledAt) {
      dropGarbled(device, ledger);
    }
    if (ledger.held.isEmpty() || !world.has(Provision.STRAYS_BEGIN_NO_EPOCH)) {
      return lineUpWithoutRepeats(device, ledger, now, arriving);
    }
    boolean anyLone = world.has(Provision.COPIES_PROVE_NO_COUNT);
    long waitMillis = anyLone ? Limits.HOUR : device.operator().outageWaitMillis;
    List<Run> aside = new ArrayList<>();
    for (Run copy :
        anyLone
            ? DifferingCopy.among(ledger, costs(device, ledger))
            : DifferingCopy.inTheWay(ledger)) {
      if (now >= copy.arrivedAt + waitMillis
          || isLeftBehind(ledger, ledger.judged.getLast(), copy)
          || (anyLone && DifferingCopy.isPassed(ledger, copy))) {
        copy.seen = true;
        drop(device, ledger, copy);
      } else if (anyLone) {
        withdraw(device, ledger, copy);
        aside.add(copy);
      } else {
        ledger.held.remove(copy);
        aside.add(copy);
      }
    }
    List<Run> line = lineUpWithoutRepeats(device, ledger, now, arriving);
    for (Run copy : aside) {
      ledger.held.add(copy);
      ledger.letGoAt = Math.min(ledger.letGoAt, copy.arrivedAt + waitMillis);
    }
    return line;
  }

  private List<Run> lineUpWithoutRepeats(
      Device device, Ledger ledger, long now, @Nullable Run arriving) {
    while (true) {
      List<Run> line = lineUp(device, ledger, now, arriving);
      List<Run> strays =
          line.size() > 1 && world.has(Provision.STRAYS_BEGIN_NO_EPOCH)
              ? Strays.repeatsIn(ledger, line, costs(device, ledger))
              : List.of();
      if (strays.isEmpty()) {
        return line;
      }
      if (ledger.unsettledAt != Limits.NEVER) {
        return line.stream().filter(run -> !strays.contains(run)).toList();
      }
      strays.forEach(run -> drop(device, ledger, run));
    }
  }

  private List<Run> lineUp(Device device, Ledger ledger, long now, @Nullable Run arriving) {
    long unsettledAt = Math.min(ledger.unsettledAt, now);
    ledger.unsettledAt = Limits.NEVER;
    boolean combed = false;
    boolean woven = false;
    for (boolean first = true; ; first = false) {
      ledger.letGoAt = Limits.NEVER;
      ledger.mayBeLate = false;
      if (ledger.held.isEmpty()) {
        return List.of();
      }
      List<Run> runs = ledger.nearest();
      Costs costs = costs(device, ledger);
      boolean doubted = Doubts.areInDoubt(ledger, runs, costs.rhythm());
      boolean mayGoOn = arriving != null && now < unsettledAt + Limits.SMALL_GAP_WAIT_MILLIS;
      boolean rise = SoundPast.isFollowedBy(ledger, runs, costs);
      // Once its request has ended, places cast no doubt on a counter.
      boolean plain =
          doubted
              ? rise && !mayGoOn && !runs.getFirst().byTime && !Vetting.hasHadFault(ledger, costs)
              : rise || arePlain(ledger.front(), runs, costs) || areAllPlain(ledger, costs);
      if (!plain
          && world.has(Provision.A_WILD_FRONT_IS_FORGOTTEN_FIRST)
          && WildTimes.forgetFront(ledger, costs)) {
        continue;
      }
      if (LiveOrder.mayHold(world, ledger)
          && (!(plain || rise) || costs.leavesOurTime(ledger.held.last()))) {
        List<Run> live = lineUpLive(device, ledger, now, mayGoOn ? arriving : null, costs);
        if (live != null) {
          return live;
        }
      }
      if (plain) {
        if (mayGoOn && Doubts.awaitRest(ledger, costs.rhythm())) {
          leaveUnsettled(ledger, unsettledAt, now);
        }
        return runs;
      }
      if (!mayGoOn && !woven) {
        woven = true;
        if (new Weave(world, device).joinHeld(ledger, costs.rhythm())) {
          continue;
        }
      }
      if (arriving == runs.getFirst() && takeIfStraggler(device, ledger, runs.getFirst())) {
        continue;
      }
      if (takeStragglers(device, ledger, runs, costs, !mayGoOn)
          || dropStrayCopy(device, ledger, runs)) {
        continue;
      }
      if (dropCopies(device, ledger, runs, now, mayGoOn)) {
        continue;
      }
      if (!first && isPutOff(device, ledger, now)) {
        return List.of();
      }
      world.meter.chargeWork(device, Effort.ofSorting(runs.size()));
      boolean trusting = world.has(Provision.STATED_ORDER_IS_KEPT);
      if ((trusting && StatedOrder.interleave(ledger, runs, costs.rhythm(), world.spill))
          || Neighbours.bridgeWildTime(ledger.held, ledger.spent, costs.rhythm(), world.spill)
          || WildTimes.dateOne(ledger, costs)) {
        continue;
      }
      if (world.has(Provision.SOUND_CLOCKS_ORDER_UPLOADS)
          && SoundClock.orders(ledger, runs, costs)) {
        if (mayGoOn) {
          leaveUnsettled(ledger, unsettledAt, now);
          ledger.mayBeLate = !SoundClock.isAhead(ledger.judged.getLast(), runs.getFirst());
        } else if (takeEarlier(device, ledger, runs, now)) {
          continue;
        }
        Run front = ledger.judged.getLast();
        return runs.stream().filter(run -> SoundClock.isAhead(front, run)).toList();
      }
      List<Run> succession = trusting ? Succession.of(ledger, costs, !mayGoOn) : null;
      if (succession != null && now < succession.getLast().arrivedAt + Limits.HOUR) {
        ledger.letGoAt = succession.getLast().arrivedAt + Limits.HOUR;
        if (mayGoOn
            && (Doubts.awaitRest(ledger, costs.rhythm())
                || Succession.of(ledger, costs, true) == null
                || mayMislead(device, ledger, requireNonNull(arriving), costs))) {
          leaveUnsettled(ledger, unsettledAt, now);
          return succession;
        }
        return dropOthers(device, ledger, succession);
      }
      List<Run> procession =
          trusting && StatedOrder.areTrips(ledger, runs, costs)
              ? runs
              : Procession.of(ledger, runs, costs);
      if (procession != null && trusting && StatedOrder.holds(ledger, runs, costs)) {
        procession = runs;
      }
      Slot ahead = new Slot(ledger.front(), null);
      if (mayGoOn
          && (doubted
              || Doubts.awaitRest(ledger, costs.rhythm())
              || mayMislead(device, ledger, requireNonNull(arriving), costs))) {
        leaveUnsettled(ledger, unsettledAt, now);
        ledger.mayBeLate = runs.stream().anyMatch(run -> !run.seen);
        if (procession != null) {
          return procession;
        }
        if (runs.size() > MOST_PLACED_EARLY) {
          return runs.stream()
              .filter(run -> !run.seen && !run.isBlind() && !liesInHole(ledger, run, costs))
              .toList();
        }
        Placement early = place(device, ledger, runs, ahead);
        // The rest of a short batch may show that it has two counts or clocks.
        boolean tangles =
            (requireNonNull(arriving).byTime || runs.size() >= DISORDER)
                && ledger.held.positions() < Recent.MOST;
        if (tangles || !takeIfPlainlyLate(device, ledger, early)) {
          return ahead.runs;
        }
        ledger.unsettledAt = Limits.NEVER;
        continue;
      }
      List<Run> recut = trusting && !combed ? lineUpPositions(device, ledger, now, costs) : null;
      if (recut != null) {
        return recut;
      }
      List<Run> strays =
          world.has(Provision.STRAYS_BEGIN_NO_EPOCH)
              ? Strays.among(device, ledger, runs, costs)
              : List.of();
      List<Run> others = runs.stream().filter(run -> !strays.contains(run)).toList();
      List<Run> onward =
          trusting
              ? Strays.withoutThePast(
                  ledger.front(), Latecomers.without(device, ledger, others, costs), costs)
              : List.of();
      if (!onward.isEmpty()
          && (StatedOrder.holds(ledger, onward, costs)
              || (now < ledger.filledAt + device.operator().outageWaitMillis
                  && StatedOrder.holdsSoFar(ledger, onward, costs)))) {
        return onward;
      }
      List<Run> besideCopies = SoundPast.besideCopies(ledger, runs, costs);
      if (!besideCopies.isEmpty()) {
        return besideCopies;
      }
      if (trusting && awaitsLookUp(ledger, runs, now)) {
        return runs.stream()
            .filter(run -> !run.seen && isPlainlyAhead(device, ledger, run))
            .toList();
      }
      if (others.isEmpty() && procession == null) {
        if (!letGo(device, ledger, Placement.of(runs, List.of(ahead), costs), now)) {
          return ahead.runs;
        }
        continue;
      }
      if (procession != null && procession.size() == 1 && doubted && !combed) {
        // That a run fills a silence says nothing of the order within it.
        combed = true;
        Tangle.undo(world, device, ledger);
        continue;
      }
      if (procession != null) {
        return procession;
      }
      if (!combed) {
        combed = true;
        Tangle.undo(world, device, ledger);
        runs = ledger.nearest();
        Alibis.clear(device, ledger, runs, costs.rhythm());
      }
      List<Run> passed =
          runs.stream()
              .filter(
                  run ->
                      isPassed(ledger.front(), run, costs)
                          && !followsOneAhead(ledger, run, costs)
                          && !Inquiries.isUnexamined(ledger, run))
              .toList();
      if (!passed.isEmpty()) {
        letGo(device, ledger, place(device, ledger, passed, null), Sequencer.END_OF_TIME);
      } else if (!letGo(device, ledger, place(device, ledger, runs, ahead), now)) {
        return ahead.runs;
      }
    }
  }

  /// The held runs, cut to fit the [StatedOrder] of their positions or else a [Succession]. The
  /// former needs no proof, so it holds however long they have waited.
  private @Nullable List<Run> lineUpPositions(Device device, Ledger ledger, long now, Costs costs) {
    Pieces pieces = takeApart(device, ledger);
    if (pieces == null) {
      return null;
    }
    List<Run> stated = StatedOrder.ofPositions(ledger, pieces.positions, costs);
    return stated != null
        ? pieces.putBack(stated, costs.rhythm())
        : recut(
            device, ledger, now, pieces, Succession.ofPositions(ledger, pieces.positions, costs));
  }

  /// The held runs in their [LiveOrder], unless they have none or more of their request may come.
  private @Nullable List<Run> lineUpLive(
      Device device, Ledger ledger, long now, @Nullable Run arriving, Costs costs) {
    boolean mayChange =
        arriving != null
            && (Doubts.awaitRest(ledger, costs.rhythm())
                || mayMislead(device, ledger, arriving, costs));
    Pieces pieces = mayChange ? null : takeApart(device, ledger);
    return pieces == null
        ? null
        : recut(device, ledger, now, pieces, LiveOrder.of(ledger, pieces.positions, costs));
  }

  /// Lets go of a run that a [SoundClock] puts before the front, and returns whether there was one.
  /// Until it stops growing, its next batch may yet show that it is live.
  private boolean takeEarlier(Device device, Ledger ledger, List<Run> runs, long now) {
    Rhythm rhythm = costs(device, ledger).rhythm();
    for (Run run : runs) {
      Slot hole = SoundClock.holeOf(ledger, run);
      if (hole == null) {
        continue;
      }
      if (endOf(device, run) <= now || leadsUpTo(run, requireNonNull(hole.after), rhythm)) {
        takeLate(device, ledger, run, hole);
        return true;
      }
      ledger.letGoAt = Math.min(ledger.letGoAt, endOf(device, run));
      ledger.mayBeLate = true;
    }
    return false;
  }

  /// Drops the runs that have had their time to prove new, and returns whether there were any.
  private boolean dropCopies(
      Device device, Ledger ledger, List<Run> runs, long now, boolean mayGoOn) {
    Costs costs = costs(device, ledger);
    List<Run> copies =
        runs.stream()
            .filter(
                run ->
                    DroppedTrack.hasRunOut(ledger, run, costs, now)
                        || ((!mayGoOn || now >= run.firstArrivedAt + Rhythm.BURST_MILLIS)
                            && Copies.isOfNoNewCount(ledger, run, costs)))
            .toList();
    copies.forEach(run -> drop(device, ledger, run));
    copies.forEach(run -> new Vetting(world).noteDismissed(device, ledger, run, costs));
    return !copies.isEmpty();
  }

  /// Where runs are left out of the middle, the counter can seem to leap there.
  private boolean areAllPlain(Ledger ledger, Costs costs) {
    return world.has(Provision.STATED_ORDER_IS_KEPT)
        && !ledger.held.areFew()
        && ledger.held.count() <= Recent.MOST
        && arePlain(ledger.front(), ledger.held.all(), costs);
  }

  private @Nullable Pieces takeApart(Device device, Ledger ledger) {
    if (ledger.held.positions() > Recent.MOST || Inquiries.isAwaited(device)) {
      return null;
    }
    world.meter.chargeWork(device, (long) Effort.OF_TAKING_APART * ledger.held.positions());
    return new Pieces(device, ledger.held, world.spill);
  }

  /// Cuts the held runs to fit an order of their single positions, if these have one.
  private @Nullable List<Run> recut(
      Device device, Ledger ledger, long now, Pieces pieces, @Nullable List<Run> line) {
    long end = ledger.held.all().stream().mapToLong(run -> run.arrivedAt).max().orElseThrow();
    Costs costs = costs(device, ledger);
    if (line == null || now >= end + Limits.HOUR) {
      return null;
    }
    ledger.letGoAt = end + Limits.HOUR;
    return dropOthers(device, ledger, pieces.putBack(line, costs.rhythm()));
  }

  /// Drops what a [Succession] has left out as mistimed, which would mislead any later search.
  private List<Run> dropOthers(Device device, Ledger ledger, List<Run> line) {
    if (!StatedOrder.endsLive(ledger.judged.getLast(), line.getLast())) {
      return line; // It may be a backlog, and they the present.
    }
    ledger.held.all().stream()
        .filter(run -> !run.seen && !line.contains(run))
        .forEach(run -> drop(device, ledger, run));
    return line;
  }

  /// Whether some runs may be repeats, and would mislead the search for a place for the others.
  private static boolean awaitsLookUp(Ledger ledger, List<Run> runs, long now) {
    for (Run run : runs) {
      long end = run.arrivedAt + Limits.LONGEST_WAIT_MILLIS / 2;
      if (now < end && Inquiries.mayMislead(ledger, run)) {
        ledger.letGoAt = end;
        return true;
      }
    }
    return false;
  }

  private static void leaveUnsettled(Ledger ledger, long since, long now) {
    ledger.unsettledAt = since;
    ledger.letGoAt = now + Rhythm.BURST_MILLIS;
  }

  /// Leaves the rest of very many runs until the operator has credit again, if it has none.
  private boolean isPutOff(Device device, Ledger ledger, long now) {
    if (now == Sequencer.END_OF_TIME
        || ledger.held.count() <= MOST_LET_GO_AT_ONCE
        || !world.meter.isSpent(device.operator())) {
      return false;
    }
    ledger.letGoAt = Limits.LONG_AGO;
    ledger.mayBeLate = true;
    world.meter.putOff(device);
    return true;
  }

  /// Lets go of the only held position if it is all that a hole lacks, and returns whether it was.
  private boolean takeIfStraggler(Device device, Ledger ledger, Run run) {
    Slot hole =
        ledger.held.positions() == 1 && !run.seen
            ? Mishaps.holeFilledBy(device, ledger, run)
            : null;
    if (hole != null) {
      takeLate(device, ledger, run, hole);
    }
    return hole != null;
  }

  /// Lets go of a run of [Stragglers] that the device has gone on without, and returns whether
  /// there was one.
  private boolean takeStragglers(
      Device device, Ledger ledger, List<Run> runs, Costs costs, boolean settled) {
    for (Run run : world.has(Provision.STATED_ORDER_IS_KEPT) ? runs : List.<Run>of()) {
      Slot hole =
          run.seen ? null : Stragglers.sureHoleOf(ledger, run, costs, settled && runs.size() == 1);
      if (hole != null) {
        takeLate(device, ledger, run, hole);
        return true;
      }
    }
    return false;
  }

  /// Drops a lone position whose number and time have been judged, once the device has gone on
  /// without it, and returns whether there was one. Another place made it seem new, but a new count
  /// or clock would have brought more.
  private boolean dropStrayCopy(Device device, Ledger ledger, List<Run> runs) {
    Run front = ledger.front();
    for (Run run : runs) {
      if (front != null
          && run.isTimed()
          && run.toMillis < front.toMillis
          && isLeftBehind(ledger, front, run)) {
        run.seen = true;
        drop(device, ledger, run);
        return true;
      }
    }
    return false;
  }

  private boolean isLeftBehind(Ledger ledger, Run front, Run run) {
    boolean apart = front.arrivedAt - run.arrivedAt >= Rhythm.BURST_MILLIS;
    if (run.byTime) {
      return apart
          && world.has(Provision.STRAYS_BEGIN_NO_EPOCH)
          && Strays.mayBeOne(ledger, run)
          && run.follows == Run.NOWHERE;
    }
    return apart
        && front.lastTurn - run.lastTurn >= Patience.RELAPSE_POSITIONS
        && (run.size == 1 || world.has(Provision.STRAYS_BEGIN_NO_EPOCH))
        && DifferingCopy.mayBe(ledger, run);
  }

  private static boolean followsOneAhead(Ledger ledger, Run run, Costs costs) {
    return ledger.nearest().stream()
        .anyMatch(other -> run.isFoundAfter(other) && !isPassed(ledger.front(), other, costs));
  }

  /// Whether the rest of a batch may yet change what the held runs seem to be. A live position
  /// comes alone, and one that is next is judged whatever its time unless there is a hole for it.
  private static boolean mayMislead(Device device, Ledger ledger, Run arriving, Costs costs) {
    if (ledger.held.count() >= DISORDER
        || (device.follows(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER)
            && ledger.held.positions() > 1
            && ledger.unheard.heardMillis == costs.wallMillis())
        || ledger.held.all().stream()
            .anyMatch(
                run ->
                    run.seen
                        && arriving.arrivedAt - run.firstArrivedAt < Rhythm.BURST_MILLIS
                        && Copies.mayBeOfNewCount(run, costs))) {
      return true;
    }
    boolean next =
        ledger.held.positions() == 1
            && ledger.front() != null
            && !device.has(Device.OUTAGES)
            && isNextByNumber(ledger.held.last(), costs);
    return !next && !costs.isCurrent(arriving);
  }

  private static boolean isNextByNumber(Run run, Costs costs) {
    return costs.rhythm().isNext(requireNonNull(costs.front()), run);
  }

  /// Lets go of a run that surely fits a hole, and returns whether there was one.
  private boolean takeIfPlainlyLate(Device device, Ledger ledger, Placement placement) {
    for (Slot hole : placement.slots) {
      for (Run run : hole.after == null ? List.<Run>of() : placement.placedIn(hole)) {
        if (isPlain(hole, costs(device, ledger)) && isSure(device, placement, hole, run)) {
          takeLate(device, ledger, run, hole);
          return true;
        }
      }
    }
    return false;
  }

  /// Where a counter or a clock broke within a hole, a part of its backlog can seem to fill it.
  private static boolean isPlain(Slot hole, Costs costs) {
    Run after = requireNonNull(hole.after);
    return hole.before == null
        || (costs.goesOn(hole.before, after) && hole.before.epoch == after.epoch);
  }

  static boolean arePlain(@Nullable Run front, List<Run> runs, Costs costs) {
    Run before = front;
    for (Run run : runs) {
      if (run.seen
          || (before != null && (!costs.goesOn(before, run) || before.isFoundAfter(run)))) {
        return false;
      }
      // A run with no fix has no time to sort it by, so only its numbers put it here.
      if (before != null
          && before != front
          && before.isBlind()
          && costs.between(before, run) > Costs.SMALL_GAP) {
        return false;
      }
      before = run;
    }
    return true;
  }

  boolean isPlainlyAhead(Device device, Ledger ledger, Run run) {
    Run front = ledger.front();
    return front == null || (!run.seen && costs(device, ledger).goesOn(front, run));
  }

  /// Whether the front has gone on since a run came, so that the run cannot be ahead of it. A live
  /// front has, once it has taken a position. That of a recording must have passed the run's times.
  static boolean isPassed(@Nullable Run front, Run run, Costs costs) {
    if (front == null || run.lastTurn > front.lastTurn || run.isFoundAfter(front)) {
      return false;
    }
    Rhythm rhythm = costs.rhythm();
    Link link = rhythm.link(front, run);
    boolean counts = !run.byTime && link.kind() == Link.Kind.COUNTS_ON;
    // A backlog that is being judged passes nothing that came with it, or just before.
    boolean ofOneBatch =
        !run.seen
            && !run.isBlind()
            && costs.hasArrivals()
            && front.lastTurn - run.lastTurn > 1
            && front.arrivedAt - run.arrivedAt < Limits.SMALL_GAP_WAIT_MILLIS / 2;
    boolean next = link.stepMillis() >= 0 || run.firstSeq - front.lastSeq <= Rhythm.STEADY_JUMP;
    if ((counts && link.missing() == 0 && next) || ofOneBatch) {
      return false;
    }
    if (!run.seen && costs.goesOn(front, run)) {
      return false;
    }
    if (run.isBlind() && front.arrivedAt - run.arrivedAt > Limits.OUTAGE_WAIT_MILLIS) {
      return link.kind() != Link.Kind.LEAPS;
    }
    boolean together = costs.hasArrivals() && front.arrivedAt - run.arrivedAt < Rhythm.BURST_MILLIS;
    if (run.seen && !run.byTime && run.isTimed() && run.toMillis == front.toMillis && !together) {
      return true; // The front's clock sticks, so its pace says nothing.
    }
    if (costs.hasArrivals() && Pace.arrivals(front.pace) > 1 && !run.isBlind()) {
      boolean outdone =
          costs.isCurrent(run)
              && !costs.hasLagOf(front, run)
              && !Pace.isOurs(front.pace, Limits.CLOCK_TOLERANCE_MILLIS);
      return !outdone
          && Pace.laterMillis(front.pace, run.pace) > Pace.slackMillis(rhythm.intervalMillis());
    }
    boolean older = run.isTimed() ? run.toMillis <= front.toMillis : run.seen;
    return older && !together && !costs.isCurrent(run) && !(counts && run.size > 1);
  }

  /// Places runs in the holes and, if there is a slot for that, ahead of the front.
  private Placement place(Device device, Ledger ledger, List<Run> runs, @Nullable Slot ahead) {
    Costs costs = costs(device, ledger);
    List<Slot> slots = holesFor(ledger, runs, costs);
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      for (Slot hole : slots) {
        if (outage.serial == serialOf(hole)) {
          hole.runs.addAll(LateOrder.few(outage, costs.rhythm()));
        }
      }
    }
    if (ahead != null) {
      slots.add(ahead);
    }
    Placement placement = Placement.of(runs, slots, costs);
    world.meter.chargeWork(device, Effort.ofPlacing(placement.work));
    return placement;
  }

  /// Lets go of the runs that are not ahead, if that is sure or they have stopped growing. Returns
  /// whether there were any.
  private boolean letGo(Device device, Ledger ledger, Placement placement, long now) {
    int held = ledger.held.count();
    for (Slot hole : placement.slots) {
      List<Run> runs = hole.after == null ? List.of() : placement.placedIn(hole);
      // What came with a run that is sure goes with it. Left alone, it might seem to be ahead.
      Run sure =
          hole.before == null || runs.size() < 2
              ? null
              : runs.stream()
                  .filter(run -> isSure(device, placement, hole, run))
                  .findFirst()
                  .orElse(null);
      for (Run run : runs) {
        boolean along =
            sure != null
                && !run.seen
                && run.isTimed()
                && Math.abs(run.arrivedAt - sure.arrivedAt) < Rhythm.BURST_MILLIS
                && !costs(device, ledger).isCurrent(run);
        if (hole.before == null && now < silenceEnd(device, ledger, run)) {
          ledger.letGoAt = Math.min(ledger.letGoAt, silenceEnd(device, ledger, run));
        } else if (along || endOf(device, run) <= now || isSure(device, placement, hole, run)) {
          takeLate(device, ledger, run, hole);
        } else {
          ledger.letGoAt = Math.min(ledger.letGoAt, endOf(device, run));
          ledger.mayBeLate = true;
          LateVisits.expectMore(device, serialOf(hole), run.arrivedAt);
        }
      }
    }
    for (Run run : placement.aside) {
      // One that seems wild may yet be borne out, by a device that seldom reports.
      long end = endOf(device, run) + (run.seen ? 0 : Limits.HOUR);
      end = Math.max(end, silenceEnd(device, ledger, run));
      if (placement.hasAhead() && liesInHeld(ledger, run)) {
        continue;
      }
      if (end <= now) {
        drop(device, ledger, run);
      } else {
        ledger.letGoAt = Math.min(ledger.letGoAt, end);
      }
    }
    return ledger.held.count() < held;
  }

  /// A few positions that came in place of a live front's next may be all that was heard of a new
  /// clock before an outage. They are kept until the device is heard again, or for an hour.
  private long silenceEnd(Device device, Ledger ledger, Run run) {
    Run front = ledger.front();
    long beatMillis = device.usualIntervalMillis();
    boolean instead =
        front != null
            && world.hasTrueClock
            && (Pace.isLive(front.pace) || ledger.sticks)
            && run.isTimed()
            && run.size < Patience.RELAPSE_POSITIONS
            && run.firstTurn > front.lastTurn
            && run.beatAfterMillis(front) > beatMillis / 2
            && (run.beatAfterMillis(front) < 5 * beatMillis / 2 || !run.seen)
            && Pace.arrivals(run.pace) >= Math.min(run.size, 2);
    return instead ? run.arrivedAt + Limits.HOUR : Limits.LONG_AGO;
  }

  static int serialOf(Slot hole) {
    return LateVisits.serialOf(hole.before, requireNonNull(hole.after));
  }

  private static boolean liesInHeld(Ledger ledger, Run run) {
    return run.byTime
        && ledger.nearest().stream()
            .anyMatch(other -> other != run && !other.seen && other.spans(run));
  }

  /// With no `seq`, a clock that is set back may fit a hole by chance, and then comes live.
  private boolean isSure(Device device, Placement placement, Slot hole, Run run) {
    Costs costs = costs(device, device.ledger());
    if (run.isBlind() && hole.before != null) {
      return costs.liesBetween(hole.before, run, requireNonNull(hole.after));
    }
    boolean numbered =
        run.timeless
            && hole.before != null
            && world.has(Provision.COUNTS_WITHOUT_TIMES_ARE_TOLD_APART)
            && run.firstSeq > Math.max(hole.before.lastSeq, Limits.SMALL_GAP_POSITIONS)
            && run.lastSeq < requireNonNull(hole.after).firstSeq;
    if (numbered || hole.isFoundUpToEnd(run)) {
      return true;
    }
    Run next = requireNonNull(hole.after(run));
    if (hole.before != null
        && leadsUpTo(run, next, costs.rhythm())
        && costs.goesOn(hole.before, run)
        && !placement.placedIn(hole).contains(next)) {
      return true;
    }
    if (!run.isTimed()
        || Pace.arrivals(run.pace) > 1
        || mayBeLive(device, hole.before(run), run)
        || mayBeginCount(run, costs)
        || (silenceEnd(device, device.ledger(), run) != Limits.LONG_AGO
            && !liesInHole(device.ledger(), run, costs))
        || costs.isCurrent(run)) {
      return false;
    }
    int cost = placement.costOf(hole, run);
    return run.byTime
        ? cost <= 0 && run.size >= Limits.RESET_POSITIONS
        : cost <= Costs.LARGE_GAP && !(run.size == 1 && isNextByNumber(run, costs));
  }

  /// Whether a run ends just before another by both counter and clock. It is then late with it,
  /// though it may have come at its own pace.
  private static boolean leadsUpTo(Run run, Run next, Rhythm rhythm) {
    if (run.byTime || !run.isTimed() || rhythm.skips()) {
      return false;
    }
    Link link = rhythm.link(run, next);
    return link.kind() == Link.Kind.ROLLS_OVER
        ? link.isPlain() && link.isClosed()
        : rhythm.adjoins(run, next);
  }

  /// Whether a few positions came after the front's last, and their times go on from it.
  private static boolean mayBeginCount(Run run, Costs costs) {
    Run front = requireNonNull(costs.front());
    return run.size < Patience.RELAPSE_POSITIONS
        && run.firstTurn > front.lastTurn
        && run.fromMillis >= front.toMillis
        && run.fromMillis <= front.toMillis + costs.rhythm().reachMillis();
  }

  private static List<Slot> holesFor(Ledger ledger, List<Run> runs, Costs costs) {
    List<Slot> holes = new ArrayList<>();
    for (int i = ledger.judged.size() - 1; i > 0; i--) {
      Run before = ledger.judged.get(i - 1);
      Run after = ledger.judged.get(i);
      // A gap at a wrap keeps two runs apart, even if it is not remembered.
      if (after.outage == 0
          ? costs.rhythm().link(before, after).kind() == Link.Kind.ROLLS_OVER
              && runs.stream().anyMatch(run -> costs.liesBetween(before, run, after))
          : holes.size() < NEWEST_HOLES
              || runs.stream().anyMatch(run -> mayLieBetween(before, run, after))) {
        holes.add(new Slot(before, after));
      }
    }
    if (!ledger.judged.isEmpty()) {
      holes.add(new Slot(null, ledger.judged.getFirst()));
    }
    return holes;
  }

  static boolean liesInHole(Ledger ledger, Run run, Costs costs) {
    List<Run> judged = ledger.judged;
    boolean pastBlind = costs.rhythm().rules().has(Provision.STATED_ORDER_IS_KEPT);
    for (int i = judged.size() - 1;
        i > 0
            && (run.toMillis < judged.get(i).fromMillis || (pastBlind && judged.get(i).isBlind()));
        i--) {
      if (costs.liesBetween(judged.get(i - 1), run, judged.get(i))) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayLieBetween(Run before, Run run, Run after) {
    return (run.fromMillis >= before.toMillis && run.toMillis <= after.fromMillis)
        || (run.firstSeq > before.lastSeq && run.lastSeq < after.firstSeq);
  }

  /// When a run that is not ahead has stopped growing.
  private long endOf(Device device, Run run) {
    // With no `seq`, these may be the first batch by a new clock, and the next takes as long.
    int turns = Math.max(Limits.QUIET_INTERVALS, run.byTime && run.seen ? run.size + 1 : 0);
    long turnsMillis =
        run.size < Patience.RELAPSE_POSITIONS
                && !Latecomers.cameOutOfTurn(device.ledger(), run, costs(device, device.ledger()))
            ? Math.min(turns * device.usualIntervalMillis(), Limits.DAY)
            : 0;
    return run.arrivedAt + Math.max(Limits.OUTAGE_WAIT_MILLIS, turnsMillis);
  }

  /// A run goes to the hole that its own times and places fit, even if another was found likelier.
  private void takeLate(Device device, Ledger ledger, Run run, Slot found) {
    if (latecomers.takeIfScattered(device, ledger, run)) {
      return;
    }
    SoundPast sound = SoundPast.of(ledger, costs(device, ledger).rhythm());
    Slot stated = sound == null || run.contradicts ? null : sound.holeOf(run);
    Slot own =
        world.has(Provision.STATED_ORDER_IS_KEPT)
            ? Stragglers.holeOf(ledger, run, costs(device, ledger))
            : null;
    Slot hole = stated != null ? stated : own == null ? found : own;
    if (stated == null) {
      new Guesswork(world).checkLate(device, ledger, run, hole.before, requireNonNull(hole.after));
    }
    ledger.unheard.endAt(run);
    if (run.follows != Run.NOWHERE && !isPlain(hole, costs(device, ledger))) {
      ledger.wary = Recent.MOST; // Only their hashes would show copies of these.
    }
    withdraw(device, ledger, run);
    putInHole(device, ledger, run, hole);
  }

  /// Counts a run that is no longer held as late, and keeps it if its hole is remembered.
  void putInHole(Device device, Ledger ledger, Run run, Slot hole) {
    unlearnStep(device, run, hole);
    countLate(device, run);
    if (!lateVisits.collect(device, run, hole.before, requireNonNull(hole.after))) {
      spend(ledger, run);
    }
  }

  /// With no `seq` each step counts as an interval, and two long ones in a row would hide a third.
  /// A run that lies in one shows the device's true interval there.
  private void unlearnStep(Device device, Run run, Slot hole) {
    Run after = requireNonNull(hole.after);
    if (run.byTime
        && hole.before != null
        && mayLieBetween(hole.before, run, after)
        && world.has(Provision.FILLED_GAPS_ARE_NO_INTERVALS)) {
      long ownMillis =
          run.size > 1
              ? run.intervalMillis()
              : Math.min(run.fromMillis - hole.before.toMillis, after.fromMillis - run.toMillis);
      device.setIntervals(
          Intervals.replace(
              device.intervals(),
              device.timeMillis() - after.fromMillis,
              after.fromMillis - hole.before.toMillis,
              ownMillis));
    }
  }

  /// Counts a position as late and forgets its outage unread, if that lacked nothing else. Returns
  /// whether it did.
  boolean fill(Device device, Ledger ledger, Run position) {
    Slot hole = Mishaps.holeFilledBy(device, ledger, position);
    boolean fills = hole != null && LateVisits.forgetIfSmall(device, serialOf(hole));
    if (fills) {
      countLate(device, position);
    }
    return fills;
  }

  /// Whether a position has the next number of a late run, at the next time.
  static boolean countsOnFromLate(Device device, Run position, Rhythm rhythm) {
    return !position.byTime
        && position.isTimed()
        && rhythm.stride() > 0
        && device.has(Device.OUTAGES)
        && device.outages().active.stream()
            .anyMatch(outage -> Neighbours.of(position, outage.late, rhythm).countsOn(position));
  }

  /// Whether a position lies between the ends of a late run, but does not fit into it.
  static boolean isOffBeatOfLate(Device device, Run position, Rhythm rhythm) {
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      for (Run late : outage.late.near(position)) {
        if (late.spans(position) && !rhythm.fits(late, position)) {
          return true;
        }
      }
    }
    return false;
  }

  /// Adds a position to a late run that it goes on from, leads up to or lies in, if there is one.
  boolean extendLate(Device device, Fix fix, Run position, Rhythm rhythm) {
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      Neighbours near = Neighbours.of(position, outage.late, rhythm);
      if (near.around() != null && !position.byTime && !near.around().loose) {
        if (Copies.isStranger(device.ledger(), near.around(), position)) {
          continue;
        }
        world.count(Counter.DUPLICATES);
        return true;
      }
      // One wild time that was put before all others takes no later position with it.
      if (outage.serial == 0 && position.byTime && position.fromMillis > outage.next.timeMillis) {
        near = near.only(late -> !late.isLone());
      }
      if (hasLedUpTo(near.below(), outage.to, position)
          || (!near.isEmpty() && liesBeyond(device, outage, position, rhythm))
          || (!near.isEmpty() && fitsAnotherHole(device, outage, position))) {
        continue;
      }
      Run next = near.above() != null ? near.above() : outage.to;
      if (!near.isEmpty()
          && ((next != null && leadsUpTo(position, next, rhythm))
              || !mayBeLive(device, near.below(), position))) {
        report(device, fix, position);
        countLate(device, position);
        lateVisits.add(device, outage, position);
        return true;
      }
    }
    return false;
  }

  /// Whether a [SoundPast] has a position outside the hole of an outage.
  private static boolean liesBeyond(Device device, Outage outage, Run position, Rhythm rhythm) {
    SoundPast sound = SoundPast.of(device.ledger(), rhythm);
    if (sound == null
        || !(sound.hasRoomFor(position) || SoundPast.precedes(sound.front(), position))) {
      return false;
    }
    Slot hole = sound.holeOf(position);
    return hole == null || serialOf(hole) != outage.serial;
  }

  /// Gaps in a row lengthen the usual interval, so a position with no `seq` can seem to follow on
  /// from the backlog of the gap before its own.
  private boolean fitsAnotherHole(Device device, Outage outage, Run position) {
    Slot own =
        position.byTime && world.has(Provision.LATE_POSITIONS_KEEP_TO_THEIR_HOLES)
            ? Stragglers.holeOf(device.ledger(), position, costs(device, device.ledger()))
            : null;
    return own != null && serialOf(own) != outage.serial;
  }

  /// Whether a late run and a later position lie on either side of the judged one that ends the
  /// hole, in time and place. The position then belongs in another hole, however well it follows
  /// on.
  private boolean hasLedUpTo(@Nullable Run late, @Nullable Run end, Run position) {
    return late != null
        && end != null
        && position.byTime
        && late.toMillis < end.fromMillis
        && end.fromMillis < position.fromMillis
        && Trail.passes(late, end, position)
        && world.has(Provision.LATE_BACKLOG_ENDS_WITH_ITS_HOLE);
  }

  /// Takes a position that is a copy of either end of a late run, if it also joins a held run. That
  /// is then more of the same backlog.
  boolean bridgeToLate(Device device, Ledger ledger, Run position, Neighbours held) {
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      for (Run late : outage.late.near(position)) {
        Run more =
            held.below() != null && late.beginsWith(position)
                ? held.below()
                : late.endsWith(position) ? held.above() : null;
        if (more != null && position.isTimed()) {
          withdraw(device, ledger, more);
          countLate(device, more);
          lateVisits.add(device, outage, more);
          world.count(Counter.DUPLICATES);
          return true;
        }
      }
    }
    return false;
  }

  /// Whether a position comes as it is taken, in place of the front's next.
  private boolean mayBeLive(Device device, @Nullable Run below, Run position) {
    Costs costs = costs(device, device.ledger());

    return costs.isCurrent(position)
        || (below != null
            && below.rows != null
            && below.lastTurn > requireNonNull(costs.front()).lastTurn
            && (costs.keepsPace(below, position) || costs.sticksLive(below, position)));
  }

  /// Leaves out and names the runs that are [Garbled].
  private void dropGarbled(Device device, Ledger ledger) {
    if (ledger.held.count() <= Garbled.RUNS || !world.has(Provision.GARBLED_RUNS_ARE_LEFT_OUT)) {
      return;
    }
    List<Run> garbled = Garbled.in(ledger, costs(device, ledger));
    for (Run run : garbled) {
      withdraw(device, ledger, run);
      world.count(Counter.WILD, run.size);
      world.meter.chargeWork(device, run.size);
    }
    world.guesses.name(device, garbled.stream().flatMapToLong(Run::times), Guess.Cause.LEFT_OUT);
  }

  void drop(Device device, Ledger ledger, Run run) {
    withdraw(device, ledger, run);
    if (run.seen) {
      world.count(Counter.DUPLICATES, run.size);
      return;
    }
    Run front = ledger.front();
    if (front != null
        && run.isTimed()
        && run.toMillis < front.toMillis
        && (run.byTime || run.size >= Limits.RESET_POSITIONS)) {
      countLate(device, run);
    } else {
      world.count(Counter.WILD, run.size);
      new Guesswork(world).checkWild(device, run);
    }
    spend(ledger, run);
  }

  static void spend(Ledger ledger, Run run) {
    run.rows = null;
    ledger.spent.add(run);
  }

  /// Takes a copy. One that is known only by the run that it lies in came late instead, if that run
  /// had a small gap there. With no `seq`, any run may have had one.
  void dropCopy(Device device, Ledger ledger, Fix fix, @Nullable Run source) {
    boolean recent =
        source != null && source == ledger.front() && Missed.remembers(device, fix.seq);
    if (recent && Missed.take(device, fix.seq)) {
      dropLate(device, fix);
      return;
    }
    world.count(Counter.DUPLICATES);
    if (source != null && (source.loose || source.byTime) && !recent) {
      world.late.add(device, fix);
    }
  }

  void dropLate(Device device, Fix fix) {
    countLate(device, 1);
    world.late.add(device, fix);
  }

  /// Drops the held positions that lead up to a known copy, if they may all be copies.
  void dropCopiesBefore(Device device, Ledger ledger, Run copy) {
    if (ledger.held.isEmpty()) {
      return;
    }
    Run below = Neighbours.of(copy, ledger.held, Habits.rhythm(device)).below();
    if (below != null
        && below.seen
        && below.lastSeq < copy.firstSeq
        && !liesInHeld(ledger, below)
        && ledger.judged.stream().anyMatch(run -> run.endsWith(copy))) {
      drop(device, ledger, below);
    }
  }

  /// Tells of a position that may never be judged in its place.
  void report(Device device, Fix fix, Run run) {
    world.late.add(device, fix);
    run.reported |= run.size == 1;
  }

  /// Stops holding a run, and tells of its positions.
  void withdraw(Device device, Ledger ledger, Run run) {
    ledger.held.remove(run);
    if (!run.reported) {
      requireNonNull(run.rows)
          .copy(world.spill)
          .release(() -> false, fix -> world.late.add(device, fix), world.spill);
      run.reported = true;
    }
  }

  private void countLate(Device device, Run run) {
    for (long seq = Math.min(run.lastSeq, device.seq());
        !run.byTime && seq >= run.firstSeq && Missed.remembers(device, seq);
        seq--) {
      Missed.take(device, seq);
    }
    countLate(device, run.size);
  }

  private void countLate(Device device, int positions) {
    device.countLate(positions);
    world.count(Counter.LATE, positions);
  }
}
