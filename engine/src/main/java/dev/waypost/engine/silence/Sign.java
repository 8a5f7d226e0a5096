package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Tick.BACKLOG_AGE_MILLIS;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Pulse;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import org.jspecify.annotations.Nullable;

/// What a position that has just come says of its device's present.
enum Sign {
  LIFE,
  NO_FIX,
  /// It may be live, by a clock that was set. The next few will tell.
  DOUBT,
  /// The same, and it is no repeat, so it puts off a `silent` whatever becomes of it.
  LIKELY,
  /// It is new, but seems to be backlog.
  OLD,
  /// It is late, or a repeat.
  NONE;

  /// @param fix as it was sent. The other stages have had it, and may be holding it
  static Sign of(World world, Device device, @Nullable Pulse pulse, Fix fix) {
    long seq = device.has(Device.BY_TIME) ? fix.timeMillis : fix.seq;
    boolean last = device.has(Device.STARTED) && device.seq() == seq;
    boolean ahead = !last && (!device.has(Device.STARTED) || isAhead(device, fix));
    boolean heard = (last || device.believedSeq() == seq) && device.heardAt() >= fix.arrivedAt;
    boolean held = ahead || (last && device.has(Device.LEAP));
    boolean usable = !Tracker.isUnusable(device, fix);
    if (pulse == null) {
      return usable && (heard || held) ? LIFE : NONE;
    }
    if (fix.seq == pulse.seq
        && (!fix.ownTime || fix.timeMillis == pulse.timeMillis)
        && (!(heard || pulse.doubted) || (fix.latE7 == pulse.latE7 && fix.lonE7 == pulse.lonE7))) {
      return NONE;
    }
    if (usable && (heard || held) && isLive(world, device, pulse, fix, heard)) {
      return LIFE;
    }
    Run run = usable ? OtherClock.heldRunOf(device, fix) : null;
    if (run != null && isLive(world, device, pulse, fix, false)) {
      return LIFE;
    }
    if (run != null || (usable && (heard || held))) {
      return OtherClock.signOf(device, pulse, fix, run);
    }
    // One that was taken in its turn and not heard repeats an old place.
    boolean blind = usable ? last && fix.timeMillis > device.believedTimeMillis() : last || ahead;
    return blind && fix.seq != pulse.noFixSeq ? NO_FIX : NONE;
  }

  private static boolean isAhead(Device device, Fix fix) {
    boolean ties =
        fix.timeMillis == device.timeMillis()
            && device.follows(Provision.ANY_STEADY_CLOCK_SHOWS_LIFE);
    return (fix.ownTime && !ties) ? fix.timeMillis > device.timeMillis() : fix.seq > device.seq();
  }

  /// A position is live if it shows our time, or if its clock has gone on about as far as that of
  /// the waits. The second holds for a wrong clock too, and for whatever we kept waiting.
  private static boolean isLive(World world, Device device, Pulse pulse, Fix fix, boolean heard) {
    long ageMillis = world.wallMillis - fix.timeMillis;
    long stepMillis = fix.timeMillis - pulse.timeMillis;
    boolean future = -ageMillis > Limits.CLOCK_TOLERANCE_MILLIS;
    boolean lenient = world.has(Provision.ANY_STEADY_CLOCK_SHOWS_LIFE);
    // A time in whole minutes may be nearly one old as it is taken.
    boolean coarse =
        lenient && fix.timeMillis % Limits.MINUTE == 0 && stepMillis % Limits.MINUTE == 0;
    long oldMillis = BACKLOG_AGE_MILLIS + (coarse ? Limits.MINUTE : 0);
    long slowerMillis = fix.arrivedAt - pulse.aliveAt - stepMillis;
    boolean fresh = !future && ageMillis <= oldMillis + world.lagMillis(device.operator());
    boolean keptUp = stepMillis > 0 && slowerMillis <= BACKLOG_AGE_MILLIS;
    // Under a position that is still held, an earlier one is filling the gap.
    if (heard && (stepMillis >= 0 || !device.has(Device.GAPS))) {
      return fresh || keptUp || stepMillis == 0 || keepsPace(world, device, fix);
    }
    boolean newer =
        stepMillis > 0
            || (lenient && stepMillis == 0 && fix.seq > Math.min(pulse.seq, device.seq()));
    boolean leaps =
        future
            && device.has(Device.KEEPS_TIME)
            && !(lenient && -slowerMillis <= BACKLOG_AGE_MILLIS);
    return newer && (fresh || keptUp) && !leaps;
  }

  /// For a clock that has been set back.
  private static boolean keepsPace(World world, Device device, Fix fix) {
    long own = Pace.of(fix.timeMillis, world.wallMillis);
    return Pace.isLive(device.pace())
        && Math.abs(Pace.slowerMillis(own, device.pace())) <= BACKLOG_AGE_MILLIS;
  }
}
