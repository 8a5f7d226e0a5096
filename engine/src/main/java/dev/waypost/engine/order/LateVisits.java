package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.judge.Outskirts;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Reading;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.LoneDevice;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.Trait;
import dev.waypost.engine.state.World;
import dev.waypost.engine.state.ZonesLeft;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Stowed;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// Finds the whole visits in a backlog that came after its outage was given up, and logs them as
/// late. It runs the backlog through a second pipeline, as a device of its own, so present state
/// never changes.
///
/// The reading is metered. If it stops short, the device is left alone until it has been finished,
/// so the same visits are found however many ticks it takes.
public final class LateVisits implements Timeline.OutageListener {
  /// The twin's alerts are looked through when there are this many, and twice what was left over.
  private static final int HARVEST_ALERTS = 4_096;

  /// What each of them costs the `Meter`, as it is raised, looked through and perhaps logged.
  private static final int ALERT_WORK = 4;

  private final World world;
  private final Transitions transitions;
  private final World aside;
  private final Transitions asideTransitions;
  private final Outset outset;
  private final Tracker tracker;
  private final Timeline timeline;
  private final Device twin;
  private final OpenEnds openEnds;

  public final SmallGaps smallGaps;
  private boolean readsOnCredit;

  public LateVisits(World world, Transitions transitions, Timers timers) {
    this.world = world;
    this.transitions = transitions;
    aside = world.aside();
    twin = new Device(aside).moveTo(0);
    asideTransitions = new Transitions(aside);
    tracker = new Tracker(aside, new Judge(aside, asideTransitions));
    timeline = new Timeline(aside, tracker, (_, _, _) -> {});
    outset = new Outset(aside, timeline, asideTransitions);
    openEnds = new OpenEnds(world, twin, asideTransitions);
    smallGaps = new SmallGaps(world, timers, twin);
  }

  /// Whether a hole is too short for a backlog.
  static boolean isSmall(World world, Device device, Fix next, Link link) {
    // A clock that was set back hides some of an outage, which ours saw in full. Where the counter
    // may have restarted, ours is asked whatever the device's pace, which one wild time upsets.
    boolean mayHide =
        !link.keepsEpoch()
            || (!next.byTime
                && Habits.rhythm(device)
                    .hasTimeToCountTo(next.seq, next.arrivedAt - device.heardAt()))
            || ((next.byTime || link.stepMillis() < 0) && Pace.isLive(device.pace()));
    long hiddenMillis =
        mayHide && world.hasTrueClock ? next.arrivedAt - device.heardAt() - link.stepMillis() : 0;
    return link.hole() == Link.Hole.NONE
        && (hiddenMillis <= 2 * device.usualIntervalMillis()
            || hiddenMillis + link.stepMillis() < Limits.SMALL_GAP_SPAN_MILLIS);
  }

  @Override
  public void givenUp(Device device, Fix next, Link link) {
    boolean unseen =
        link.missing() == 0
            && !next.byTime
            && world.hasTrueClock
            && device.has(Device.PLACED)
            && next.arrivedAt - device.heardAt() < link.stepMillis() / 2
            && !Front.mayHideRestart(world, device, next)
            && !beginsUpload(device, next, link);
    if (unseen) {
      return;
    }
    Outages outages = device.outages();
    long keptMillis =
        isSmall(world, device, next, link) ? Limits.OUTAGE_WAIT_MILLIS : Limits.LATE_BACKLOG_MILLIS;
    outages.add(outageOf(device, outages.lastSerial() + 1, next, device.now() + keptMillis));
    device.set(Device.WATCHED, true);
    if (device.has(Device.PINS)) {
      device.pins().keySet().forEach(zone -> outages.visited(zone, world.spill));
    }
  }

  /// For a device that is about to take the position after a hole.
  static Outage outageOf(Device device, int serial, Fix next, long expiresAt) {
    Fix previous = device.has(Device.PLACED) ? believed(device) : null;
    Outage outage =
        new Outage(
            device.lastMark(), serial, previous, device.viewTimeMillis(), next.copy(), expiresAt);
    outage.outset = Outset.of(device);
    return outage;
  }

  /// Whether a position came apart from the last, after a pause in which another count had room.
  /// That count's upload may have been overtaken, and this number be the next by chance.
  private boolean beginsUpload(Device device, Fix next, Link link) {
    return link.hole() != Link.Hole.NONE
        && Pace.arrivals(device.pace()) <= 1
        && next.arrivedAt - device.heardAt() >= Rhythm.BURST_MILLIS
        && world.has(Provision.SOUND_CLOCKS_ORDER_UPLOADS);
  }

  /// Remembers a device's last step as a small gap, after it has been judged, and returns its
  /// serial. Nothing is known of how the device stood before, so the log is asked what it left in
  /// that step.
  static int rememberLastStep(Device device, long fromMillis) {
    Fix next =
        device.has(Device.SUSPECTS)
            ? device.suspect(device.suspectCount() - 1, new Fix())
            : believed(device);
    Outage outage =
        new Outage(
            new Mark(device.epoch(), fromMillis, fromMillis),
            device.outages().lastSerial() + 1,
            null,
            fromMillis,
            next,
            device.now() + Limits.OUTAGE_WAIT_MILLIS);
    outage.inquiry();
    device.outages().add(outage);
    device.set(Device.WATCHED, true);
    return outage.serial;
  }

  private static Fix believed(Device device) {
    Fix fix = new Fix();
    fix.epoch = device.believedEpoch();
    fix.seq = device.believedSeq();
    fix.timeMillis = device.believedTimeMillis();
    fix.latE7 = device.latE7();
    fix.lonE7 = device.lonE7();
    fix.accuracyDm = Position.UNKNOWN;
    fix.speedDmps = Position.UNKNOWN;
    fix.ownTime = true;
    fix.byTime = device.has(Device.BY_TIME);
    fix.arrivedAt = device.heardAt();
    fix.undatedVersion = device.viewUndatedVersion();
    return fix;
  }

  /// Keeps a run that belongs between two judged ones, or before the first, if that hole is
  /// remembered.
  boolean collect(Device device, Run run, @Nullable Run before, Run after) {
    int serial = serialOf(before, after);
    Outage outage = device.has(Device.OUTAGES) ? device.outages().activate(serial) : null;
    if (outage == null && before == null && isJustBefore(device, run, after)) {
      outage = beforeFirst(device, after);
    }
    if (outage == null) {
      return false;
    }
    if (outage.to == null) {
      outage.from = before == null ? null : before.ends();
      outage.to = after.ends();
    }
    add(device, outage, run);
    return true;
  }

  /// The serial of the outage between two judged runs or before the first, or -1 if there is none.
  static int serialOf(@Nullable Run before, Run after) {
    return before == null ? 0 : after.outage == 0 ? -1 : after.outage;
  }

  /// Whether a backlog is from the day before a device was first heard, and that was in the last
  /// day. Anything older is history.
  private static boolean isJustBefore(Device device, Run run, Run first) {
    return run.isTimed()
        && first.isTimed()
        && Math.abs(first.fromMillis - run.toMillis) <= Limits.LATE_BACKLOG_MILLIS
        && Math.abs(device.timeMillis() - first.fromMillis) <= Limits.LATE_BACKLOG_MILLIS;
  }

  /// Nothing is kept of the first position, so a position with no fix stands in for it.
  private static Outage beforeFirst(Device device, Run first) {
    Fix next = new Fix();
    next.epoch = first.judgedEpoch;
    next.seq = first.rough ? Math.max(first.firstSeq, first.lastSeq) : first.firstSeq;
    next.timeMillis = first.fromMillis;
    next.byTime = first.byTime;
    next.ownTime = true;
    Outage outage =
        new Outage(Mark.ORIGIN, 0, null, 0, next, device.now() + Limits.LATE_BACKLOG_MILLIS);
    device.outages().addActive(outage);
    return outage;
  }

  /// Adds to the backlog of an active outage, which is read once it is whole or has stopped coming.
  void add(Device device, Outage outage, Run run) {
    Rhythm rhythm = Habits.rhythm(device);
    long behindMillis = run.isTimed() ? outage.next.timeMillis - run.fromMillis : 0;
    Habits.noteFill(
        device, behindMillis, outage.expiresAt - device.now() > Limits.OUTAGE_WAIT_MILLIS);
    outage.lastUnreadAt = Math.max(outage.lastUnreadAt, run.arrivedAt);
    outage.firstUnreadAt = Math.min(outage.firstUnreadAt, outage.lastUnreadAt);
    Neighbours near = Neighbours.of(run, outage.late, rhythm);
    Run around = near.around();
    // Their hashes would have shown copies, so these are of another count or clock.
    boolean apart =
        around != null
            && !around.loose
            && device.ledger().recent.covers(around)
            && run.isTimed()
            && (run.size > 1 || !run.byTime);
    near.withAround(apart ? null : around).join(run, outage.late, rhythm, world.spill);
    if (outage.late.areFew()) {
      Neighbours.bridgeWildTime(outage.late, device.ledger().spent, rhythm, world.spill);
    }
    world.meter.chargeWork(device, Effort.ofSorting(outage.late.count()));
    if (!outage.seemedWhole && LateOrder.mayBeWhole(outage, rhythm)) {
      world.meter.chargeWork(device, Effort.ofOrdering(outage.late));
      outage.seemedWhole = LateOrder.isWhole(outage, rhythm);
      if (outage.seemedWhole && world.has(Provision.WHOLE_BACKLOG_IS_READ_AT_ONCE)) {
        outage.firstUnreadAt = Math.min(outage.firstUnreadAt, device.now());
      }
      outage.firstUnreadAt -= outage.seemedWhole ? Limits.LONGEST_WAIT_MILLIS : 0;
    }
    device.outages().refresh();
    device.set(Device.WATCHED, true);
  }

  /// Puts off reading an outage's backlog, since a held run that came then may be more of it.
  static void expectMore(Device device, int serial, long arrivedAt) {
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      if (outage.serial == serial && outage.hasUnread() && arrivedAt > outage.lastUnreadAt) {
        outage.lastUnreadAt = arrivedAt;
        device.outages().refresh();
      }
    }
  }

  /// Whether some of a late backlog has come that is yet to be looked through.
  public static boolean isComing(Device device) {
    return (device.hasLiveOutages() && device.outages().unread)
        || ZonesLeft.isAwaited(device)
        || (device.has(Device.BUSY) && device.ledger().mayBeLate);
  }

  /// When all of it will have been, if no more comes.
  public static long readBy(Device device) {
    long deadline =
        device.has(Device.BUSY) && device.ledger().mayBeLate
            ? device.ledger().deadline
            : Limits.LONG_AGO;
    for (Outage outage : device.has(Device.OUTAGES) ? device.outages().active : List.<Outage>of()) {
      deadline =
          outage.hasUnread() || outage.isAsking()
              ? Math.max(deadline, outage.deadline())
              : deadline;
    }
    return deadline;
  }

  /// When a silence may end the wait for them, if that is after `now`.
  public static long quietAt(Device device, long now) {
    return device.hasOpenEnds() && Outskirts.quietAt(device) > now
        ? Outskirts.quietAt(device)
        : Limits.NEVER;
  }

  /// Looks through the backlogs that have stopped coming by `now`, and forgets the outages that are
  /// filled or old.
  public void attend(Device device, long now) {
    if (GapNotes.has(device) && device.outages().deadline <= now) {
      smallGaps.open(device); // The front may be about to take in the run before it.
    }
    Outages outages = device.outages();

    outages.takeUpRereading();
    takeUpDeferred(device, outages, now);
    device.watch(outages.isWatched());
    if (outages.deadline > now && !outages.isEmpty()) {
      return;
    }
    for (Outage outage : List.copyOf(outages.active)) {
      if (device.has(Device.BEHIND_BACKLOG) || !outage.isSmallGap()) {
        outage.waitAgainFrom(device.operator().clock.backlogRefusedAt);
      }
      if (outage.hasUnread() && outage.deadline() <= now && !readAfresh(device, outage, now)) {
        return;
      }
      if (outage.isAsking() && outage.deadline() <= now) {
        outage.inquiry().withdraw();
      }
      if (!outage.hasUnread() && outage.deadline() <= Math.min(now, device.now())) {
        forget(device, outage);
      }
    }
    expire(device);
  }

  /// Logs the [OpenEnds] that a held position has just ended, since the next may go back into their
  /// zones.
  void logWhatWasLeft(Device device) {
    if (!device.has(Device.WATCHED) || !device.hasOpenEnds()) {
      return;
    }
    for (Outage outage : List.copyOf(device.activeOutages())) {
      if (!isInterrupted(device) && !outage.hasUnread() && openEnds.isAnyOver(device, outage)) {
        device.outages().readAgain(outage);
        readAfresh(device, outage, device.now());
        device.outages().refresh();
      }
    }
  }

  /// The same between two suspects that are believed together. No ruling can be taken up again, so
  /// the backlog, which has been read before, is read whole and paid for afterwards.
  public void logWhatASuspectLeft(Device device) {
    readsOnCredit = true;
    try {
      logWhatWasLeft(device);
    } finally {
      readsOnCredit = false;
    }
  }

  private boolean readAfresh(Device device, Outage outage, long now) {
    new Weave(world, device).joinLate(outage);
    Tangle.undo(world, device, outage);
    world.meter.chargeWork(device, Effort.ofOrdering(outage.late));
    outage.reading = LateOrder.begin(outage, Habits.rhythm(device), world.version, world.spill);
    outage.deferred = null;
    outage.openEnds.clear();
    return read(device, outage, now);
  }

  /// Forgets a small gap, unless some backlog has begun to come. Returns whether it did.
  static boolean forgetIfSmall(Device device, int serial) {
    Outages outages = device.outages();
    boolean forgotten =
        outages.active.isEmpty()
            && outages.forgetIfOverBy(serial, device.now() + Limits.OUTAGE_WAIT_MILLIS);
    if (forgotten) {
      outages.expire(device.now());
    }
    return forgotten;
  }

  /// Its runs stay known, so that their copies are.
  private static void forget(Device device, Outage outage) {
    device.outages().forget(outage);
    if (outage.serial == 0) {
      Trait.ZONES_LEFT.set(device, -1); // Its late visits are forgotten with it.
    }
    Ledger ledger = device.ledger();
    for (Run run : outage.late.outermost(null)) {
      outage.late.remove(run);
      Past.spend(ledger, run);
    }
  }

  /// Has each backlog read again whose visits no longer wait for a verdict, or for the device.
  private void takeUpDeferred(Device device, Outages outages, long now) {
    for (int i = 0; i < outages.active.size(); i++) {
      Outage outage = outages.active.get(i);
      openEnds.endWaitBy(outage, now);
      if (outage.reading == null
          && ((outage.deferred != null && !Harvest.isUndecidedBy(device, outage.deferred))
              || openEnds.isAnyOver(device, outage))) {
        outage.deferred = null;
        outage.openEnds.clear();
        outages.readAgain(outage);
        outages.refresh();
      }
    }
  }

  private static void expire(Device device) {
    device.outages().expire(device.now());
    if (device.outages().isEmpty() && !device.has(Device.OVERTAKEN)) {
      device.drop(Device.OUTAGES);
      device.watch(false);
    }
    Sequencer.tidy(device);
  }

  /// Takes the handles of the catalog's next generation. A backlog that was being looked through is
  /// begun again, which repeats no visit.
  public void renumber(Device device, Survivors survivors) {
    smallGaps.open(device);
    if (!device.has(Device.OUTAGES)) {
      return;
    }
    Outage beingRead = device.outages().beingRead();
    if (beingRead != null) {
      long version =
          Math.max(requireNonNull(beingRead.reading).version, survivors.horizon().version());
      beingRead.reading = LateOrder.begin(beingRead, Habits.rhythm(device), version, world.spill);
    }
    device
        .outages()
        .renumber(survivors::zone, world.spill, outage -> outset.renumber(outage, survivors));
  }

  /// A reading of an outage's backlog from its start.
  public static Reading beginAgain(Device device, Outage outage, long version, Spill spill) {
    return LateOrder.begin(outage, Habits.rhythm(device), version, spill);
  }

  /// Whether the reading of one of the device's backlogs has stopped short.
  public static boolean isInterrupted(Device device) {
    return !device.activeOutages().isEmpty() && device.outages().beingRead() != null;
  }

  /// Goes on with such a reading, and returns whether none is left.
  public boolean resume(Device device) {
    Outage outage = device.has(Device.OUTAGES) ? device.outages().beingRead() : null;
    if (outage != null && read(device, outage, device.now())) {
      expire(device);
    }
    return !isInterrupted(device);
  }

  /// Looks through a backlog while the operator's credit lasts, and returns whether that was all.
  private boolean read(Device device, Outage outage, long now) {
    Reading reading = requireNonNull(outage.reading);
    if (!isSpent(device)) {
      takeUp(device, outage, reading);
      while (!reading.rest.isEmpty() && !isSpent(device)) {
        Run run = reading.rest.getFirst();
        Backlog rows = requireNonNull(run.rows);
        rows.release(
            () -> isSpent(device), fix -> take(device, outage, reading, run, fix), world.spill);
        if (rows.size() == 0) {
          reading.rest.removeFirst();
        }
      }
      if (reading.rest.isEmpty()) {
        finish(device, outage, reading, now);
        return true;
      }
      putAway(device, reading);
    }
    world.meter.putOff(device);
    return false;
  }

  private boolean isSpent(Device device) {
    return !readsOnCredit && world.meter.isSpent(device.operator());
  }

  private void takeUp(Device device, Outage outage, Reading reading) {
    aside.version = reading.version;

    startTwin(device, outage, reading);
    if (reading.twin != null) {
      StateReader in = reading.twin.open(Spill.HEAP);
      LoneDevice.read(twin, in);
      aside.alerts.append(in.bytes().blob(), in.bytes().count());
      return;
    }
    if (outage.previous != null) {
      outset.restore(twin, outage.previous, outage);
      Outset.addLateExits(twin, device.outages(), outage);
    }
  }

  private void putAway(Device device, Reading reading) {
    StateWriter out = new StateWriter(twin.follows(Provision.STATE_HAS_ONE_FORM));
    LoneDevice.write(twin, out);
    out.bytes.blob(aside.alerts.array(), 0, aside.alerts.size()).varint(aside.alerts.alerts());
    reading.twin = Stowed.of(out, world.spill);
    world.meter.charge(device, twin.episodeCount());
    aside.alerts = new AlertWriter();
  }

  private void take(Device device, Outage outage, Reading reading, Run run, Fix fix) {
    Run position = runOf(fix);
    boolean within = requireNonNull(run.rows).size() + 1 < run.size;
    position.follows = within ? Run.NOWHERE : run.follows;
    if (!within || fix.seq != requireNonNull(reading.last).lastSeq) {
      Mark mark = LateOrder.place(outage, reading.lastMark, run.judgedEpoch, fix);
      Fix placed = fix.copy();
      placed.epoch = mark.epoch();
      placed.seq = mark.seq();
      pass(device, outage, reading, placed, position);
    }
    world.meter.chargeHeld(device);
  }

  private Run runOf(Fix fix) {
    Run run = Run.of(fix, !Tracker.isUnusable(twin, fix));
    run.epoch = Position.ABSENT;
    return run;
  }

  /// Has the twin judge a position, and start afresh if so much is missing before it that no visit
  /// may span that. Where gaps are measured by time, one amid a backlog is as likely a sleep.
  private void pass(Device device, Outage outage, Reading reading, Fix fix, Run position) {
    boolean amid =
        reading.lastMark.compareTo(outage.after) > 0 && outage.next.compareTo(fix.mark()) > 0;
    Link link = linkTo(reading, position);
    new Guesswork(world).checkLateStep(device, reading.last, position, link);
    if (link.hole() == Link.Hole.OUTAGE
        && !LateOrder.isClockStep(
            outage, requireNonNull(reading.last), position, Habits.rhythm(device))
        && !(amid && (fix.byTime || Habits.skips(twin)))) {
      new Guesswork(world).checkLateGap(device, requireNonNull(reading.last), position);
      timeline.endLeap(twin, fix);
      harvest(device, outage);
      startTwin(device, outage, reading);

      reading.carried = 0;
    }
    offer(device, outage, reading, fix, position);
  }

  private Link linkTo(Reading reading, Run position) {
    return reading.last == null ? Link.NEXT : Habits.rhythm(twin).link(reading.last, position);
  }

  private void offer(Device device, Outage outage, Reading reading, Fix fix, Run position) {
    Link link = linkTo(reading, position);
    reading.last = position;
    reading.lastMark = fix.mark();
    int before = aside.alerts.alerts();
    if (twin.has(Device.STARTED)) {
      timeline.pass(twin, fix.copy(), link);
    } else {
      timeline.begin(twin, fix.copy());
    }
    long raised = (long) aside.alerts.alerts() - before;
    if (aside.alerts.alerts() > HARVEST_ALERTS + 2L * reading.carried) {
      aside.alerts = harvest(device, outage).unended();
      reading.carried = aside.alerts.alerts();
    }
    if (raised > 0) {
      world.meter.charge(device, ALERT_WORK * raised);
    }
  }

  private void follow(Device device, Outage outage, Reading reading, int number) {
    Fix fix = outage.following.get(number);
    offer(device, outage, reading, fix, runOf(fix));
  }

  /// Ends a reading, and forgets the outage if its backlog is whole.
  private void finish(Device device, Outage outage, Reading reading, long now) {
    pass(device, outage, reading, outage.next, runOf(outage.next));
    outage.reading = null;
    outage.firstUnreadAt = Limits.NEVER;
    conclude(device, outage, reading, now);
    aside.alerts = new AlertWriter();
  }

  /// Takes the twin on to a usable position, and rules on its last by those that followed. If too
  /// few have come, a backlog that was read early is read again when any other would be.
  private void conclude(Device device, Outage outage, Reading reading, long now) {
    boolean blind = Tracker.isUnusable(twin, outage.next);
    int followed = 0;
    if (blind && !outage.following.isEmpty()) {
      follow(device, outage, reading, followed++);
    }
    timeline.endLeap(twin, null);
    Mark end = twin.lastMark();
    while (followed < outage.following.size()
        && (hasSuspectBy(end) || openEnds.lacksAnEnd(device, outage))) {
      follow(device, outage, reading, followed++);
    }
    timeline.endLeap(twin, null);
    if (!hasSuspectBy(end)) {
      twin.dropSuspects();
    } else if (device.outages().awaitsFollowing(outage)
        && now < outage.lastUnreadAt + Limits.OUTAGE_WAIT_MILLIS) {
      harvest(device, outage);
      outage.firstUnreadAt = outage.lastUnreadAt;
      return;
    }
    boolean isUndecided = twin.has(Device.SUSPECTS | Device.TENTATIVE);
    IntPredicate isShown =
        isUndecided && world.has(Provision.LATE_VISITS_HAVE_A_SHOWN_END)
            ? enteredSoFar()
            : _ -> true;
    if (isUndecided) {
      tracker.presume(twin, () -> openEnds.setAside(device, outage, isShown));
    } else {
      openEnds.setAside(device, outage, isShown);
    }
    openEnds.endTheRest(device, outage, isShown);
    harvest(device, outage);
    if (reading.whole
        && !outage.awaitsDevice()
        && !outage.isAsking()
        && !(blind && followed == 0 && device.outages().awaitsFollowing(outage))) {
      forget(device, outage);
    }
  }

  /// Tells later whether the twin's open visit to a zone is one that it has entered by now.
  private IntPredicate enteredSoFar() {
    Int2LongMap openings = new Int2LongOpenHashMap();
    Episodes open = twin.episodes();
    if (open != null) {
      for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
        openings.put(open.zone(pair), open.openingSeq(pair));
      }
    }
    return zone -> {
      Episodes later = requireNonNull(twin.episodes());
      return openings.containsKey(zone) && openings.get(zone) == later.openingSeq(later.find(zone));
    };
  }

  private boolean hasSuspectBy(Mark mark) {
    return twin.has(Device.SUSPECTS) && twin.suspect(0, new Fix()).compareTo(mark) <= 0;
  }

  /// Makes the twin a device of the same name with no past, and in no table.
  private void startTwin(Device device, Outage outage, Reading reading) {
    aside.rows.clear(0);
    aside.alerts.clear();
    twin.create(device.key(), 0, device.operator());
    twin.set(Device.BY_TIME, device.has(Device.BY_TIME));
    twin.set(Device.JOBS, device.has(Device.JOBS));
    twin.setIntervals(device.intervals());
    twin.set(Device.STEADY, device.has(Device.STEADY));
    twin.setTraits(device.traits());
    aside.latestViewMillis = Math.max(device.viewTimeMillis(), device.timeMillis());
    twin.setView(
        reading.version,
        Outset.undatedVersion(outage),
        Math.min(outage.viewTimeMillis, aside.latestViewMillis));
  }

  /// Logs the visits that the twin has ended.
  private Harvest harvest(Device device, Outage outage) {
    transitions.end();
    Harvest harvest = new Harvest(world, device, outage, aside.alerts);
    harvest.logEnded();
    return harvest;
  }
}
