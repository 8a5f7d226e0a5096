package dev.waypost.engine.track;

import dev.waypost.engine.track.TrackFilter.Verdict;

/// Looks ahead from a surprising position to tell a glitch from a real move.
///
/// Two tests can drop it. From a steady track, an excursion is a glitch if a later position is back
/// where the track would be. While a vehicle turns or brakes there is no such place, so an
/// excursion is a glitch if leaving it out removes far more swerving than driving could explain.
final class Glitches {
  static final int MAX_POSITIONS = 3;
  private static final int MAX_SPAN_MILLIS = 20_000;

  /// One position a minute, with some slack for an uneven timer.
  private static final int SLOWEST_MILLIS = 66_000;

  /// Hard driving. A path that needs more than this is not believed without a second look.
  private static final float DRIVING_MPS2 = Tune.f("acc", 0.8f);

  private static final float SAVING = Tune.f("saving", 2.6f);
  private static final float SHARE = Tune.f("share", 0.4f);
  private static final float OFF = Tune.f("off", 0.6f);

  private final float[] east = new float[Window.CAPACITY];
  private final float[] north = new float[Window.CAPACITY];
  private final float[] seconds = new float[Window.CAPACITY];
  private float velocityEast;
  private float velocityNorth;

  /// Rules on the window's first position, which missed the track by more than `gateMeters`.
  Verdict review(Track track, Plane plane, Window window, float gateMeters, boolean last) {
    long elapsedMillis = window.timeMillis[0] - track.timeMillis;
    boolean steady = track.isSteady() && elapsedMillis <= SLOWEST_MILLIS;
    boolean driving = track.isLive() && elapsedMillis <= MAX_SPAN_MILLIS;
    if (!steady && !driving) {
      return Verdict.BELIEVE;
    }
    if (track.dropped == MAX_POSITIONS) {
      return Verdict.BELIEVE;
    }
    int size = project(track, plane, window);
    int longest = longestGlitch(track, window);
    for (int length = 1; length <= longest && length < size; length++) {
      if (steady && returns(length, track.dropped, gateMeters)) {
        return Verdict.DROP;
      }
    }
    boolean ended = last || size == Window.CAPACITY;
    if (!driving) {
      return ended || size > longest ? Verdict.BELIEVE : Verdict.WAIT;
    }
    if (!steady && size > 1 && carriesOn(gateMeters)) {
      return Verdict.BELIEVE;
    }
    boolean complete = ended || size > longest + 1;
    for (int length = 1; length <= longest && length + (complete ? 0 : 1) < size; length++) {
      if (swerves(length, size, gateMeters)) {
        return Verdict.DROP;
      }
    }
    if (size > longest && steady && !complete && miss(size - 1) >= miss(size - 2) * Tune.RET) {
      return Verdict.BELIEVE;
    }
    return complete ? Verdict.BELIEVE : Verdict.WAIT;
  }

  private int project(Track track, Plane plane, Window window) {
    velocityEast = track.velocityEast;
    velocityNorth = track.velocityNorth;
    float previous = 0;
    for (int i = 0; i < window.size(); i++) {
      east[i] = plane.east(window.lonE7[i]);
      north[i] = plane.north(window.latE7[i]);
      float elapsed = (window.timeMillis[i] - track.timeMillis) / 1000f;
      previous = Math.max(elapsed, previous + TrackFilter.LEAST_SECONDS);
      seconds[i] = previous;
    }
    return window.size();
  }

  /// How many positions a glitch that starts the window may have, counting those still to come.
  private static int longestGlitch(Track track, Window window) {
    int allowed = MAX_POSITIONS - track.dropped;
    long deadline =
        window.timeMillis[0] + MAX_SPAN_MILLIS - (long) track.dropped * track.intervalMillis;
    for (int i = 1; i < allowed && i < window.size(); i++) {
      if (window.timeMillis[i] > deadline) {
        return i;
      }
    }
    return allowed;
  }

  /// Whether the position after `length` others is back on the track that they all missed.
  private boolean returns(int length, int dropped, float gateMeters) {
    float back = miss(length);
    boolean moving = velocityEast != 0 || velocityNorth != 0;
    float near = gateMeters * (1 + (length + dropped) * (moving ? 0.5f : 0.15f));
    if (back > 2 * near) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (miss(i) < back * (back > near ? 3 : 1.5f)) {
        return false;
      }
    }
    return true;
  }

  /// Whether the first surprise is within a vehicle's power and the next position does not undo it.
  private boolean carriesOn(float gateMeters) {
    float firstEast = east[0] / seconds[0] - velocityEast;
    float firstNorth = north[0] / seconds[0] - velocityNorth;
    float step = seconds[1] - seconds[0];
    float nextEast = (east[1] - east[0]) / step - east[0] / seconds[0];
    float nextNorth = (north[1] - north[0]) / step - north[0] / seconds[0];
    float first = length(firstEast, firstNorth);
    float most = gateMeters / seconds[0] + 2 * seconds[0];
    return first < most
        && length(nextEast, nextNorth) < most
        && firstEast * nextEast + firstNorth * nextNorth > -Tune.UNDO * first * first;
  }

  /// Whether the first `length` positions lie off any drivable path between their neighbours, and
  /// the track is much smoother without them.
  private boolean swerves(int length, int size, float gateMeters) {
    float total = seconds[length];
    for (int i = 0; i < length; i++) {
      float part = seconds[i] / total;
      float off = length(east[i] - east[length] * part, north[i] - north[length] * part);
      float curved = offCurve(i, length, size);
      if (curved
              < OFF * gateMeters + DRIVING_MPS2 * seconds[i] * (total - seconds[i]) / 2 * Tune.CURVE
          || off < 0) {
        return false;
      }
    }
    float with = swerving(0, size);
    float saving = with - swerving(length, size);
    return saving * seconds[0] > SAVING * gateMeters && saving > SHARE * with;
  }

  /// Metres from position `i` to the cubic that leaves the track smoothly and joins position `end`.
  private float offCurve(int i, int end, int size) {
    float total = seconds[end];
    float endEast = east[end] / total;
    float endNorth = north[end] / total;
    if (end + 1 < size) {
      float step = seconds[end + 1] - total;
      endEast = (east[end + 1] - east[end]) / step;
      endNorth = (north[end + 1] - north[end]) / step;
    }
    float part = seconds[i] / total;
    float rest = 1 - part;
    float ofStart = part * rest * rest * total * Tune.HERMITE;
    float ofEnd = -part * part * rest * total * Tune.HERMITE;
    float ofPlace = part - (ofStart + ofEnd) / total;
    return length(
        east[i] - velocityEast * ofStart - east[end] * ofPlace - endEast * ofEnd,
        north[i] - velocityNorth * ofStart - north[end] * ofPlace - endNorth * ofEnd);
  }

  /// The sum of the changes in velocity along the track and then the window from `first` on.
  private float swerving(int first, int size) {
    float sum = 0;
    float fromEast = 0;
    float fromNorth = 0;
    float fromSeconds = 0;
    float wasEast = velocityEast;
    float wasNorth = velocityNorth;
    for (int i = first; i < size; i++) {
      float nowEast = (east[i] - fromEast) / (seconds[i] - fromSeconds);
      float nowNorth = (north[i] - fromNorth) / (seconds[i] - fromSeconds);
      sum += length(nowEast - wasEast, nowNorth - wasNorth);
      fromEast = east[i];
      fromNorth = north[i];
      fromSeconds = seconds[i];
      wasEast = nowEast;
      wasNorth = nowNorth;
    }
    return sum;
  }

  private float miss(int i) {
    return length(east[i] - velocityEast * seconds[i], north[i] - velocityNorth * seconds[i]);
  }

  private static float length(float east, float north) {
    return (float) Math.sqrt(east * east + north * north);
  }
}
