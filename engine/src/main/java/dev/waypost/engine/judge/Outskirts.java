package dev.waypost.engine.judge;

import dev.waypost.engine.episode.Margins;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.Estimate;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.zone.ZoneView;

/// Tells whether a stay that a device knows nothing of would still go on where it is now.
public final class Outskirts {
  private final World world;
  private final Margins margins;
  private final Depths depths;
  private final Estimate place = new Estimate();
  private final ZoneView view = new ZoneView();

  public Outskirts(World world) {
    this.world = world;
    margins = new Margins(world.revisions, world.probe);
    depths = new Depths(world.revisions);
  }

  /// From when a device that says no more is taken to have parked where it stands.
  public static long quietAt(Device device) {
    return device.waitStart(device.heardAt()) + Limits.OUTAGE_WAIT_MILLIS;
  }

  /// @param droveOut whether the stay has a tentative exit, which parking well outside bears out
  /// @param marginMeters the least margin, for noise that the device has not seen
  public boolean keepStay(Device device, int zone, boolean droveOut, float marginMeters) {
    int revision = device.pinnedOr(zone, world.revisions.governing(zone, device.view(view)));
    place.setExact(device.placeLatE7(), device.placeLonE7());
    place.noiseMeters = Math.max(marginMeters, device.marginMeters());
    return world.jobs.appliesTo(device, revision)
        && margins.keeps(revision, place.latE7, place.lonE7, place.noiseMeters)
        && !(droveOut && hasParkedOutside(device, revision));
  }

  /// Whether a device's last believed position lies outside a shape, wherever its average does.
  public boolean isOutside(Device device, int revision) {
    return !depths.holds(revision, device.latE7(), device.lonE7());
  }

  private boolean hasParkedOutside(Device device, int revision) {
    place.sigmaMeters = place.noiseMeters / Estimate.MARGIN_SIGMAS;
    place.leastSigmaMeters = place.sigmaMeters;
    place.stoodMillis = TrackFilter.stoodMillis(device.row(), device.filterAt());
    double leftMeters =
        device.now() >= quietAt(device)
            ? Borderline.presumedLeftMeters(place)
            : Borderline.leftMeters(place);
    return Double.isNaN(world.revisions.exitMarginMeters(revision))
        && -depths.metersInside(revision, place, leftMeters) >= leftMeters;
  }
}
