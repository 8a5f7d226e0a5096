package dev.waypost.engine.query;

import dev.waypost.engine.order.Inquiries;
import dev.waypost.engine.order.LateVisits;
import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.query.DeviceStatus.Wait;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.state.Arrears;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.LonePositions;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.FilterState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// Answers from the state of a [Pipeline].
public final class Queries implements EngineQuestions {
  private static final int PAIRS_PER_ITEM = 256;

  private final Pipeline pipeline;
  private final World world;
  private final Revisions revisions;
  private final Device device;
  private final LargeOperators large;

  public Queries(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    revisions = world.revisions;
    device = new Device(world);
    large = new LargeOperators(() -> List.of(world), world.meter::behind);
  }

  @Override
  public Optional<DeviceStatus> device(String operator, String name) {
    if (!find(operator, name) || isRetiredPendingLookUp()) {
      return Optional.empty();
    }
    int held = device.heldPositions() + (hasSuspects() ? device.suspectCount() : 0);
    return Optional.of(
        new DeviceStatus(
            operator,
            name,
            device.has(Device.PLACED) ? place() : null,
            OpenEpisodes.of(revisions, device, Revisions.NONE),
            waits(),
            held,
            device.lateCount(),
            device.has(Device.KEEPS_TIME),
            device.usualIntervalMillis()));
  }

  @Override
  public List<OpenEpisode> openEpisodes(String operator, String name, @Nullable String zoneId) {
    int zone = zoneOf(operator, zoneId);
    return (zoneId != null && zone == Revisions.NONE) || !find(operator, name)
        ? List.of()
        : OpenEpisodes.of(revisions, device, zone);
  }

  @Override
  public DeviceScan scanInside(DeviceScan.Range range, @Nullable String zoneId, int wanted) {
    int zone = zoneOf(range.operator(), zoneId);
    ToIntFunction<Device> inZone =
        each -> {
          Episodes open = zone == Revisions.NONE ? null : each.episodes();
          return open == null || open.find(zone) == Episodes.NONE
              ? 0
              : 1 + open.size() / PAIRS_PER_ITEM;
        };
    return new DeviceScan(
        pipeline, range, Device.INSIDE, zoneId == null ? Device::episodeCount : inZone, wanted);
  }

  @Override
  public DeviceScan scanFor(DeviceScan.Range range, SoughtEpisodes sought, int wanted) {
    ToIntFunction<Device> items = each -> sought.areIn(each, revisions) ? each.episodeCount() : 0;
    return new DeviceScan(pipeline, range, Device.INSIDE, items, wanted);
  }

  @Override
  public DeviceScan scanBoxes(DeviceScan.Range range, List<Bounds> boxes, int wanted) {
    ToIntFunction<Device> inBoxes =
        each -> {
          for (Bounds box : boxes) {
            if (box.contains(each.lonE7(), each.latE7())) {
              return 1;
            }
          }
          return 0;
        };
    return new DeviceScan(pipeline, range, Device.PLACED, inBoxes, wanted);
  }

  @Override
  public NearestScan scanNearest(String operator, int lonE7, int latE7, int wanted) {
    return new NearestScan(pipeline, operator, lonE7, latE7, wanted);
  }

  @Override
  public boolean has(String operator, String name) {
    return find(operator, name);
  }

  @Override
  public Optional<DevicePlace> place(String operator, String name) {
    return find(operator, name) && device.has(Device.PLACED)
        ? Optional.of(place())
        : Optional.empty();
  }

  private int zoneOf(String operator, @Nullable String zoneId) {
    Operator known = world.operators.find(operator);
    return known == null || zoneId == null ? Revisions.NONE : revisions.find(known.zones, zoneId);
  }

  @Override
  public EditCensus edit(@Nullable String operator, long version) {
    return new EditCensus(pipeline, operator, version);
  }

  @Override
  public int waiting(@Nullable String operator) {
    long waiting = 0;
    for (Operator each : world.operators.select(operator)) {
      // Which devices the queue is for is not known, so this may be too many.
      long putOff = putOff(each.arrears);
      waiting += Math.min(each.waiting + putOff, Math.max(each.tally.devices, putOff > 0 ? 1 : 0));
    }
    return (int) waiting;
  }

  @Override
  public boolean countsAsWaiting(String operator, String name) {
    return find(operator, name)
        && (device.has(Device.WAITING) || putOff(device.operator().arrears) > 0);
  }

  private static long putOff(Arrears arrears) {
    return arrears.positions() + arrears.retirements() + arrears.overdue.cardinality();
  }

  @Override
  public Map<String, Usage> usageOfLarge(Set<String> named) {
    return large.usage(named);
  }

  @Override
  public Map<String, Usage> usage(@Nullable String operator) {
    Map<String, Usage> usage = new HashMap<>();
    world.operators.select(operator).forEach(each -> usage.put(each.name, each.tally.usage(each)));
    return usage;
  }

  @Override
  public List<String> operators() {
    return world.operators.select(null).stream().map(each -> each.name).toList();
  }

  @Override
  public long unobservedMillis(String operator, String name) {
    return find(operator, name) ? 100L * device.believedUnobservedDs() : 0;
  }

  @Override
  public Optional<FilterState> filter(String operator, String name) {
    return find(operator, name) && device.has(Device.PLACED)
        ? Optional.of(
            FilterState.of(
                device.believedTimeMillis(), device.row(), device.filterAt(), TrackFilter.LONGS))
        : Optional.empty();
  }

  @Override
  public boolean isMending(String operator, String name) {
    return find(operator, name) && Retraces.withStraggler(device) != null;
  }

  @Override
  public Backlogs backlogs(String operator, String name) {
    return find(operator, name) ? Backlogs.of(world, device) : Backlogs.NONE;
  }

  private boolean find(String operator, String name) {
    byte[] key = DeviceKey.of(operator, name);
    return pipeline.table.find(key, device);
  }

  private boolean isRetiredPendingLookUp() {
    return device.has(Device.BUSY)
        && device.ledger().ofRetired
        && (device.ledger().doubted != null || Inquiries.isAwaited(device));
  }

  private boolean hasSuspects() {
    return device.has(Device.SUSPECTS) && !device.has(Device.QUIET);
  }

  private DevicePlace place() {
    return place(pipeline.silence.asLeft(device));
  }

  static DevicePlace place(Device device) {
    return new DevicePlace(
        device.name(),
        device.believedEpoch(),
        device.believedSeq(),
        device.believedTimeMillis(),
        device.latE7(),
        device.lonE7(),
        device.has(Device.MOVING),
        device.operator().strict ? 0 : Math.max(Limits.EXIT_MARGIN_METERS, device.marginMeters()),
        device.episodeCount());
  }

  private List<Wait> waits() {
    List<Wait> waits = new ArrayList<>();

    if (device.operator().arrears.hasQueue() || device.wakeAt() == Meter.OVERDUE) {
      waits.add(new Wait("turn", "its operator has more to judge than its share of a node", null));
    }
    if (device.has(Device.BUSY) && device.ledger().awaited != Ledger.Awaited.NOTHING) {
      waits.add(orderWait(device.ledger()));
    } else if (LonePositions.has(device)) {
      long seq = device.rows.lonePositions.peek(device).seq;
      waits.add(gapWait("small_gap", seq, 1, endsIn(Sequencer.deadline(device))));
    }
    if (Inquiries.isAwaited(device)) {
      String detail = "a position that may be a repeat is being looked up in its saved track";
      waits.add(new Wait("look_up", detail, null));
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
    if (LateVisits.isComing(device)) {
      String detail = "the backlog of an outage that was given up is coming in";
      waits.add(new Wait("late_backlog", detail, endsIn(LateVisits.readBy(device))));
    }
    if (device.has(Device.PLACED) && pipeline.silence.awaitsAny(device)) {
      String detail = "a zone where it was last seen has been edited since";
      waits.add(
          new Wait("zone_edit", detail, endsIn(device.heardAt() + Limits.LONG_SILENCE_MILLIS)));
    }
    return waits;
  }

  private Wait orderWait(Ledger ledger) {
    long seq = ledger.awaitedSeq;
    Long endsIn = endsIn(ledger.waitEnd);
    return switch (ledger.awaited) {
      case PROOF ->
          new Wait(
              "counter",
              "seq " + seq + " does not fit the counter, which may have been reset",
              null);
      case EARLIER_POSITIONS -> new Wait("first_heard", "any positions before seq " + seq, endsIn);
      case OUTAGE, SMALL_GAP, NOTHING ->
          gapWait(
              ledger.awaited == Ledger.Awaited.OUTAGE ? "outage" : "small_gap",
              seq,
              ledger.held.count(),
              endsIn);
    };
  }

  private Wait gapWait(String reason, long seq, int gaps, @Nullable Long endsIn) {
    String detail =
        "the positions between seq %d and %d (gaps open: %d)".formatted(device.seq(), seq, gaps);
    return new Wait(reason, detail, endsIn);
  }

  private long endsIn(long deadline) {
    return Math.max(0, deadline - device.now());
  }
}
