package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;

/// Tells a bad first fix from a move that was made during a sleep. It is bad if one of the next few
/// positions is back where the device fell asleep.
final class Waking {
  /// A shorter step is no sleep.
  private static final int SHORTEST_MILLIS = 20_000;

  /// The receiver's error is a new one after a sleep, so this near is the same place.
  private static final float BACK_METERS = 45;

  private static final float AWAY_TIMES = 2;

  /// Stands for the usual interval of a device that [Track#dozes], which says nothing of how soon
  /// its next position comes once it is awake.
  static final int AWAKE_MILLIS = 40_000;

  /// Nobody types so many positions of one stop.
  private static final int UNTYPED_POSITIONS = 30;

  private Waking() {}

  /// Whether a step ends the sleep of a device that may have stopped, and that is likely to report
  /// again soon. A short trip that was typed by hand has no bad fixes.
  static boolean endsSleep(Track track, Step step) {
    long longestUsual = track.dozes ? 0 : 3L * track.intervalMillis / 2;
    return step.elapsedMillis > Math.max(SHORTEST_MILLIS, longestUsual)
        && track.mayHaveStopped()
        && track.isEstablished()
        && track.isTimed()
        && (track.isLive()
            || track.standing >= UNTYPED_POSITIONS
            || !StaleFixes.looksTyped(track.latE7, track.lonE7))
        && (track.intervalMillis <= Glitches.SLOWEST_NOISY_MILLIS || track.dozes);
  }

  /// Whether a standing step is the first that is too long for its device's glitches to be told.
  static boolean beginsToDoze(Track track, Step step) {
    return step.elapsedMillis > Glitches.SLOWEST_NOISY_MILLIS
        && track.intervalMillis <= Glitches.SLOWEST_MILLIS
        && track.isTimed();
  }

  /// As [Glitches#review], for a window whose first position [#endsSleep].
  static int review(Plane plane, Undecided window, float gateMeters, boolean last) {
    int longest = Glitches.longestGlitch(window);
    float nearest = Float.MAX_VALUE;
    for (int i = 0; i <= longest && i < window.size(); i++) {
      float meters = length(plane.east(window.lonE7[i]), plane.north(window.latE7[i]));
      if (i > 0 && meters <= Math.max(BACK_METERS, gateMeters) && nearest > AWAY_TIMES * meters) {
        return i;
      }
      nearest = Math.min(nearest, meters);
    }
    return last || window.size() > longest ? 0 : Glitches.UNDECIDED;
  }
}
