package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;

/// Learns [Noise] from what a vehicle's own motion does not explain in its last two steps.
///
/// Noise goes to and fro, and a vehicle goes on. So two slow steps that turn sharply are a sample,
/// of which the shorter counts: one move between two stops then teaches nothing. On the move, the
/// sample is the part of a step that is across the last.
final class StepNoise {
  /// Less than this is rounding, or a made-up position.
  static final float LEAST_SAMPLE_METERS = 0.03f;

  static final float EXACT_METERS = 0.025f;
  static final float LARGEST_SAMPLE_METERS = 60;

  /// The squared cosine of the least sharp turn: 70 degrees.
  static final float SHARP_TURN = 0.12f;

  static final float TURN_GAIN = 1.3f;

  /// A turn whose sides are this many times the step variance, squared, may be a corner.
  static final float CORNER_TIMES = 4;

  static final float SHORTEST_CORNER_METERS = 15;

  /// In a longer step, a vehicle that is under way gets further than noise could take it.
  static final float LONGEST_CORNER_SECONDS = 90;

  /// Noise seldom goes out and back along one line.
  static final float MOST_ACROSS_TIMES = 10;

  /// The direction of a moving device's last step has an error too, which doubles the variance.
  static final float ACROSS_GAIN = 0.45f;

  /// A sample counts as at most this many times the estimate, so that one glitch is not noise.
  static final float CEILING = 9;

  static final float LEEWAY_PER_SECOND = 6;

  /// The bends of a road swamp the noise of a device that reports less often than this.
  static final float BENDS_SECONDS = 10;

  /// Noise makes two steps in a row this small, against its variance, once in 10,000.
  static final float QUIET_SHARE = 0.02f;

  static final float QUIET_SHRINK = 0.6f;

  /// A receiver may hold its place while it stands, so quiet steps prove no less noise than this.
  static final float LEAST_QUIET_VARIANCE = 6;

  static final float PRIOR_SAMPLES = 2.3f;
  static final float REMEMBERED_SAMPLES = 60;
  static final int DRIFT_SAMPLES = 16;
  static final int FEW_SAMPLES = 32;
  static final int MOST_SAMPLES = 4096;

  /// Each turn back adds up to 16 to a track's whiteness, each step onward takes as much, and every
  /// step takes the toll. So drift keeps it low, and white noise takes it past the mark within a
  /// dozen or two.
  static final float WHITENESS_GAIN = 32;

  static final float WHITENESS_TOLL = 4;
  static final int WHITENESS_MARK = 48;
  static final int MOST_WHITENESS = 127;

  /// [Noise] expects a little white noise of every receiver.
  static final float LEAST_WHITE_VARIANCE = 6;

  private StepNoise() {}

  /// Whether the steps are mostly noise that is new at each position, and so imply too much drift.
  static boolean isWhite(Track track) {
    return track.whiteness >= WHITENESS_MARK && track.stepVariance > LEAST_WHITE_VARIANCE;
  }

  static void learn(Track track, Step step) {
    if (step.squared == 0 && !track.isLive()) {
      // Noise does not repeat a position exactly, so the few steps taken for noise were moves.
      Noise.start(track, step.accuracyDm);
      return;
    }
    if (step.bendSquared < square(EXACT_METERS) && step.squared > 1) {
      // Nor does it repeat a step, so what was taken for noise were corners.
      track.samples = Math.min(track.samples / 2, 2);
      return;
    }
    if (!step.isUsual(track)) {
      return;
    }
    float variance = track.stepVariance;
    float lastSquared = square(step.lastEast, step.lastNorth);
    float longer = Math.max(step.squared, lastSquared);
    float shorter = Math.min(step.squared, lastSquared);
    boolean slow = longer < step.slowSquared() + CEILING * variance;
    float along = step.east * step.lastEast + step.north * step.lastNorth;
    if (slow && shorter > 0 && !track.isSparse()) {
      int gain = Math.round(-WHITENESS_GAIN * along / (longer + shorter) - WHITENESS_TOLL);
      track.whiteness = Math.min(Math.max(track.whiteness + gain, 0), MOST_WHITENESS);
    }
    if (longer < QUIET_SHARE * variance && variance > LEAST_QUIET_VARIANCE) {
      shrink(track, step);
    } else if (slow
        && square(along) < SHARP_TURN * longer * shorter
        && isCorner(track, step, shorter)) {
      track.samples += track.isLive() ? 0 : 1;
    } else if (slow && along * Math.abs(along) < SHARP_TURN * longer * shorter) {
      learnFromTurn(track, step, turnSquared(shorter, longer, along));
    } else if (track.standing == 0) {
      learnOnTheMove(track, step, slow);
    } else if (slow && !track.isLive() && isSample(shorter) && !step.repeatsLast()) {
      float turn = turnSquared(shorter, longer, along);
      if (isSample(turn) && track.isSparse()) {
        learnFromTurn(track, step, turn);
      } else {
        track.samples++;
      }
    }
  }

  private static float turnSquared(float shorter, float longer, float along) {
    return Math.min(shorter, MOST_ACROSS_TIMES * (shorter - square(along) / longer));
  }

  /// Whether a square turn is as likely a street's corner, taken slowly by a device that reports
  /// seldom: it is larger than a lane and the noise so far, and leads away from where the device
  /// has been. At a higher rate, a slow corner is too small to teach a wide margin.
  private static boolean isCorner(Track track, Step step, float shorterSquared) {
    return track.isSparse()
        && step.seconds <= LONGEST_CORNER_SECONDS
        && shorterSquared > square(SHORTEST_CORNER_METERS)
        && shorterSquared > CORNER_TIMES * track.stepVariance
        && step.east * track.anchorEast + step.north * track.anchorNorth <= step.squared / 4;
  }

  private static boolean isSample(float squared) {
    return squared >= square(LEAST_SAMPLE_METERS);
  }

  private static void shrink(Track track, Step step) {
    track.stepVariance = Math.max(LEAST_QUIET_VARIANCE, track.stepVariance * QUIET_SHRINK);
    float drift = Math.max(track.driftVariance * QUIET_SHRINK, Noise.implied(track, step.seconds));
    track.driftVariance = Math.min(track.driftVariance, drift);
  }

  private static void learnFromTurn(Track track, Step step, float squared) {
    if (isSample(squared)) {
      float leeway = LEEWAY_PER_SECOND * Math.min(step.seconds, 120);
      float sample = Math.min(TURN_GAIN * squared, CEILING * track.stepVariance + 1 + leeway);
      take(track, step, sample, 1, squared < square(LARGEST_SAMPLE_METERS / 2) || track.isSparse());
    }
  }

  /// These samples count half at most, and their outliers, which are mostly corners, hardly at all.
  private static void learnOnTheMove(Track track, Step step, boolean slow) {
    float sample = ACROSS_GAIN * step.acrossSquared(step.lastEast, step.lastNorth);
    if (!track.isLive()
        && !slow
        && sample >= square(LARGEST_SAMPLE_METERS / 2)
        && Glitches.isSlowReceiver(track)) {
      // Each of its steps has a corner, so it would show no noise until well into its first stop.
      track.samples++;
    } else if (isSample(sample) && sample <= square(LARGEST_SAMPLE_METERS)) {
      float share = 1 / (1 + square(square(step.seconds * (1 / BENDS_SECONDS))));
      float ceiling = CEILING * track.stepVariance + 1;
      boolean counts =
          (slow || sample < square(LARGEST_SAMPLE_METERS / 2)) && (share > 0.3f || !track.isLive());
      take(
          track,
          step,
          Math.min(sample, ceiling),
          share * (sample > ceiling ? 0.05f : 0.5f),
          counts);
    }
  }

  private static void take(Track track, Step step, float sample, float share, boolean counts) {
    // The samples that made a sparse track live may have been bends, which taught nothing.
    int taught =
        track.isSparse()
            ? Math.max(track.samples - (Track.ESTABLISHED - 1), track.samples / 2)
            : track.samples;
    float weight = share / Math.min(taught + PRIOR_SAMPLES, REMEMBERED_SAMPLES);
    track.stepVariance += weight * (sample - track.stepVariance);
    if (counts && track.samples < MOST_SAMPLES) {
      track.samples++;
    }
    if (track.samples < FEW_SAMPLES) {
      // The step variance is already an average. An average of it would trail the truth.
      track.driftVariance = Noise.implied(track, step.seconds);
    } else if (track.standing * step.seconds < Noise.SETTLED_SECONDS
        || track.samples < DRIFT_SAMPLES) {
      track.driftVariance +=
          (Noise.implied(track, step.seconds) - track.driftVariance)
              / Math.min(track.samples + 1, DRIFT_SAMPLES);
    }
  }
}
