package dev.waypost.engine.track;

/// The textbook rule, for comparison: believe every position, and leave the work to a fixed exit
/// margin. Compile it against the jar and put it first on the class path:
///
/// ```
/// javac -cp waypost.jar -d margin TrackFilter.java
/// java -Dmargin=25 -cp margin:waypost.jar dev.waypost.cli.Main bench day --engine --scale 0.005
/// ```
public final class TrackFilter {
  public static final int LONGS = 6;
  private static final float MARGIN_METERS = Integer.getInteger("margin", 15);

  public enum Verdict {
    BELIEVE,
    DROP,
    WAIT
  }

  private int latE7;
  private int lonE7;

  public Verdict review(long[] row, int at, Window window, boolean last) {
    latE7 = window.latE7[0];
    lonE7 = window.lonE7[0];
    return Verdict.BELIEVE;
  }

  public int latE7() {
    return latE7;
  }

  public int lonE7() {
    return lonE7;
  }

  public float marginMeters() {
    return MARGIN_METERS;
  }

  public float reachMeters() {
    return 0;
  }

  public static boolean isMoving(long[] row, int at) {
    return false;
  }

  public static int usualIntervalMillis(long[] row, int at) {
    return 5_000;
  }
}
