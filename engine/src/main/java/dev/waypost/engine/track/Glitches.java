package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;
import static dev.waypost.engine.track.Floats.root;
import static dev.waypost.engine.track.Floats.square;

/// Looks ahead from a surprising position to tell a glitch from a real move.
///
/// From a steady track, an excursion is a glitch if a later position is back where the track would
/// be. While a vehicle turns or brakes there is no such place, and [Excursions] weighs the
/// evidence.
final class Glitches {
  static final int MAX_POSITIONS = 3;

  /// The ruling that needs another position.
  static final int UNDECIDED = -1;

  private static final int MAX_SPAN_MILLIS = 20_000;

  /// One position a minute, with some slack for an uneven timer.
  static final int SLOWEST_MILLIS = 66_000;

  /// The same for one in 90 s, if the track shows a receiver's noise and so was not typed.
  static final int SLOWEST_NOISY_MILLIS = 99_000;

  /// At a slower rate, more true positions on the move would be dropped than glitches, unless the
  /// step is a spurt: faster than the last by this much.
  private static final int SLOWEST_DRIVING_MILLIS = 40_000;

  private static final float SPURT_MPS = 10;

  /// Or unless the vehicle may have stood throughout: the step is no longer than glitches are, and
  /// the receiver reports no such speed.
  private static final float LONGEST_METERS = 520;

  private static final int UNDER_WAY_DMPS = 50;

  /// It did stand if the next position is back within this share of that step, and within a creep.
  private static final float BACK_SHARE = 0.3f;

  private static final float CREEP_METERS = 45;

  /// Speeding up and then braking can also end where a steady track would, having strayed by this.
  private static final float SWING_MPS2 = 0.5f;

  private static final float NEW_SPEED_MPS = 3;

  /// What juts out further and is no glitch is a real turn.
  private static final float MOST_DOUBT_METERS = 40;

  static final float MOST_GAIN = 1.6f;
  static final float LINE_GATES_SQUARED = 0.3f;

  /// Within a longer step a vehicle can stop, or go round a corner, and leave no sign of it.
  static final int BRIEF_MILLIS = 12_000;

  /// Shares of the square of the step before.
  static final float BRAKING_SHARE = 0.6f;

  static final float LEVEL_SHARE = 0.8f;

  private static final float SQUARE_CORNER_SHARE = 0.5f;

  private final Ahead ahead = new Ahead();
  private final Excursions excursions = new Excursions(ahead);

  /// The length of the glitch that starts the window, 0 for none, or [#UNDECIDED]. The window's
  /// first position missed the track by more than `gateMeters`.
  int review(
      Track track, Plane plane, Step step, Undecided window, float gateMeters, boolean last) {
    long elapsedMillis = step.elapsedMillis;
    if (!mayStart(track, step)) {
      return 0;
    }
    if (window.size() == 1) {
      return last ? 0 : UNDECIDED;
    }
    boolean steady = isSteady(track, elapsedMillis);
    boolean driving = isDriving(track, step);
    ahead.project(track, plane, window);
    int longest = longestGlitch(window);
    for (int length = 1; steady && length <= longest && length < ahead.size; length++) {
      if (returns(length, gateMeters, driving && elapsedMillis <= MAX_SPAN_MILLIS)
          && !ahead.isOnTheWay(length, gateMeters)) {
        return length;
      }
    }
    if (!driving) {
      return last || ahead.size > longest ? 0 : UNDECIDED;
    }
    if (mayHaveStopped(track, step)
        && length(ahead.east[1], ahead.north[1])
            < Math.min(CREEP_METERS, BACK_SHARE * root(step.squared))) {
      return 1;
    }
    boolean mayYetReturn = steady && ahead.size <= longest && !reportsNewSpeed(window);
    boolean must = last || ahead.size > longest + 1;
    return mayYetReturn && !must
        ? UNDECIDED
        : excursions.glitchAtStart(track, gateMeters, longest, must);
  }

  /// How far a surprise that was held, and is no glitch, juts out if the next position turns back.
  float jutMeters(Track track, Plane plane, Step step, Undecided window) {
    if (window.size() == 1
        || !track.isLive()
        || !mayStart(track, step)
        || window.timeMillis[1] - window.timeMillis[0] > slowestMillis(track)) {
      return 0;
    }
    ahead.project(track, plane, window);
    return ahead.jut();
  }

  /// The exit margin for such a position. It may still be a small glitch, on top of its noise, and
  /// must not close an episode by that alone.
  static float marginMeters(float noiseMeters, float jutMeters) {

    return Math.max(noiseMeters, Math.min(noiseMeters + jutMeters, MOST_DOUBT_METERS));
  }

  /// Whether a surprise need not be held, because the vehicle brakes or gains speed along its line.
  /// Even a glitch is then at a place that it passes.
  static boolean keepsLine(Track track, Step step, float gateSquared) {
    float lastSquared = square(step.lastEast, step.lastNorth);
    float along = step.east * step.lastEast + step.north * step.lastNorth;
    float across = step.east * step.lastNorth - step.north * step.lastEast;
    return track.standing == 0
        && along > 0
        && along < MOST_GAIN * lastSquared
        && square(across) < LINE_GATES_SQUARED * gateSquared * lastSquared
        && step.elapsedMillis <= BRIEF_MILLIS
        && isDriving(track, step)
        && !stopsBraking(track, step, gateSquared);
  }

  /// Whether a vehicle that was braking goes on as fast. That is a surprise too: it may have
  /// stopped, and the step be a glitch.
  static boolean stopsBraking(Track track, Step step, float gateSquared) {
    return track.has(Track.BRAKING)
        && step.squared > gateSquared
        && step.squared > LEVEL_SHARE * square(step.lastEast, step.lastNorth);
  }

  static void noteBraking(Track track, Step step) {
    track.set(
        Track.BRAKING,
        track.standing == 0
            && step.squared < BRAKING_SHARE * square(step.lastEast, step.lastNorth)
            && track.isLive());
  }

  static void noteResuming(Track track, Step step) {
    track.set(
        Track.RESUMED,
        step.elapsedMillis > Math.max(SLOWEST_MILLIS, 3L * track.intervalMillis)
            && track.standing == 0
            && track.isLive());
  }

  /// How far the way may have strayed from the middle of a step, as a share of its length. One that
  /// lacks a position may cut a corner, if it turns, or if the position was passed over on a track
  /// too unsteady to be sure of that. A square corner is taken for the worst.
  static float detourShare(Track track, Step step, float gateSquared) {
    if (step.elapsedMillis <= BRIEF_MILLIS
        || 2 * step.elapsedMillis <= 3L * track.intervalMillis
        || !track.isLive()) {
      return 0;
    }
    if (track.has(Track.UNBROKEN) && !track.isSteady()) {
      return SQUARE_CORNER_SHARE;
    }
    float acrossSquared = step.acrossSquared(step.lastEast, step.lastNorth);
    return acrossSquared > gateSquared
        ? Math.min(root(acrossSquared / step.squared), SQUARE_CORNER_SHARE)
        : 0;
  }

  /// Whether a surprising step may be a glitch.
  static boolean mayStart(Track track, Step step) {
    return isSteady(track, step.elapsedMillis) || isDriving(track, step);
  }

  private static boolean isSteady(Track track, long elapsedMillis) {
    return track.isSteady()
        ? elapsedMillis <= slowestMillis(track) || (track.has(Track.UNBROKEN) && track.standing > 0)
        : track.isNewlyParked()
            && elapsedMillis
                <= Math.clamp(2L * track.intervalMillis, MAX_SPAN_MILLIS, slowestMillis(track));
  }

  /// The longest step that may begin a glitch. A longer one ends a silence.
  private static int slowestMillis(Track track) {
    return (track.intervalMillis > SLOWEST_MILLIS && (track.isLive() || track.isAllButLive()))
            || (isSlowReceiver(track) && track.samples > 0)
        ? SLOWEST_NOISY_MILLIS
        : SLOWEST_MILLIS;
  }

  /// Whether a track that does not look typed is so slow that only its noise can show glitches.
  static boolean isSlowReceiver(Track track) {
    return track.intervalMillis > SLOWEST_MILLIS
        && track.intervalMillis <= SLOWEST_NOISY_MILLIS
        && !StaleFixes.looksRounded(track.latE7, track.lonE7);
  }

  /// Whether a noisy receiver has gone on reporting. One that wakes is left to [Waking].
  private static boolean isDriving(Track track, Step step) {
    long elapsedMillis = step.elapsedMillis;
    boolean goesOn =
        (track.standing > 0
                || track.intervalMillis <= SLOWEST_DRIVING_MILLIS
                || isSpurt(step)
                || mayHaveStopped(track, step))
            && (track.has(Track.UNBROKEN)
                || stoodThroughALoss(track, step)
                || elapsedMillis <= Math.min(3L * track.intervalMillis, slowestMillis(track)));
    return (track.isLive() || track.isAllButLive())
        && (elapsedMillis <= MAX_SPAN_MILLIS
            || (goesOn && !StaleFixes.looksRounded(track.latE7, track.lonE7)));
  }

  /// At one position a minute, that is more often a short call at a dead end.
  private static boolean mayHaveStopped(Track track, Step step) {
    return isSlowReceiver(track)
        && step.squared < square(LONGEST_METERS)
        && step.speedDmps < UNDER_WAY_DMPS;
  }

  /// One missing position is no sleep.
  private static boolean stoodThroughALoss(Track track, Step step) {
    return track.standing > 0
        && track.intervalMillis <= slowestMillis(track)
        && step.isUsual(track);
  }

  private static boolean isSpurt(Step step) {
    return step.squared > square(length(step.lastEast, step.lastNorth) + SPURT_MPS * step.seconds);
  }

  /// How many positions a glitch that starts the window may have, counting those still to come.
  static int longestGlitch(Undecided window) {
    for (int i = 1; i < MAX_POSITIONS && i < window.size(); i++) {
      if (window.timeMillis[i] - window.timeMillis[0] > MAX_SPAN_MILLIS) {
        return i;
      }
    }
    return MAX_POSITIONS;
  }

  /// Whether the position after `length` others is back on the track that they all missed.
  private boolean returns(int length, float gateMeters, boolean driving) {
    float back = ahead.miss(length);
    boolean moving = ahead.velocityEast != 0 || ahead.velocityNorth != 0;
    float near = gateMeters * (1 + length * (moving ? 0.5f : 0.15f));
    if (back > 2 * near) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      float drivable =
          driving && moving
              ? SWING_MPS2 * ahead.seconds[i] * (ahead.seconds[length] - ahead.seconds[i])
              : 0;
      if (ahead.miss(i) < back * (back > near ? 3 : 1.5f) + drivable) {
        return false;
      }
    }
    return true;
  }

  /// Whether the receiver itself says that the track is no longer steady.
  private boolean reportsNewSpeed(Undecided window) {
    float wasMps = length(ahead.velocityEast, ahead.velocityNorth);
    return window.speedDmps[0] >= 0 && Math.abs(window.speedDmps[0] / 10f - wasMps) > NEW_SPEED_MPS;
  }
}
