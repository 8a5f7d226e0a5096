package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;

/// Learns a receiver's error from its positions, since reported accuracy is often missing or wrong.
///
/// Both estimates are variances on one axis, in square metres. The step variance is that of the
/// change in error from one position to the next. The drift variance is that of the error itself.
/// Steps show it first; a long standstill shows it better.
final class Noise {
  /// Reported accuracy is the radius that holds 68% of errors: this many sigmas.
  private static final float ACCURACY_SIGMAS = 1.51f;

  /// A receiver that owns up to this much is not one that claims a few metres whatever the sky.
  /// Until a long standstill says otherwise, its variance is at most so many times what it reports.
  private static final int CREDIBLE_DM = 80;

  private static final float MOST_ACCURACY_TIMES = 2;

  private static final float FIRST_SIGMA_METERS = 4;

  /// The time in which an error fades to 1/e. Warsaw's standing buses show 87 s.
  private static final float MEMORY_SECONDS = 60;

  /// The part of the step variance that is new at each position, and says nothing of drift.
  private static final float WHITE_VARIANCE = 1.5f;

  private static final float LEAST_DRIFT_VARIANCE = 4.2f;

  /// Less than this is rounding, or a made-up position.
  private static final float LEAST_SAMPLE_METERS = 0.03f;

  private static final float EXACT_METERS = 0.025f;

  private static final float LARGEST_SAMPLE_METERS = 60;

  /// After this long a standstill may lower the drift, and after [#LONG_SECONDS] raise it.
  private static final float SETTLED_SECONDS = 130;

  private static final float LONG_SECONDS = 310;

  /// A sample counts as at most this many times the estimate, so that one departure is not noise.
  private static final float CEILING = 9;

  private static final float LEEWAY_PER_SECOND = 6;

  /// Steps slower than this may be noise.
  private static final float SLOW_MPS = 2.5f;

  private static final float STANDING_GAIN = 0.87f;
  private static final float PRIOR_SAMPLES = 2.3f;
  private static final float REMEMBERED_SAMPLES = 80;
  private static final int MOST_SAMPLES = 4096;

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

  /// Learns from the part of a step that the vehicle's own motion does not explain.
  static void learnStep(Track track, Step step) {
    float slowSquared = square(Math.min(SLOW_MPS * step.seconds, 80) + 6);
    float lastSquared = square(step.lastEast, step.lastNorth);
    if (step.squared == 0 && !track.isLive()) {
      // Noise does not repeat a position exactly, so the few steps taken for noise were moves.
      start(track, step.accuracyDm);
    } else if (step.bendSquared < square(EXACT_METERS) && step.squared > 1 && !track.isV1) {
      // Nor does it repeat a step, so what was taken for noise were corners.
      track.samples = Math.min(track.samples / 2, 2);
    } else if (track.standing > 0) {
      if (step.squared < slowSquared + 9 * track.stepVariance
          && lastSquared > 0
          && !step.repeatsLast()) {
        float sample = STANDING_GAIN * step.acrossSquared(track.anchorEast, track.anchorNorth);
        learn(track, sample, true, step.seconds, lastSquared);
      }
    } else if (track.intervalMillis > 0) {
      boolean wanders =
          Math.max(step.squared, lastSquared) < slowSquared
              && step.bendSquared > step.squared + lastSquared;
      // The direction of a moving device's last step has an error too, which doubles the variance.
      float sample = step.acrossSquared(step.lastEast, step.lastNorth) * (wanders ? 1 : 0.45f);
      learn(track, sample, wanders, step.seconds, lastSquared);
    }
  }

  /// A slow device's samples count in full. A moving one's count half, and its outliers, which are
  /// mostly corners, hardly at all.
  private static void learn(
      Track track, float sample, boolean slow, float seconds, float lastSquared) {
    if (sample < square(LEAST_SAMPLE_METERS) || sample > square(LARGEST_SAMPLE_METERS)) {
      return;
    }
    // A poor receiver is learned quickly, but one long step after a short one is a move.
    float leeway = slow ? Math.min(LEEWAY_PER_SECOND * Math.min(seconds, 120), lastSquared / 2) : 0;
    float ceiling = track.stepVariance * CEILING + 1 + leeway;
    float weight = 1 / Math.min(track.samples + PRIOR_SAMPLES, REMEMBERED_SAMPLES);
    if (!slow) {
      weight *= sample > ceiling ? 0.05f : 0.5f;
    }
    track.stepVariance += weight * (Math.min(sample, ceiling) - track.stepVariance);
    boolean counts = sample < square(LARGEST_SAMPLE_METERS / 2) || (slow && track.isSparse());
    if (counts && track.samples < MOST_SAMPLES) {
      track.samples++;
    }
    if (track.standing * seconds < SETTLED_SECONDS || track.samples < 16) {
      track.driftVariance +=
          (implied(track, seconds) - track.driftVariance) / Math.min(track.samples + 1, 32);
    }
  }

  /// Learns from a standing device's distance to its anchor. A creeping vehicle has a large
  /// distance but smooth steps, so the steps bound it.
  static void learnDrift(Track track, float awaySquared, float seconds) {
    float stood = track.standing * seconds;
    if (stood >= SETTLED_SECONDS) {
      boolean isLong = stood > LONG_SECONDS;
      float bound = (isLong ? 6 : 1) * implied(track, seconds);
      float sample = Math.min(awaySquared * (isLong ? 1.2f : 0.6f), 3 * bound);
      float weight = seconds / (Math.min(stood, 600) + 4 * seconds);
      track.driftVariance =
          Math.min(track.driftVariance + weight * (sample - track.driftVariance), bound);
    }
  }

  /// The drift that would give the steps seen.
  private static float implied(Track track, float seconds) {
    float steps = 0.5f + MEMORY_SECONDS / 2 / Math.max(seconds, 1);
    return Math.max(track.stepVariance - WHITE_VARIANCE, 0) * steps + LEAST_DRIFT_VARIANCE;
  }

  private static float reported(int accuracyDm) {
    return square(accuracyDm * (0.1f / ACCURACY_SIGMAS));
  }
}
