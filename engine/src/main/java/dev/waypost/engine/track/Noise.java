package dev.waypost.engine.track;

import static dev.waypost.engine.track.TrackFilter.larger;
import static dev.waypost.engine.track.TrackFilter.smaller;
import static dev.waypost.engine.track.TrackFilter.square;

/// Learns a receiver's error from its positions, since reported accuracy is often missing or wrong.
///
/// Both estimates are variances on one axis, in square metres. The step variance is that of the
/// change in error from one position to the next. The drift variance is that of the error itself.
final class Noise {
  /// Reported accuracy is the radius that holds 68% of errors: this many sigmas.
  private static final float ACCURACY_SIGMAS = 1.51f;

  /// The time in which an error fades to 1/e. Warsaw's standing buses show 87 s.
  private static final float MEMORY_SECONDS = Tune.f("mem", 80);

  private static final float FIRST_SIGMA_METERS = Tune.f("sig0", 4);
  private static final float WHITE_VARIANCE = 1;
  private static final float MOVING_WEIGHT = Tune.f("mw", 0.5f);
  private static final float DRIFT_SECONDS = Tune.f("dsec", 600);
  private static final float TRUST = Tune.f("trust", 0.8f);
  private static final float PRIOR = Tune.f("prior", 100f);
  private static final int MOST_SAMPLES = 4096;

  private Noise() {}

  static void start(Track t, int accuracyDm) {
    t.driftVariance = accuracyDm > 0 ? reported(accuracyDm) : square(FIRST_SIGMA_METERS);
    t.stepVariance =
        2 * WHITE_VARIANCE + larger(t.driftVariance, square(FIRST_SIGMA_METERS)) * 0.3f;
  }

  /// The variance to allow for at a position with this reported accuracy.
  static float variance(Track t, int accuracyDm) {
    return accuracyDm > 0 ? larger(t.driftVariance, TRUST * reported(accuracyDm)) : t.driftVariance;
  }

  static void learn(
      Track t,
      boolean stands,
      boolean wasStanding,
      float stepSquared,
      float missSquared,
      float seconds,
      int speedDmps,
      boolean first) {
    boolean slow =
        stands
            || (speedDmps >= 0 && speedDmps < 8 && (wasStanding || first))
            || (speedDmps < 0 && stepSquared < missSquared && stepSquared < 80 * 80);
    if (!slow && (wasStanding || first)) {
      return;
    }
    float sample = slow ? stepSquared / 2 : missSquared / 4;
    if (sample < 0.0001f || sample > 60 * 60) {
      return;
    }
    float ceiling =
        t.stepVariance * (t.samples < 8 ? 9 : 5)
            + 1
            + (slow && (wasStanding || !stands) ? smaller(seconds, 120) * Tune.CEIL : 0);
    float weight = larger(1f / (t.samples + 2), 1 / 32f);
    if (!slow) {
      weight *= sample > ceiling ? MOVING_WEIGHT * 0.2f : MOVING_WEIGHT;
    }
    t.stepVariance += weight * (smaller(sample, ceiling) - t.stepVariance);
    t.samples = Math.min(t.samples + (sample < 30 * 30 ? 1 : 0), MOST_SAMPLES);
    if ((t.standing * seconds < PRIOR || t.samples < 16) && t.samples >= 2) {
      t.driftVariance +=
          larger(1f / (t.samples - 1 + Tune.LAG), 1 / 64f)
              * (implied(t, seconds) - t.driftVariance);
    }
  }

  /// Learns from a standing device's distance to its average place. A creeping vehicle has a large
  /// distance but smooth steps, so the steps bound it.
  static void learnDrift(Track t, float awaySquared, int count, float seconds) {
    float stood = count * seconds;
    float seen = stood / (stood + 2 * MEMORY_SECONDS);
    float sample =
        smaller(awaySquared / 2 / larger(seen, 0.5f) * 1.3f, 6 * implied(t, seconds) + 4);
    if (stood >= PRIOR) {
      t.driftVariance +=
          seconds / (smaller(stood, DRIFT_SECONDS) + 4 * seconds) * (sample - t.driftVariance);
    }
  }

  /// The drift that would give the steps seen.
  private static float implied(Track t, float seconds) {
    return larger(t.stepVariance - 2 * WHITE_VARIANCE, 0)
            * (0.5f + MEMORY_SECONDS / 2 / larger(seconds, Tune.MINS))
        + WHITE_VARIANCE;
  }

  private static float reported(int accuracyDm) {
    return square(accuracyDm / (10 * ACCURACY_SIGMAS));
  }
}
