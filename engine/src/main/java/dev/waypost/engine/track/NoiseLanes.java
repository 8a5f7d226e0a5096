package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;
import static dev.waypost.engine.track.StepNoise.ACROSS_GAIN;
import static dev.waypost.engine.track.StepNoise.BENDS_SECONDS;
import static dev.waypost.engine.track.StepNoise.CEILING;
import static dev.waypost.engine.track.StepNoise.CORNER_TIMES;
import static dev.waypost.engine.track.StepNoise.DRIFT_SAMPLES;
import static dev.waypost.engine.track.StepNoise.EXACT_METERS;
import static dev.waypost.engine.track.StepNoise.FEW_SAMPLES;
import static dev.waypost.engine.track.StepNoise.LARGEST_SAMPLE_METERS;
import static dev.waypost.engine.track.StepNoise.LEAST_QUIET_VARIANCE;
import static dev.waypost.engine.track.StepNoise.LEAST_SAMPLE_METERS;
import static dev.waypost.engine.track.StepNoise.LEAST_WHITE_VARIANCE;
import static dev.waypost.engine.track.StepNoise.LEEWAY_PER_SECOND;
import static dev.waypost.engine.track.StepNoise.LONGEST_CORNER_SECONDS;
import static dev.waypost.engine.track.StepNoise.MOST_ACROSS_TIMES;
import static dev.waypost.engine.track.StepNoise.MOST_SAMPLES;
import static dev.waypost.engine.track.StepNoise.MOST_WHITENESS;
import static dev.waypost.engine.track.StepNoise.PRIOR_SAMPLES;
import static dev.waypost.engine.track.StepNoise.QUIET_SHARE;
import static dev.waypost.engine.track.StepNoise.QUIET_SHRINK;
import static dev.waypost.engine.track.StepNoise.REMEMBERED_SAMPLES;
import static dev.waypost.engine.track.StepNoise.SHARP_TURN;
import static dev.waypost.engine.track.StepNoise.SHORTEST_CORNER_METERS;
import static dev.waypost.engine.track.StepNoise.TURN_GAIN;
import static dev.waypost.engine.track.StepNoise.WHITENESS_GAIN;
import static dev.waypost.engine.track.StepNoise.WHITENESS_MARK;
import static dev.waypost.engine.track.StepNoise.WHITENESS_TOLL;

import dev.waypost.engine.lane.FloatLanes;
import dev.waypost.engine.lane.IntLanes;
import dev.waypost.engine.lane.Mask;

/// [StepNoise] and [Noise] in each lane. See [FilterLanes].
record NoiseLanes(TrackLanes track, StepLanes step) {
  /// A sample of the step variance, where it `is` one.
  private record Sample(Mask is, FloatLanes variance, FloatLanes share, Mask counts) {
    Sample orElse(Mask chosen, Sample other) {
      return new Sample(
          chosen.and(is).or(other.is.andNot(chosen)),
          chosen.pick(variance, other.variance),
          chosen.pick(share, other.share),
          chosen.and(counts).or(other.counts.andNot(chosen)));
    }
  }

  /// [#learn] is not for such a step.
  Mask repeatsExactly() {
    return step.bendSquared.below(square(EXACT_METERS)).and(step.squared.above(1));
  }

  Mask isWhite() {
    return track
        .whiteness
        .atLeast(WHITENESS_MARK)
        .and(track.stepVariance.above(LEAST_WHITE_VARIANCE));
  }

  void learn() {
    FloatLanes variance = track.stepVariance;
    FloatLanes longer = step.squared.max(step.lastSquared());
    FloatLanes shorter = step.squared.min(step.lastSquared());
    FloatLanes along = step.along();
    Mask slow = longer.below(step.slowSquared().plus(variance.times(CEILING)));
    IntLanes gain =
        along.times(-WHITENESS_GAIN).over(longer.plus(shorter)).minus(WHITENESS_TOLL).round();
    track.whiteness =
        slow.and(shorter.above(0))
            .andNot(track.isSparse())
            .pick(track.whiteness.plus(gain).max(0).min(MOST_WHITENESS), track.whiteness);
    Mask quiet =
        longer.below(variance.times(QUIET_SHARE)).and(variance.above(LEAST_QUIET_VARIANCE));
    FloatLanes sharp = longer.times(SHARP_TURN).times(shorter);
    Mask corner = slow.and(along.squared().below(sharp)).and(isCorner(shorter));
    Mask turns = slow.and(along.times(along.abs()).below(sharp));
    FloatLanes turn =
        shorter.min(shorter.minus(along.squared().over(longer)).times(MOST_ACROSS_TIMES));
    Sample sample = ofTurn(turn).orElse(turns, onTheMove(slow));
    take(sample, sample.is.andNot(quiet.or(corner)), quiet);
  }

  private Mask isCorner(FloatLanes shorter) {
    FloatLanes back = step.east.times(track.anchorEast).plus(step.north.times(track.anchorNorth));
    return track
        .isSparse()
        .and(step.seconds.atMost(LONGEST_CORNER_SECONDS))
        .and(shorter.above(square(SHORTEST_CORNER_METERS)))
        .and(shorter.above(track.stepVariance.times(CORNER_TIMES)))
        .and(step.squared.times(0.25f).atLeast(back));
  }

  private FloatLanes ceiling() {
    return track.stepVariance.times(CEILING).plus(1);
  }

  private Sample ofTurn(FloatLanes squared) {
    return new Sample(
        squared.atLeast(square(LEAST_SAMPLE_METERS)),
        squared.times(TURN_GAIN).min(ceiling().plus(step.seconds.times(LEEWAY_PER_SECOND))),
        squared.formula().of(1f),
        squared.below(square(LARGEST_SAMPLE_METERS / 2)).or(track.isSparse()));
  }

  private Sample onTheMove(Mask slow) {
    FloatLanes sample = step.acrossSquared().times(ACROSS_GAIN);
    FloatLanes share = step.seconds.times(1 / BENDS_SECONDS).squared().squared().plus(1).under(1);
    return new Sample(
        sample
            .atLeast(square(LEAST_SAMPLE_METERS))
            .and(sample.atMost(square(LARGEST_SAMPLE_METERS)))
            .andNot(track.stands()),
        sample.min(ceiling()),
        share.times(sample.above(ceiling()).pick(0.05f, 0.5f)),
        slow.or(sample.below(square(LARGEST_SAMPLE_METERS / 2))).and(share.above(0.3f)));
  }

  /// Takes a sample in some lanes, and shrinks the noise in others.
  private void take(Sample sample, Mask takes, Mask shrinks) {
    IntLanes samples = track.samples;
    IntLanes taught =
        track
            .isSparse()
            .pick(samples.minus(Track.ESTABLISHED - 1).max(samples.shiftedRight(1)), samples);
    FloatLanes weight =
        sample.share.over(taught.toFloat().plus(PRIOR_SAMPLES).min(REMEMBERED_SAMPLES));
    FloatLanes variance = track.stepVariance;
    track.stepVariance =
        takes.pick(
            variance.plus(weight.times(sample.variance.minus(variance))),
            shrinks.pick(variance.times(QUIET_SHRINK).max(LEAST_QUIET_VARIANCE), variance));
    track.samples =
        takes.and(sample.counts).and(samples.below(MOST_SAMPLES)).pick(samples.plus(1), samples);
    FloatLanes drift = track.driftVariance;
    FloatLanes averaged =
        stoodSeconds()
            .below(Noise.SETTLED_SECONDS)
            .pick(drift.plus(implied().minus(drift).over(DRIFT_SAMPLES)), drift);
    track.driftVariance =
        takes.pick(
            track.samples.below(FEW_SAMPLES).pick(implied(), averaged),
            shrinks.pick(drift.min(drift.times(QUIET_SHRINK).max(implied())), drift));
  }

  private FloatLanes stoodSeconds() {
    return track.standing.toFloat().times(step.seconds);
  }

  private FloatLanes implied() {
    FloatLanes steps = step.seconds.max(1).under(Noise.MEMORY_SECONDS / 2).plus(0.5f);
    return track
        .stepVariance
        .minus(Noise.WHITE_VARIANCE)
        .max(0)
        .times(steps)
        .plus(Noise.LEAST_DRIFT_VARIANCE);
  }

  void learnDrift(Mask where, FloatLanes awaySquared) {
    FloatLanes stood = stoodSeconds();
    Mask isLong = stood.above(Noise.LONG_SECONDS);
    FloatLanes bound = isLong.pick(implied().times(Noise.MOST_DRIFT_TIMES), implied());
    FloatLanes sample = awaySquared.times(isLong.pick(1.2f, 0.6f)).min(bound.times(3));
    FloatLanes weight = step.seconds.over(stood.min(600).plus(step.seconds.times(4)));
    FloatLanes drift = track.driftVariance;
    track.driftVariance =
        where
            .and(stood.atLeast(Noise.SETTLED_SECONDS))
            .pick(drift.plus(weight.times(sample.minus(drift))).min(bound), drift);
  }

  FloatLanes variance() {
    FloatLanes reported = step.accuracyDm.toFloat().times(0.1f / Noise.ACCURACY_SIGMAS).squared();
    FloatLanes learned = track.driftVariance.max(reported);
    FloatLanes stood = track.intervalMillis.toFloat().over(1000).times(track.standing.toFloat());
    Mask trusted = stood.below(Noise.LONG_SECONDS).and(step.accuracyDm.atLeast(Noise.CREDIBLE_DM));
    return trusted.pick(
        learned.min(reported.times(Noise.MOST_ACCURACY_TIMES)),
        step.accuracyDm.above(0).pick(learned, track.driftVariance));
  }

  FloatLanes withAllowance(FloatLanes sigma) {
    FloatLanes widened = sigma.times(track.samples.toFloat().under(Noise.FEW_SAMPLES).plus(1));
    FloatLanes last = step.lastSquared();
    Mask plain =
        step.squared
            .above(step.slowSquared())
            .or(last.is(0))
            .or(step.repeatsLast())
            .or(step.keepsHeading(track))
            .or(track.samples.atLeast(Noise.ENOUGH_SAMPLES))
            .or(isUsual().not());
    FloatLanes meters =
        last.below(step.slowSquared()).pick(step.squared.max(last), step.squared).root();
    return plain.pick(
        widened, widened.max(meters.times(Noise.STEP_SIGMA_SHARE).min(Noise.MOST_ALLOWED_METERS)));
  }

  Mask isUsual() {
    return step.elapsedMillis.shiftedLeft(1).atMost(track.intervalMillis.times(5));
  }
}
