package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.root;
import static dev.waypost.engine.track.Floats.square;

/// Tells standing from moving, and averages a standing device's positions into its anchor.
final class Standstill {
  /// A reported speed from this up means moving. A receiver measures it apart from the position.
  static final int MOVING_DMPS = 12;

  /// Two reported speeds in a row from this up mean a crawl, of which an average would trail.
  static final int CRAWLING_DMPS = 5;

  /// The noise in a speed reaches that now and then, so a long average gives way only to this.
  static final int SURELY_CRAWLING_DMPS = 8;

  static final float CRAWL_MPS = 0.6f;
  static final float LONGEST_CRAWL_METERS = 50;

  /// How far a standing device's step may go, in sigmas of a step.
  static final float STEP_SIGMAS = 6.8f;

  /// The same for a step that repeats the last.
  static final float REPEATED_SIGMAS = 3.9f;

  /// Within this many sigmas of drift from its anchor, a device has not left.
  static final float NEAR_SIGMAS = 6;

  /// The anchor stays this near the newest position, so that a creeping vehicle drags it along.
  static final float LEASH_SIGMAS = 3;

  /// A receiver that holds its place this far from the anchor has moved there.
  static final float HELD_METERS = 6;

  /// So has one that all but holds it, this many of its steps away. Noise does that about once in
  /// 100 steps.
  static final float HALTED_STEPS = 5;

  /// Or whose step is this many times the last, which noise does as seldom.
  static final float SET_OFF_STEPS = 10;

  /// A shorter one may be a glitch, whose position the leash keeps within the exit margin.
  static final float SET_OFF_METERS = 30;

  /// In this time, drift makes a step about as long as its own width.
  static final float WANDER_SECONDS = 30;

  static final float MOVED_METERS = 15;

  /// A step of this many sigmas is no noise, if it also ends so many sigmas of drift from the
  /// anchor, and no nearer than a held place.
  static final float STRIDE_SIGMAS = 4.5f;

  static final float STRIDE_AWAY_SIGMAS = 3;

  /// A shorter step leaves the average too near for it to matter whether that trails.
  static final float ROLL_METERS = 3;

  /// A step that goes on within 18 degrees of the last has this share of its square across it.
  static final float ROLL_ACROSS_SHARE = 0.1f;

  /// Noise that is new at each position seldom takes one so many sigmas of a step from the anchor.
  static final float WHITE_STEP_SIGMAS = 3;

  /// Moderate drift can pass for white noise, and seldom goes this far.
  static final float WHITE_METERS = 16;

  /// Dragging an anchor of this age is moving up, as in a queue. A younger one is still arriving.
  static final int ARRIVED_MILLIS = 20_000;

  /// An average that spans this long is the place again, and at the second the queue is forgotten.
  static final int QUEUE_MILLIS = 240_000;

  static final int QUEUE_FORGOTTEN_MILLIS = 400_000;

  /// A worse receiver's own position is no better than an average that trails.
  static final float QUEUE_SIGMA_METERS = 10;

  static final int KNOWN_SAMPLES = 10;
  static final int YOUNG_POSITIONS = 3;
  static final int YOUNG_MILLIS = 180_000;

  /// A trailing average may take this many positions to follow its device across an edge.
  static final int SETTLING_POSITIONS = 20;

  static final float WALK_SIGMAS = 3.9f;
  static final float SHORTEST_LEASH_METERS = 8;
  static final float AVERAGE_SECONDS = 600;

  /// A stop that has lasted this long is more than a pause.
  static final int BEGUN_MILLIS = 8_000;

  static final int MILESTONE_MILLIS = 145_000;

  private Standstill() {}

  /// Whether a step is no more than the receiver's noise or a crawl.
  static boolean continues(Track track, Step step) {
    if (step.speedDmps >= MOVING_DMPS) {
      return false;
    }
    float longest = track.standing > 0 ? LONGEST_CRAWL_METERS : LONGEST_CRAWL_METERS / 2;
    float beyondCrawl = step.squared - square(Math.min(CRAWL_MPS * step.seconds, longest));
    if (step.repeatsLast()) {
      return beyondCrawl < square(REPEATED_SIGMAS) * track.stepVariance;
    }
    float awaySquared = square(track.anchorEast - step.east, track.anchorNorth - step.north);
    if (track.standing > 2 && awaySquared < square(NEAR_SIGMAS) * track.driftVariance) {
      return true;
    }
    return beyondCrawl < square(STEP_SIGMAS) * track.stepVariance;
  }

  /// Takes a standing step into the anchor. Returns whether that had to be dragged along.
  static boolean average(Track track, Step step) {
    int count = Math.max(track.standing, 1) + 1;
    int crawlingDmps = isYoung(track) ? CRAWLING_DMPS : SURELY_CRAWLING_DMPS;
    if (step.speedDmps >= crawlingDmps && track.has(Track.CRAWLING)) {
      count = 2;
    }

    float keep = 1 - Math.max(1f / count, step.seconds / (AVERAGE_SECONDS + 3 * step.seconds));
    float awayEast = track.anchorEast - step.east;
    float awayNorth = track.anchorNorth - step.north;
    float awaySquared = square(awayEast, awayNorth);
    if (hasMoved(track, step, awaySquared)) {
      end(track);
      track.standing = 1;
      return true;
    }
    if (step.isUsual(track)) {
      Noise.learnDrift(track, awaySquared, step.seconds);
    }
    // Noise takes many steps to wander its full width, so a young average has a shorter leash.
    float wanderSquared = square(WALK_SIGMAS) * track.stepVariance * (count + 1) / 3;
    float leashSquared =
        Math.max(
            square(SHORTEST_LEASH_METERS),
            Math.min(wanderSquared, square(LEASH_SIGMAS) * Noise.variance(track, step.accuracyDm)));
    boolean dragged = awaySquared * square(keep) > leashSquared;
    if (dragged) {
      keep = root(leashSquared / awaySquared);
      count = count / 2 + 1;
    }
    countMoveUp(track, dragged);
    track.standing = Math.min(count, Track.MAX_STANDING);
    track.anchorEast = awayEast * keep;
    track.anchorNorth = awayNorth * keep;
    return dragged;
  }

  private static void countMoveUp(Track track, boolean dragged) {
    int stoodMillis = track.stoodMillis();
    if (dragged && stoodMillis >= ARRIVED_MILLIS) {
      track.moveUps = Math.min(track.moveUps + 1, Track.MAX_MOVE_UPS);
    } else if (stoodMillis > QUEUE_FORGOTTEN_MILLIS) {
      track.moveUps = 0;
    }
  }

  private static boolean hasMovedUp(Track track) {
    return track.moveUps == Track.MAX_MOVE_UPS;
  }

  /// Whether the device keeps moving up while it seems to stand, so that its average trails it.
  static boolean isInQueue(Track track, Step step) {
    return hasMovedUp(track)
        && track.stoodMillis() <= QUEUE_MILLIS
        && Noise.variance(track, step.accuracyDm) <= square(QUEUE_SIGMA_METERS);
  }

  /// Whether the newest position is a better place than the average: in a queue, at a stop's first
  /// step, whose start may have been on the way, or where white noise has passed for wide drift.
  static boolean mayTrail(Track track, Step step, boolean wasStanding) {
    return isInQueue(track, step)
        || (!wasStanding && step.squared > square(ROLL_METERS))
        || (StepNoise.isWhite(track)
            && square(track.anchorEast, track.anchorNorth)
                > Math.max(square(WHITE_METERS), square(WHITE_STEP_SIGMAS) * track.stepVariance));
  }

  /// For a device that was at its position, and is to be at its average again. One that still
  /// trails would take the device backwards, so it begins anew, and the queue goes on.
  static void leaveQueue(Track track) {
    if (square(track.anchorEast, track.anchorNorth) > square(SHORTEST_LEASH_METERS)) {
      end(track);
      track.standing = 2;
    }
  }

  /// Whether a step that was slow enough for a crawl has plainly gone to another place.
  private static boolean hasMoved(Track track, Step step, float awaySquared) {
    if (step.squared == 0) {
      return awaySquared > square(HELD_METERS) && !track.has(Track.WANDERS);
    }
    if (rollsOn(track, step) || (track.samples < KNOWN_SAMPLES && isTooStill(step, awaySquared))) {
      return true;
    }
    float variance = Noise.variance(track, step.accuracyDm);
    boolean strides =
        step.squared > square(STRIDE_SIGMAS) * track.stepVariance
            && awaySquared > Math.max(square(HELD_METERS), square(STRIDE_AWAY_SIGMAS) * variance)
            && track.samples >= KNOWN_SAMPLES;
    return isNoiseKnown(track, step)
        && (strides || awaySquared > square(MOVED_METERS) + square(NEAR_SIGMAS) * variance);
  }

  /// Whether a device that has hardly begun to stand goes on along its line, and so has not.
  private static boolean rollsOn(Track track, Step step) {
    return track.standing <= 2
        && step.squared > square(ROLL_METERS)
        && step.east * step.lastEast + step.north * step.lastNorth > 0
        && step.acrossSquared(step.lastEast, step.lastNorth) < ROLL_ACROSS_SHARE * step.squared;
  }

  /// Whether the receiver is too still, now or just before a long step, for noise to have taken it
  /// so far from the anchor. This stands in for its noise while the few samples may be corners.
  private static boolean isTooStill(Step step, float awaySquared) {
    float growth = Math.max(1, WANDER_SECONDS / step.seconds);
    float lastSquared = square(step.lastEast, step.lastNorth);
    return awaySquared > Math.max(square(HELD_METERS), square(HALTED_STEPS) * growth * step.squared)
        || (lastSquared > 0
            && awaySquared > square(MOVED_METERS)
            && step.squared
                > Math.max(square(SET_OFF_METERS), square(SET_OFF_STEPS) * growth * lastSquared));
  }

  static boolean isNoiseKnown(Track track, Step step) {
    return track.samples >= KNOWN_SAMPLES || step.accuracyDm > 0;
  }

  static boolean isArriving(Track track) {
    return isYoung(track) || hasMovedUp(track);
  }

  static boolean isSettling(Track track) {
    return track.standing <= SETTLING_POSITIONS;
  }

  private static boolean isYoung(Track track) {
    return track.standing <= YOUNG_POSITIONS || track.stoodMillis() < YOUNG_MILLIS;
  }

  static void noteSpeed(Track track, Step step) {
    track.set(Track.CRAWLING, step.speedDmps >= CRAWLING_DMPS);
    if (step.squared > step.slowSquared()) {
      track.moveUps = 0;
    }
  }

  static void end(Track track) {
    track.standing = 0;
    track.anchorEast = 0;
    track.anchorNorth = 0;
  }

  /// Whether this position shows that a stop has begun.
  static boolean hasJustBegun(Track track) {
    long stoodMillis = (track.standing - 1L) * track.intervalMillis;
    return stoodMillis >= BEGUN_MILLIS && stoodMillis - track.intervalMillis < BEGUN_MILLIS;
  }

  /// Whether this position completes 2.5, 5 or 10 minutes of standing, or else 4, 8 or 16 positions
  /// if those take longer.
  static boolean isMilestone(Track track) {
    int first =
        Math.clamp(MILESTONE_MILLIS / Math.max(track.intervalMillis, 1), 4, Track.MAX_STANDING / 4);
    return track.standing == first
        || track.standing == 2 * first - 2
        || track.standing == 4 * first;
  }
}
