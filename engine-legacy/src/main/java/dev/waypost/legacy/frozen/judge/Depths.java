package dev.waypost.legacy.frozen.judge;

import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.shape.ShapeDepths;
import dev.waypost.geo.shape.ShapeTests;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.legacy.frozen.track.Estimate;
import dev.waypost.model.Halves;

/// Holds an [Estimate] against the edge of a revision, which must not be a deletion.
public final class Depths {
  /// Noise seldom puts a device that passes outside a fence this far inside it.
  private static final float SURE_SIGMAS = 1.4f;

  private static final float LEAST_SURE_METERS = 3;

  /// More would lose real passes of noisy receivers.
  private static final float MOST_SURE_METERS = 10;

  private static final int LENGTH_SLOTS = 8_192;

  private final Revisions revisions;
  private final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);
  private final ShapeDepths depths = new ShapeDepths(shape);

  private long[] lengths = {};

  public Depths(Revisions revisions) {
    this.revisions = revisions;
  }

  /// How deep a place must be for its device to be surely inside.
  static float sureMeters(Estimate place) {
    return Math.clamp(SURE_SIGMAS * place.sigmaMeters, LEAST_SURE_METERS, MOST_SURE_METERS);
  }

  boolean holds(int revision, int latE7, int lonE7) {
    revisions.open(revision, shape);
    return tests.contains(lonE7, latE7);
  }

  /// For a place that is inside.
  boolean isDeeperThan(int revision, Estimate place, double meters) {
    revisions.open(revision, shape);
    return depths.isDeeperThan(place.lonE7, place.latE7, meters);
  }

  /// Whether the straight way from a place just inside to another goes surely inside, at any of a
  /// few points that double in distance.
  public boolean isCrossed(int revision, int fromLatE7, int fromLonE7, Estimate to) {
    revisions.open(revision, shape);
    long east = (long) to.lonE7 - fromLonE7;
    long north = (long) to.latE7 - fromLatE7;
    double length = Ground.meters(fromLonE7, fromLatE7, to.lonE7, to.latE7);
    float sureMeters = sureMeters(to);
    for (int times = 2; times <= 16 && times * sureMeters < length; times *= 2) {
      int lonE7 = (int) (fromLonE7 + east * times * sureMeters / length);
      int latE7 = (int) (fromLatE7 + north * times * sureMeters / length);
      if (tests.contains(lonE7, latE7) && depths.isDeeperThan(lonE7, latE7, sureMeters)) {
        return true;
      }
    }
    return false;
  }

  /// Negative outside, and cut off at the limit.
  public double metersInside(int revision, Estimate place, double limitMeters) {
    revisions.open(revision, shape);
    return depths.metersInside(place.lonE7, place.latE7, limitMeters);
  }

  public double widthMeters(int revision) {
    revisions.open(revision, shape);
    return depths.widthMeters();
  }

  /// The longer side of its bounds.
  public double lengthMeters(int revision) {
    Bounds box = revisions.open(revision, shape).bounds();
    double width = ((long) box.eastE7() - box.westE7()) * Ground.metersPerLonE7(box.southE7());
    double height = ((long) box.northE7() - box.southE7()) * Ground.metersPerLatE7(box.southE7());
    return Math.max(width, height);
  }

  /// As [#lengthMeters], from a table of those that were asked for lately.
  float recentLengthMeters(int revision) {
    if (lengths.length == 0) {
      lengths = new long[LENGTH_SLOTS];
    }
    long slot = lengths[revision & (LENGTH_SLOTS - 1)];
    if (Halves.high(slot) != revision + 1) {
      slot = Halves.pair(revision + 1, Float.floatToRawIntBits((float) lengthMeters(revision)));
      lengths[revision & (LENGTH_SLOTS - 1)] = slot;
    }
    return Float.intBitsToFloat(Halves.low(slot));
  }

  /// Whether a revision holds the middle of another's bounds.
  public boolean holdsMiddleOf(int revision, int other) {
    Bounds box = revisions.open(other, shape).bounds();
    return holds(
        revision,
        (int) (((long) box.southE7() + box.northE7()) / 2),
        (int) (((long) box.westE7() + box.eastE7()) / 2));
  }
}
