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
  private static final float GATE_SIGMAS = Tune.f("gates", 4.6f);
  private static final float LEASH_METERS = Tune.f("leash", 8);
  private static final float LEASH_SIGMAS = Tune.f("leashs", 3f);
  private static final float MARGIN_SIGMAS = Tune.f("margins", 3.5f);
  private static final float AVERAGE_SECONDS = Tune.f("avg", 300);
  private static final float STILL_SIGMAS = Tune.f("still", 3.1f);

  private static final float REACH = Tune.f("reach", 0.4f);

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
    marginMeters = MARGIN_SIGMAS * (float) Math.sqrt(Noise.variance(t, window.accuracyDm[0]));
    reachMeters =
        smoothed && (hasJustStood(t, 150_000) || hasJustStood(t, 270_000))
            ? larger(marginMeters * REACH, 3)
            : 0;
    return Verdict.BELIEVE;
  }

  private static boolean hasJustStood(Track t, int millis) {
    long stoodMillis = (long) (t.standing - 1) * t.intervalMillis;
    return stoodMillis >= millis && stoodMillis - t.intervalMillis < millis;
  }

  /// Takes the window's first position into the track and returns 0, unless [Glitches] says
  /// otherwise.
  private int follow(Track t, Window window, boolean last) {
    float east = plane.east(window.lonE7[0]);
    float north = plane.north(window.latE7[0]);
    long elapsedMillis = window.timeMillis[0] - t.timeMillis;
    float seconds = larger(elapsedMillis / 1000f, LEAST_SECONDS);
    float stepSquared = square(east) + square(north);
    float lastEast = t.stepEastMps * seconds;
    float lastNorth = t.stepNorthMps * seconds;
    float bendSquared = square(east - lastEast) + square(north - lastNorth);
    boolean wasStanding = t.standing > 0;
    float gateSquared =
        wasStanding
            ? square(STANDING_GATE_METERS) + square(GATE_SIGMAS) * t.stepVariance * 0.7f
            : square(MOVING_GATE_METERS) + square(GATE_SIGMAS) * t.stepVariance * 1.4f;
    boolean surprising = (wasStanding ? stepSquared : bendSquared) > gateSquared;
    if (surprising) {
      int glitch = glitches.review(t, plane, window, (float) Math.sqrt(gateSquared), last);
      if (glitch != 0) {
        return glitch;
      }
    }
    boolean second = t.intervalMillis == 0;
    learnInterval(t, elapsedMillis);
    boolean stands =
        stands(
            t,
            window.speedDmps[0],
            stepSquared,
            bendSquared,
            seconds,
            square(t.anchorEast - east) + square(t.anchorNorth - north));
    float slowSquared = square(smaller(Tune.f2 * seconds, 80) + 6);
    float lastSquared = square(lastEast) + square(lastNorth);
    if (wasStanding) {
      if (stepSquared < slowSquared || stands) {
        Noise.learnStep(
            t, across(east, north, t.anchorEast, t.anchorNorth) * Tune.STANDK, true, seconds);
      }
    } else if (!second) {
      boolean slow =
          stepSquared < slowSquared
              && lastSquared < slowSquared
              && bendSquared > stepSquared + lastSquared;
      Noise.learnStep(
          t, across(east, north, lastEast, lastNorth) * (slow ? 1 : Tune.BEND), slow, seconds);
    }
    if (stands) {
      average(t, east, north, seconds, window.accuracyDm[0]);
    } else {
      t.standing = 0;
      t.anchorEast = 0;
      t.anchorNorth = 0;
    }
    t.stepEastMps = east / seconds;
    t.stepNorthMps = north / seconds;
    t.steady = surprising && !second ? 1 : Math.min(t.steady + 1, Track.MAX_STEADY);
    return 0;
  }

  /// The square of the part of a step that is at right angles to a direction. Braking and creeping
  /// have no such part, and noise has as much as along it.
  private static float across(float east, float north, float alongEast, float alongNorth) {
    float alongSquared = square(alongEast) + square(alongNorth);
    return alongSquared == 0
        ? (square(east) + square(north)) / 2
        : square(east * alongNorth - north * alongEast) / alongSquared;
  }

  /// Whether a step is no more than the receiver's noise or a crawl.
  private static boolean stands(
      Track t,
      int speedDmps,
      float stepSquared,
      float bendSquared,
      float seconds,
      float awaySquared) {
    float noiseSquared = square(STILL_SIGMAS) * t.stepVariance;
    if (speedDmps >= Tune.SPD) {
      return false;
    }
    boolean repeatsLast = bendSquared * 3 < stepSquared;
    if (t.standing > 2 && !repeatsLast && awaySquared < square(Tune.STAY) * t.driftVariance) {
      return true;
    }
    float crawl = smaller(0.6f * seconds, t.standing > 0 ? Tune.CRAWL : Tune.CRAWL / 2);
    return stepSquared
        < square(crawl)
            + noiseSquared
                * ((t.standing > 1 || t.samples < 4 || speedDmps >= 0) && !repeatsLast
                    ? Tune.LOOSE
                    : 1);
  }

  /// Averages a standing device's positions, but keeps the average within a leash of the newest, so
  /// that a creeping vehicle drags it along.
  private static void average(Track t, float east, float north, float seconds, int accuracyDm) {
    int count = Math.max(t.standing, 1) + 1;
    float keep = 1 - larger(1f / count, seconds / (AVERAGE_SECONDS + 3 * seconds));
    float awayEast = t.anchorEast - east;
    float awayNorth = t.anchorNorth - north;
    float awaySquared = square(awayEast) + square(awayNorth);
    Noise.learnDrift(t, awaySquared, seconds);
    float leashSquared =
        larger(square(LEASH_METERS), square(LEASH_SIGMAS) * Noise.variance(t, accuracyDm));
    if (awaySquared * keep * keep > leashSquared) {
      keep = (float) Math.sqrt(leashSquared / awaySquared);
      count = (int) (count * Tune.DRAG) + 1;
    }
    t.standing = Math.min(count, Track.MAX_STANDING);
    t.anchorEast = awayEast * keep;
    t.anchorNorth = awayNorth * keep;
  }

  /// Follows the median interval, so that neither an outage nor a burst moves it far.
  private static void learnInterval(Track t, long elapsedMillis) {
    int elapsed = Math.clamp(elapsedMillis, 1, 86_400_000);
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
    return Track.isMoving(row, at);
  }

  /// The usual time between the device's positions, or 0 before its second.
  public static int usualIntervalMillis(long[] row, int at) {
    return Track.intervalMillis(row, at);
  }
}
