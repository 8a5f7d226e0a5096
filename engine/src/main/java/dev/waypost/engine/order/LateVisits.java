package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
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
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Gap;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.Amendment;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Recovers what it can from a backlog that came after its outage was given up: whole visits, which
/// are logged as late, and the true ends of visits that were logged at the outage's end. It runs
/// the backlog through a second pipeline, as a device of its own, so present state never changes.
public final class LateVisits implements Timeline.OutageListener {
  /// A backlog is looked through in one step, and its alerts are all in memory at once. One that
  /// raises more than this is left as it is: saved, and counted as late.
  private static final int MOST_ALERTS = 250_000;

  private final World world;
  private final Transitions transitions;
  private final World aside;
  private final Outset outset;
  private final Tracker tracker;
  private final Timeline timeline;

  public LateVisits(World world, Transitions transitions) {
    this.world = world;
    this.transitions = transitions;
    aside = world.aside();
    Transitions asideTransitions = new Transitions(aside);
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
      device.pins().keySet().forEach(outages::visited);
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
    if (outage == null) {
      return false;
    }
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
    boolean unsure =
        (fix.byTime || !fix.ownTime || byChance)
            && backlog.size() < Relapse.POSITIONS
            && !world.isV1();
    long patience = Math.min(Relapse.POSITIONS * device.usualIntervalMillis(), Limits.DAY);
    outage.lastUnreadAt = device.arrivalAt() + (unsure ? patience : 0);
    outage.firstUnreadAt = Math.min(outage.firstUnreadAt, outage.lastUnreadAt);
    if (!outage.seemedWhole
        && backlog.size() >= missing(device, outage)
        && isCountable(device, backlog, outage)) {
      outage.seemedWhole = true;
      outage.firstUnreadAt -= Limits.LONGEST_WAIT_MILLIS;
    }
    device.outages().refresh();
    return true;
  }

  private @Nullable Outage activate(Device device, Fix fix) {
    Outages outages = device.outages();
    Outage outage =
        outages.activate(
            after -> fix.compareTo(after) > 0,
            each -> each.holds(fix) && fitsByTime(device, fix, each));
    return outage != null || world.isBeforeV3() || fix.byTime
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
    boolean estimated =
        (device.has(Device.BY_TIME) || Habits.skips(device))
            && Gap.mayHideOutage(device, outage.after, next);
    return world.isBeforeV3()
        || !(estimated
            || Gap.hidesCount(outage.after, next)
            || HiddenRestart.isShownBy(backlog, outage)
            || HiddenRestart.mayLieBelow(device, backlog, outage));
  }

  private static long missing(Device device, Outage outage) {
    return Gap.missing(device, outage.after, outage.next.mark());
  }

  /// Looks through the backlogs that have stopped coming by `now`, and forgets the outages that are
  /// filled or old.
  public void attend(Device device, long now) {
    Outages outages = device.outages();
    if (world.isBeforeV3() || !device.has(Device.TENTATIVE)) {
      outages.judgedUpTo(device.believedMark());
    }
    if (!world.isBeforeV3()) {
      outages.takeUpRereading();
    }
    if (outages.deadline > now) {
      return;
    }
    for (Outage outage : List.copyOf(outages.active)) {
      boolean filled = outage.hasUnread() && outage.deadline() <= now && read(device, outage);
      if (filled || (!outage.hasUnread() && outage.deadline() <= now)) {
        outages.forget(outage);
      }
    }
    outages.expire(now);
    if (outages.isEmpty() && !device.has(Device.OVERTAKEN)) {
      device.drop(Device.OUTAGES);
    }
  }

  /// Looks through all of a backlog so far. Returns whether it is whole.
  private boolean read(Device device, Outage outage) {
    Backlog backlog = requireNonNull(outage.backlog);
    boolean restarted = HiddenRestart.isShownBy(backlog, outage);
    boolean exact =
        !device.has(Device.BY_TIME)
            && !Habits.skips(device)
            && outage.after.epoch() == outage.next.epoch
            && isCountable(device, backlog, outage);
    List<Fix> late =
        restarted ? HiddenRestart.takeAll(backlog, world.spill) : backlog.takeAll(world.spill);
    boolean whole =
        exact && late.size() == missing(device, outage) && !mayYetHaveEdge(device, outage);
    if (!whole) {
      late.forEach(fix -> backlog.add(fix, world.spill));
    }
    outage.firstUnreadAt = Limits.NEVER;
    late.add(outage.next);
    aside.version = world.version;
    Device twin = twin(device, outage);
    boolean fromStart = outage.previous != null;
    if (outage.previous != null) {
      outset.restore(twin, outage.previous, outage);
    }
    long alertsBefore = 0;
    Mark last = twin.lastMark();
    long lowestSeq = restarted ? outage.after.seq() + 1 : 0;
    for (Fix fix : late) {
      if (isHole(twin, last, fix, outage)) {
        timeline.endLeap(twin, fix);
        alertsBefore += aside.alerts.alerts();
        harvest(device, outage, fromStart, false);
        twin = twin(device, outage);
        fromStart = false;
      }
      Fix copy = fix.copy();
      if (restarted) {
        // No alert may go back in `seq`, so the new count waits until it has passed the old.
        copy.seq = Math.max(fix.seq, lowestSeq);
        lowestSeq = copy.seq;
      }
      timeline.pass(twin, copy);
      last = restarted ? fix.mark() : twin.lastMark();
      if (!world.isV1() && alertsBefore + aside.alerts.alerts() > MOST_ALERTS) {
        aside.alerts.clear();
        world.count(Counter.LATE_BACKLOGS_SKIPPED);
        return true;
      }
    }
    timeline.endLeap(twin, null);
    if (twin.has(Device.SUSPECTS | Device.TENTATIVE)) {
      tracker.presume(twin);
    }
    harvest(device, outage, fromStart, true);
    return whole;
  }

  /// Whether an alert may yet be dated back to the end of an outage. Its backlog is then read
  /// again.
  private boolean mayYetHaveEdge(Device device, Outage outage) {
    Mark end = outage.next.mark();
    return !world.isBeforeV3()
        && device.outages().datedBackTo(end, false) != null
        && Borderline.mayAlertBy(device, end);
  }

  /// Whether so much is missing before a position that no visit may span it.
  private boolean isHole(Device twin, Mark last, Fix fix, Outage outage) {
    boolean restarts = !world.isBeforeV3() && fix.compareTo(last) <= 0;
    Mark mark = new Mark(restarts ? last.epoch() + 1 : fix.epoch, fix.seq, fix.timeMillis);
    return Gap.kindOf(twin, last, mark) == Gap.Kind.OUTAGE && !maySleep(twin, fix, outage);
  }

  /// Whether a hole before a position is amid a backlog whose gaps are measured by time, and so as
  /// likely a sleep.
  private boolean maySleep(Device twin, Fix fix, Outage outage) {
    boolean byTime = fix.byTime || (!world.isBeforeV3() && Habits.skips(twin));
    return !world.isV1()
        && byTime
        && twin.lastMark().compareTo(outage.after) > 0
        && outage.holds(fix);
  }

  /// A device of the same name with no past, and in no table.
  private Device twin(Device device, Outage outage) {
    aside.rows.clear(0);
    Device twin = new Device(aside).moveTo(0);
    twin.create(device.key(), 0, device.operator());
    twin.set(Device.BY_TIME, device.has(Device.BY_TIME));
    twin.setIntervals(device.intervals());
    twin.setTraits(device.traits());
    twin.setView(world.version, Outset.undatedVersion(outage), outage.viewTimeMillis);
    return twin;
  }

  /// Takes what is of use from the alerts of one unbroken stretch of a backlog.
  private void harvest(Device device, Outage outage, boolean fromStart, boolean toEnd) {
    List<Alert> alerts = aside.alerts.cursor().drain();
    aside.alerts.clear();
    Map<String, List<Alert>> open = new HashMap<>();
    IdentityHashMap<Alert, Alert> recovered = new IdentityHashMap<>();
    for (Alert alert : alerts) {
      List<Alert> visit = open.computeIfAbsent(alert.episode(), _ -> new ArrayList<>(2));
      visit.add(alert);
      if (alert.type() == Alert.Type.EXIT) {
        Alert enter = open.remove(alert.episode()).getFirst();
        if (!enter.has(Alert.FIRST_SEEN) && admit(device, outage, enter, alert)) {
          visit.forEach(each -> recovered.put(each, enter));
        } else if (fromStart && (enter.has(Alert.FIRST_SEEN) || !world.isBeforeV3())) {
          amend(device, outage, alert);
        }
      }
    }
    for (Alert alert : alerts) {
      Alert enter = recovered.get(alert);
      List<Alert> visit = open.get(alert.episode());
      if (enter != null) {
        transitions.late(device, alert, enter);
      } else if (toEnd && visit != null && alert.equals(visit.getFirst())) {
        amend(device, outage, alert);
      }
    }
  }

  /// Whether a whole visit can be logged without breaking its pair's order, and if so, notes it.
  private boolean admit(Device device, Outage outage, Alert enter, Alert exit) {
    int zone = zoneOf(device, enter);
    int present = world.revisions.governing(zone, device.view(new ZoneView()));
    Episodes open = device.episodes();
    // A stay that began before the outage may also be in the backlog of an earlier one.
    Map<Integer, Mark> exits =
        markOf(enter).compareTo(outage.after) <= 0 && !world.isBeforeV3()
            ? device.outages().lateExits
            : outage.lateExits;
    Mark lastExit = exits.getOrDefault(zone, Mark.ORIGIN);
    if (device.outages().hasVisitedSince(outage, zone)
        || (open != null && open.find(zone) != Episodes.NONE)
        || enter.revision() < device.outages().lateRevisions.get(zone)
        || present == Revisions.NONE
        || exit.revision() > world.revisions.number(present)
        || markOf(enter).compareTo(lastExit) <= 0
        || (device.has(Device.SUSPECTS) && device.suspect(0, new Fix()).compareTo(markOf(exit)) < 0)
        || Borderline.mayEnterBy(device, markOf(exit))
        || outage.next.compareTo(markOf(enter)) <= 0
        || goesBackInTime(outage, enter, lastExit)) {
      return false;
    }
    outage.lateExits.put(zone, markOf(exit));
    if (!world.isBeforeV3()) {
      device.outages().lateExits.put(zone, markOf(exit));
    }
    device.outages().lateRevisions.put(zone, exit.revision());
    device.outages().visitedDuring(outage, zone);
    if (markOf(exit).compareTo(device.believedMark()) > 0) {
      device.set(Device.OVERTAKEN, true);
    }
    world.count(Counter.LATE_VISITS);
    return true;
  }

  /// Whether a visit begins before its pair may last have had an alert: at the exit of a late
  /// visit, or by an edit that reached the device before it was retired.
  private boolean goesBackInTime(Outage outage, Alert enter, Mark lastExit) {
    boolean sweptAhead =
        outage.previous == null && outage.viewTimeMillis > outage.after.timeMillis();
    return !world.isBeforeV3()
        && ((!lastExit.isOrigin() && enter.timeMillis() < lastExit.timeMillis())
            || (sweptAhead && enter.timeMillis() < outage.viewTimeMillis));
  }

  /// Gives the true time to the same transition, if it was logged at the outage's end.
  private void amend(Device device, Outage outage, Alert truth) {
    if (truth.has(Alert.FIRST_SEEN) || outage.next.compareTo(markOf(truth)) <= 0) {
      return;
    }
    if (!world.isBeforeV3()
        && (outage.next.timeMillis < truth.timeMillis()
            || markOf(truth).compareTo(outage.after) <= 0)) {
      return; // It is timed by a clock that has since been corrected, or was logged as it is.
    }
    int zone = zoneOf(device, truth);
    boolean enters = truth.type() == Alert.Type.ENTER;
    for (Outage.Edge edge : outage.edges) {
      if (edge.zone() == zone && edge.type() == truth.type()) {
        world.amendments.add(
            new Amendment(
                truth.operator(),
                truth.device(),
                truth.zone(),
                edge.episode(),
                edge.enteredAtMillis(),
                enters ? truth.timeMillis() : ABSENT,
                enters ? ABSENT : truth.timeMillis(),
                enters || world.isV1() ? ABSENT : truth.lastInsideAtMillis(),
                world.isV1() ? 0 : truth.unobservedMillis()));
        outage.edges.remove(edge);
        return;
      }
    }
  }

  private int zoneOf(Device device, Alert alert) {
    return world.revisions.find(device.operator().zones, alert.zone());
  }

  private static Mark markOf(Alert alert) {
    return new Mark(alert.epoch(), alert.seq(), alert.timeMillis());
  }
}
