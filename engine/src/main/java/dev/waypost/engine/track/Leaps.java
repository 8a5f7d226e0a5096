package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;
import static dev.waypost.engine.track.Floats.square;

/// Tells the jumps that no vehicle makes, as a spoofer or a mast's place causes them.
///
/// A leap may last far longer than a glitch. So the caller holds it, and all positions after it,
/// until the device is back or [#doubtMillis] have passed. One instance serves one thread.
public final class Leaps {
  private static final float AIRLINER_MPS = 300;
  static final float LEAST_METERS = 2_000;
  private static final long DOUBT_MILLIS = 900_000;

  /// Any other established track may be made up, or have times that say little. It must jump this
  /// far, and is doubted only until it could have flown there.
  private static final float LEAST_UNPROVEN_METERS = 20_000;

  /// A device that is not seen gets no further than at this speed, or so many times its last.
  private static final float ROAD_MPS = 55;

  private static final float SPEED_GAIN = 1.5f;

  /// Noise and glitches aside, this near is the same place.
  private static final float NEAR_METERS = 200;

  /// Degrees of latitude and longitude that add up to less are under [#LEAST_METERS].
  private static final int LEAST_E7 = 170_000;

  private final Track track = new Track();
  private final Plane plane = new Plane();

  /// False if it is plain that a step from the track is no leap.
  static boolean mayBeLeap(Track track, Step step) {
    return step.squared >= square(LEAST_METERS)
        && doubtMillis(track, length(step.east, step.north), step.elapsedMillis, true) > 0;
  }

  /// How long the position at an index is to be doubted, from its own time, or 0 if it is no leap.
  ///
  /// @param dated whether that time is the device's own, and trusted
  public long doubtMillis(long[] row, int at, Undecided window, int index, boolean dated) {
    int fromLat = index == 0 ? Track.latE7(row, at) : window.latE7[index - 1];
    int fromLon = index == 0 ? Track.lonE7(row, at) : window.lonE7[index - 1];
    long north = (long) window.latE7[index] - fromLat;
    if (Math.abs(north) + Math.abs((long) window.lonE7[index] - fromLon) < LEAST_E7) {
      return 0;
    }
    track.load(row, at);
    long millis = window.timeMillis[index];
    if (isDrivable(meters(track.latE7, track.lonE7, window, index), millis - track.timeMillis)) {
      return 0;
    }
    long fromMillis = track.timeMillis;
    if (index > 0) {
      fromMillis = window.timeMillis[freshBefore(window, index)];
      track.repeatedSeconds = 0;
    }
    return doubtMillis(track, meters(fromLat, fromLon, window, index), millis - fromMillis, dated);
  }

  /// The first of the run of equal places that ends just before an index.
  private static int freshBefore(Undecided window, int index) {
    int fresh = index - 1;
    while (fresh > 0
        && window.latE7[fresh - 1] == window.latE7[fresh]
        && window.lonE7[fresh - 1] == window.lonE7[fresh]) {
      fresh--;
    }
    return fresh;
  }

  private static long doubtMillis(Track track, float meters, long elapsedMillis, boolean dated) {
    if (meters < LEAST_METERS || !track.isEstablished() || !track.isTimed()) {
      return 0;
    }
    long flightMillis = (long) (1000 * meters / AIRLINER_MPS);
    if (dated
        && track.isLive()
        && !StaleFixes.looksTyped(track.latE7, track.lonE7)
        && track.repeatedSeconds < Track.LONG_REPEATED) {
      return flightMillis > elapsedMillis + 1000L * track.repeatedSeconds ? DOUBT_MILLIS : 0;
    }
    return meters < LEAST_UNPROVEN_METERS
        ? 0
        : Math.max(0, Math.min(flightMillis, DOUBT_MILLIS) - elapsedMillis);
  }

  /// Whether the second of two positions has come back from a leap, of which the first was the
  /// latest: it is within reach of the track, and belongs to that rather than to the leap.
  public boolean isBack(long[] row, int at, Undecided two) {
    track.load(row, at);
    float fromTrack = meters(track.latE7, track.lonE7, two, 1);
    float fromLeap = meters(two.latE7[0], two.lonE7[0], two, 1);
    boolean leapsAgain =
        fromLeap >= LEAST_METERS && !isDrivable(fromLeap, two.timeMillis[1] - two.timeMillis[0]);
    return isDrivable(fromTrack, two.timeMillis[1] - track.timeMillis)
        && (leapsAgain || fromTrack < Math.max(fromLeap, NEAR_METERS));
  }

  private boolean isDrivable(float meters, long elapsedMillis) {
    float lastMps = length(track.velocityEast(), track.velocityNorth());
    return meters <= NEAR_METERS + Math.max(ROAD_MPS, SPEED_GAIN * lastMps) * elapsedMillis / 1000;
  }

  private float meters(int latE7, int lonE7, Undecided window, int index) {
    plane.centerOn(latE7, lonE7);
    return length(plane.east(window.lonE7[index]), plane.north(window.latE7[index]));
  }
}
