package dev.waypost.engine.judge;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.track.Estimate;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Provision;

/// A parked device that falls back on a mast or on Wi-Fi has not moved. Such a position is far less
/// accurate than those that placed the device, and its error covers that place.
public final class CoarseFixes {
  public static final int LEAST_DM = 300;

  /// From here on, the place is a mast's, and often further off than it says.
  private static final int MAST_DM = 1_000;

  /// A position is coarse if it calls for so many times the exit margin that its device has.
  private static final float WORSE_TIMES = 2.5f;

  private CoarseFixes() {}

  /// Whether a position is no evidence that its device has left its place.
  static boolean coversPlace(Device device, Fix fix) {
    return isCoarse(device, fix)
        && (!device.has(Device.MOVING)
            || (fix.accuracyDm >= MAST_DM
                && TrackFilter.mayHaveStopped(device.row(), device.filterAt())))
        && reaches(device, fix, device.placeLatE7(), device.placeLonE7());
  }

  /// The same for a position that is held, which may be where the device has stopped.
  static boolean coversSuspect(Device device, Fix fix, Fix suspect) {
    return isCoarse(device, fix)
        && suspect.accuracyDm * WORSE_TIMES < fix.accuracyDm
        && reaches(device, fix, suspect.latE7, suspect.lonE7);
  }

  private static boolean isCoarse(Device device, Fix fix) {
    return fix.accuracyDm >= LEAST_DM
        && device.has(Device.PLACED)
        && device.follows(Provision.COARSE_FIXES_MOVE_NO_PARKED_DEVICE)
        && Estimate.marginFor(fix.accuracyDm) > WORSE_TIMES * device.marginMeters();
  }

  private static boolean reaches(Device device, Fix fix, int latE7, int lonE7) {
    return Ground.meters(lonE7, latE7, fix.lonE7, fix.latE7)
        <= (fix.accuracyDm >= MAST_DM
            ? Estimate.marginFor(fix.accuracyDm)
            : fix.accuracyDm / 10f + device.marginMeters());
  }
}
