package dev.waypost.legacy.frozen.track;

import static dev.waypost.legacy.frozen.track.Floats.length;
import static dev.waypost.legacy.frozen.track.Floats.log;
import static dev.waypost.legacy.frozen.track.Floats.root;
import static dev.waypost.legacy.frozen.track.Floats.square;

/// What a path costs, step by step: minus the logarithm of the likelihood that a vehicle drove it.
///
/// In each step the vehicle stands, creeps, keeps its velocity, changes speed along its line,
/// turns, or makes a leap that no vehicle does. The constants were fitted to simulated fleets at 1
/// to 60 s a position and to real buses, both with glitches added
/// (journal/bugs/glitch-at-a-slow-rate.md).
final class Driving {
  private static final float STOP_COST = 1.5f;
  private static final float CREEP_COST = 3.5f;
  private static final float TURN_COST = 1.7f;
  private static final float START_COST = 4;
  private static final float REVERSE_COST = 7;
  private static final float LEAP_COST = 21;

  /// For moving between two positions at which the receiver says that it stands.
  private static final float HOP_COST = 4;

  /// A reported speed may be wrong too.
  private static final float MOST_OVERRUN_COST = 6;

  private static final float STILL_SIGMAS = 3;
  private static final float STANDING_MPS = 0.7f;
  private static final float CREEP_MPS = 0.16f;
  private static final float BRAKING_MPS2 = 0.5f;
  private static final float SWERVE_MPS2 = 0.55f;
  private static final float LINE_RADIANS = 0.05f;

  /// No manoeuvre goes on for longer.
  private static final float MANOEUVRE_SECONDS = 9;

  /// In longer steps, turning round at a dead end is as plain as any other turn, if the way back is
  /// longer than noise makes it.
  private static final float TURN_ROUND_SECONDS = 20;

  private static final float TURN_ROUND_METERS = 50;

  /// Half of a velocity is forgotten in this time.
  private static final float HEADING_SECONDS = 150;

  /// After a leap or a silence the velocity is unknown, and of about this size.
  private static final float ANY_MPS = 15;

  /// A vehicle's mean speed differs from that at a step's ends by about this much a second, for so
  /// many seconds.
  private static final float SURGE_MPS2 = 0.5f;

  private static final float SURGE_SECONDS = 15;

  private final Ahead ahead;
  private float stepVariance;
  private float interval;
  private boolean resumed;
  private float velocityEast;
  private float velocityNorth;
  private float lastSpan;
  private boolean leapt;

  /// The cost of the likeliest way to make the present step, and its variance on each axis.
  private float cost;

  private float variance;

  Driving(Ahead ahead) {
    this.ahead = ahead;
  }

  void setNoise(Track track) {
    stepVariance = track.stepVariance + 1;
    interval = Math.max(track.intervalMillis / 1000f, Step.LEAST_SECONDS);
    resumed = track.has(Track.RESUMED);
  }

  /// Goes back to the last believed position.
  void begin() {
    velocityEast = ahead.velocityEast;
    velocityNorth = ahead.velocityNorth;
    lastSpan = interval;
    leapt = resumed;
  }

  /// How closely the last step was foreseen, as a variance on each axis.
  float variance() {
    return variance;
  }

  boolean hasLeapt() {
    return leapt;
  }

  /// Goes on to position `i` by this step, and returns what that costs.
  float step(int i, float east, float north) {
    float span = ahead.span(i);
    float squared = square(east, north);
    float mps = length(velocityEast, velocityNorth);
    float noise = stepVariance * Math.max(span / interval, 1);
    float bothNoise = noise + square(span / lastSpan) * stepVariance;
    boolean stood =
        square(mps * lastSpan) < square(STILL_SIGMAS) * stepVariance + square(CREEP_MPS * lastSpan);
    float fromMps = i > 0 ? ahead.speedMps[i - 1] : ahead.lastMps;
    float toMps = ahead.speedMps[i];
    boolean hasSpeeds = fromMps >= 0 && toMps >= 0;
    boolean halted = hasSpeeds && fromMps < STANDING_MPS && toMps < STANDING_MPS;

    cost = Float.MAX_VALUE;
    float stop = stood || halted ? 0 : STOP_COST + square(mps / (BRAKING_MPS2 * lastSpan));
    consider(stop, squared, noise);
    consider(stop + CREEP_COST, squared, noise + square(CREEP_MPS * span));

    float hop = halted ? HOP_COST : 0;
    float swerve = SWERVE_MPS2 * span * Math.min((span + lastSpan) / 2, MANOEUVRE_SECONDS);
    float wide = bothNoise + square(swerve);
    float kept = span * HEADING_SECONDS / (HEADING_SECONDS + span);
    float along = stood ? 0 : (east * velocityEast + north * velocityNorth) / mps;
    // Where a position is missing, the vehicle may have stopped and turned round unseen.
    float seen = Math.min(interval / Math.max(span, lastSpan), 1);
    boolean turnsRound =
        Math.min(span, lastSpan) > TURN_ROUND_SECONDS && -along > TURN_ROUND_METERS;
    float reverse = along < 0 && !turnsRound ? REVERSE_COST * square(seen * along) / squared : 0;
    consider(
        hop + (stood ? START_COST : TURN_COST) + reverse,
        square(east - velocityEast * kept, north - velocityNorth * kept),
        wide);
    if (along > 0) {
      consider(hop, square(east - velocityEast * span, north - velocityNorth * span), bothNoise);
      float narrow =
          noise + square(along / (mps * lastSpan)) * stepVariance + square(LINE_RADIANS * along);
      float mean = root(narrow * wide);
      float sigmasSquared = (squared - square(along)) / narrow + square(along - mps * kept) / wide;
      consider(hop, mean * sigmasSquared, mean);
    }
    if (leapt) {
      consider(TURN_COST, squared, noise + square(ANY_MPS * span));
    }
    leapt = cost >= LEAP_COST;
    if (!leapt) {
      velocityEast = east / span;
      velocityNorth = north / span;
      lastSpan = span;
    }
    return Math.min(cost, LEAP_COST)
        + (hasSpeeds ? overrunCost(root(squared), (fromMps + toMps) / 2, span, bothNoise) : 0);
  }

  /// Weighs one way to make the step, with a round normal error. All share the constant left out.
  private void consider(float rarity, float missSquared, float ofVariance) {
    float own = rarity + log(ofVariance) + missSquared / (2 * ofVariance);
    if (own < cost) {
      cost = own;
      variance = ofVariance;
    }
  }

  /// The cost of a step that is longer than the speeds at its ends allow. A receiver measures its
  /// speed apart from its place, so a glitch leaves that true.
  private static float overrunCost(float meters, float mps, float span, float noise) {
    float beyond = Math.max(meters - mps * span, 0);
    float spread = noise + square(SURGE_MPS2 * span * Math.min(span, SURGE_SECONDS));
    return Math.min(square(beyond) / (2 * spread), MOST_OVERRUN_COST);
  }
}
