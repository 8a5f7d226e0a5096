package dev.waypost.engine.track;

import static dev.waypost.engine.lane.FloatLanes.square;

import dev.waypost.engine.lane.FloatLanes;
import dev.waypost.engine.lane.IntLanes;
import dev.waypost.engine.lane.Mask;

/// A [Step] and its [Plane] in each lane. See [FilterLanes].
final class StepLanes {
  final IntLanes elapsedMillis;
  final IntLanes accuracyDm;
  final IntLanes speedDmps;
  final FloatLanes metersPerLonE7;
  final FloatLanes east;
  final FloatLanes north;
  final FloatLanes squared;
  final FloatLanes seconds;
  final FloatLanes lastEast;
  final FloatLanes lastNorth;
  final FloatLanes bendSquared;

  StepLanes(
      TrackLanes track,
      IntLanes latE7,
      IntLanes lonE7,
      IntLanes elapsedMillis,
      IntLanes accuracyDm,
      IntLanes speedDmps) {
    this.elapsedMillis = elapsedMillis;
    this.accuracyDm = accuracyDm;
    this.speedDmps = speedDmps;
    FloatLanes angle = track.latE7.toFloat().times(Plane.RADIANS_PER_E7).squared();
    FloatLanes cosine =
        angle
            .times(Plane.COSINE_6)
            .plus(Plane.COSINE_4)
            .times(angle)
            .plus(Plane.COSINE_2)
            .times(angle)
            .plus(1);
    metersPerLonE7 = cosine.times(Plane.METERS_PER_E7);
    east = lonE7.minus(track.lonE7).toFloat().times(metersPerLonE7);
    north = latE7.minus(track.latE7).toFloat().times(Plane.METERS_PER_E7);
    squared = square(east, north);
    seconds = elapsedMillis.toFloat().over(1000).max(Step.LEAST_SECONDS);
    lastEast = track.stepEastMps.times(seconds);
    lastNorth = track.stepNorthMps.times(seconds);
    bendSquared = square(east.minus(lastEast), north.minus(lastNorth));
  }

  FloatLanes lastSquared() {
    return square(lastEast, lastNorth);
  }

  /// The dot product with the last step.
  FloatLanes along() {
    return east.times(lastEast).plus(north.times(lastNorth));
  }

  /// And the cross product.
  FloatLanes across() {
    return east.times(lastNorth).minus(north.times(lastEast));
  }

  FloatLanes acrossSquared() {
    return lastSquared().is(0).pick(squared.times(0.5f), across().squared().over(lastSquared()));
  }

  FloatLanes slowSquared() {
    return seconds.times(Step.SLOW_MPS).min(Step.LONGEST_SLOW_METERS).plus(6).squared();
  }

  Mask repeatsLast() {
    return bendSquared.times(Step.REPEAT_RATIO).below(squared);
  }

  Mask keepsHeading(TrackLanes track) {
    return along()
        .above(0)
        .and(acrossSquared().below(track.stepVariance.times(Step.HEADING_TIMES)));
  }
}
