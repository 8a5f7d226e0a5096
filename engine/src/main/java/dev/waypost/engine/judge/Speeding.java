package dev.waypost.engine.judge;

import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Haste;
import dev.waypost.engine.state.Haste.Waypoint;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Raises one `speeding` in an episode, at the second believed position in a row that is inside the
/// zone and above its limit.
record Speeding(World world, Transitions transitions) {
  private static final int FASTEST_DMPS = 100_000;

  /// Speeds that differ by this factor are in different units. A metre a second is 1.94 knots.
  private static final double OTHER_UNIT = 1.5;

  /// In less time than this, noise can hide much of a speed.
  private static final long BASELINE_MILLIS = 5 * Limits.SECOND;

  /// False if it is plain that [#judge] has nothing to do.
  boolean mayConcern(Device device, Fix fix, Place place) {
    return device.operator().hasSpeedLimits
        && device.has(Device.INSIDE)
        && world.raisesNotices
        && (fix.speedDmps > 0
            || speedDmps(device, fix, place) > 0
            || stepDmps(device, fix, place) > 0);
  }

  /// The speed of a step with no allowance for noise, if it is too short to be measured alone.
  private int stepDmps(Device device, Fix fix, Place place) {
    long millis = fix.timeMillis - device.believedTimeMillis();
    boolean brief =
        !isStated(fix) && millis < BASELINE_MILLIS && world.has(Provision.SPEED_IS_MEASURED_FAIRLY);
    return brief && isMeasurable(device, fix) ? leastDmps(lastPlace(device), fix, place, 0) : 0;
  }

  private static boolean isStated(Fix fix) {
    return fix.speedDmps >= 0 && !GuessedSpeed.isMarked(fix.speedDmps);
  }

  /// A speed whose unit is a guess, or 0 if the track may show it to be nearly twice too high.
  private static int guessedDmps(Device device, List<Waypoint> trail, Fix fix, Place place) {
    if (!GuessedSpeed.isMarked(fix.speedDmps)) {
      return 0;
    }
    if (!isMeasurable(device, fix) || leastDmps(lastPlace(device), fix, place, 0) == 0) {
      return fix.statedDmps();
    }
    Waypoint from = trail.isEmpty() ? lastPlace(device) : trail.getFirst();
    double noiseMeters =
        fix.timeMillis - from.timeMillis() < BASELINE_MILLIS ? place.noiseMeters : 0;
    return fix.statedDmps() < OTHER_UNIT * leastDmps(from, fix, place, noiseMeters)
        ? fix.statedDmps()
        : 0;
  }

  private static boolean isMeasurable(Device device, Fix fix) {
    return device.has(Device.PLACED) && fix.ownTime && fix.trusted;
  }

  private static Waypoint lastPlace(Device device) {
    return new Waypoint(device.believedTimeMillis(), device.placeLatE7(), device.placeLonE7());
  }

  /// The speed that was sent, or else the least that explains the step, given the device's noise.
  private static int speedDmps(Device device, Fix fix, Place place) {
    if (isStated(fix)) {
      return fix.speedDmps;
    }
    return isMeasurable(device, fix) && fix.timeMillis > device.believedTimeMillis()
        ? leastDmps(lastPlace(device), fix, place, place.noiseMeters)
        : 0;
  }

  private static int leastDmps(Waypoint from, Fix fix, Place place, double noiseMeters) {
    double meters = Ground.meters(from.lonE7(), from.latE7(), place.lonE7, place.latE7);
    long millis = Math.max(1, fix.timeMillis - from.timeMillis());
    return Math.clamp(Math.round((meters - noiseMeters) * 10_000 / millis), 0, FASTEST_DMPS);
  }

  /// The places to measure from after a brief step. The first is one to two baselines old, once the
  /// device has moved for so long.
  private static List<Waypoint> trailTo(
      Device device, @Nullable Haste before, Fix fix, Place place) {
    Waypoint here = new Waypoint(fix.timeMillis, place.latE7, place.lonE7);
    if (before == null || before.trail().isEmpty() || !before.at().equals(device.believedMark())) {
      // Of positions that share a time, only the first was taken then.
      return fix.timeMillis > device.believedTimeMillis() ? List.of(here) : List.of();
    }
    Waypoint newest = before.trail().getLast();
    return fix.timeMillis - newest.timeMillis() >= BASELINE_MILLIS
        ? List.of(newest, here)
        : before.trail();
  }

  /// For a position whose transitions have been logged, and which is about to become the believed
  /// one.
  void judge(Device device, Fix fix, Place place, long decidedSeq, int flags) {
    Episodes open = mayConcern(device, fix, place) ? device.episodes() : null;
    if (open == null) {
      return;
    }
    int aloneDmps = speedDmps(device, fix, place);
    int stepDmps = stepDmps(device, fix, place);
    Haste before = world.watches.hastes.get(device.index());
    List<Waypoint> trail = stepDmps > 0 ? trailTo(device, before, fix, place) : List.of();
    boolean ties = stepDmps > 0 && fix.timeMillis == device.believedTimeMillis();
    int steadyDmps =
        trail.size() < 2 || ties
            ? 0
            : Math.min(stepDmps, leastDmps(trail.getFirst(), fix, place, place.noiseMeters));
    int guessedDmps = guessedDmps(device, trail, fix, place);
    Haste now = null;
    world.meter.chargeWork(device, open.size() / Meter.PAIRS_A_STEP);
    for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
      int revision = open.revision(pair);
      double limit = world.revisions.speedingAboveMps(revision);
      boolean measuredInside =
          steadyDmps > 0 && trail.getFirst().timeMillis() >= open.enteredAtMillis(pair);
      int surelyDmps = Math.max(aloneDmps, measuredInside ? steadyDmps : 0);
      int speedDmps = surelyDmps < OTHER_UNIT * guessedDmps ? guessedDmps : surelyDmps;
      boolean fast =
          limit > 0 && isAbove(speedDmps, limit) && !Borderline.isInMargin(open, revision);
      boolean followed = limit > 0 && !trail.isEmpty();
      if (!fast && !followed && before == null) {
        continue;
      }
      String name = nameOf(open, pair);
      boolean alerted = before != null && before.alerted().contains(name);
      if (fast
          && !alerted
          && before != null
          && before.fast().contains(name)
          && before.at().compareTo(device.believedMark()) == 0) {
        transitions.at(fix, 0, decidedSeq, flags);
        transitions.notice(device, open, pair, new Notice.Speeding(speedDmps));
        alerted = true;
      }
      fast |= ties && followed && before != null && before.fast().contains(name);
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
