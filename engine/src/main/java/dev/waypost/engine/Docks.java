package dev.waypost.engine;

import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import java.util.Arrays;

/// Finds the zone that a device is standing at, when the zone is about as small as the device's
/// error and its place may never fall inside. Asked once or twice a stop.
final class Docks {
  /// A zone is a dock if it is no longer than this either way, or than twice the reach.
  private static final double DOCK_METERS = 30;

  private final World world;
  private final Revisions revisions;
  private final ZoneProbe probe;
  private final Transitions transitions;

  Docks(World world, Transitions transitions) {
    this.world = world;
    this.revisions = world.revisions;
    this.probe = world.catalog.newProbe();
    this.transitions = transitions;
  }

  /// Enters the nearest dock within reach of a place, unless the device is at one already. The
  /// reach is less than any exit margin, so the episode lasts.
  void enterNearest(Device device, ZoneView judgedBy, int latE7, int lonE7, float reachMeters) {
    double sizeMeters = Math.max(DOCK_METERS, 2 * reachMeters);
    Bounds around = new Bounds(lonE7, latE7, lonE7, latE7).widened(reachMeters);
    int[] near = world.catalog.smallInBox(device.operator().zones, judgedBy, around, sizeMeters);

    int nearest = Revisions.NONE;
    double leastMeters = Double.POSITIVE_INFINITY;
    for (int revision : near) {
      boolean pinned =
          device.has(Device.PINS) && device.pins().containsKey(revisions.zone(revision));
      if (!pinned && isDock(revision, sizeMeters)) {
        double meters = probe.metersOutside(revision, lonE7, latE7, reachMeters);
        if (meters < leastMeters || (meters == leastMeters && isNamedFirst(revision, nearest))) {
          leastMeters = meters;
          nearest = revision;
        }
      }
    }
    if (nearest != Revisions.NONE && !isAtDock(device, sizeMeters)) {
      Episodes episodes = device.episodesToChange();
      transitions.enter(device, episodes, nearest, 0);
      episodes.addInMargin(nearest);
      device.episodesChanged();
    }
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
    Bounds box = revisions.bounds(revision);
    double width = ((long) box.eastE7() - box.westE7()) * Ground.metersPerLonE7(box.southE7());
    double height = ((long) box.northE7() - box.southE7()) * Ground.metersPerLatE7(box.southE7());
    return Math.max(width, height) <= sizeMeters;
  }
}
