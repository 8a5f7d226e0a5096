package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.judge.Borderline;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Amendment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/// One look through the alerts that a late backlog has raised so far. Whole visits are logged as
/// late, each all at once, so that a pair's alerts alternate wherever the reading stops.
final class Harvest {
  /// The enter of a visit, and its number among the alerts.
  private record Enter(int number, Mark mark, int revision, boolean firstSeen) {}

  private final World world;
  private final Device device;
  private final Outage outage;
  private final AlertWriter raised;

  /// For each alert, in stored order, the number of its visit's enter.
  private final IntArrayList enters = new IntArrayList();

  // By the number of the enter. A visit that the device itself was in after the outage has not
  // ended.
  private final BitSet ended = new BitSet();
  private final BitSet recovered = new BitSet();

  Harvest(World world, Device device, Outage outage, AlertWriter alerts) {
    this.world = world;
    this.device = device;
    this.outage = outage;
    raised = world.isBeforeV3() ? singly(alerts) : alerts;
  }

  /// Logs the visits that have ended. `fromStart` says that the alerts began at the position before
  /// the outage.
  void logEnded(boolean fromStart) {
    enters.size(raised.alerts());
    Long2ObjectMap<Enter> open = new Long2ObjectOpenHashMap<>();
    int first = 0;
    for (AlertCursor group = raised.cursor(); group.next(); first += group.count()) {
      // They are not stored in the order that they happened in.
      for (int rank = 0, left = group.count(); left > 0; rank++) {
        AlertItems item = group.items();
        for (int number = first; item.next(); number++) {
          if (item.rank() == rank) {
            take(item.toAlert(), number, open, fromStart);
            left--;
          }
        }
      }
    }
    copy(recovered::get, flags -> (flags & ~Alert.PRESUMED) | Alert.LATE, world.alerts);
  }

  private void take(Alert alert, int number, Long2ObjectMap<Enter> open, boolean fromStart) {
    long episode = HexFormat.fromHexDigitsToLong(alert.episode());
    Enter enter =
        open.computeIfAbsent(
            episode,
            _ -> new Enter(number, markOf(alert), alert.revision(), alert.has(Alert.FIRST_SEEN)));
    enters.set(number, enter.number);
    if (alert.type() == Alert.Type.EXIT) {
      open.remove(episode);
      if (!enter.firstSeen && admit(enter, alert)) {
        recovered.set(enter.number);
      } else if (fromStart && (enter.firstSeen || !world.isBeforeV3())) {
        amend(alert);
      }
      ended.set(
          enter.number,
          recovered.get(enter.number)
              || outage.next.compareTo(markOf(alert)) >= 0
              || world.isBeforeV3());
    }
  }

  /// After [#logEnded], the alerts of the visits that have yet to end.
  AlertWriter unended() {
    AlertWriter rest = new AlertWriter();
    copy(enter -> !ended.get(enter), flags -> flags, rest);
    return rest;
  }

  /// After [#logEnded] of alerts that go up to the outage's end, amends the visits that go on.
  void amendUnended() {
    int number = 0;
    for (AlertCursor group = raised.cursor(); group.next(); ) {
      for (AlertItems item = group.items(); item.next(); number++) {
        if (enters.getInt(number) == number && !ended.get(number)) {
          amend(item.toAlert());
        }
      }
    }
  }

  private void copy(IntPredicate ofEnter, IntUnaryOperator flags, AlertWriter out) {
    int number = 0;
    for (AlertCursor group = raised.cursor(); group.next(); out.endGroup()) {
      AlertItems item = group.items();
      for (item.beginCopy(out); item.next(); number++) {
        if (ofEnter.test(enters.getInt(number))) {
          item.copyTo(out, flags.applyAsInt(item.flags()));
        }
      }
    }
  }

  /// Whether a whole visit can be logged without breaking its pair's order, and if so, notes it.
  private boolean admit(Enter enter, Alert exit) {
    int zone = zoneOf(exit);
    int present = world.revisions.governing(zone, device.view(new ZoneView()));
    Episodes open = device.episodes();
    Outages outages = device.outages();
    // A stay that began before the outage may also be in the backlog of an earlier one.
    ZoneNotes exits =
        enter.mark.compareTo(outage.after) <= 0 && !world.isBeforeV3()
            ? outages.lateExits
            : outage.lateExits;
    Mark lastExit = Mark.ofNote(exits.get(zone));
    Mark left = markOf(exit);
    if (isUndecidedBy(device, left)) {
      if (!world.isBeforeV3()) {
        outage.defer(left);
      }
      return false;
    }
    if (outages.hasVisitedSince(outage, zone)
        || (open != null && open.find(zone) != Episodes.NONE)
        || enter.revision < outages.lateRevisions.first(zone)
        || present == Revisions.NONE
        || exit.revision() > world.revisions.number(present)
        || enter.mark.compareTo(lastExit) <= 0
        || outage.next.compareTo(enter.mark) <= 0
        || goesBackInTime(enter.mark, lastExit)) {
      return false;
    }
    Spill spill = world.spill;
    outage.lateExits.put(zone, spill, left.toNote());
    if (!world.isBeforeV3()) {
      outages.lateExits.put(zone, spill, left.toNote());
    }
    outages.lateRevisions.put(zone, spill, exit.revision());
    outages.visitedDuring(outage, zone, spill);
    if (left.compareTo(device.believedMark()) > 0) {
      device.set(Device.OVERTAKEN, true);
    }
    device.noteAlertUnder(present);
    world.count(Counter.LATE_VISITS);
    return true;
  }

  /// Whether the device may yet have an enter that belongs before a late visit's exit.
  static boolean isUndecidedBy(Device device, Mark exit) {
    return (device.has(Device.SUSPECTS) && device.suspect(0, new Fix()).compareTo(exit) < 0)
        || Borderline.mayEnterBy(device, exit);
  }

  /// Whether a visit begins before its pair may last have had an alert: at the exit of a late
  /// visit, or by an edit that reached the device before it was retired.
  private boolean goesBackInTime(Mark enter, Mark lastExit) {
    boolean sweptAhead =
        outage.previous == null && outage.viewTimeMillis > outage.after.timeMillis();
    return !world.isBeforeV3()
        && ((!lastExit.isOrigin() && enter.timeMillis() < lastExit.timeMillis())
            || (sweptAhead && enter.timeMillis() < outage.viewTimeMillis));
  }

  /// Gives the true time to the same transition, if it was logged at the outage's end.
  private void amend(Alert truth) {
    if (truth.has(Alert.FIRST_SEEN) || outage.next.compareTo(markOf(truth)) <= 0) {
      return;
    }
    if (!world.isBeforeV3()
        && (outage.next.timeMillis < truth.timeMillis()
            || (markOf(truth).compareTo(outage.after) <= 0
                && !(outage.lacksNoSeq() && truth.timeMillis() > outage.after.timeMillis())))) {
      return; // It is timed by a clock that has since been corrected, or was logged as it is.
    }
    Outage.Edge edge = device.outages().edge(outage, truth.type(), zoneOf(truth));
    if (edge != null && truth.type() == Alert.Type.ENTER) {
      amendEnter(edge, truth);
    } else if (edge != null) {
      amendExit(edge, truth);
    }
  }

  /// Gives a visit the start of a true one, and returns it.
  private long amendEnter(Outage.Edge edge, Alert truth) {
    long millis = Math.max(truth.enteredAtMillis(), edge.earliestMillis());
    log(edge, truth, millis, ABSENT, ABSENT, 0);
    return millis;
  }

  /// No visit may end before it begins. One that was logged whole at the outage's end, as a
  /// crossing is, gets both of its times.
  private void amendExit(Outage.Edge edge, Alert truth) {
    long enteredAtMillis = world.isBeforeV3() ? Long.MIN_VALUE : edge.enteredAtMillis();
    if (truth.timeMillis() < enteredAtMillis) {
      Outage.Edge enter = device.outages().edge(outage, Alert.Type.ENTER, edge.zone());
      if (enter == null
          || !enter.episode().equals(edge.episode())
          || truth.timeMillis() < enter.earliestMillis()) {
        return;
      }
      enteredAtMillis = amendEnter(enter, truth);
    }
    log(
        edge,
        truth,
        ABSENT,
        truth.timeMillis(),
        world.isV1() ? ABSENT : Math.max(truth.lastInsideAtMillis(), enteredAtMillis),
        truth.unobservedMillis());
  }

  private void log(
      Outage.Edge edge,
      Alert truth,
      long enteredAtMillis,
      long exitedAtMillis,
      long lastInsideAtMillis,
      long unobservedMillis) {
    device.outages().removeEdge(outage, edge, world.spill);
    world.amendments.add(
        new Amendment(
            truth.operator(),
            truth.device(),
            truth.zone(),
            edge.episode(),
            edge.enteredAtMillis(),
            enteredAtMillis,
            exitedAtMillis,
            lastInsideAtMillis,
            world.isV1() ? 0 : unobservedMillis));
  }

  private int zoneOf(Alert alert) {
    return world.revisions.find(device.operator().zones, alert.zone());
  }

  private static Mark markOf(Alert alert) {
    return new Mark(alert.epoch(), alert.seq(), alert.timeMillis());
  }

  /// Rules before V3 log each late alert as a group of its own, in the order that users see.
  private static AlertWriter singly(AlertWriter alerts) {
    AlertWriter all = new AlertWriter();
    AlertWriter one = new AlertWriter();
    for (AlertCursor group = alerts.cursor(); group.next(); ) {
      List<Map.Entry<Alert, byte[]>> groups = new ArrayList<>();
      for (AlertItems item = group.items(); item.next(); one.clear()) {
        Alert alert = item.toAlert();
        item.beginCopy(one);
        one.setNoise(alert.noiseMeters());
        item.copyTo(one, item.flags());
        one.endGroup();
        groups.add(Map.entry(alert, one.toByteArray()));
      }
      groups.sort(Map.Entry.comparingByKey(Alert.WITHIN_POSITION));
      groups.forEach(each -> all.append(each.getValue(), 1));
    }
    return all;
  }
}
