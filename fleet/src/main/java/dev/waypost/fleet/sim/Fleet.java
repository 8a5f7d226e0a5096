package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.District;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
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
    List<District> districts = world.districts();
    return Stream.concat(
        slice.takesTurn(0) ? Stream.of(Features.serviceArea(false, null)) : Stream.empty(),
        Features.inBatches(
            IntStream.range(0, districts.size())
                .filter(slice::takesTurn)
                .mapToObj(districts::get)));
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
    edits.sort(Comparator.comparingLong(Edit::timeMillis));
    return edits;
  }

  @Override
  public List<Gateway> gateways() {
    List<List<Vehicle>> devices =
        Stream.<List<Vehicle>>generate(ArrayList::new).limit(liveGateways + stormGateways).toList();
    world
        .devices()
        .filter(slice::holds)
        .forEach(device -> devices.get(gateway(device)).add(device));
    return devices.parallelStream()
        .<Gateway>map(own -> new FleetGateway(world.scenario(), own))
        .toList();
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
    long live = world.districts().stream().mapToLong(district -> district.census().devices()).sum();
    return live * 1000.0 / world.scenario().intervalMillis();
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
