package dev.waypost.engine.judge;

import dev.waypost.engine.edit.Edits;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Provision;

/// A backlog may hold a silence that our clock never saw. Had it come in time, something might have
/// been presumed from that silence, so the position that ends it is reported as late.
final class UnseenSilence {
  private static final long JITTER_MILLIS = 2 * Limits.SECOND;

  /// A silence with more dates than this is reviewed without a look at each.
  private static final int MOST_DATES = 32;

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

  /// For any position that is believed. A zone may have begun and ended since the last, so that
  /// neither of the two meets it.
  static void amidDates(World world, Device device, Fix fix, Edits edits) {
    if (device.has(Device.BEHIND_BACKLOG | Device.RECORDED)
        && fix.timeMillis - device.believedTimeMillis() > Limits.SWEEP_GRACE_MILLIS
        && device.has(Device.PLACED)
        && world.has(Provision.ZONES_WITHIN_UNSEEN_SILENCES_ARE_REVIEWED)
        && mayHaveMetZone(world, device, fix.timeMillis, edits)) {
      world.late.addAfterSilence(device, fix);
    }
  }

  private static boolean mayHaveMetZone(World world, Device device, long untilMillis, Edits edits) {
    long millis = untilMillis;
    for (int tried = 0; device.mayMeetDateBy(millis); tried++, millis--) {
      millis = device.lastDateBy(millis);
      var then = new ZoneView().set(world.version, device.viewUndatedVersion(), millis);
      if (tried == MOST_DATES || edits.touch(device, then)) {
        return true;
      }
    }
    return false;
  }

  /// Whether an edit has had its grace and has not reached the device where it stood, as when the
  /// position before a live one came in a backlog.
  private static boolean hasMissedSweep(Device device, Fix fix, Edits edits, ZoneView view) {
    return device.mayMeetDateBy(fix.timeMillis - Limits.SWEEP_GRACE_MILLIS)
        && edits.planInPlace(device, view).changes().stream().anyMatch(edits::sweepActsOn);
  }
}
