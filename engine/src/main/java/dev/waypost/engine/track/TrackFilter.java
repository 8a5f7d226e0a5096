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

  private static final int ESTABLISHED = 5;
  private static final float GATE_METERS = 22;

  private final Track track = new Track();
  private final Plane plane = new Plane();
  private int latE7;
  private int lonE7;
  private float marginMeters;

  /// Rules on the window's first position. With `last`, no more are expected and it never waits.
  public Verdict review(long[] row, int at, Window window, boolean last) {
    Track t = track;
    t.load(row, at);
    plane.centerOn(t.latE7, t.lonE7);
    float east = plane.east(window.lonE7[0]);
    float north = plane.north(window.latE7[0]);
    long elapsed = window.timeMillis[0] - t.timeMillis;
    float seconds = Math.max(elapsed, 100) / 1000f;
    boolean surprising = miss(window, 0) > GATE_METERS;
    if (surprising && t.steady >= ESTABLISHED && elapsed <= 65_000 && t.dropped < 3) {
      for (int k = 1; k < window.size(); k++) {
        if (miss(window, k) <= GATE_METERS) {
          t.dropped++;
          t.store(row, at);
          return Verdict.DROP;
        }
      }
      int k = window.size() - 1;
      if (!last && k + t.dropped < 3 && window.timeMillis[k] - window.timeMillis[0] <= 20_000) {
        return Verdict.WAIT;
      }
    }
    boolean known = t.steady > 0;
    boolean standing = known && Math.abs(east) + Math.abs(north) < GATE_METERS / 2;
    t.velocityEast = known && !standing ? east / seconds : 0;
    t.velocityNorth = known && !standing ? north / seconds : 0;
    t.intervalMillis = known ? (int) Math.min(elapsed, 3_600_000) : 0;
    t.steady = surprising ? 1 : Math.min(t.steady + 1, Track.MAX_STEADY);
    t.dropped = 0;
    t.latE7 = window.latE7[0];
    t.lonE7 = window.lonE7[0];
    t.timeMillis = window.timeMillis[0];
    t.store(row, at);
    latE7 = t.latE7;
    lonE7 = t.lonE7;
    marginMeters = 0;
    return Verdict.BELIEVE;
  }

  private float miss(Window window, int i) {
    float seconds = (window.timeMillis[i] - track.timeMillis) / 1000f;
    float east = plane.east(window.lonE7[i]) - track.velocityEast * seconds;
    float north = plane.north(window.latE7[i]) - track.velocityNorth * seconds;
    return (float) Math.sqrt(east * east + north * north);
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

  /// Whether the device was moving at its last believed position.
  public static boolean isMoving(long[] row, int at) {
    return Track.speedSquared(row, at) > 0;
  }

  /// The usual time between the device's positions, or 0 before its second.
  public static int usualIntervalMillis(long[] row, int at) {
    return Track.intervalMillis(row, at);
  }
}
