package dev.waypost.engine;

import dev.waypost.engine.DeviceStatus.Wait;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.DeviceKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Questions about an engine's present state, for the engine's thread. None changes it. Those that
/// name no device read one word of every row, and more only of the operator's.
public final class Queries {
  private final Pipeline pipeline;
  private final World world;
  private final Revisions revisions;
  private final Device device;

  Queries(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    revisions = world.revisions;
    device = new Device(world);
  }

  public Optional<DeviceStatus> device(String operator, String name) {
    if (!find(operator, name)) {
      return Optional.empty();
    }
    int held =
        (device.has(Device.GAPS) ? device.gaps().held.size() : 0)
            + (hasSuspects() ? device.suspectCount() : 0)
            + (device.has(Device.STRAYS) ? device.strays().size() : 0);
    return Optional.of(
        new DeviceStatus(
            operator,
            name,
            device.has(Device.PLACED) ? place() : null,
            episodes(Revisions.NONE),
            waits(),
            held,
            device.lateCount(),
            device.has(Device.KEEPS_TIME),
            device.usualIntervalMillis()));
  }

  /// The open episodes of an operator's first `maxDevices` devices that have any, in the unsigned
  /// order of their hashes and from after `afterHash`. Optionally only of one zone or one device.
  public List<OpenEpisode> openEpisodes(
      String operator,
      @Nullable String zoneId,
      @Nullable String name,
      @Nullable Long afterHash,
      int maxDevices) {
    Operator known = world.operators.find(operator);
    int zone =
        known == null || zoneId == null ? Revisions.NONE : revisions.find(known.zones, zoneId);
    if (zoneId != null && zone == Revisions.NONE) {
      return List.of();
    }
    TreeMap<Long, List<Integer>> first = new TreeMap<>(Long::compareUnsigned);
    Consumer<Device> consider =
        each -> {
          Episodes open = each.episodes();
          if (open != null && (zoneId == null || open.find(zone) != Episodes.NONE)) {
            long hash = DeviceKey.hash(each.key(), 0);
            if (afterHash == null || Long.compareUnsigned(hash, afterHash) > 0) {
              first.computeIfAbsent(hash, _ -> new ArrayList<>(1)).add(each.index());
              if (first.size() > maxDevices) {
                first.pollLastEntry();
              }
            }
          }
        };
    if (name == null) {
      forEachDevice(operator, consider);
    } else if (find(operator, name)) {
      consider.accept(device);
    }
    List<OpenEpisode> found = new ArrayList<>();
    for (int index : first.values().stream().flatMap(List::stream).toList()) {
      device.moveTo(index);
      found.addAll(episodes(zone));
    }
    return found;
  }

  /// Up to `limit` of an operator's devices in a box, which crosses the antimeridian if its west is
  /// east of its east.
  public List<DevicePlace> devicesIn(
      String operator, int westE7, int southE7, int eastE7, int northE7, int limit) {
    List<DevicePlace> found = new ArrayList<>();
    forEachDevice(
        operator,
        each -> {
          boolean afterWest = each.lonE7() >= westE7;
          boolean beforeEast = each.lonE7() <= eastE7;
          if (found.size() < limit
              && each.latE7() >= southE7
              && each.latE7() <= northE7
              && (westE7 <= eastE7 ? afterWest && beforeEast : afterWest || beforeEast)) {
            found.add(place());
          }
        });
    return found;
  }

  /// Starts on the status of the edit that made a catalog version, for one operator or for all.
  public EditCensus edit(@Nullable String operator, long version) {
    return new EditCensus(pipeline, operator, version);
  }

  /// The devices with positions that a wait still keeps from being judged, of one operator or all.
  public int waiting(@Nullable String operator) {
    long waiting = 0;
    for (Operator each : world.operators.select(operator)) {
      Arrears arrears = each.arrears;
      // Which devices the queue is for is not known, so this may be too many.
      long putOff = arrears.positions() + arrears.retirements() + arrears.overdue.cardinality();
      waiting += Math.min(each.waiting + putOff, Math.max(each.tally.devices, putOff > 0 ? 1 : 0));
    }
    return (int) waiting;
  }

  /// What each operator has here.
  public Map<String, Usage> usage(@Nullable String operator) {
    Map<String, Usage> usage = new HashMap<>();
    world.operators.select(operator).forEach(each -> usage.put(each.name, each.tally.usage(each)));
    return usage;
  }

  /// The operators that this shard has met.
  public List<String> operators() {
    return world.operators.select(null).stream().map(each -> each.name).toList();
  }

  private boolean find(String operator, String name) {
    byte[] key = DeviceKey.of(operator, name);
    return pipeline.table.find(key, device);
  }

  /// Visits the devices that have a place.
  private void forEachDevice(String operator, Consumer<Device> action) {
    Operator only = world.operators.find(operator);
    if (only == null) {
      return;
    }
    for (int index = 0; index < pipeline.table.size(); index++) {
      device.moveTo(index);
      if (device.has(Device.PLACED) && device.operator().index == only.index) {
        action.accept(device);
      }
    }
  }

  private boolean hasSuspects() {
    return device.has(Device.SUSPECTS) && !device.has(Device.QUIET);
  }

  private DevicePlace place() {
    return place(pipeline.silence.asLeft(device));
  }

  private static DevicePlace place(Device device) {
    Episodes open = device.episodes();
    return new DevicePlace(
        device.name(),
        device.believedEpoch(),
        device.believedSeq(),
        device.believedTimeMillis(),
        device.latE7(),
        device.lonE7(),
        device.has(Device.MOVING),
        device.operator().strict ? 0 : Math.max(Limits.EXIT_MARGIN_METERS, device.marginMeters()),
        open == null ? 0 : open.size());
  }

  private List<OpenEpisode> episodes(int onlyZone) {
    Episodes open = device.episodes();
    if (open == null) {
      return List.of();
    }
    List<OpenEpisode> found = new ArrayList<>();
    for (int zone : onlyZone == Revisions.NONE ? open.zones() : new int[] {onlyZone}) {
      int pair = open.find(zone);
      found.add(
          new OpenEpisode(
              device.name(),
              DeviceKey.hash(device.key(), 0),
              revisions.id(zone),
              revisions.number(open.revision(pair)),
              pipeline.transitions.episode(device, open, pair),
              open.enteredAtMillis(pair),
              Math.max(device.believedTimeMillis(), open.enteredAtMillis(pair)),
              Math.max(0, device.believedUnobservedDs() - open.openingUnobservedDs(pair)) * 100L,
              open.lingered(pair)));
    }
    found.sort(Comparator.comparing(OpenEpisode::zone));
    return found;
  }

  private List<Wait> waits() {
    List<Wait> waits = new ArrayList<>();
    if (device.has(Device.SET_ASIDE)) {
      return List.of(new Wait("set_aside", "judging it failed; see the node's log", null));
    }
    if (device.operator().arrears.hasQueue() || device.wakeAt() == Meter.OVERDUE) {
      waits.add(new Wait("turn", "its operator has more to judge than its share of a node", null));
    }
    Gap gap = device.has(Device.GAPS) ? device.gaps().first() : null;
    if (gap != null) {
      waits.add(gapWait(gap));
    }
    if (device.has(Device.LEAP)) {
      String detail = "seq " + device.seq() + " has a time far ahead, which the next may disprove";
      waits.add(new Wait("time", detail, endsIn(device.leap().deadline(device))));
    }
    if (hasSuspects()) {
      String detail = "seq " + device.suspect(0, new Fix()).seq + " is off the device's track";
      waits.add(
          new Wait("possible_glitch", detail, endsIn(pipeline.tracker.deadlineForAlert(device))));
    }
    if (device.has(Device.TENTATIVE) && !device.has(Device.QUIET)) {
      String detail = "it is too near the edge of a zone to tell which side it is on";
      waits.add(new Wait("near_edge", detail, endsIn(pipeline.tracker.deadlineForAlert(device))));
    }
    if (device.has(Device.STRAYS)) {
      long seq = device.strays().getFirst().seq;
      String detail = "seq " + seq + " does not fit the counter, which may have been reset";
      waits.add(new Wait("counter", detail, null));
    }
    if (device.has(Device.OUTAGES) && device.outages().unread) {
      String detail = "the backlog of an outage that was given up is coming in";
      waits.add(new Wait("late_backlog", detail, endsIn(device.outages().deadline)));
    }
    if (device.has(Device.PLACED) && pipeline.silence.awaitsAny(device)) {
      String detail = "a zone where it was last seen has been edited since";
      waits.add(
          new Wait("zone_edit", detail, endsIn(device.heardAt() + Limits.LONG_SILENCE_MILLIS)));
    }
    return waits;
  }

  private Wait gapWait(Gap gap) {
    Long endsIn = endsIn(device.gaps().deadline(device));
    if (gap.after().isOrigin()) {
      return new Wait("first_heard", "any positions before seq " + gap.before().seq(), endsIn);
    }
    if (gap.kind() == Gap.Kind.RESTART) {
      return new Wait("counter", "any from a restart before seq " + gap.before().seq(), endsIn);
    }
    String detail =
        "the positions between seq %d and %d (gaps open: %d)"
            .formatted(gap.after().seq(), gap.before().seq(), device.gaps().count());
    return new Wait(gap.kind().isOutage() ? "outage" : "small_gap", detail, endsIn);
  }

  private long endsIn(long deadline) {
    return Math.max(0, deadline - device.now());
  }
}
