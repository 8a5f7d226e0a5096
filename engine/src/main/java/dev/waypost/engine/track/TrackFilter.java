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
  private int latE7;
  private int lonE7;
  private float marginMeters;
  private float reachMeters;

  /// Rules on the window's first position. With `last`, no more are expected and it never waits.
  public Verdict review(long[] row, int at, Window window, boolean last) {
    Track t = track;
    t.load(row, at);
    plane.centerOn(t.latE7, t.lonE7);
    if (t.isNew()) {
      Noise.start(t, window.accuracyDm[0]);
      t.steady = 1;
    } else {
      int glitch = t.toDrop > 0 ? t.toDrop : follow(t, window, last);
      if (glitch == Glitches.UNDECIDED) {
        return Verdict.WAIT;
      }
      if (glitch > 0) {
        t.toDrop = glitch - 1;
        t.store(row, at);
        return Verdict.DROP;
      }
    }
    t.latE7 = window.latE7[0];
    t.lonE7 = window.lonE7[0];
    t.timeMillis = window.timeMillis[0];
    t.store(row, at);
    boolean smoothed = t.standing > 0 && t.isLive();
    latE7 = smoothed ? plane.latAt(plane.north(t.latE7) + t.anchorNorth) : t.latE7;
    lonE7 = smoothed ? plane.lonAt(plane.east(t.lonE7) + t.anchorEast) : t.lonE7;
    float sigma = root(Noise.variance(t, window.accuracyDm[0]));
    marginMeters = MARGIN_SIGMAS * sigma;
    reachMeters = smoothed && Standstill.isMilestone(t) ? REACH_SIGMAS * sigma : 0;
    return Verdict.BELIEVE;
  }

  /// Takes the window's first position into the track and returns 0, unless [Glitches] says
  /// otherwise.
  private int follow(Track t, Window window, boolean last) {
    step.measure(t, plane, window);
    boolean wasStanding = t.standing > 0;
    float noiseSquared = square(GATE_SIGMAS) * t.stepVariance;
    float gateSquared =
        wasStanding
            ? square(STANDING_GATE_METERS) + noiseSquared
            : square(MOVING_GATE_METERS) + 2 * noiseSquared;
    boolean surprising = (wasStanding ? step.squared : step.bendSquared) > gateSquared;
    if (surprising) {
      int glitch = glitches.review(t, plane, window, root(gateSquared), last);
      if (glitch != 0) {
        return glitch;
      }
    }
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
    return 0;
  }

  /// Follows the median interval, so that neither an outage nor a burst moves it far.
  private static void learnInterval(Track t, long elapsedMillis) {
    int elapsed = Math.clamp(elapsedMillis, 1, 86_400_000);
    int usual = t.intervalMillis;
    t.intervalMillis =
        usual == 0 ? elapsed : Math.clamp(elapsed, usual - usual / 4, usual + usual / 2 + 100);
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
