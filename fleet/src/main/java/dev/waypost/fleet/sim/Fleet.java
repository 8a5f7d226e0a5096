package dev.waypost.fleet.sim;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.waypost.fleet.world.Dispatch;
import dev.waypost.fleet.world.Dispatch.Job;
import dev.waypost.fleet.world.District;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One slice of a simulated world, as a load. The storm's devices come through gateways of their
/// own, a quarter as many again, so that a refused backlog holds up no other device at the sender.
public final class Fleet implements Load {
  private final Territory world;
  private final FleetSlice slice;
  private final int liveGateways;
  private final int stormGateways;
  private final Map<Long, Boolean> filledByLink = new ConcurrentHashMap<>();

  public Fleet(Territory world, FleetSlice slice, int gateways) {
    if (gateways < 1) {
      throw new IllegalArgumentException("there must be at least one gateway");
    }
    this.world = world;
    this.slice = slice;
    liveGateways = gateways;
    stormGateways = world.scenario().workload().has(Workload.STORM) ? Math.ceilDiv(gateways, 4) : 0;
  }

  @Override
  public Stream<byte[]> zones() {
    return Stream.concat(lastingZones(), jobZones());
  }

  @Override
  public Stream<byte[]> lastingZones() {
    List<District> districts = world.districts();
    return Stream.concat(
        slice.takesTurn(0) ? Stream.of(Features.serviceArea(false, null)) : Stream.empty(),
        Features.inBatches(
            IntStream.range(0, districts.size())
                .filter(slice::takesTurn)
                .mapToObj(districts::get)));
  }

  @Override
  public Stream<byte[]> jobZones() {
    return Features.ofJobs(jobs().filter(job -> job.startMillis() < 0));
  }

  /// Those of this slice's trucks.
  private Stream<Job> jobs() {
    Dispatch dispatch = world.dispatch();
    return dispatch == null
        ? Stream.empty()
        : dispatch.jobs().filter(job -> slice.holds(job.truck()));
  }

  @Override
  public long slowIntervalMillis() {
    return world.dispatch() == null
        ? 0
        : (long) Vehicle.SLOW_FACTOR * world.scenario().intervalMillis();
  }

  @Override
  public boolean isSlow(String operator, String device) {
    Vehicle vehicle = world.device(operator, device);
    return vehicle != null && vehicle.isSlow();
  }

  @Override
  public boolean editsSingly() {
    return world.dispatch() != null;
  }

  @Override
  public List<String> webhookOperators() {
    if (!world.scenario().workload().has(Workload.PLATFORM)) {
      return List.of();
    }
    List<String> all = world.districts().stream().map(District::operator).distinct().toList();
    return IntStream.range(0, all.size()).filter(slice::takesTurn).mapToObj(all::get).toList();
  }

  @Override
  public boolean zonesInAnyOrder() {
    return true;
  }

  @Override
  public OptionalLong redrawMillis() {
    return world.scenario().workload().has(Workload.REDRAW)
        ? OptionalLong.of(world.scenario().eventMillis())
        : OptionalLong.empty();
  }

  @Override
  public boolean isBuffering(String operator, String name) {
    Vehicle device = world.device(operator, name);
    return device != null && device.buffering();
  }

  @Override
  public boolean fillsItsOutage(String operator, String name) {
    Vehicle device = world.device(operator, name);
    return device != null
        && filledByLink.computeIfAbsent(
            device.seed(Vehicle.Trait.LINK), _ -> new RadioLink(device).fillsItsOutage());
  }

  @Override
  public List<Edit> edits(@Nullable Long startMillis) {
    List<Edit> edits = new ArrayList<>();
    for (int i = 0; i < world.edits().size(); i++) {
      Territory.Edit edit = world.edits().get(i);
      // One slice makes all of a zone's edits, so that they keep their order.
      if (slice.takesTurn(edit.lot() + (long) edit.district().number())) {
        edits.add(
            new Edit(edit.timeMillis(), Features.of(edit, dated(startMillis, edit.timeMillis()))));
      }
    }
    long eventMillis = world.scenario().eventMillis();
    if (redrawMillis().isPresent() && slice.takesTurn(0)) {
      edits.add(new Edit(eventMillis, Features.serviceArea(true, dated(startMillis, eventMillis))));
    }
    edits.addAll(jobs().parallel().flatMap(job -> editsOf(job, startMillis)).toList());
    edits.sort(Comparator.comparingLong(Edit::timeMillis));
    return edits;
  }

  private Stream<Edit> editsOf(Job job, @Nullable Long startMillis) {
    Stream.Builder<Edit> edits = Stream.builder();
    if (job.startMillis() >= 0) {
      edits.add(
          new Edit(job.startMillis(), Features.of(job, dated(startMillis, job.startMillis()))));
    }
    if (requireNonNull(world.dispatch()).isMade(job.endMillis())) {
      edits.add(
          new Edit(job.endMillis(), Features.deletion(job, dated(startMillis, job.endMillis()))));
    }
    return edits.build();
  }

  @Override
  public List<Gateway> gateways() {
    List<List<Vehicle>> devices =
        Stream.<List<Vehicle>>generate(ArrayList::new).limit(liveGateways + stormGateways).toList();
    world
        .devices()
        .filter(slice::holds)
        .forEach(device -> devices.get(gateway(device)).add(device));
    return devices.parallelStream().map(this::gatewayOf).toList();
  }

  private Gateway gatewayOf(List<Vehicle> devices) {
    List<Gateway> parts = new ArrayList<>();
    devices.stream()
        .collect(groupingBy(Vehicle::intervalMillis, TreeMap::new, toList()))
        .forEach((millis, alike) -> parts.add(new FleetGateway(world.scenario(), millis, alike)));
    return parts.size() == 1 ? parts.getFirst() : new MergedGateway(parts);
  }

  @Override
  public @Nullable Departure departure(String operator, String name, long seq, long waitMillis) {
    Vehicle device = world.device(operator, name);
    if (device == null || seq < 1 || !device.quirk().countsPlainly()) {
      return null;
    }
    RadioLink link = new RadioLink(device);
    long dueMillis = link.dueMillis(seq);
    return dueMillis == RadioLink.NEVER
        ? null
        : new Departure(gateway(device), dueMillis, link.arrivesInGap(seq, waitMillis));
  }

  @Override
  public double positionsPerSecond() {
    return world.positionsPerSecond();
  }

  @Override
  public long devices() {
    return world.deviceCount();
  }

  private int gateway(Vehicle device) {
    long hash = device.seed(Vehicle.Trait.GATEWAY);
    return device.buffering()
        ? liveGateways + Math.floorMod(hash, stormGateways)
        : slice.byOwner()
            ? (int)
                ((long) FleetSlice.slotOf(device)
                    * slice.count()
                    * liveGateways
                    / SlotRange.SLOTS
                    % liveGateways)
            : Math.floorMod(hash, liveGateways);
  }

  private static @Nullable Long dated(@Nullable Long startMillis, long timeMillis) {
    return startMillis == null ? null : startMillis + timeMillis;
  }
}
