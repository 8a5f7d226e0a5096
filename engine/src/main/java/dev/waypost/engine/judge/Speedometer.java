package dev.waypost.engine.judge;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Haste.Waypoint;
import dev.waypost.engine.state.Repeat;
import dev.waypost.engine.state.Stretch;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How fast a device was at a position that is about to become its believed one.
///
/// @param before the [Haste#trail] up to its last position, if that has one
/// @param repeat one that may have made its step seem briefer than it was
record Speedometer(
    Device device, Fix fix, Place place, List<Waypoint> before, @Nullable Repeat repeat) {
  private static final int FASTEST_DMPS = 100_000;

  /// A track that is slower than a speed by this factor shows that it was sent in knots.
  private static final double OTHER_UNIT = 1.5;

  /// A track must be as near as this to overrule the protocol's own unit.
  private static final double SAME_UNIT = 1.25;

  /// In less time than this, noise can hide much of a speed.
  private static final long BASELINE_MILLIS = 5 * Limits.SECOND;

  /// A noisy device is measured over so long that its noise hides no more than this.
  private static final double HIDDEN_MPS = 4;

  /// Noise mostly drifts, and only this share of it changes within a few seconds.
  private static final double JITTER_SHARE = 0.25;

  /// A track refutes a stated speed if it is slower by this factor.
  private static final double REFUTING_TIMES = 3;

  /// In a longer step a vehicle can stop or turn round, so the factor grows by one in this time.
  private static final double MANOEUVRE_MILLIS = 10 * Limits.SECOND;

  /// Few things that are tracked are this fast, but many a code for "unknown" is.
  private static final int WILD_DMPS = 400;

  /// False if it plainly has no speed.
  static boolean mayMove(Device device, Fix fix, Place place) {
    Speedometer meter = new Speedometer(device, fix, place, List.of(), null);
    return fix.speedDmps > 0 || meter.aloneDmps() > 0 || meter.isBriefStep();
  }

  /// The speed that was sent, or else the least that explains the track since a time.
  int dmpsSince(long sinceMillis) {
    if (isGuessed()) {
      return inTracksUnit(fix.statedDmps());
    }
    if (before.size() < 2 || !isBriefStep() || sharesItsTime()) {
      return aloneDmps();
    }
    Waypoint first = before.getFirst();
    Waypoint next = before.get(before.size() - 2);
    if (first.timeMillis() < sinceMillis || fix.timeMillis - first.timeMillis() < BASELINE_MILLIS) {
      return aloneDmps();
    }
    // One jump of the place or the clock raises the mean, but only one part of the trail.
    double jitterMeters = JITTER_SHARE * place.noiseMeters;
    int partsDmps = Math.min(dmpsFrom(before.getLast(), 0), dmpsFrom(next, jitterMeters));
    partsDmps =
        first.equals(next)
            ? partsDmps
            : Math.min(partsDmps, dmpsBetween(first, next, jitterMeters));
    int steadyDmps = Math.min(partsDmps, dmpsFrom(first, place.noiseMeters));
    return Math.max(aloneDmps(), steadyDmps);
  }

  /// The stretch up to this position that goes furthest to show a speed above a limit.
  @Nullable Stretch extend(@Nullable Stretch known, double limitMps) {
    long lastMillis = device.believedTimeMillis();
    if (repeat == null
        || fix.speedDmps != Position.UNKNOWN
        || !isMeasurable()
        || fix.timeMillis <= lastMillis) {
      return null;
    }
    if (fix.latE7 == device.latE7() && fix.lonE7 == device.lonE7()) {
      return known;
    }
    // Noise lengthens a whole way by its own size, but each step only at right angles.
    double noiseDm = 10 * place.noiseMeters;
    double seenDm = dmpsFrom(lastPlace(), 0) * (fix.timeMillis - lastMillis) / 1_000.0;
    double jitterDm = JITTER_SHARE * noiseDm;
    long stepDm = (long) Math.sqrt(Math.max(0, seenDm * seenDm - jitterDm * jitterDm));
    var step = new Stretch(Math.max(lastMillis, repeat.lastMillis()), (long) -noiseDm, stepDm);
    return known == null ? step : known.then(step, limitMps);
  }

  /// For a position that is fast, as the last was: whether the step between them is far too short
  /// for the speed that was sent. A made-up trip may give any speed, if it is a likely one.
  boolean refutesStated() {
    long millis = fix.timeMillis - device.believedTimeMillis();
    if (fix.statedDmps() <= 0
        || millis <= 0
        || !isMeasurable()
        || !device.follows(Provision.THE_TRACK_BOUNDS_A_SPEED)) {
      return false;
    }
    boolean wild = fix.statedDmps() >= WILD_DMPS;
    if (fix.latE7 == device.latE7() && fix.lonE7 == device.lonE7()) {
      return wild && !TrackFilter.looksTyped(fix.latE7, fix.lonE7);
    }
    double times = wild ? REFUTING_TIMES : Math.max(REFUTING_TIMES, millis / MANOEUVRE_MILLIS);
    int mostDmps = dmpsFrom(lastPlace(), -JITTER_SHARE * place.noiseMeters);
    return (wild || place.established) && fix.statedDmps() > times * mostDmps;
  }

  /// Whether this position and the last have speeds whose unit is a guess. Only the way between two
  /// such can show it, since one alone may have been taken just after a start.
  boolean revisesLast() {
    return isGuessed() && !before.isEmpty() && before.getLast().guessedDmps() > 0;
  }

  /// The last position's speed, if this one [#revisesLast].
  int lastDmps() {
    return inTracksUnit(before.getLast().guessedDmps());
  }

  /// Whether it has moved, and has the time of the last position. That measures nothing.
  boolean sharesItsTime() {
    return !isGuessed() && isBriefStep() && fix.timeMillis == device.believedTimeMillis();
  }

  /// The [Haste#trail] up to this position.
  List<Waypoint> trail() {
    if (!isGuessed() && !isBriefStep()) {
      return List.of();
    }
    if (sharesItsTime()) {
      return before; // Of positions that share a time, only the first was taken then.
    }
    Waypoint here =
        new Waypoint(fix.timeMillis, place.latE7, place.lonE7, isGuessed() ? fix.statedDmps() : 0);
    if (before.size() < 2 || !isBriefStep()) {
      return List.of(here, here);
    }
    Waypoint next = before.get(before.size() - 2);
    double enoughMillis = Math.max(BASELINE_MILLIS, Limits.SECOND * place.noiseMeters / HIDDEN_MPS);
    return fix.timeMillis - next.timeMillis() >= enoughMillis
        ? List.of(next, here, here)
        : List.of(before.getFirst(), next, here);
  }

  private boolean isGuessed() {
    return GuessedSpeed.isMarked(fix.speedDmps);
  }

  private boolean isStated() {
    return fix.speedDmps >= 0 && !isGuessed();
  }

  private boolean isMeasurable() {
    return device.has(Device.PLACED) && fix.ownTime && fix.trusted;
  }

  /// Whether it has moved in too short a time for that step to be measured alone. Within a second,
  /// the filter may hold the place of a device that moves.
  private boolean isBriefStep() {
    long millis = fix.timeMillis - device.believedTimeMillis();
    return !isStated()
        && millis < BASELINE_MILLIS
        && device.follows(Provision.SPEED_IS_MEASURED_FAIRLY)
        && isMeasurable()
        && (millis < Limits.SECOND || dmpsFrom(lastPlace(), 0) > 0);
  }

  /// The speed that was sent, or else the least that explains the step, given the device's noise.
  private int aloneDmps() {
    return isStated() ? fix.speedDmps : stepDmps();
  }

  /// The least speed that explains the step.
  int stepDmps() {
    long lastMillis = device.believedTimeMillis();
    if (!isMeasurable() || fix.timeMillis <= lastMillis) {
      return 0;
    }
    double share = repeat == null ? 1 : repeat.shareOf(lastMillis, fix.timeMillis);
    return (int) Math.round(share * dmpsFrom(lastPlace(), place.noiseMeters));
  }

  /// A guessed speed in the unit that the track shows, or as it was read if that shows none.
  private int inTracksUnit(int readDmps) {
    if (!revisesLast() || !isMeasurable()) {
      return readDmps;
    }
    Waypoint from = isBriefStep() ? trail().getFirst() : lastPlace();
    long millis = fix.timeMillis - from.timeMillis();
    if (millis <= 0 || dmpsFrom(from, 0) == 0) {
      return readDmps;
    }
    int trackDmps = dmpsFrom(from, millis < BASELINE_MILLIS ? place.noiseMeters : 0);
    // It may have gone at the least of its stated speeds for nearly all the way.
    int leastDmps = Math.min(fix.statedDmps(), before.getLast().guessedDmps());
    if (GuessedSpeed.of(fix.speedDmps) == GuessedSpeed.MPS) {
      leastDmps = isBriefStep() ? Math.min(leastDmps, from.guessedDmps()) : leastDmps;
      return leastDmps < OTHER_UNIT * trackDmps
          ? readDmps
          : (int) Math.round(readDmps * GuessedSpeed.MPS_PER_KNOT);
    }
    int mostDmps =
        Math.max(from.guessedDmps(), Math.max(fix.statedDmps(), before.getLast().guessedDmps()));
    return asMps(mostDmps) < SAME_UNIT * trackDmps && trackDmps < SAME_UNIT * asMps(mostDmps)
        ? asMps(readDmps)
        : readDmps;
  }

  /// What a guessed speed is if its sender meant metres a second.
  private int asMps(int readDmps) {
    return GuessedSpeed.of(fix.speedDmps) == GuessedSpeed.KNOTS
        ? (int) Math.round(readDmps / GuessedSpeed.MPS_PER_KNOT)
        : readDmps;
  }

  private Waypoint lastPlace() {
    return new Waypoint(device.believedTimeMillis(), device.placeLatE7(), device.placeLonE7(), 0);
  }

  private int dmpsFrom(Waypoint from, double noiseMeters) {
    return dmpsBetween(
        from, new Waypoint(fix.timeMillis, place.latE7, place.lonE7, 0), noiseMeters);
  }

  private static int dmpsBetween(Waypoint from, Waypoint to, double noiseMeters) {
    double meters = Ground.meters(from.lonE7(), from.latE7(), to.lonE7(), to.latE7());
    long millis = Math.max(1, to.timeMillis() - from.timeMillis());
    return Math.clamp(Math.round((meters - noiseMeters) * 10_000 / millis), 0, FASTEST_DMPS);
  }
}
