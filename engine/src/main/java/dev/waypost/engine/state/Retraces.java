package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Retrace;
import dev.waypost.engine.track.Undecided;
import org.jspecify.annotations.Nullable;

/// Keeps a device's [Retrace], from a small gap on and for as long as its positions are plain.
public final class Retraces {
  /// Saving so many episodes costs the `Meter` as much as an alert.
  public static final int EPISODES_PER_WORK = 16;

  private static final int MOST_EPISODES = 8_192;
  private static final int UNUSUAL =
      Device.BY_TIME | Device.DOUBT | Device.LEAP | Device.PINS | Device.OVERTAKEN;

  private Retraces() {}

  public static @Nullable Retrace of(Device device) {
    return device.hasLiveOutages() ? device.outages().retrace : null;
  }

  /// The same, if it has a straggler that may yet be mended.
  public static @Nullable Retrace withStraggler(Device device) {
    Retrace retrace = device.has(Device.WATCHED) && !GapNotes.has(device) ? of(device) : null;
    return retrace == null || retrace.straggler == null ? null : retrace;
  }

  /// Whether its counter says which positions are missing, and its extras bear on none.
  public static boolean isPlain(Device device) {
    return (device.flags() & (UNUSUAL | Device.PLACED)) == Device.PLACED
        && !Habits.skips(device)
        && device.suspectCount() <= Undecided.CAPACITY
        && device.episodeCount() <= MOST_EPISODES;
  }

  /// For a device that is about to take the position after a hole.
  public static void giveUp(World world, Device device, Fix next, Link link) {
    if (!device.has(Device.OUTAGES)
        || link.hole() != Link.Hole.NONE
        || link.kind() != Link.Kind.COUNTS_ON
        || !isPlain(device)) {
      return;
    }
    Retrace retrace = of(device);
    if (retrace == null || !retrace.hasRoom()) {
      retrace = new Retrace(LoneDevice.withoutExtras(device));
      device.outages().retrace = retrace;
      device.set(Device.WATCHED, true);
      world.meter.chargeWork(device, device.episodeCount() / EPISODES_PER_WORK);
    }
    retrace.awaitBefore(next.timeMillis);
  }

  /// Ends it, for a device that something other than a position has changed. Its next gap then
  /// begins a new one.
  public static void breakOff(Device device) {
    if (GapNotes.has(device)) {
      device.rows.notes.breakOff(device);
    }
    if (device.has(Device.OUTAGES)) {
      device.outages().retrace = null;
    }
  }

  /// Notes a position that is about to be judged, and was taken `stepMillis` after the last.
  public static void follow(Device device, Fix fix, long stepMillis) {
    boolean plain =
        stepMillis > 0 && fix.ownTime && !fix.byTime && fix.epoch == device.believedEpoch();
    if (GapNotes.has(device)) {
      if (!plain) {
        device.rows.notes.breakOff(device);
      }
      device.rows.notes.follow(device, fix);
      return;
    }
    Retrace retrace = of(device);
    if (retrace != null && !(plain && retrace.add(fix, device.catalogVersion()))) {
      device.outages().retrace = null;
    }
  }
}
