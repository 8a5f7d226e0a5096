package dev.waypost.engine.judge;

import dev.waypost.engine.edit.Edits;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.ZoneView;

/// A backlog may hold a silence that our clock never saw. Had it come in time, something might have
/// been presumed from that silence, so the position that ends it is reported as late.
final class UnseenSilence {
  private static final long JITTER_MILLIS = 2 * Limits.SECOND;

  private UnseenSilence() {}

  /// For a device with suspects or tentatives, before it is noted as heard.
  ///
  /// @param lastMillis the time of the position before
  static void amidDoubt(World world, Device device, Fix fix, long lastMillis, long usualMillis) {
    long silence = fix.timeMillis - lastMillis;
    if (silence >= Limits.QUIET_INTERVALS * usualMillis
        && silence - (fix.arrivedAt - device.heardAt()) > JITTER_MILLIS
        && !device.has(Device.QUIET)) {
      world.late.addAfterSilence(device, fix);
    }
  }

  /// For a device whose last place is in a zone that has been revised.
  static void amidEdit(World world, Device device, Fix fix, Edits edits, ZoneView view) {
    if (fix.timeMillis - device.believedTimeMillis() > Limits.SWEEP_GRACE_MILLIS
        && (device.has(Device.BEHIND_BACKLOG | Device.RECORDED)
            ? device.mayMeetDateBy(fix.timeMillis)
            : hasMissedSweep(device, fix, edits, view))) {
      world.late.addAfterSilence(device, fix);
    }
  }

  /// Whether an edit has had its grace and has not reached the device where it stood, as when the
  /// position before a live one came in a backlog.
  private static boolean hasMissedSweep(Device device, Fix fix, Edits edits, ZoneView view) {
    return device.mayMeetDateBy(fix.timeMillis - Limits.SWEEP_GRACE_MILLIS)
        && edits.planInPlace(device, view).changes().stream().anyMatch(edits::sweepActsOn);
  }
}
