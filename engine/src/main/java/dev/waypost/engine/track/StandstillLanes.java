package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;
import static dev.waypost.engine.track.Standstill.ARRIVED_MILLIS;
import static dev.waypost.engine.track.Standstill.AVERAGE_SECONDS;
import static dev.waypost.engine.track.Standstill.BEGUN_MILLIS;
import static dev.waypost.engine.track.Standstill.CRAWLING_DMPS;
import static dev.waypost.engine.track.Standstill.CRAWL_MPS;
import static dev.waypost.engine.track.Standstill.HALTED_STEPS;
import static dev.waypost.engine.track.Standstill.HELD_METERS;
import static dev.waypost.engine.track.Standstill.KNOWN_SAMPLES;
import static dev.waypost.engine.track.Standstill.LEASH_SIGMAS;
import static dev.waypost.engine.track.Standstill.LONGEST_CRAWL_METERS;
import static dev.waypost.engine.track.Standstill.MILESTONE_MILLIS;
import static dev.waypost.engine.track.Standstill.MOVED_METERS;
import static dev.waypost.engine.track.Standstill.MOVING_DMPS;
import static dev.waypost.engine.track.Standstill.NEAR_SIGMAS;
import static dev.waypost.engine.track.Standstill.QUEUE_FORGOTTEN_MILLIS;
import static dev.waypost.engine.track.Standstill.QUEUE_MILLIS;
import static dev.waypost.engine.track.Standstill.QUEUE_SIGMA_METERS;
import static dev.waypost.engine.track.Standstill.REPEATED_SIGMAS;
import static dev.waypost.engine.track.Standstill.ROLL_ACROSS_SHARE;
import static dev.waypost.engine.track.Standstill.ROLL_METERS;
import static dev.waypost.engine.track.Standstill.SETTLING_POSITIONS;
import static dev.waypost.engine.track.Standstill.SET_OFF_METERS;
import static dev.waypost.engine.track.Standstill.SET_OFF_STEPS;
import static dev.waypost.engine.track.Standstill.SHORTEST_LEASH_METERS;
import static dev.waypost.engine.track.Standstill.STEP_SIGMAS;
import static dev.waypost.engine.track.Standstill.STRIDE_AWAY_SIGMAS;
import static dev.waypost.engine.track.Standstill.STRIDE_SIGMAS;
import static dev.waypost.engine.track.Standstill.SURELY_CRAWLING_DMPS;
import static dev.waypost.engine.track.Standstill.WALK_SIGMAS;
import static dev.waypost.engine.track.Standstill.WANDER_SECONDS;
import static dev.waypost.engine.track.Standstill.WHITE_METERS;
import static dev.waypost.engine.track.Standstill.WHITE_STEP_SIGMAS;
import static dev.waypost.engine.track.Standstill.YOUNG_MILLIS;
import static dev.waypost.engine.track.Standstill.YOUNG_POSITIONS;

import dev.waypost.engine.lane.FloatLanes;
import dev.waypost.engine.lane.IntLanes;
import dev.waypost.engine.lane.Mask;

/// [Standstill] in each lane. See [FilterLanes].
record StandstillLanes(TrackLanes track, StepLanes step, NoiseLanes noise) {
  Mask continues() {
    FloatLanes longest = track.stands().pick(LONGEST_CRAWL_METERS, LONGEST_CRAWL_METERS / 2);
    FloatLanes beyondCrawl =
        step.squared.minus(step.seconds.times(CRAWL_MPS).min(longest).squared());
    FloatLanes sigmas = step.repeatsLast().pick(square(REPEATED_SIGMAS), square(STEP_SIGMAS));
    Mask isNear =
        awaySquared()
            .below(track.driftVariance.times(square(NEAR_SIGMAS)))
            .and(track.standing.above(2))
            .andNot(step.repeatsLast());
    return beyondCrawl
        .below(sigmas.times(track.stepVariance))
        .or(isNear)
        .and(step.speedDmps.below(MOVING_DMPS));
  }

  private FloatLanes awaySquared() {
    return FloatLanes.square(
        track.anchorEast.minus(step.east), track.anchorNorth.minus(step.north));
  }

  /// Takes the step into the anchor where the device `stands`, and ends the standstill elsewhere.
  /// Returns where the anchor had to be dragged along.
  Mask average(Mask stands) {
    FloatLanes away = awaySquared();
    Mask moved = hasMoved(away);
    Mask averages = stands.andNot(moved);
    Mask crawls =
        step.speedDmps
            .atLeast(isYoung().pick(CRAWLING_DMPS, away.formula().of(SURELY_CRAWLING_DMPS)))
            .and(track.had(Track.CRAWLING));
    IntLanes count = crawls.pick(2, track.standing.max(1).plus(1));
    FloatLanes taken =
        count
            .toFloat()
            .under(1)
            .max(step.seconds.over(step.seconds.times(3).plus(AVERAGE_SECONDS)));
    FloatLanes keep = away.formula().of(1f).minus(taken);
    noise.learnDrift(averages, away);
    FloatLanes wander =
        track.stepVariance.times(square(WALK_SIGMAS)).times(count.plus(1).toFloat()).over(3);
    FloatLanes leash =
        wander.min(noise.variance().times(square(LEASH_SIGMAS))).max(square(SHORTEST_LEASH_METERS));
    Mask dragged = away.times(keep.squared()).above(leash);
    keep = dragged.pick(leash.over(away).root(), keep);
    count = dragged.pick(count.shiftedRight(1).plus(1), count);
    track.moveUps = averages.pick(moveUpsAfter(dragged), track.moveUps);
    track.standing = averages.pick(count.min(Track.MAX_STANDING), stands.flag(1));
    track.anchorEast = averages.not().pick(0, track.anchorEast.minus(step.east).times(keep));
    track.anchorNorth = averages.not().pick(0, track.anchorNorth.minus(step.north).times(keep));
    return stands.and(moved.or(dragged));
  }

  private IntLanes moveUpsAfter(Mask dragged) {
    return track
        .stoodMillis()
        .atLeast(ARRIVED_MILLIS)
        .and(dragged)
        .pick(
            track.moveUps.plus(1).min(Track.MAX_MOVE_UPS),
            track.stoodMillis().above(QUEUE_FORGOTTEN_MILLIS).pick(0, track.moveUps));
  }

  private Mask hasMoved(FloatLanes away) {
    FloatLanes variance = noise.variance();
    Mask known = track.samples.atLeast(KNOWN_SAMPLES);
    Mask strides =
        step.squared
            .above(track.stepVariance.times(square(STRIDE_SIGMAS)))
            .and(away.above(variance.times(square(STRIDE_AWAY_SIGMAS)).max(square(HELD_METERS))))
            .and(known);
    Mask isFar = away.above(variance.times(square(NEAR_SIGMAS)).plus(square(MOVED_METERS)));
    return rollsOn().or(isTooStill(away).andNot(known)).or(strides.or(isFar).and(isNoiseKnown()));
  }

  private Mask rollsOn() {
    return step.squared
        .above(square(ROLL_METERS))
        .and(step.along().above(0))
        .and(step.acrossSquared().below(step.squared.times(ROLL_ACROSS_SHARE)))
        .and(track.standing.atMost(2));
  }

  private Mask isTooStill(FloatLanes away) {
    FloatLanes growth = step.seconds.under(WANDER_SECONDS).max(1);
    FloatLanes last = step.lastSquared();
    Mask setsOff =
        step.squared.above(
            growth.times(square(SET_OFF_STEPS)).times(last).max(square(SET_OFF_METERS)));
    return away.above(
            growth.times(square(HALTED_STEPS)).times(step.squared).max(square(HELD_METERS)))
        .or(last.above(0).and(away.above(square(MOVED_METERS))).and(setsOff));
  }

  private Mask hasMovedUp() {
    return track.moveUps.is(Track.MAX_MOVE_UPS);
  }

  Mask isInQueue() {
    return hasMovedUp()
        .and(track.stoodMillis().atMost(QUEUE_MILLIS))
        .and(noise.variance().atMost(square(QUEUE_SIGMA_METERS)));
  }

  Mask mayTrail(Mask wasStanding) {
    FloatLanes white =
        track.stepVariance.times(square(WHITE_STEP_SIGMAS)).max(square(WHITE_METERS));
    return isInQueue()
        .or(step.squared.above(square(ROLL_METERS)).andNot(wasStanding))
        .or(
            noise
                .isWhite()
                .and(FloatLanes.square(track.anchorEast, track.anchorNorth).above(white)));
  }

  Mask isNoiseKnown() {
    return track.samples.atLeast(KNOWN_SAMPLES).or(step.accuracyDm.above(0));
  }

  Mask isArriving() {
    return isYoung().or(hasMovedUp());
  }

  Mask isSettling() {
    return track.standing.atMost(SETTLING_POSITIONS);
  }

  private Mask isYoung() {
    return track.standing.atMost(YOUNG_POSITIONS).or(track.stoodMillis().below(YOUNG_MILLIS));
  }

  /// Returns the sign for it.
  IntLanes noteSpeed() {
    track.moveUps = step.squared.above(step.slowSquared()).pick(0, track.moveUps);
    return step.speedDmps.atLeast(CRAWLING_DMPS).flag(Track.CRAWLING);
  }

  Mask hasJustBegun() {
    IntLanes stood = track.stoodMillis();
    return stood.atLeast(BEGUN_MILLIS).and(stood.minus(track.intervalMillis).below(BEGUN_MILLIS));
  }

  Mask isMilestone() {
    // Numbers this small have a quotient whose whole part no rounding changes.
    IntLanes first =
        track
            .intervalMillis
            .toFloat()
            .under(MILESTONE_MILLIS)
            .toInt()
            .max(4)
            .min(Track.MAX_STANDING / 4);
    IntLanes standing = track.standing;
    return standing
        .is(first)
        .or(standing.is(first.shiftedLeft(1).minus(2)))
        .or(standing.is(first.shiftedLeft(2)));
  }
}
