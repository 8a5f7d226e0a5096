package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.clock.Holes;
import dev.waypost.engine.clock.Relapse;
import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Borderline;
import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.sequence.Reading;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Gap;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.LoneDevice;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Stowed;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Recovers what it can from a backlog that came after its outage was given up: whole visits, which
/// are logged as late, and the true ends of visits that were logged at the outage's end. It runs
/// the backlog through a second pipeline, as a device of its own, so present state never changes.
///
/// The reading is metered. If it stops short, the device is left alone until it has been finished,
/// so the same visits are found however many ticks it takes.
public final class LateVisits implements Timeline.OutageListener {
  /// The twin's alerts are looked through when there are this many, and twice what was left over.
  private static final int HARVEST_ALERTS = 4_096;

  /// What each of them costs the `Meter`, as it is raised, looked through and perhaps logged.
  private static final int ALERT_WORK = 4;

  /// A backlog is counted again while that costs no more positions than this for each copy found.
  /// Otherwise it is read when it has stopped coming.
  private static final long COUNTED_PER_COPY = 4_096;

  /// Rules V2 read a backlog in one step, and give up one that raises more alerts.
  private static final int MOST_ALERTS_V2 = 250_000;

  private final World world;
  private final Transitions transitions;
  private final World aside;
  private final Transitions asideTransitions;
  private final Outset outset;
  private final Tracker tracker;
  private final Timeline timeline;
  private final Device twin;

  /// How many alerts the twin has raised in this step, besides those that it still has.
  private long harvested;

  public LateVisits(World world, Transitions transitions) {
    this.world = world;
    this.transitions = transitions;
    aside = world.aside();
    twin = new Device(aside).moveTo(0);
    asideTransitions = new Transitions(aside);
    tracker = new Tracker(aside, new Judge(aside, asideTransitions));
    timeline = new Timeline(aside, tracker, (_, _, _) -> {});
    outset = new Outset(aside, timeline, asideTransitions);
  }

  @Override
  public void givenUp(Device device, Mark after, Fix next) {
    Outages outages = device.outages();
    Fix previous = device.has(Device.PLACED) ? believed(device) : null;
    int serial = outages.nextSerial();
    Outage outage =
        new Outage(after, serial, previous, device.viewTimeMillis(), next.copy(), device.now());
    outage.outset = world.isBeforeV3() ? null : Outset.of(device);
    outages.add(outage);
    if (device.has(Device.PINS)) {
      device.pins().keySet().forEach(zone -> outages.visited(zone, world.spill));
    }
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
    fix.arrivedAt = device.isV1() ? 0 : device.heardAt();
    fix.undatedVersion = device.viewUndatedVersion();
    return fix;
  }

  /// Keeps a position if it belongs to a remembered outage.
  boolean collect(Device device, Fix fix) {
    if (!device.has(Device.OUTAGES)) {
      return false;
    }
    Outage outage = activate(device, fix);
    return outage != null && collect(device, fix, outage);
  }

  /// The same for one that is numbered beyond its outage.
  boolean collectOverrun(Device device, Fix fix, boolean onTime) {
    if (!HiddenRestart.goesByTime(device, fix)) {
      return false;
    }
    long usualMillis = device.usualIntervalMillis();
    // One with a new number begins no backlog, as a clock that was set back may make it fit. Nor
    // does one that may be a retry of such a position, unless it has the first number that the two
    // counts share.
    boolean mayBeLive = fix.seq > device.top().seq();
    boolean mayBeRetry =
        onTime || device.timeMillis() - fix.timeMillis <= Limits.CLOCK_TOLERANCE_MILLIS;
    Outage outage =
        device
            .outages()
            .activate(
                after -> after.timeMillis() < fix.timeMillis,
                each ->
                    each.isOverrunBy(fix, usualMillis)
                        && (each.backlog != null
                            || !(mayBeLive || (mayBeRetry && fix.seq != each.next.seq)))
                        && (!onTime || each.after.isInRhythmWith(fix, usualMillis, 0)));
    if (outage == null) {
      return false;
    }
    if (!outage.overrun) {
      outage.overrun = true;
      outage.firstUnreadAt = Limits.NEVER; // It only seemed whole.
    }
    return collect(device, fix, outage);
  }

  private boolean collect(Device device, Fix fix, Outage outage) {
    boolean byChance = !world.isBeforeV3() && outage.isChanceFit(fix, device.usualIntervalMillis());
    boolean stuck = fix.ownTime && fix.timeMillis == outage.after.timeMillis();
    if (byChance && (fix.byTime || stuck) && fix.epoch < device.epoch()) {
      return false; // It is as likely from another of the device's clocks or counts.
    }
    Backlog backlog = outage.backlog == null ? new Backlog() : outage.backlog;
    outage.backlog = backlog;
    if (world.isV1() || backlog.size() >= Relapse.POSITIONS || !backlog.holdsCopyOf(fix)) {
      backlog.add(fix, world.spill);
    }
    Missed.take(device, fix);
    if (!world.isV1()) {
      Habits.noteFill(device, fix.mark(), outage.next.mark(), true);
    }
    // With only a counter or only a clock, or by chance, the first few may yet prove to be a
    // [Relapse].
    boolean mayBeLive =
        !world.isBeforeV3() && outage.mayBeLive(fix, device.top(), device.usualIntervalMillis());
    boolean unsure =
        (fix.byTime || !fix.ownTime || byChance || mayBeLive)
            && backlog.size() < Relapse.POSITIONS
            && !world.isV1();
    long patience = Math.min(Relapse.POSITIONS * device.usualIntervalMillis(), Limits.DAY);
    outage.lastUnreadAt = device.arrivalAt() + (unsure ? patience : 0);
    outage.firstUnreadAt = Math.min(outage.firstUnreadAt, outage.lastUnreadAt);
    if (!outage.seemedWhole
        && backlog.size() >= missing(device, outage)
        && isCountable(device, backlog, outage)) {
      readSoonIfWhole(device, outage, backlog);
    }
    device.outages().refresh();
    return true;
  }

  /// For a backlog that has as many positions as are missing, of which some may be copies.
  private void readSoonIfWhole(Device device, Outage outage, Backlog backlog) {
    int size = backlog.size();
    outage.seemedWhole = true;
    if (!world.isBeforeV3() && backlog.dropCopies(world.spill) < missing(device, outage)) {
      charge(device, size);
      outage.seemedWhole = (size - backlog.size()) * COUNTED_PER_COPY < size;
      return;
    }
    if (mayBeOverrun(device, outage)) {
      outage.firstUnreadAt = device.arrivalAt() + Limits.SMALL_GAP_WAIT_MILLIS;
    }
    outage.firstUnreadAt -= Limits.LONGEST_WAIT_MILLIS;
  }

  private @Nullable Outage activate(Device device, Fix fix) {
    Outages outages = device.outages();
    Outage outage =
        outages.activate(
            after -> fix.compareTo(after) > 0,
            each -> each.holds(fix) && fitsByTime(device, fix, each));
    return outage != null || world.isBeforeV3() || !HiddenRestart.goesByTime(device, fix)
        ? outage
        : outages.activate(
            after -> after.timeMillis() < fix.timeMillis, each -> each.hidesRestartOf(fix));
  }

  private boolean fitsByTime(Device device, Fix fix, Outage outage) {
    return world.isV1()
        || !outage.isRuledOutByTime(fix)
        || (!world.isBeforeV3() && Holes.isFilledBy(world, device, fix, outage));
  }

  /// Whether the number of a backlog's positions can show that it is whole.
  private boolean isCountable(Device device, Backlog backlog, Outage outage) {
    Mark next = outage.next.mark();
    boolean estimated = device.has(Device.BY_TIME) || Habits.skips(device);
    return world.isBeforeV3()
        || !(estimated
            || Gap.hidesCount(outage.after, next)
            || HiddenRestart.isShownBy(backlog, outage)
            || HiddenRestart.mayLieBelow(device, backlog, outage));
  }

  private boolean mayBeOverrun(Device device, Outage outage) {
    return !world.isBeforeV3() && HiddenRestart.mayLieAbove(device, outage);
  }

  private static long missing(Device device, Outage outage) {
    return Gap.missing(device, outage.after, outage.next.mark());
  }

  /// Looks through the backlogs that have stopped coming by `now`, and forgets the outages that are
  /// filled or old.
  public void attend(Device device, long now) {
    Outages outages = device.outages();
    if (world.isBeforeV3() || !device.has(Device.TENTATIVE)) {
      outages.judgedUpTo(device.believedMark(), !world.isBeforeV3());
    }
    if (!world.isBeforeV3()) {
      outages.takeUpRereading();
      takeUpDeferred(device, outages);
    }
    if (outages.deadline > now) {
      return;
    }
    for (Outage outage : List.copyOf(outages.active)) {
      if (!world.isBeforeV3()) {
        outage.waitAgainFrom(device.operator().backlogRefusedAt);
      }
      if (outage.hasUnread() && outage.deadline() <= now) {
        beginReading(device, outage);
        if (!read(device, outage, now)) {
          return;
        }
      }
      if (!outage.hasUnread() && outage.deadline() <= now) {
        outages.forget(outage);
      }
    }
    expire(device, now);
  }

  /// Has each backlog read again whose visits no longer wait for a verdict.
  private static void takeUpDeferred(Device device, Outages outages) {
    for (int i = 0; i < outages.active.size(); i++) {
      Outage outage = outages.active.get(i);
      if (outage.deferred != null
          && outage.reading == null
          && !Harvest.isUndecidedBy(device, outage.deferred)) {
        outage.deferred = null;
        outages.readAgain(outage);
        outages.refresh();
      }
    }
  }

  private static void expire(Device device, long now) {
    device.outages().expire(now);
    if (device.outages().isEmpty() && !device.has(Device.OVERTAKEN)) {
      device.drop(Device.OUTAGES);
    }
  }

  /// Whether the reading of one of the device's backlogs has stopped short.
  public static boolean isInterrupted(Device device) {
    return device.has(Device.OUTAGES) && device.outages().beingRead() != null;
  }

  /// Goes on with such a reading, and returns whether none is left.
  public boolean resume(Device device) {
    Outage outage = device.has(Device.OUTAGES) ? device.outages().beingRead() : null;
    if (outage != null && read(device, outage, device.now())) {
      expire(device, device.now());
    }
    return !isInterrupted(device);
  }

  private void beginReading(Device device, Outage outage) {
    Backlog backlog = requireNonNull(outage.backlog);
    boolean restarted = HiddenRestart.isShownBy(backlog, outage);
    boolean countable =
        !device.has(Device.BY_TIME)
            && !Habits.skips(device)
            && outage.after.epoch() == outage.next.epoch
            && isCountable(device, backlog, outage)
            && !mayBeOverrun(device, outage);
    Backlog rest = restarted ? HiddenRestart.byTime(backlog, world.spill) : backlog;
    outage.reading = new Reading(world.version, rest, countable, restarted);
    outage.backlog = backlog.sequel();
    outage.deferred = null;
  }

  /// Looks through a backlog while the operator's credit lasts, and returns whether that was all.
  private boolean read(Device device, Outage outage, long now) {
    Reading reading = requireNonNull(outage.reading);
    if (!isSpent(device)) {
      takeUp(device, outage, reading);
      reading.rest.release(
          () -> Mark.END,
          () -> isSpent(device) || isTooMuch(reading),
          fix -> take(device, outage, reading, fix),
          world.spill);
      if (reading.rest.size() == 0 || isTooMuch(reading)) {
        finish(device, outage, reading, now);
        return true;
      }
      putAway(device, reading);
    }
    world.meter.putOff(device);
    return false;
  }

  private boolean isSpent(Device device) {
    return !world.isBeforeV3() && world.meter.isSpent(device.operator());
  }

  private boolean isTooMuch(Reading reading) {
    return world.isBeforeV3()
        && !world.isV1()
        && reading.taken > 0
        && harvested + aside.alerts.alerts() > MOST_ALERTS_V2;
  }

  private void charge(Device device, long work) {
    if (!world.isBeforeV3()) {
      world.meter.charge(device, work);
    }
  }

  private void takeUp(Device device, Outage outage, Reading reading) {
    aside.version = reading.version;
    harvested = 0;
    startTwin(device, outage, reading);
    if (reading.twin != null) {
      StateReader in = reading.twin.open(Spill.HEAP);
      LoneDevice.read(twin, in);
      aside.alerts.append(in.bytes().blob(), in.bytes().count());
      return;
    }
    if (outage.previous != null) {
      outset.restore(twin, outage.previous, outage);
    }
    reading.fromStart = outage.previous != null;
    reading.last = twin.lastMark();
    reading.lowestSeq = outage.after.seq() + (reading.restarted && outage.lacksNoSeq() ? 0 : 1);
  }

  private void putAway(Device device, Reading reading) {
    StateWriter out = new StateWriter();
    LoneDevice.write(twin, out);
    out.bytes.blob(aside.alerts.array(), 0, aside.alerts.size()).varint(aside.alerts.alerts());
    reading.twin = Stowed.of(out, world.spill);
    charge(device, twin.episodeCount());
    aside.alerts = new AlertWriter();
  }

  /// The position is kept too, as more of the backlog may come.
  private void take(Device device, Outage outage, Reading reading, Fix fix) {
    if (reading.restarted) {
      fix.epoch = outage.after.epoch();
    }
    if (reading.restarted || reading.taken == 0 || fix.compareTo(reading.last) != 0) {
      reading.taken++;
      requireNonNull(outage.backlog).add(fix, world.spill);
      pass(device, outage, reading, fix);
    }
    if (!world.isBeforeV3()) {
      world.meter.chargeHeld(device);
    }
  }

  private void pass(Device device, Outage outage, Reading reading, Fix fix) {
    if (isHole(reading.restarted ? reading.last : twin.lastMark(), fix, outage)) {
      timeline.endLeap(twin, fix);
      harvested += aside.alerts.alerts();
      harvest(device, outage, reading);
      startTwin(device, outage, reading);
      reading.fromStart = false;
      reading.carried = 0;
    }
    offer(device, outage, reading, fix);
  }

  private void offer(Device device, Outage outage, Reading reading, Fix fix) {
    reading.last = fix.mark();
    Fix copy = fix.copy();
    if (reading.restarted) {
      // No alert may go back in `seq`, so the new count waits until it has passed the old.
      // Nor may the old one pass the positions that have been judged.
      long highestSeq = outage.spans(fix) ? outage.next.seq - 1 : fix.seq;
      copy.seq = Math.max(Math.min(fix.seq, highestSeq), reading.lowestSeq);
      reading.lowestSeq = copy.seq;
    }
    int before = aside.alerts.alerts();
    timeline.pass(twin, copy);
    long raised = (long) aside.alerts.alerts() - before;
    if (!world.isBeforeV3() && aside.alerts.alerts() > HARVEST_ALERTS + 2L * reading.carried) {
      aside.alerts = harvest(device, outage, reading).unended();
      reading.carried = aside.alerts.alerts();
    }
    if (raised > 0) {
      charge(device, ALERT_WORK * raised);
    }
  }

  /// Ends a reading, and forgets the outage if its backlog is whole.
  private void finish(Device device, Outage outage, Reading reading, long now) {
    if (!isTooMuch(reading)) {
      pass(device, outage, reading, outage.next);
    }
    outage.reading = null;
    outage.firstUnreadAt = Limits.NEVER;
    if (isTooMuch(reading)) {
      world.count(Counter.LATE_BACKLOGS_SKIPPED);
      device.outages().forget(outage);
    } else {
      conclude(device, outage, reading, now);
    }
    aside.alerts = new AlertWriter();
  }

  /// Takes the twin on to a usable position, and rules on its last by those that followed. If too
  /// few have come, a backlog that was read early is read again when any other would be.
  private void conclude(Device device, Outage outage, Reading reading, long now) {
    boolean blind = !world.isBeforeV3() && Tracker.isUnusable(twin, outage.next);
    int followed = 0;
    if (blind && !outage.following.isEmpty()) {
      offer(device, outage, reading, outage.following.get(followed++));
    }
    timeline.endLeap(twin, null);
    Mark end = twin.lastMark();
    while (followed < outage.following.size() && hasSuspectBy(end)) {
      offer(device, outage, reading, outage.following.get(followed++));
    }
    timeline.endLeap(twin, null);
    if (!hasSuspectBy(end)) {
      twin.dropSuspects();
    } else if (!world.isBeforeV3()
        && device.outages().awaitsFollowing(outage)
        && now < outage.lastUnreadAt + Limits.OUTAGE_WAIT_MILLIS) {
      harvest(device, outage, reading);
      outage.firstUnreadAt = outage.lastUnreadAt;
      return;
    }
    if (twin.has(Device.SUSPECTS | Device.TENTATIVE)) {
      tracker.presume(twin);
    }
    if (!world.isBeforeV3() && twin.has(Device.IN_MARGIN)) {
      leaveMargins(device, outage);
    }
    harvest(device, outage, reading).amendUnended();
    if (reading.countable
        && outage.deferred == null
        && !(blind && followed == 0 && device.outages().awaitsFollowing(outage))
        && reading.taken == missing(device, outage)
        && !mayYetHaveEdge(device, outage.next, false)
        && !(followed > 0 && mayYetHaveEdge(device, outage.following.getFirst(), true))) {
      device.outages().forget(outage);
    }
  }

  /// Ends the twin's visits that only a margin keeps open, unless the device itself has entered
  /// since or may be entering. It knew nothing of them, so it will log no exit.
  private void leaveMargins(Device device, Outage outage) {
    if (Borderline.mayEnterBy(device, twin.believedMark())) {
      outage.defer(twin.believedMark());
      return;
    }
    Episodes open = twin.episodesToChange();
    Episodes own = device.episodes();
    for (int revision :
        Arrays.stream(open.inMargin(), 0, open.inMarginCount()).sorted().toArray()) {
      int zone = world.revisions.zone(revision);
      if (!device.outages().hasVisitedSince(outage, zone)
          && (own == null || own.find(zone) == Episodes.NONE)) {
        asideTransitions.atLastPlace(twin, twin.believedTimeMillis(), 0, twin.believedSeq(), 0);
        open.removeInMargin(revision);
        asideTransitions.exit(twin, open, open.find(zone), revision, 0);
      }
    }
    asideTransitions.end();
    twin.episodesChanged();
  }

  private boolean hasSuspectBy(Mark mark) {
    return twin.has(Device.SUSPECTS) && twin.suspect(0, new Fix()).compareTo(mark) <= 0;
  }

  /// Whether an alert may yet be dated back to a position at the end of an outage. Its backlog is
  /// then read again.
  private boolean mayYetHaveEdge(Device device, Fix at, boolean enters) {
    return !world.isBeforeV3()
        && device.outages().datedBackTo(at.mark(), enters) != null
        && Borderline.mayAlertBy(device, at.mark());
  }

  /// Whether so much is missing before a position that no visit may span it.
  private boolean isHole(Mark last, Fix fix, Outage outage) {
    boolean restarts = !world.isBeforeV3() && fix.compareTo(last) <= 0;
    Mark mark = new Mark(restarts ? last.epoch() + 1 : fix.epoch, fix.seq, fix.timeMillis);
    return Gap.kindOf(twin, last, mark) == Gap.Kind.OUTAGE && !maySleep(fix, outage);
  }

  /// Whether a hole before a position is amid a backlog whose gaps are measured by time, and so as
  /// likely a sleep.
  private boolean maySleep(Fix fix, Outage outage) {
    boolean byTime = fix.byTime || (!world.isBeforeV3() && Habits.skips(twin));
    return !world.isV1()
        && byTime
        && twin.lastMark().compareTo(outage.after) > 0
        && outage.holds(fix);
  }

  /// Makes the twin a device of the same name with no past, and in no table.
  private void startTwin(Device device, Outage outage, Reading reading) {
    aside.rows.clear(0);
    aside.alerts.clear();
    twin.create(device.key(), 0, device.operator());
    twin.set(Device.BY_TIME, device.has(Device.BY_TIME));
    twin.setIntervals(device.intervals());
    twin.setTraits(device.traits());
    if (!world.isBeforeV3()) {
      aside.latestViewMillis = Math.max(device.viewTimeMillis(), device.timeMillis());
    }
    twin.setView(
        reading.version,
        Outset.undatedVersion(outage),
        Math.min(outage.viewTimeMillis, aside.latestViewMillis));
  }

  /// Logs the visits that the twin has ended.
  private Harvest harvest(Device device, Outage outage, Reading reading) {
    transitions.end();
    Harvest harvest = new Harvest(world, device, outage, aside.alerts);
    harvest.logEnded(reading.fromStart);
    return harvest;
  }
}
