package dev.waypost.engine.judge;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Haste;
import dev.waypost.engine.state.Haste.Waypoint;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.World;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.List;
import java.util.TreeSet;

/// Raises one `speeding` in an episode, at the second believed position in a row that is inside the
/// zone and above its limit.
record Speeding(World world, Transitions transitions) {
  /// False if it is plain that [#judge] has nothing to do.
  boolean mayConcern(Device device, Fix fix, Place place) {
    return device.operator().hasSpeedLimits
        && device.has(Device.INSIDE)
        && world.raisesNotices
        && Speedometer.mayMove(device, fix, place);
  }

  /// For a position whose transitions have been logged, and which is about to become the believed
  /// one.
  void judge(Device device, Fix fix, Place place, long decidedSeq, int flags) {
    Episodes open = mayConcern(device, fix, place) ? device.episodes() : null;
    if (open == null) {
      return;
    }
    Haste before = world.watches.hastes.get(device.index());
    Haste last =
        before != null && before.at().compareTo(device.believedMark()) == 0 ? before : null;
    Speedometer meter =
        new Speedometer(
            device,
            fix,
            place,
            last != null && last.at().equals(device.believedMark()) ? last.trail() : List.of());
    List<Waypoint> trail = meter.trail();
    Haste now = null;
    world.meter.chargeWork(device, open.size() / Meter.PAIRS_A_STEP);
    for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
      int revision = open.revision(pair);
      double limit = world.revisions.speedingAboveMps(revision);
      int speedDmps = meter.dmpsSince(open.enteredAtMillis(pair));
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
      if (fast && wasFast && !alerted) {
        transitions.at(fix, 0, decidedSeq, flags);
        transitions.notice(device, open, pair, new Notice.Speeding(speedDmps));
        alerted = true;
      }
      fast |= wasFast && followed && meter.sharesItsTime();
      if (now == null && (fast || alerted || followed)) {
        now = new Haste(fix.mark(), new TreeSet<>(), new TreeSet<>(), trail);
      }
      if (now != null && (fast || alerted)) {
        (alerted ? now.alerted() : now.fast()).add(name);
      }
    }
    device.operator().tally.countWatches(device, -1);
    world.watches.hastes.set(device.index(), now);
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
