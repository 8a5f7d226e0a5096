package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.length;
import static dev.waypost.engine.track.Floats.square;

/// A [Undecided] in metres and seconds from the last believed position.
final class Ahead {
  final float[] east = new float[Undecided.CAPACITY];
  final float[] north = new float[Undecided.CAPACITY];
  final float[] seconds = new float[Undecided.CAPACITY];

  /// As the receiver reports it, or negative if it does not.
  final float[] speedMps = new float[Undecided.CAPACITY];

  /// The same at the last believed position, as far as the track remembers it.
  float lastMps;

  int size;
  float velocityEast;
  float velocityNorth;

  void project(Track track, Plane plane, Undecided window) {
    size = window.size();
    velocityEast = track.velocityEast();
    velocityNorth = track.velocityNorth();

    lastMps = track.showsSpeed() ? length(velocityEast, velocityNorth) : 0;
    float previous = 0;
    for (int i = 0; i < size; i++) {
      east[i] = plane.east(window.lonE7[i]);
      north[i] = plane.north(window.latE7[i]);
      float elapsed = (window.timeMillis[i] - track.timeMillis) / 1000f;
      previous = Math.max(elapsed, previous + Step.LEAST_SECONDS);
      seconds[i] = previous;
      speedMps[i] = window.speedDmps[i] / 10f;
    }
  }

  /// The seconds that the step to a position took.
  float span(int i) {
    return i == 0 ? seconds[0] : seconds[i] - seconds[i - 1];
  }

  float stepEast(int i) {
    return i == 0 ? east[0] : east[i] - east[i - 1];
  }

  float stepNorth(int i) {
    return i == 0 ? north[0] : north[i] - north[i - 1];
  }

  /// The velocity of the step to a position, or at -1 that of the track.
  float eastMps(int i) {
    return i < 0 ? velocityEast : stepEast(i) / span(i);
  }

  float northMps(int i) {
    return i < 0 ? velocityNorth : stepNorth(i) / span(i);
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

  /// How far the first position juts out from the way between its neighbours, if the second turns
  /// back from it by more than a right angle, or else 0.
  float jut() {
    float backEast = east[1] - east[0];
    float backNorth = north[1] - north[0];
    if (east[0] * backEast + north[0] * backNorth >= 0) {
      return 0;
    }
    float along = east[0] * east[1] + north[0] * north[1];
    float share = along <= 0 ? 0 : Math.min(along / square(east[1], north[1]), 1);
    return length(east[0] - share * east[1], north[0] - share * north[1]);
  }

  /// Metres from a position to where the track would be then.
  float miss(int i) {
    return length(east[i] - velocityEast * seconds[i], north[i] - velocityNorth * seconds[i]);
  }
}
