package dev.waypost.engine.judge;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.World;
import dev.waypost.engine.track.Estimate;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import java.util.Arrays;

/// Finds the zone that a device is standing at, when the zone is about as small as the device's
/// error and its place may never fall inside. Asked a few times a stop.
final class Docks {
  /// A zone is a dock if it is no longer than this either way, or than twice the reach.
  private static final double DOCK_METERS = 30;

  private final World world;
  private final Revisions revisions;
  private final ZoneProbe probe;
  private final Transitions transitions;
  private final Depths depths;
  private final Bays bays;

  Docks(World world, Transitions transitions, Bays bays) {
    this.world = world;
    this.revisions = world.revisions;
    this.probe = world.catalog.newProbe();
    this.transitions = transitions;
    this.depths = new Depths(revisions);
    this.bays = bays;
  }

  /// False if it is plain that no edge is within reach, so that [#enterNearest] would do nothing.
  boolean mayBeInReach(Device device, Estimate place) {
    double meters = place.reachMeters() + 1;
    long north = Ground.latReachE7(meters);
    long east = Ground.lonReachE7(meters, Math.abs(place.latE7) + north);
    return Math.abs(place.lonE7) + east >= Ground.HALF_TURN_E7
        || world.jobs.mayBeWithin(device, meters, place.latE7, place.lonE7)
        || !device.isClear(place.latE7 - (int) north, place.lonE7 - (int) east)
        || !device.isClear(place.latE7 + (int) north, place.lonE7 + (int) east);
  }

  /// Hands the nearest zone within reach to [Bays], if it is one. If it is a dock and the device is
  /// parked, enters it, unless the device is at one already. The reach is less than any exit
  /// margin, so the episode lasts.
  void enterNearest(Device device, Fix fix, Estimate place, ZoneView judgedBy) {
    if (!place.parked && Borderline.isCrowded(device)) {
      return;
    }
    float reachMeters = place.reachMeters();
    double sizeMeters = Math.max(DOCK_METERS, 2 * reachMeters);
    Bounds around =
        new Bounds(place.lonE7, place.latE7, place.lonE7, place.latE7).widened(reachMeters);
    int[] near =
        world.catalog.smallInBox(
            device.operator().zones, judgedBy, around, Math.max(sizeMeters, Bays.LONGEST_METERS));

    int nearest = Revisions.NONE;
    double leastMeters = Double.POSITIVE_INFINITY;
    for (int revision : world.jobs.withThoseIn(around, device, judgedBy, near)) {
      if (standsAsItIs(device, revision)
          && (isDock(revision, sizeMeters) || bays.mayBeBay(revision, place))) {
        double meters = probe.metersOutside(revision, place.lonE7, place.latE7, reachMeters);
        if (meters < leastMeters || (meters == leastMeters && isNamedFirst(revision, nearest))) {
          leastMeters = meters;
          nearest = revision;
        }
      }
    }
    if (nearest == Revisions.NONE || isOpen(device, revisions.zone(nearest))) {
      return;
    }
    if ((leastMeters == 0 && depths.isDeeperThan(nearest, place, reachMeters))
        || bays.claims(device, nearest, fix, place, judgedBy)) {
      return;
    }
    if (place.parked && isDock(nearest, sizeMeters) && !isAtDock(device, sizeMeters)) {
      Episodes episodes = device.episodesToChange();
      transitions.enter(device, episodes, nearest, 0);
      if (!depths.holds(nearest, place.latE7, place.lonE7)) {
        episodes.addInMargin(nearest);
      }
      device.episodesChanged();
    }
  }

  /// False if an edit has taken the pair ahead, unless that left it open and its shape the same.
  private boolean standsAsItIs(Device device, int revision) {
    int zone = revisions.zone(revision);
    if (!device.isPinned(zone)) {
      return true;
    }
    return isOpen(device, zone)
        && revisions.haveSameShape(revision, device.pinnedOr(zone, revision));
  }

  private static boolean isOpen(Device device, int zone) {
    Episodes open = device.episodes();
    return open != null && open.find(zone) != Episodes.NONE;
  }

  /// Breaks a tie in a way that does not hang on the order in which zones were saved.
  private boolean isNamedFirst(int revision, int other) {
    return other != Revisions.NONE && revisions.id(revision).compareTo(revisions.id(other)) < 0;
  }

  private boolean isAtDock(Device device, double sizeMeters) {
    Episodes open = device.episodes();
    return open != null
        && Arrays.stream(open.zones())
            .anyMatch(zone -> isDock(open.revision(open.find(zone)), sizeMeters));
  }

  private boolean isDock(int revision, double sizeMeters) {
    return depths.lengthMeters(revision) <= sizeMeters;
  }
}
