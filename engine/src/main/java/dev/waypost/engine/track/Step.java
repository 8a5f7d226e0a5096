package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;

/// The move from a device's last believed position to the next, in metres.
final class Step {
  /// Positions with one time are taken to be this far apart.
  static final float LEAST_SECONDS = 0.1f;

  static final float REPEAT_RATIO = 3;
  static final float HEADING_TIMES = 3;
  static final float SLOW_MPS = 2.5f;
  static final float LONGEST_SLOW_METERS = 120;

  float east;
  float north;
  float squared;
  long elapsedMillis;
  float seconds;
  int accuracyDm;
  int speedDmps;

  /// The step before, had it lasted as long as this one.
  float lastEast;

  float lastNorth;

  /// The squared difference between the two.
  float bendSquared;

  void measure(Track track, float toEast, float toNorth, long timeMillis, int accuracy, int speed) {
    east = toEast;
    north = toNorth;
    squared = square(east, north);
    elapsedMillis = timeMillis - track.timeMillis;
    seconds = Math.max(elapsedMillis / 1000f, LEAST_SECONDS);
    accuracyDm = accuracy;
    speedDmps = speed;
    lastEast = track.stepEastMps * seconds;
    lastNorth = track.stepNorthMps * seconds;
    bendSquared = square(east - lastEast, north - lastNorth);
  }

  /// Whether it took about as long as the device's steps do. One across a silence shows no noise.
  boolean isUsual(Track track) {
    return 2 * elapsedMillis <= 5L * track.intervalMillis && track.intervalMillis > 0;
  }

  /// The square of the longest step in this time that may be noise.
  float slowSquared() {
    return square(Math.min(SLOW_MPS * seconds, LONGEST_SLOW_METERS) + 6);
  }

  /// Whether this step is much like the last. Noise seldom repeats itself, and driving does.
  boolean repeatsLast() {
    return bendSquared * REPEAT_RATIO < squared;
  }

  /// Whether this step goes on along the line of the last, to within the noise learned so far.
  boolean keepsHeading(Track track) {
    return east * lastEast + north * lastNorth > 0
        && acrossSquared(lastEast, lastNorth) < HEADING_TIMES * track.stepVariance;
  }

  /// The square of the part of this step that is at right angles to a direction. Braking and
  /// creeping have no such part, and noise has as much as along it.
  float acrossSquared(float alongEast, float alongNorth) {
    float alongSquared = square(alongEast, alongNorth);
    return alongSquared == 0
        ? squared / 2
        : square(east * alongNorth - north * alongEast) / alongSquared;
  }
}
