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
public final class UnseenSilence {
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
    long gracedMillis = fix.timeMillis - Limits.SWEEP_GRACE_MILLIS;
    if (gracedMillis > device.believedTimeMillis()
        && fix.ownTime
        && device.has(Device.PLACED)
        && (isDelayed(device)
            ? mayHaveMetZone(world, device, fix.timeMillis, edits)
            : device.isBehindEdits() && mayHaveMetZone(world, device, gracedMillis, edits))) {
      world.late.addBeforeSilence(device);
      world.late.addAfterSilence(device, fix);
    }
  }

  /// For a device that is about to be reclassified after a long silence. A date that passed while
  /// its last position was on the way would have reached it at once.
  public static void beforeSweep(World world, Device device, Edits edits) {
    long cameMillis = world.wallMillis - (device.now() - device.heardAt());
    long recentMillis = device.believedTimeMillis() + Limits.RECENTLY_HEARD_MILLIS;
    if (device.has(Device.KEEPS_TIME)
        && mayHaveMetZone(world, device, Math.min(cameMillis, recentMillis), edits)) {
      world.late.addBeforeSilence(device);
    }
  }

  private static boolean isDelayed(Device device) {
    return device.has(Device.BEHIND_BACKLOG | Device.RECORDED);
  }

  private static boolean mayHaveMetZone(World world, Device device, long untilMillis, Edits edits) {
    if (!world.has(Provision.ZONES_WITHIN_UNSEEN_SILENCES_ARE_REVIEWED)) {
      return false;
    }
    long millis = untilMillis;
    for (int tried = 0; device.mayMeetDateBy(millis); tried++, millis--) {
      millis = device.lastDateBy(millis);
      var then = new ZoneView().set(world.version, device.viewUndatedVersion(), millis);
      if (tried == MOST_DATES
          || (edits.touch(device, then) && (isDelayed(device) || isUnswept(device, edits, then)))) {
        return true;
      }
    }
    return false;
  }

  /// Whether an edit has had its grace and has not reached the device where it stood, as when the
  /// position before a live one came in a backlog.
  private static boolean hasMissedSweep(Device device, Fix fix, Edits edits, ZoneView view) {
    return device.mayMeetDateBy(fix.timeMillis - Limits.SWEEP_GRACE_MILLIS)
        && isUnswept(device, edits, view);
  }

  private static boolean isUnswept(Device device, Edits edits, ZoneView view) {
    return edits.planInPlace(device, view).changes().stream().anyMatch(edits::sweepActsOn);
  }
}
