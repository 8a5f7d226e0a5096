package dev.waypost.geo.shape;

import org.locationtech.jts.algorithm.LineIntersector;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.SegmentIntersector;
import org.locationtech.jts.noding.SegmentString;
import org.locationtech.jts.noding.SegmentStringUtil;

/// Refuses a scribble before it is repaired. Vertices in random order cross each other billions of
/// times, and a repair would make a vertex of every crossing.
final class Tangles implements SegmentIntersector {
  static final int MOST_CROSSINGS = 5_000;

  /// Neighbouring edges touch, and so do parts that share a border.
  private static final int MOST_TOUCHES = 10 * Shape.MAX_VERTICES;

  private final LineIntersector lines = new RobustLineIntersector();
  private int crossings;
  private int touches;

  private Tangles() {}

  static void check(Geometry polygons) {
    new MCIndexNoder(new Tangles())
        .computeNodes(SegmentStringUtil.extractBasicSegmentStrings(polygons));
  }

  @Override
  public void processIntersections(SegmentString a, int i, SegmentString b, int j) {
    lines.computeIntersection(
        a.getCoordinate(i), a.getCoordinate(i + 1), b.getCoordinate(j), b.getCoordinate(j + 1));
    crossings += lines.isProper() ? 1 : 0;
    touches += lines.hasIntersection() ? 1 : 0;
    if (crossings > MOST_CROSSINGS || touches > MOST_TOUCHES) {
      throw new InvalidZoneException(
          "the outline crosses or touches itself more than "
              + MOST_CROSSINGS
              + " times; are its vertices in order?");
    }
  }

  @Override
  public boolean isDone() {
    return false;
  }
}
