package dev.waypost.fleet.bench;

import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.Route;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Town;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.ZoneView;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/// Times the index alone, asked as the engine asks it, for devices in random order. Each run checks
/// that the changes it was told of add up to the zones that each device ends in.
final class LookupBench {
  private static final int POSITIONS = 24_000_000;
  private static final int MOST_STEPS = 200;
  private static final int BATCH = 64;
  static final int PASSES = 3;

  /// About a metre, as after the track filter.
  private static final double NOISE_E7 = 100;

  private final ZoneCatalog catalog;
  private final ZoneProbe probe;
  private final OperatorZones[] operators;
  private final int[][] lons;
  private final int[][] lats;
  private final long[] clearances;
  private final long[] coarseClearances;
  private final int[] inside;
  private final int[] due = new int[BATCH];
  private ZoneView view = new ZoneView();
  private long changes;

  LookupBench(Territory world, FleetSlice slice, ZoneCatalog catalog) {
    this.catalog = catalog;
    probe = catalog.newProbe();
    Random random = new Random(world.scenario().seed());
    // With a port, only the port is of interest.
    boolean port = world.districts().getLast().isPort();
    List<Vehicle> devices =
        world
            .devices()
            .filter(d -> d.district().isPort() == port && slice.holds(d))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(devices, random);
    int count = devices.size();
    int steps = Math.clamp(POSITIONS / Math.max(1, count), 2, MOST_STEPS);
    operators = new OperatorZones[count];
    lons = new int[steps][count];
    lats = new int[steps][count];
    clearances = new long[count];
    coarseClearances = new long[count];
    inside = new int[count];
    for (int i = 0; i < count; i++) {
      Vehicle device = devices.get(i);
      operators[i] = catalog.operator(device.operator());
      Town town = device.district().town();
      Route route = new Route(device);
      for (int step = 0; step < steps; step++) {
        route.advanceTo(device.takenMillis(step + 1));
        lons[step][i] = town.lonE7(route.x()) + (int) (random.nextGaussian() * NOISE_E7);
        lats[step][i] = town.latE7(route.y()) + (int) (random.nextGaussian() * NOISE_E7);
      }
    }
  }

  double bestNanosPerPosition() {
    double best = Double.POSITIVE_INFINITY;
    for (int pass = 0; pass < PASSES; pass++) {
      best = Math.min(best, nanosPerPosition());
    }
    return best;
  }

  double changesPerPosition() {
    return changes / ((lons.length - 1.0) * operators.length);
  }

  /// CPU time for each position after a device's first.
  double nanosPerPosition() {
    view = ZoneView.saved(catalog.version());
    for (int i = 0; i < operators.length; i++) {
      probe.locate(operators[i], view, lons[0][i], lats[0][i]);
      inside[i] = probe.entered().size();
      keepClearances(i);
    }
    changes = 0;
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int step = 1; step < lons.length; step++) {
      for (int first = 0; first < operators.length; first += BATCH) {
        advance(step, first, Math.min(first + BATCH, operators.length));
      }
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    for (int i = 0; i < operators.length; i++) {
      probe.locate(operators[i], view, lons[lons.length - 1][i], lats[lats.length - 1][i]);
      if (probe.entered().size() != inside[i]) {
        throw new IllegalStateException("the changes of device " + i + " do not add up");
      }
    }
    return nanos / ((lons.length - 1.0) * operators.length);
  }

  private void advance(int step, int first, int end) {
    int[] fromLons = lons[step - 1];
    int[] fromLats = lats[step - 1];
    int[] toLons = lons[step];
    int[] toLats = lats[step];
    int count = 0;
    for (int i = first; i < end; i++) {
      if (!Clearance.covers(clearances[i], fromLons[i], fromLats[i], toLons[i], toLats[i])) {
        due[
                probe.prefetch(
                    operators[i],
                    fromLons[i],
                    fromLats[i],
                    toLons[i],
                    toLats[i],
                    coarseClearances[i])] =
            i;
        count++;
      }
    }
    probe.loadAnnounced();
    for (int k = 0; k < count; k++) {
      int i = due[k];
      clearances[i] = probe.clearanceAfter(k);
      if (clearances[i] == Clearance.NONE) {
        probe.move(
            operators[i],
            view,
            fromLons[i],
            fromLats[i],
            toLons[i],
            toLats[i],
            coarseClearances[i]);
        inside[i] += probe.entered().size() - probe.left().size();
        changes += probe.entered().size() + probe.left().size();
        keepClearances(i);
        probe.crossings(operators[i], view, fromLons[i], fromLats[i], toLons[i], toLats[i]);
      }
    }
  }

  private void keepClearances(int device) {
    clearances[device] = probe.clearance();
    coarseClearances[device] = probe.coarseClearance();
  }
}
