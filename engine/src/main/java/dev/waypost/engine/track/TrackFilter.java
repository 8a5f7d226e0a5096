package dev.waypost.engine.track;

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

  /// Positions with one time are taken to be this far apart.
  static final float LEAST_SECONDS = 0.1f;

  private static final float STANDING_GATE_METERS = Tune.f("sgate", 10);
  private static final float MOVING_GATE_METERS = Tune.f("mgate", 18);
  private static final float GATE_SIGMAS = Tune.f("gates", 4f);
  private static final float LEASH_METERS = Tune.f("leash", 8);
  private static final float LEASH_SIGMAS = Tune.f("leashs", 3f);
  private static final float MARGIN_SIGMAS = Tune.f("margins", 3.5f);
  private static final float AVERAGE_SECONDS = Tune.f("avg", 300);
  private static final float STILL_SIGMAS = Tune.f("still", 2.5f);

  private static final float REACH = Tune.f("reach", 0.25f);
  private static final float REACH_MILLIS = Tune.f("reachms", 120000f);

  private final Track track = new Track();
  private final Plane plane = new Plane();
  private final Glitches glitches = new Glitches();
  private int latE7;
  private int lonE7;
  private float marginMeters;
  private float reachMeters;

  /// Rules on the window's first position. With `last`, no more are expected and it never waits.
  public Verdict review(long[] row, int at, Window window, boolean last) {
    Track t = track;
    t.load(row, at);
    if (t.isNew()) {
      Noise.start(t, window.accuracyDm[0]);
      t.steady = 1;
    } else {
      Verdict verdict = follow(t, window, last);
      if (verdict != Verdict.BELIEVE) {
        if (verdict == Verdict.DROP) {
          t.dropped++;
          t.store(row, at);
        }
        return verdict;
      }
    }
    t.dropped = 0;
    t.latE7 = window.latE7[0];
    t.lonE7 = window.lonE7[0];
    t.timeMillis = window.timeMillis[0];
    t.store(row, at);
    latE7 =
        t.standing == 0 || !t.isLive()
            ? t.latE7
            : plane.latAt(plane.north(t.latE7) + t.anchorNorth);
    lonE7 =
        t.standing == 0 || !t.isLive() ? t.lonE7 : plane.lonAt(plane.east(t.lonE7) + t.anchorEast);
    marginMeters = MARGIN_SIGMAS * (float) Math.sqrt(Noise.variance(t, window.accuracyDm[0]));
    reachMeters =
        (long) t.standing * t.intervalMillis >= REACH_MILLIS && t.standing > 2
            ? marginMeters * REACH
            : 0;
    return Verdict.BELIEVE;
  }

  private Verdict follow(Track t, Window window, boolean last) {
    plane.centerOn(t.latE7, t.lonE7);
    float east = plane.east(window.lonE7[0]);
    float north = plane.north(window.latE7[0]);
    long elapsedMillis = window.timeMillis[0] - t.timeMillis;
    float seconds = larger(elapsedMillis / 1000f, LEAST_SECONDS);
    float missEast = east - t.velocityEast * seconds;
    float missNorth = north - t.velocityNorth * seconds;
    float missSquared = missEast * missEast + missNorth * missNorth;
    boolean wasStanding = t.standing > 0;
    float gateSquared =
        wasStanding
            ? square(STANDING_GATE_METERS) + square(GATE_SIGMAS) * t.stepVariance * 0.7f
            : square(MOVING_GATE_METERS) + square(GATE_SIGMAS) * t.stepVariance * 1.4f;
    boolean surprising = missSquared > gateSquared;
    if (surprising) {
      Verdict verdict = glitches.review(t, plane, window, (float) Math.sqrt(gateSquared), last);
      if (verdict != Verdict.BELIEVE) {
        return verdict;
      }
    }
    boolean first = t.intervalMillis == 0;
    learnInterval(t, elapsedMillis);
    boolean stands = stands(t, window, east, north, seconds);
    Noise.learn(
        t,
        stands,
        wasStanding,
        east * east + north * north,
        missSquared,
        seconds,
        window.speedDmps[0],
        first);
    if (stands) {
      average(t, east, north, seconds, window.accuracyDm[0]);
    } else {
      t.standing = 0;
      t.anchorEast = 0;
      t.anchorNorth = 0;
      t.velocityEast = east / seconds;
      t.velocityNorth = north / seconds;
    }
    t.steady = surprising && !first ? 1 : Math.min(t.steady + 1, Track.MAX_STEADY);
    return Verdict.BELIEVE;
  }

  /// Whether a step is no more than the receiver's noise or a crawl.
  private static boolean stands(Track t, Window window, float east, float north, float seconds) {
    float stepSquared = east * east + north * north;
    float noiseSquared = square(STILL_SIGMAS) * t.stepVariance;
    int speedDmps = window.speedDmps[0];
    if (speedDmps >= 15) {
      return stepSquared < noiseSquared && speedDmps * seconds > 30 * Math.sqrt(noiseSquared);
    }
    float crawl = smaller(0.6f * seconds, t.standing > 0 ? Tune.CRAWL : Tune.CRAWL / 2);
    return stepSquared < square(crawl) + noiseSquared * (t.standing > 1 || t.samples < 4 ? 3 : 1);
  }

  /// Averages a standing device's positions, but keeps the average within a leash of the newest, so
  /// that a creeping vehicle drags it along.
  private static void average(Track t, float east, float north, float seconds, int accuracyDm) {
    int count = Math.max(t.standing, 1) + 1;
    float keep = 1 - larger(1f / count, seconds / (AVERAGE_SECONDS + 3 * seconds));
    float awayEast = t.anchorEast - east;
    float awayNorth = t.anchorNorth - north;
    float awaySquared = awayEast * awayEast + awayNorth * awayNorth;
    Noise.learnDrift(t, awaySquared, count, seconds);
    float leashSquared =
        larger(square(LEASH_METERS), square(LEASH_SIGMAS) * Noise.variance(t, accuracyDm));
    if (awaySquared * keep * keep > leashSquared) {
      keep = (float) Math.sqrt(leashSquared / awaySquared);
      count = count / 2 + 1;
    }
    t.standing = Math.min(count, Track.MAX_STANDING);
    t.anchorEast = awayEast * keep;
    t.anchorNorth = awayNorth * keep;
    t.velocityEast = 0;
    t.velocityNorth = 0;
  }

  /// Follows the median interval, so that neither an outage nor a burst moves it far.
  private static void learnInterval(Track t, long elapsedMillis) {
    int elapsed = Math.clamp(elapsedMillis / (t.dropped + 1), 1, 86_400_000);
    int usual = t.intervalMillis;
    t.intervalMillis =
        usual == 0 ? elapsed : Math.clamp(elapsed, usual - usual / 4, usual + usual / 2 + 100);
  }

  static float square(float value) {
    return value * value;
  }

  static float larger(float a, float b) {
    return a > b ? a : b;
  }

  static float smaller(float a, float b) {
    return a < b ? a : b;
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

  /// How near a zone that is narrower than twice this distance must be to count as entered. It is 0
  /// until the device has stood for a while.
  public float reachMeters() {
    return reachMeters;
  }

  /// Whether the device was moving at its last believed position.
  public static boolean isMoving(long[] row, int at) {
    return Track.speedSquared(row, at) > 0;
  }

  /// The usual time between the device's positions, or 0 before its second.
  public static int usualIntervalMillis(long[] row, int at) {
    return Track.intervalMillis(row, at);
  }
}
