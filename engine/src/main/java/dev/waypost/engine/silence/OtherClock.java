package dev.waypost.engine.silence;

import dev.waypost.engine.sequence.Doubted;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Pulse;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells backlog from the live positions of a clock that was set. Those come in their turn, or have
/// times for which the device's past has no room, and then keep pace with each other.
final class OtherClock {
  private static final double ROAD_MPS = 40;

  private OtherClock() {}

  /// The held run that ends with a position that has just come.
  static @Nullable Run heldRunOf(Device device, Fix fix) {
    if (device.has(Device.BUSY)) {
      Run position = Run.of(fix, true);
      Doubted aside = device.ledger().doubted;
      if (aside != null && aside.last().timeMillis == fix.timeMillis) {
        position.seen = true; // It is being looked up.
        return position;
      }
      for (Run run : device.ledger().held.near(position)) {
        if (run.endsWith(position) && run.arrivedAt >= fix.arrivedAt) {
          return run;
        }
      }
    }
    return null;
  }

  /// For a position that is judged, or held in a run, and is not live by the clock that we know.
  static Sign signOf(Device device, Pulse pulse, Fix fix, @Nullable Run run) {
    Rhythm rhythm = Habits.rhythm(device);
    Run position = Run.of(fix, true);
    boolean countsOn = !fix.byTime && fix.seq > pulse.seq;
    boolean lenient = device.follows(Provision.ANY_STEADY_CLOCK_SHOWS_LIFE);
    if (lenient
        && run != null
        && !fix.byTime
        && fix.seq < device.seq()
        && (!fix.ownTime || fix.timeMillis == pulse.timeMillis)) {
      return run.seen
          ? Sign.DOUBT
          : Sign.LIKELY; // Its count may have restarted, and no time says otherwise.
    }
    long nowMillis = device.wallMillis();
    if (lenient
        && pulse.timeMillis > nowMillis + Limits.CLOCK_TOLERANCE_MILLIS
        && Math.abs(fix.timeMillis - nowMillis) <= Limits.SMALL_GAP_WAIT_MILLIS) {
      return Sign.LIKELY; // A fast clock has been set right.
    }
    if (!fix.ownTime
        || !rhythm.measured()
        || (fix.timeMillis < pulse.timeMillis && liesInGap(device, pulse, position, rhythm))) {
      return Sign.NONE;
    }
    long slackMillis = Pace.slackMillis(rhythm.intervalMillis());
    long stepMillis = fix.timeMillis - pulse.unsureMillis;
    long slowerMillis = fix.arrivedAt - pulse.unsureAt - stepMillis;
    boolean follows = pulse.unsureAt > pulse.aliveAt && stepMillis > 0;
    boolean keepsPace = follows && Math.abs(slowerMillis) <= slackMillis;
    // Where a counter skips, any lower number passes for an earlier one of the same count.
    boolean restarts =
        lenient
            && !countsOn
            && rhythm.skips()
            && (run == null || isNear(pulse, fix) || run.size > 1);
    if (!restarts && keepsCount(pulse, fix, rhythm)) {
      // So does a backlog, but that catches up.
      if (!lenient || fix.seq < pulse.seq) {
        return Sign.NONE;
      }
      boolean lasts = stepMillis > Math.max(2 * slackMillis, 3 * rhythm.intervalMillis() / 2);
      return !keepsPace ? Sign.OLD : lasts ? Sign.LIFE : Sign.NONE;
    }
    if (lenient && keepsPace && stepMillis <= 2 * slackMillis) {
      return Sign.NONE; // Too little time has passed to show a pace.
    }
    if (keepsPace && stepMillis > 2 * slackMillis) {
      boolean isNew = run == null || !run.seen || device.heardAt() >= pulse.unsureAt;
      return pulse.doubted && isNew ? Sign.LIFE : Sign.DOUBT;
    }
    boolean together =
        lenient
            && fix.arrivedAt == pulse.unsureAt
            && pulse.doubted
            && slowerMillis < Limits.LONGEST_WAIT_MILLIS;
    if ((follows || together) && slowerMillis > 0) {
      return Sign.NONE; // Only the newest of a batch shows the clock.
    }
    long taken = countsOn && !rhythm.skips() ? fix.seq - pulse.seq : pulse.since + 1;
    double offMillis = fix.arrivedAt - pulse.aliveAt - (double) taken * rhythm.intervalMillis();
    boolean wentBack = (run == null ? fix.timeMillis : run.fromMillis) <= pulse.timeMillis;
    boolean leapt =
        lenient && isLeap(fix.timeMillis - pulse.timeMillis, fix.arrivedAt - pulse.aliveAt);
    if (lenient
        && (run == null || !run.seen)
        && (leapt || (wentBack && (countsOn || run == null || isNear(pulse, fix))))) {
      return Sign.LIKELY;
    }
    return wentBack || Math.abs(offMillis) <= slackMillis ? Sign.DOUBT : Sign.OLD;
  }

  /// Whether a position came well after the last live one, from where the device may be by now.
  private static boolean isNear(Pulse pulse, Fix fix) {
    long millis = fix.arrivedAt - pulse.aliveAt;
    return millis >= Rhythm.BURST_MILLIS
        && millis < Limits.HOUR
        && (fix.byTime || fix.seq < Rhythm.STEADY_JUMP)
        && Ground.meters(pulse.lonE7, pulse.latE7, fix.lonE7, fix.latE7)
            <= Rhythm.REST_METERS + ROAD_MPS * millis / Limits.SECOND;
  }

  /// Whether a position is as far from the last live one by its counter as by its clock.
  private static boolean keepsCount(Pulse pulse, Fix fix, Rhythm rhythm) {
    Fix live = fix.copy();
    live.seq = pulse.seq;
    live.timeMillis = pulse.timeMillis;
    boolean later = fix.timeMillis > pulse.timeMillis;
    Link link = rhythm.link(Run.of(later ? live : fix, true), Run.of(later ? fix : live, true));
    return !fix.byTime
        && link.isPlain()
        && Math.abs(link.stepMillis() - (link.missing() + 1.0) * rhythm.intervalMillis())
            <= Tick.BACKLOG_AGE_MILLIS;
  }

  /// Whether a device's clock went much further than ours. No backlog was taken in that time.
  private static boolean isLeap(long stepMillis, long seenMillis) {
    return stepMillis - seenMillis > Tick.BACKLOG_AGE_MILLIS;
  }

  private static boolean isLeap(Run before, Run after) {
    return isLeap(after.fromMillis - before.toMillis, after.cameAfterMillis(before))
        && Pace.arrivals(before.pace) > 1;
  }

  /// Whether it is timed within an outage that is awaited or was given up, and its number allows
  /// that.
  private static boolean liesInGap(Device device, Pulse pulse, Run position, Rhythm rhythm) {
    boolean lenient = device.follows(Provision.ANY_STEADY_CLOCK_SHOWS_LIFE);
    List<Run> judged = device.has(Device.LEDGER) ? device.ledger().judged : List.of();
    for (int i = 1; i < judged.size(); i++) {
      Run after = judged.get(i);
      if (after.outage != 0
          && !(lenient && isLeap(judged.get(i - 1), after))
          && position.fromMillis > judged.get(i - 1).toMillis
          && position.fromMillis < after.fromMillis
          && (rhythm.link(position, after).isPlain()
              || !rhythm.link(judged.get(i - 1), after).isPlain())) {
        return true;
      }
    }
    // The last live position may be by a clock that the device has left since.
    boolean awaited =
        !lenient
            || (pulse.timeMillis <= device.newestMillis()
                && !isLeap(
                    pulse.timeMillis - device.timeMillis(), pulse.aliveAt - device.heardAt()));
    return awaited
        && position.fromMillis >= device.timeMillis()
        && pulse.timeMillis > device.timeMillis()
        && device.has(Device.GAPS)
        && (position.byTime || position.firstSeq <= pulse.seq);
  }
}
