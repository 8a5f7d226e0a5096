package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.root;
import static dev.waypost.engine.track.Floats.square;

/// Learns a receiver's error from its positions, since reported accuracy is often missing or wrong.
///
/// Both estimates are variances on one axis, in square metres. The step variance is that of the
/// change in error from one position to the next. The drift variance is that of the error itself.
/// Steps show it first (see [StepNoise]); a long standstill shows it better.
final class Noise {
  /// Reported accuracy is the radius that holds 68% of errors: this many sigmas.
  static final float ACCURACY_SIGMAS = 1.51f;

  /// A receiver that owns up to this much is not one that claims a few metres whatever the sky.
  /// Until a long standstill says otherwise, its variance is at most so many times what it reports.
  static final int CREDIBLE_DM = 80;

  static final float MOST_ACCURACY_TIMES = 2;

  private static final float FIRST_SIGMA_METERS = 4;

  /// The time in which an error fades to 1/e. Warsaw's standing buses show 87 s.
  static final float MEMORY_SECONDS = 60;

  /// The part of the step variance that is new at each position, and says nothing of drift.
  static final float WHITE_VARIANCE = 1.5f;

  static final float LEAST_DRIFT_VARIANCE = 4.2f;

  /// After this long a standstill may lower the drift, and after [#LONG_SECONDS] raise it.
  static final float SETTLED_SECONDS = 130;

  static final float LONG_SECONDS = 310;

  /// A long standstill may show this many times the drift that its steps imply.
  static final float MOST_DRIFT_TIMES = 4;

  static final float FEW_SAMPLES = 2;
  static final int ENOUGH_SAMPLES = 12;
  static final float STEP_SIGMA_SHARE = 0.7f;
  static final float MOST_ALLOWED_METERS = 27;

  private Noise() {}

  static void start(Track track, int accuracyDm) {
    track.samples = 0;
    track.driftVariance = accuracyDm > 0 ? reported(accuracyDm) : square(FIRST_SIGMA_METERS);
    track.stepVariance = 2 + 0.22f * Math.max(track.driftVariance, square(FIRST_SIGMA_METERS));
  }

  /// The variance to allow for at a position with this reported accuracy.
  static float variance(Track track, int accuracyDm) {
    if (accuracyDm <= 0) {
      return track.driftVariance;
    }
    float reported = reported(accuracyDm);
    float learned = Math.max(track.driftVariance, reported);
    boolean trusted =
        accuracyDm >= CREDIBLE_DM && track.intervalMillis / 1000f * track.standing < LONG_SECONDS;
    return trusted ? Math.min(learned, MOST_ACCURACY_TIMES * reported) : learned;
  }

  /// The error to allow for on each axis, given `sigma` as learned, while few samples back that up.
  /// A slow step may be the first sign of a poor receiver, until the next two show otherwise.
  static float withAllowance(Track track, Step step, float sigma) {
    float widened = sigma * (1 + FEW_SAMPLES / track.samples);
    float slowSquared = step.slowSquared();
    float lastSquared = square(step.lastEast, step.lastNorth);
    if (track.samples >= ENOUGH_SAMPLES
        || step.squared > slowSquared
        || Math.min(step.squared, lastSquared) == 0
        || step.repeatsLast()
        || step.keepsHeading(track)
        || !step.isUsual(track)) {
      return widened;
    }
    float meters = root(Math.max(step.squared, lastSquared < slowSquared ? lastSquared : 0));
    return Math.max(widened, Math.min(STEP_SIGMA_SHARE * meters, MOST_ALLOWED_METERS));
  }

  /// Learns from a standing device's distance to its anchor. A creeping vehicle has a large
  /// distance but smooth steps, so the steps bound it.
  static void learnDrift(Track track, float awaySquared, float seconds) {
    float stood = track.standing * seconds;
    if (stood >= SETTLED_SECONDS) {
      boolean isLong = stood > LONG_SECONDS;

      float bound = (isLong ? MOST_DRIFT_TIMES : 1) * implied(track, seconds);
      float sample = Math.min(awaySquared * (isLong ? 1.2f : 0.6f), 3 * bound);
      float weight = seconds / (Math.min(stood, 600) + 4 * seconds);
      track.driftVariance =
          Math.min(track.driftVariance + weight * (sample - track.driftVariance), bound);
    }
  }

  /// The drift that would give the steps seen.
  static float implied(Track track, float seconds) {
    float steps = 0.5f + MEMORY_SECONDS / 2 / Math.max(seconds, 1);
    return Math.max(track.stepVariance - WHITE_VARIANCE, 0) * steps + LEAST_DRIFT_VARIANCE;
  }

  static float reported(int accuracyDm) {
    return square(accuracyDm * (0.1f / ACCURACY_SIGMAS));
  }
}
