package dev.waypost.engine.order;

import dev.waypost.engine.judge.Borderline;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HexFormat;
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
    raised = alerts;
  }

  /// Logs the visits that have ended.
  void logEnded() {
    enters.size(raised.alerts());
    Long2ObjectMap<Enter> open = new Long2ObjectOpenHashMap<>();
    int first = 0;
    for (AlertCursor group = raised.cursor(); group.next(); first += group.count()) {
      // They are not stored in the order that they happened in.
      for (int rank = 0, left = group.count(); left > 0; rank++) {
        AlertItems item = group.items();
        for (int number = first; item.next(); number++) {
          if (item.rank() == rank) {
            take(item.toAlert(), number, open);
            left--;
          }
        }
      }
    }
    copy(
        recovered::get,
        flags -> (flags & ~(Alert.PRESUMED | Alert.FIRST_SEEN)) | Alert.LATE,
        world.alerts);
  }

  private void take(Alert alert, int number, Long2ObjectMap<Enter> open) {
    long episode = HexFormat.fromHexDigitsToLong(alert.episode());
    Enter enter =
        open.computeIfAbsent(
            episode,
            _ -> new Enter(number, markOf(alert), alert.revision(), alert.has(Alert.FIRST_SEEN)));
    enters.set(number, enter.number);
    if (alert.type() == Alert.Type.EXIT) {
      open.remove(episode);
      if ((!enter.firstSeen || outage.wasHidden()) && admit(enter, alert)) {
        recovered.set(enter.number);
      }
      ended.set(
          enter.number, recovered.get(enter.number) || outage.next.compareTo(markOf(alert)) >= 0);
    }
  }

  /// After [#logEnded], the alerts of the visits that have yet to end.
  AlertWriter unended() {
    AlertWriter rest = new AlertWriter();
    copy(enter -> !ended.get(enter), flags -> flags, rest);
    return rest;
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
    Mark lastExit = outages.lastLateExit(zone);
    Mark left = markOf(exit);
    if (isUndecidedBy(device, left)) {
      outage.defer(left);
      return false;
    }
    if ((open != null && open.find(zone) != Episodes.NONE)
        || enter.revision < outages.lateRevisions.first(zone)
        || isBehindPin(zone, enter.revision)
        || present == Revisions.NONE
        || exit.revision() > world.revisions.number(present)
        || enter.mark.compareTo(lastExit) <= 0
        || outage.next.compareTo(enter.mark) <= 0
        || goesBackInTime(enter.mark, lastExit)
        || hasVisitedSince(world, device, outage, zone)) {
      return false;
    }
    outages.retrace = null; // It knows nothing of this visit.
    Spill spill = world.spill;

    outages.lateExits.put(zone, spill, left.toNote());
    world.zonesLeft.addLateExit(device, outage, zone, exit.timeMillis());
    outages.lateRevisions.put(zone, spill, exit.revision());
    outages.visitedDuring(outage, zone, spill);
    if (left.compareTo(device.believedMark()) > 0) {
      device.set(Device.OVERTAKEN, true);
    }
    device.noteAlertUnder(present);
    world.count(Counter.LATE_VISITS);
    return true;
  }

  /// A clock that is set back takes a device's view back too, but not the pairs that have had
  /// alerts.
  private boolean isBehindPin(int zone, int number) {
    Integer pin =
        world.has(Provision.LATE_VISITS_HEED_PINS) && device.has(Device.PINS)
            ? device.pins().get(zone)
            : null;
    return pin != null && number < world.revisions.number(pin);
  }

  /// Whether the device may have had an episode in a zone since an outage began.
  static boolean hasVisitedSince(World world, Device device, Outage outage, int zone) {
    return outage.serial == 0
        ? world.zonesLeft.mayInclude(device, outage, zone)
        : device.outages().hasVisitedSince(outage, zone)
            || (outage.wasHidden() && world.zonesLeft.mayInclude(device, outage, zone));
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
    return ((!lastExit.isOrigin() && enter.timeMillis() < lastExit.timeMillis())
        || (sweptAhead && enter.timeMillis() < outage.viewTimeMillis));
  }

  private int zoneOf(Alert alert) {
    return world.revisions.find(device.operator().zones, alert.zone());
  }

  private static Mark markOf(Alert alert) {
    return new Mark(alert.epoch(), alert.seq(), alert.timeMillis());
  }
}
