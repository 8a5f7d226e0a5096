package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.SpareSheets;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Halves;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Hands positions whose place is settled to the [Timeline], and adds them to the judged runs. Only
/// here do they get their epochs, so what is judged depends on their order and not on how they
/// came.
final class Front {
  /// Epochs are kept in 32 bits, and a sender's that go up and down would add up to more. From here
  /// on they rise by one.
  private static final long LAST_FOLLOWED_EPOCH = 3L << 30;

  private final World world;
  private final Timeline timeline;
  private final LateVisits lateVisits;
  private final SmallGaps smallGaps;
  private final SpareSheets spare = new SpareSheets();

  Front(World world, Timeline timeline, LateVisits lateVisits) {
    this.lateVisits = lateVisits;
    smallGaps = lateVisits.smallGaps;
    this.world = world;
    this.timeline = timeline;
  }

  /// The run of one position that has come, without its row.
  static Run runOf(Device device, Fix fix, long turn) {
    Run run = Run.of(fix, !Tracker.isUnusable(device, fix));
    run.pace = run.isBlind() ? Pace.UNKNOWN : Pace.of(fix.timeMillis, device.wallAt(fix));
    run.firstTurn = turn;
    run.lastTurn = turn;
    return run;
  }

  /// Judges the ledger's `interrupted` run while the operator's credit lasts, and returns whether
  /// that was all of it.
  ///
  /// @param inStep whether the run is [InStep] with the front, so that a small gap is only noted
  boolean resume(Device device, Ledger ledger, boolean inStep) {
    Run run = requireNonNull(ledger.interrupted);
    Backlog rows = requireNonNull(run.rows);
    boolean whole = isOfShortLine(device, ledger);
    rows.release(
        () ->
            (!whole || LateVisits.isInterrupted(device)) && world.meter.isSpent(device.operator()),
        fix -> {
          boolean hadRoom = world.freeRoom() > 0;
          world.releasable--;
          fix.epoch = run.epoch;
          boolean within = rows.size() + 1 < run.size;
          if (!(within && isNextBeat(device, ledger, run, fix) && passNext(device, ledger, fix))) {
            takeHeld(device, ledger, run, fix, within, inStep && !within);
          }
          world.meter.chargeHeld(device, hadRoom);
          lateVisits.logWhatWasLeft(device);
        },
        world.spill,
        spare);
    if (rows.size() == 0) {
      ledger.interrupted = null;
    }
    return rows.size() == 0;
  }

  private void takeHeld(
      Device device, Ledger ledger, Run run, Fix fix, boolean within, boolean inStep) {
    Run position = runOf(device, fix, fix.serial);
    position.loose = run.loose;
    position.follows = within ? Run.NOWHERE : run.follows;
    if (inStep) {
      takeInStep(device, ledger, fix, position);
    } else {
      take(device, ledger, fix, position, within || isLoneTie(ledger.front(), run));
    }
  }

  /// Whether a held position is as ordinary as it would have been in time.
  private boolean isNextBeat(Device device, Ledger ledger, Run run, Fix fix) {
    Run front = ledger.judged.getLast();
    return fix.seq == device.seq() + 1
        && fix.ownTime
        && !(fix.byTime || run.loose || front.byTime || Habits.skips(device))
        && front.toMillis == device.timeMillis()
        && ledger.wary + ledger.rises == 0
        && ledger.ties.isEmpty()
        && ledger.unheard.fixes.isEmpty()
        && Trail.isOneBeat(fix.timeMillis - front.toMillis, device.usualIntervalMillis())
        && world.has(Provision.POSITIONS_IN_STEP_GO_BY_NUMBER);
  }

  /// Judges a position that has just come, with the next number and on the beat, if its time is
  /// plain. Returns whether it is.
  boolean takeNext(Device device, Ledger ledger, Fix fix) {
    fix.serial = ledger.turns + 1;
    boolean plain = passNext(device, ledger, fix);
    if (plain) {
      InStep.countTurn(ledger, fix);
    }
    return plain;
  }

  private boolean passNext(Device device, Ledger ledger, Fix fix) {
    if (!Timeline.takeNext(device, fix)) {
      return false;
    }
    ledger.judged.getLast().lengthen(fix, device.wallAt(fix), device.usualIntervalMillis());
    timeline.offerNext(device, fix);
    return true;
  }

  /// Judges a position that is [InStep] with the front.
  void takeInStep(Device device, Ledger ledger, Fix fix, Run position) {
    takeNew(device, ledger, fix, position, false, true);
  }

  /// After an interruption the other held runs are sorted afresh, perhaps into another order. So a
  /// few are judged to their end, which costs less than a group of rows that is taken at once.
  private boolean isOfShortLine(Device device, Ledger ledger) {
    return !ledger.held.isEmpty()
        && ledger.heldPositions() <= Recent.MOST
        && !world.meter.hasPrice(device.operator())
        && world.has(Provision.GARBLED_RUNS_ARE_LEFT_OUT);
  }

  /// One position with the number and time of the last is a copy, even if it was held apart.
  private static boolean isLoneTie(@Nullable Run front, Run run) {
    return front != null && run.size == 1 && run.isTimed() && front.tiesWith(run);
  }

  /// Judges a device's first position with no ledger, if it begins a count and so has nothing to
  /// wait for. Returns whether it did.
  boolean beginIfPlain(Device device, Fix fix) {
    if (device.has(Device.BUSY | Device.EXTRAS | Device.BY_TIME)
        || fix.byTime
        || fix.seq > 1
        || world.meter.isSpent(device.operator())) {
      return false;
    }
    Run position = runOf(device, fix, 1);
    if (!Ledgers.beginInRow(device, position)) {
      return false;
    }
    world.releasable--;
    fix.epoch = position.judgedEpoch;
    timeline.begin(device, fix);
    world.meter.chargeHeld(device);
    return true;
  }

  /// Judges a position. `within` says that it is of one run with the last.
  void take(Device device, Ledger ledger, Fix fix, Run position, boolean within) {
    smallGaps.open(device);
    Run front = ledger.front();
    if (front == null) {
      fix.epoch = fix.epoch == ABSENT ? device.epoch() : fix.epoch;
      position.judgedEpoch = fix.epoch;
      ledger.judged.add(position);
      device.set(Device.BY_TIME, fix.byTime);
      timeline.begin(device, fix);
    } else if (within && fix.seq <= front.lastSeq) {
      takeCopy(device, ledger, fix, position);
    } else {
      ledger.ties.clear();
      ledger.unheard.endAt(position);
      takeNew(device, ledger, fix, position, within, false);
    }
  }

  private void takeNew(
      Device device, Ledger ledger, Fix fix, Run position, boolean within, boolean inStep) {
    Rhythm rhythm = Habits.rhythm(device);
    WildTimes.forgetLast(ledger, position, rhythm);
    Run front = ledger.judged.getLast();
    Link link = rhythm.link(front, position);
    boolean sameEpoch = (within || link.keepsEpoch()) && fix.seq > device.seq();
    if (sameEpoch && !fix.byTime && fix.seq > device.seq() + 1) {
      Habits.noteSkip(device, fix.seq - device.seq() - 1, fix.timeMillis - device.timeMillis());
      if (Habits.skips(device)) {
        ledger.noteStep(fix.seq - device.seq());
      }
      rhythm = Habits.rhythm(device);
      link = rhythm.link(front, position);
    } else if (sameEpoch && world.has(Provision.HIDDEN_GAPS_ARE_AWAITED)) {
      ledger.forgetStride();
    }
    if (link.isClosed()
        && (link.stepMillis() < 0
            ? mayHideRestart(world, device, fix)
            : (!within && hidesOutage(front, position, link, rhythm))
                || (fix.byTime
                    && HiddenGaps.isAnotherGap(
                        device, link.stepMillis(), position.cameAfterMillis(front))))) {
      link = new Link(link.kind(), 0, link.stepMillis(), Link.Hole.POSSIBLE);
    }
    new Guesswork(world).checkStep(device, front, position, link, rhythm);
    fix.epoch = sameEpoch ? device.epoch() : nextEpoch(device, front, position);
    boolean declared = front.epoch != ABSENT && position.epoch > front.epoch;
    world.count(Counter.RESTARTS, sameEpoch || declared ? 0 : 1);
    boolean wentBack = position.isTimed() && position.fromMillis <= front.toMillis;
    ledger.wary =
        wentBack || link.kind() == Link.Kind.RELAPSES ? Recent.MOST : Math.max(0, ledger.wary - 1);
    ledger.rises = fix.byTime || ledger.ignoresCounter ? ledger.rises : 0;
    boolean keepsFront = inStep && sameEpoch && link.stepMillis() <= rhythm.reachMillis();
    if (keepsFront && !link.isClosed() && smallGaps.mayNote(device, fix, link)) {
      smallGaps.note(device, fix, front.loose, front.datedMillis);
    } else if (!(keepsFront && link.isClosed())) {
      smallGaps.open(device);
    }
    int outages = lastOutage(device);
    device.set(Device.BY_TIME, fix.byTime);
    long intervals = device.intervals();
    try {
      timeline.pass(device, fix, link);
      if (isBetweenUploads(front, position, link)) {
        device.setIntervals(intervals);
      }
    } finally {
      position.outage = lastOutage(device) > outages ? lastOutage(device) : 0;
      extend(ledger, position, link, Habits.rhythm(device), device.epoch());
    }
  }

  /// Such a pause is no interval of the device's. Two in a row would become its usual one, and hide
  /// the next, into which an upload that was overtaken may belong.
  private boolean isBetweenUploads(Run front, Run position, Link link) {
    long cameMillis = position.beatAfterMillis(front);
    return position.byTime
        && link.hole() == Link.Hole.OUTAGE
        && Pace.arrivals(front.pace) <= 1
        && cameMillis >= Rhythm.BURST_MILLIS
        && cameMillis < link.stepMillis() / 2
        && world.hasTrueClock
        && world.has(Provision.SOUND_CLOCKS_ORDER_UPLOADS);
  }

  /// After a restart the counter shows no gap either, so our clock alone has to.
  private boolean hidesOutage(Run front, Run position, Link link, Rhythm rhythm) {
    return (!link.keepsEpoch() && world.has(Provision.OUR_CLOCK_SHOWS_AN_OUTAGE_BEFORE_A_RESTART))
        ? Doubts.cameAfterSilence(front, position, rhythm)
        : Trail.hidesOutage(front, position, rhythm);
  }

  /// Whether a live device was unheard for long enough to restart and count up to a position,
  /// whatever its own clock says.
  static boolean mayHideRestart(World world, Device device, Fix fix) {
    return world.hasTrueClock
        && !fix.byTime
        && Pace.isLive(device.pace())
        && Habits.rhythm(device).hasTimeToCountTo(fix.seq, fix.arrivedAt - device.heardAt());
  }

  private static int lastOutage(Device device) {
    return device.has(Device.OUTAGES) ? device.outages().lastSerial() : 0;
  }

  private void extend(Ledger ledger, Run position, Link link, Rhythm rhythm, long epoch) {
    Run front = ledger.judged.getLast();
    boolean setOn =
        Pace.isLive(front.pace)
            && Pace.slowerMillis(front.pace, position.pace) > rhythm.reachMillis()
            && link.stepMillis() > rhythm.reachMillis();
    if (position.outage == 0
        && !setOn
        && link.kind() == Link.Kind.COUNTS_ON
        && link.stepMillis() >= 0
        && (position.byTime || link.stepMillis() <= Limits.WILD_TIME_MILLIS)
        && position.timeless == front.timeless) {
      position.loose |= position.byTime || position.firstSeq > front.lastSeq + 1;
      front.absorb(position, rhythm.intervalMillis(), world.spill);
      return;
    }
    position.judgedEpoch = epoch;
    position.epoch = position.epoch == ABSENT && link.keepsEpoch() ? front.epoch : position.epoch;
    if (link.stepMillis() >= 0 && link.stepMillis() <= Limits.WILD_TIME_MILLIS) {
      position.pace = Pace.join(front.pace, position.pace, rhythm.intervalMillis());
    }
    ledger.judged.add(position);
  }

  /// The sender's, if it gives one, plus the times that the counter went back within those.
  private static long nextEpoch(Device device, Run front, Run position) {
    long given =
        position.epoch == ABSENT
            ? 0
            : position.epoch + (front.epoch == ABSENT ? 0 : device.epoch() - front.epoch);
    return Math.max(device.epoch() + 1, given <= LAST_FOLLOWED_EPOCH ? given : 0);
  }

  /// Takes a position with the `seq` of the last. A differing copy or two are not judged. More show
  /// that the device sticks, and then each is an epoch.
  private void takeCopy(Device device, Ledger ledger, Fix fix, Run position) {
    Run front = ledger.judged.getLast();
    boolean known =
        !front.tiesWith(position)
            || position.toPlace == Run.NOWHERE
            || front.endsWith(position)
            || ledger.ties.stream()
                .anyMatch(tie -> Halves.pair(tie.latE7, tie.lonE7) == position.toPlace);
    if (!known) {
      long hash = Recent.hash(front.lastSeq, front.toMillis, front.toPlace);
      if (!ledger.recent.contains(hash)) {
        ledger.recent.add(hash, ++ledger.turns);
      }
      ledger.ties.add(fix.copy());
      ledger.sticks |= ledger.ties.size() == Limits.RESET_POSITIONS;
    }
    if (known || !ledger.sticks) {
      world.count(Counter.DUPLICATES);
      return;
    }
    ledger.wary = Recent.MOST;
    ledger.unheard.endAt(position);
    front.absorb(position, device.usualIntervalMillis(), world.spill);
    List<Fix> ties = List.copyOf(ledger.ties);
    ledger.ties.clear();
    for (Fix tie : ties) {
      tie.epoch = device.epoch() + 1;
      world.count(Counter.RESTARTS);
      timeline.pass(device, tie, Link.NEXT);
    }
  }
}
