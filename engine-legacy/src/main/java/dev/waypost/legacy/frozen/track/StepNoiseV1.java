package dev.waypost.legacy.frozen.track;

import static dev.waypost.legacy.frozen.track.Floats.square;

/// [StepNoise] as release 0.1.0 had it, for the entries that it logged.
final class StepNoiseV1 {
  private static final float LEAST_SAMPLE_METERS = 0.03f;
  private static final float LARGEST_SAMPLE_METERS = 60;
  private static final float CEILING = 9;
  private static final float LEEWAY_PER_SECOND = 6;
  private static final float SLOW_MPS = 2.5f;
  private static final float STANDING_GAIN = 0.87f;
  private static final float PRIOR_SAMPLES = 2.3f;
  private static final float REMEMBERED_SAMPLES = 80;
  private static final int MOST_SAMPLES = 4096;

  private StepNoiseV1() {}

  /// Learns from the part of a step that the vehicle's own motion does not explain.
  static void learn(Track track, Step step) {
    float slowSquared = square(Math.min(SLOW_MPS * step.seconds, 80) + 6);
    float lastSquared = square(step.lastEast, step.lastNorth);
    if (step.squared == 0 && !track.isLive()) {
      // Noise does not repeat a position exactly, so the few steps taken for noise were moves.
      Noise.start(track, step.accuracyDm);
    } else if (track.standing > 0) {
      if (step.squared < slowSquared + 9 * track.stepVariance
          && lastSquared > 0
          && !step.repeatsLast()) {
        float sample = STANDING_GAIN * step.acrossSquared(track.anchorEast, track.anchorNorth);
        take(track, sample, true, step.seconds, lastSquared);
      }
    } else if (track.intervalMillis > 0) {
      boolean wanders =
          Math.max(step.squared, lastSquared) < slowSquared
              && step.bendSquared > step.squared + lastSquared;
      // The direction of a moving device's last step has an error too, which doubles the variance.
      float sample = step.acrossSquared(step.lastEast, step.lastNorth) * (wanders ? 1 : 0.45f);
      take(track, sample, wanders, step.seconds, lastSquared);
    }
  }

  /// A slow device's samples count in full. A moving one's count half, and its outliers, which are
  /// mostly corners, hardly at all.
  private static void take(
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
    if (track.standing * seconds < Noise.SETTLED_SECONDS || track.samples < 16) {
      track.driftVariance +=
          (Noise.implied(track, seconds) - track.driftVariance) / Math.min(track.samples + 1, 32);
    }
  }
}
