package dev.waypost.fleet.truth;

import dev.waypost.fleet.sim.Firmware;
import dev.waypost.fleet.sim.JobSites;
import dev.waypost.fleet.sim.RadioLink;
import dev.waypost.fleet.sim.Route;
import dev.waypost.fleet.sim.SimulatedTracker;
import dev.waypost.fleet.world.Dispatch;
import dev.waypost.fleet.world.District;
import dev.waypost.fleet.world.Fence;
import dev.waypost.fleet.world.Outline;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/// Shows, position by position, how deep in a zone a device was and how deep it seemed to be.
public final class Explanation {
  private Explanation() {}

  /// `pair` is `operator/device/zone`, as the list of mistakes gives it.
  public static String of(Territory world, String pair) {
    String[] names = pair.split("/", -1);
    Vehicle device = names.length == 3 ? world.device(names[0], names[1]) : null;
    if (device == null) {
      throw new IllegalArgumentException(
          pair + " is not the OPERATOR/DEVICE/ZONE of a simulated device");
    }
    Fence fence = fence(world, device, names[2]);
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%s: %s, linger %d s, sigma %.1f m%n",
                pair,
                TruthFile.label(fence.kind()),
                fence.lingerSeconds(),
                device.totalSigmaMeters()));
    Truth.visits(world, device).stream()
        .filter(visit -> visit.zone().equals(fence.zone()))
        .forEach(visit -> text.append(visit).append('\n'));
    text.append("   seq  true depth  seen depth   error   speed  link\n");
    SimulatedTracker tracker = new SimulatedTracker(device);
    RadioLink link = new RadioLink(device);
    for (int seq = 1; seq <= device.lastSeq(); seq++) {
      tracker.advanceTo(seq);
      Route route = tracker.route();
      long takenMillis = device.takenMillis(seq);
      Outline outline = fence.revisions().get(fence.revisionAt(takenMillis)).outline();
      long dueMillis = link.dueMillis(seq);
      String delay = dueMillis == takenMillis ? "" : "+" + (dueMillis - takenMillis) + " ms";
      String fault =
          tracker.report() == Firmware.Report.TRUE ? "" : " " + TruthFile.label(tracker.report());
      text.append(
          String.format(
              Locale.ROOT,
              "%6d %11.1f %11.1f %7.1f %7.1f  %s%n",
              seq,
              outline.depthMeters(route.x(), route.y()),
              outline.depthMeters(tracker.measuredX(), tracker.measuredY()),
              Math.hypot(tracker.measuredX() - route.x(), tracker.measuredY() - route.y()),
              route.speedMps(),
              (dueMillis == RadioLink.NEVER ? "lost" : delay) + fault));
    }
    return text.toString();
  }

  private static Fence fence(Territory world, Vehicle device, String zone) {
    District district = device.district();
    List<Fence> fences = new ArrayList<>(List.of(world.serviceArea(district.town())));
    district.forEachLot(lot -> fences.add(district.fence(lot)));
    Dispatch dispatch = world.dispatch();
    if (dispatch != null) {
      dispatch.jobsOf(device).forEach(job -> fences.add(JobSites.fence(dispatch, job)));
    }
    return fences.stream()
        .filter(fence -> fence.zone().equals(zone))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no zone " + zone + " in that device's town"));
  }
}
