package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.root;
import static dev.waypost.engine.track.Floats.square;

/// Decides which of a device's positions to believe, and where the device then is.
///
/// The caller adds each usable position to the device's [Window] and calls [#review] until the
/// window is empty or the verdict is [Verdict#WAIT], removing the first position after each other
/// verdict. The outcome is a pure function of the positions in order. One instance serves one
/// thread.
public final class TrackFilter {
  /// The size of a device's state, which starts as zeros.
  public static final int LONGS = Track.LONGS;

  /// The ruling on the first position of a window.
  public enum Verdict {
    /// Judge it, at [#latE7] and [#lonE7].
    BELIEVE,
    /// It is a glitch.
    DROP,
    /// Keep the whole window until the next position.
    WAIT
  }

  /// A position is a surprise if it misses the track by more than these, widened by the noise.
  private static final float STANDING_GATE_METERS = 10;

  private static final float MOVING_GATE_METERS = 18;
  private static final float GATE_SIGMAS = 3.85f;

  /// More keeps parked devices from flapping, but misses the exits of those that stop nearby.
  private static final float MARGIN_SIGMAS = 2.9f;

  private static final float REACH_SIGMAS = 1.5f;

  private final Track track = new Track();
  private final Plane plane = new Plane();
  private final Step step = new Step();
  private final Glitches glitches = new Glitches();
  private float gateSquared;
  private boolean surprising;
  private int latE7;
  private int lonE7;
  private float marginMeters;
  private float reachMeters;

  /// Rules on the window's first position. With `last`, no more are expected and it never waits.
  public Verdict review(long[] row, int at, Window window, boolean last) {
    measure(
        row,
        at,
        window.timeMillis[0],
        window.latE7[0],
        window.lonE7[0],
        window.accuracyDm[0],
        window.speedDmps[0]);
    int glitch = track.toDrop;
    if (glitch == 0 && surprising) {
      glitch = glitches.review(track, plane, window, root(gateSquared), last);
    }
    if (glitch != 0) {
      return glitch == Glitches.UNDECIDED ? Verdict.WAIT : drop(row, at, glitch);
    }
    return believe(row, at, window.timeMillis[0], window.latE7[0], window.lonE7[0]);
  }

  /// The same, but quicker, for a window that would hold only this position, with more expected.
  public Verdict review(
      long[] row, int at, long timeMillis, int lat, int lon, int accuracyDm, int speedDmps) {
    measure(row, at, timeMillis, lat, lon, accuracyDm, speedDmps);
    if (track.toDrop > 0) {
      return drop(row, at, track.toDrop);
    }
    return surprising && Glitches.mayStart(track, step.elapsedMillis)
        ? Verdict.WAIT
        : believe(row, at, timeMillis, lat, lon);
  }

  /// Unpacks the track, and holds a position against it.
  private void measure(
      long[] row, int at, long timeMillis, int lat, int lon, int accuracyDm, int speedDmps) {
    Track t = track;
    t.load(row, at);
    plane.centerOn(t.latE7, t.lonE7);
    step.measure(t, plane.east(lon), plane.north(lat), timeMillis, accuracyDm, speedDmps);
    boolean wasStanding = t.standing > 0;
    float noiseSquared = square(GATE_SIGMAS) * t.stepVariance;
    gateSquared =
        wasStanding
            ? square(STANDING_GATE_METERS) + noiseSquared
            : square(MOVING_GATE_METERS) + 2 * noiseSquared;
    surprising = (wasStanding ? step.squared : step.bendSquared) > gateSquared;
  }

  /// Drops the first of a glitch's positions.
  private Verdict drop(long[] row, int at, int positions) {
    track.toDrop = positions - 1;
    track.store(row, at);
    return Verdict.DROP;
  }

  private Verdict believe(long[] row, int at, long timeMillis, int lat, int lon) {
    Track t = track;
    if (t.isNew()) {
      Noise.start(t, step.accuracyDm);
      t.steady = 1;
    } else {
      follow(t);
    }
    t.latE7 = lat;
    t.lonE7 = lon;
    t.timeMillis = timeMillis;
    t.store(row, at);
    boolean smoothed = t.isSmoothed();
    latE7 = smoothed ? plane.latAt(step.north + t.anchorNorth) : lat;
    lonE7 = smoothed ? plane.lonAt(step.east + t.anchorEast) : lon;
    float sigma = root(Noise.variance(t, step.accuracyDm));
    marginMeters = MARGIN_SIGMAS * sigma;
    reachMeters = smoothed && Standstill.isMilestone(t) ? REACH_SIGMAS * sigma : 0;
    return Verdict.BELIEVE;
  }

  /// Takes the step into the track.
  private void follow(Track t) {
    boolean stands = Standstill.continues(t, step);
    Noise.learnStep(t, step);
    if (stands) {
      Standstill.average(t, step);
    } else {
      Standstill.end(t);
    }
    // A device's second position has no velocity to break with.
    t.steady = surprising && t.intervalMillis > 0 ? 1 : Math.min(t.steady + 1, Track.MAX_STEADY);
    t.stepEastMps = step.east / step.seconds;
    t.stepNorthMps = step.north / step.seconds;
    learnInterval(t, step.elapsedMillis);
  }

  /// Follows the median interval, so that neither an outage nor a burst moves it far.
  private static void learnInterval(Track t, long elapsedMillis) {
    int elapsed = (int) Math.max(1, Math.min(elapsedMillis, 86_400_000));
    int usual = t.intervalMillis;
    t.intervalMillis =
        usual == 0
            ? elapsed
            : Math.max(usual - (usual >> 2), Math.min(elapsed, usual + (usual >> 1) + 100));
  }

  /// Where the device is after the position just believed: that position, or a smoothed place.
  public int latE7() {
    return latE7;
  }

  public int lonE7() {
    return lonE7;
  }

  /// The least exit margin that the device's noise calls for now. The zone's own may be wider.
  public float marginMeters() {
    return marginMeters;
  }

  /// How near a small zone must be to count as entered. It is above 0 at only a few positions of a
  /// long stop.
  public float reachMeters() {
    return reachMeters;
  }

  /// Whether the device was moving at its last believed position.
  public static boolean isMoving(long[] row, int at) {
    return Track.isMoving(row, at);
  }

  /// The usual time between the device's positions, or 0 before its second.
  public static int usualIntervalMillis(long[] row, int at) {
    return Track.intervalMillis(row, at);
  }
}
