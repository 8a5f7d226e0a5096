package dev.waypost.engine.judge;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Haste;
import dev.waypost.engine.state.Haste.Waypoint;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Repeat;
import dev.waypost.engine.state.Stretch;
import dev.waypost.engine.state.World;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Raises one `speeding` in an episode, at the second believed position in a row that is inside the
/// zone and above its limit.
record Speeding(World world, Transitions transitions) {
  /// False if it is plain that [#judge] has nothing to do.
  boolean mayConcern(Device device, Fix fix, Place place) {
    return device.operator().hasSpeedLimits
        && world.raisesNotices
        && ((device.has(Device.INSIDE) && Speedometer.mayMove(device, fix, place))
            || (place.fromRest ? setsOff(device) : beginsRepeat(device, fix)));
  }

  /// Whether a device with no stated speed gives its believed place again.
  private boolean beginsRepeat(Device device, Fix fix) {
    return fix.latE7 == device.latE7()
        && fix.lonE7 == device.lonE7()
        && fix.speedDmps == Position.UNKNOWN
        && fix.timeMillis > device.believedTimeMillis()
        && world.has(Provision.THE_TRACK_BOUNDS_A_SPEED);
  }

  /// Whether a device that was at rest has ended a [Repeat].
  private boolean setsOff(Device device) {
    Haste haste = device.has(Device.MOVING) ? world.watches.hastes.get(device.index()) : null;
    return haste != null && haste.repeat() != null && haste.repeat().isOpen();
  }

  /// For a position that is not believed, as a repeat is that comes at speed.
  void passOver(Device device, Fix fix) {
    if (device.operator().hasSpeedLimits && world.raisesNotices && beginsRepeat(device, fix)) {
      Haste old = world.watches.hastes.get(device.index());
      old = old == null ? blank(device.believedMark(), List.of(), null) : old;
      var repeat = new Repeat(device.believedTimeMillis(), fix.timeMillis, false);
      keep(
          device,
          new Haste(old.at(), old.fast(), old.alerted(), old.trail(), repeat, old.stretches()));
    }
  }

  /// The repeat that bears on a position and on those after it.
  private @Nullable Repeat repeatAt(Device device, Fix fix, Place place, @Nullable Repeat known) {
    long lastMillis = device.believedTimeMillis();
    if (!place.fromRest && beginsRepeat(device, fix)) {
      return new Repeat(lastMillis, fix.timeMillis, true);
    }
    if (known == null || !known.mattersAt(fix.timeMillis)) {
      return null;
    }
    return known.isOpen() && device.has(Device.MOVING)
        ? new Repeat(known.firstMillis(), Math.max(known.lastMillis(), lastMillis), false)
        : known;
  }

  /// For a position whose transitions have been logged, and which is about to become the believed
  /// one.
  void judge(Device device, Fix fix, Place place, long decidedSeq, int flags) {
    if (!mayConcern(device, fix, place)) {
      return;
    }
    Haste before = world.watches.hastes.get(device.index());
    Repeat known = before == null ? null : before.repeat();
    Repeat repeat = repeatAt(device, fix, place, known);
    Episodes open = device.episodes();
    if (open == null) {
      keep(device, repeat == null ? null : blank(fix.mark(), List.of(), repeat));
      return;
    }
    boolean repeated = known != null && known.isOpen();
    Haste last =
        before != null && (repeated || before.at().compareTo(device.believedMark()) == 0)
            ? before
            : null;
    Speedometer meter =
        new Speedometer(
            device,
            fix,
            place,
            last != null && last.at().equals(device.believedMark()) ? last.trail() : List.of(),
            repeat);
    List<Waypoint> trail = meter.trail();
    Haste now = repeat == null ? null : blank(fix.mark(), trail, repeat);
    world.meter.chargeWork(device, open.size() / Meter.PAIRS_A_STEP);
    for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
      int revision = open.revision(pair);
      double limit = world.revisions.speedingAboveMps(revision);
      int speedDmps = meter.dmpsSince(open.enteredAtMillis(pair));
      if (now != null && repeat != null && limit > 0) {
        String name = nameOf(open, pair);
        Stretch stretch = meter.extend(last == null ? null : last.stretches().get(name), limit);
        if (stretch != null) {
          now.stretches().put(name, stretch);
          speedDmps = Math.max(speedDmps, stretch.dmpsBy(fix.timeMillis));
        }
      }
      boolean fast =
          limit > 0 && isAbove(speedDmps, limit) && !Borderline.isInMargin(open, revision);
      boolean followed = limit > 0 && !trail.isEmpty();
      if (!fast && !followed && before == null) {
        continue;
      }
      String name = nameOf(open, pair);
      boolean alerted = before != null && before.alerted().contains(name);
      boolean wasFast =
          last != null
              && last.fast().contains(name)
              && (!meter.revisesLast() || isAbove(meter.lastDmps(), limit));
      if (fast && wasFast && meter.refutesStated()) {
        speedDmps = meter.stepDmps();
        fast = isAbove(speedDmps, limit);
      }
      if (fast && wasFast && !alerted) {
        transitions.at(fix, 0, decidedSeq, flags);
        transitions.notice(device, open, pair, new Notice.Speeding(speedDmps));
        alerted = true;
      }
      fast |=
          wasFast
              && ((followed && meter.sharesItsTime())
                  || (repeat != null && repeat.lastMillis() == fix.timeMillis));
      if (now == null && (fast || alerted || followed)) {
        now = blank(fix.mark(), trail, null);
      }
      if (now != null && (fast || alerted)) {
        (alerted ? now.alerted() : now.fast()).add(name);
      }
    }
    keep(device, now);
  }

  private static Haste blank(Mark at, List<Waypoint> trail, @Nullable Repeat repeat) {
    return new Haste(at, new TreeSet<>(), new TreeSet<>(), trail, repeat, new TreeMap<>());
  }

  private void keep(Device device, @Nullable Haste haste) {
    device.operator().tally.countWatches(device, -1);
    world.watches.hastes.set(device.index(), haste);
    device.operator().tally.countWatches(device, 1);
  }

  /// A speed is kept in tenths, so one that is just under its limit may have been rounded up.
  private boolean isAbove(int speedDmps, double limitMps) {
    return world.has(Provision.SPEED_IS_MEASURED_FAIRLY)
        ? speedDmps > Position.speedDmps(limitMps)
        : speedDmps / 10.0 > limitMps;
  }

  private String nameOf(Episodes open, int pair) {
    return open.openingEpoch(pair)
        + " "
        + open.openingSeq(pair)
        + " "
        + open.openingNumber(pair)
        + " "
        + world.revisions.id(open.revision(pair));
  }
}
