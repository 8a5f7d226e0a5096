package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;

/// A [Window] in metres and seconds from the last believed position.
final class Ahead {
  final float[] east = new float[Window.CAPACITY];
  final float[] north = new float[Window.CAPACITY];
  final float[] seconds = new float[Window.CAPACITY];
  int size;
  float velocityEast;
  float velocityNorth;

  void project(Track track, Plane plane, Window window) {
    size = window.size();
    velocityEast = track.velocityEast();
    velocityNorth = track.velocityNorth();
    float previous = 0;
    for (int i = 0; i < size; i++) {
      east[i] = plane.east(window.lonE7[i]);
      north[i] = plane.north(window.latE7[i]);
      float elapsed = (window.timeMillis[i] - track.timeMillis) / 1000f;
      previous = Math.max(elapsed, previous + Step.LEAST_SECONDS);
      seconds[i] = previous;
    }
  }

  /// Whether the way to position `end` through those before it is hardly longer than the direct
  /// one. Such positions may be mistimed, but the vehicle did pass there.
  boolean isOnTheWay(int end, float gateMeters) {
    float direct = length(east[end], north[end]);
    float way = length(east[0], north[0]);
    for (int i = 0; i < end; i++) {
      way += length(east[i + 1] - east[i], north[i + 1] - north[i]);
      if (Math.abs(east[i] * north[end] - north[i] * east[end]) > 0.8f * gateMeters * direct) {
        return false;
      }
    }
    return way < direct + 0.6f * gateMeters;
  }

  /// Metres from a position to where the track would be then.
  float miss(int i) {
    return length(east[i] - velocityEast * seconds[i], north[i] - velocityNorth * seconds[i]);
  }
}
