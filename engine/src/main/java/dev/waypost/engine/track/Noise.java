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
  private static final float MEMORY_SECONDS = Tune.f("mem", 60);

  private static final float FIRST_SIGMA_METERS = Tune.f("sig0", 4);
  private static final float MOVING_WEIGHT = Tune.f("mw", 0.5f);
  private static final float OUTLIER_WEIGHT = Tune.f("ow", 0.1f);
  private static final float DRIFT_SECONDS = Tune.f("dsec", 600);
  private static final float TRUST = Tune.f("trust", 0.8f);
  private static final float SETTLED_SECONDS = Tune.f("prior", 100f);
  private static final float CAP = Tune.f("cap", 1f);
  private static final int MOST_SAMPLES = 4096;

  private Noise() {}

  static void start(Track t, int accuracyDm) {
    t.driftVariance = accuracyDm > 0 ? reported(accuracyDm) : square(FIRST_SIGMA_METERS);
    t.stepVariance = 2 + larger(t.driftVariance, square(FIRST_SIGMA_METERS)) * Tune.Q0;
  }

  /// The variance to allow for at a position with this reported accuracy.
  static float variance(Track t, int accuracyDm) {
    return accuracyDm > 0 ? larger(t.driftVariance, TRUST * reported(accuracyDm)) : t.driftVariance;
  }

  /// Learns from how a step differs from the one before, which steady motion does not affect. A
  /// slow device's outliers count in full, since driving cannot explain them.
  static void learnStep(Track t, float sample, boolean slow, float seconds) {
    if (sample < 1e-6f || sample > square(60)) {
      return;
    }
    float ceiling =
        t.stepVariance * (t.samples < 8 ? Tune.C1 : Tune.C2)
            + 1
            + (slow ? smaller(seconds, 120) * Tune.CEIL : 0);
    float weight = larger(1f / (t.samples + 2), 1 / Tune.QN);
    if (!slow) {
      weight *= sample > ceiling ? MOVING_WEIGHT * OUTLIER_WEIGHT : MOVING_WEIGHT;
    }
    t.stepVariance += weight * (smaller(sample, ceiling) - t.stepVariance);
    t.samples = Math.min(t.samples + (sample < square(30) ? 1 : 0), MOST_SAMPLES);
    if (t.standing * seconds < SETTLED_SECONDS || t.samples < 16) {
      t.driftVariance +=
          larger(1f / (t.samples + 1), 1 / 32f) * (implied(t, seconds) - t.driftVariance);
    }
  }

  /// Learns from a standing device's distance to its average place. A creeping vehicle has a large
  /// distance but smooth steps, so the steps bound it.
  static void learnDrift(Track t, float awaySquared, float seconds) {
    float stood = t.standing * seconds;
    if (stood >= SETTLED_SECONDS) {
      float bound = (stood > Tune.LONG ? Tune.CAP2 : CAP) * implied(t, seconds);
      float sample = smaller(awaySquared * (stood > Tune.LONG ? Tune.GAIN : 0.6f), 3 * bound);
      t.driftVariance +=
          seconds / (smaller(stood, DRIFT_SECONDS) + 4 * seconds) * (sample - t.driftVariance);
      t.driftVariance = smaller(t.driftVariance, bound);
    }
  }

  /// The drift that would give the steps seen.
  private static float implied(Track t, float seconds) {
    return larger(t.stepVariance - Tune.WHITE, 0)
            * (0.5f + MEMORY_SECONDS / 2 / larger(seconds, Tune.MINS))
        + Tune.FLOOR;
  }

  private static float reported(int accuracyDm) {
    return square(accuracyDm / (10 * ACCURACY_SIGMAS));
  }
}
