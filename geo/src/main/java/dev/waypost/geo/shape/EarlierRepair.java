package dev.waypost.geo.shape;

import static dev.waypost.geo.shape.ShapeIntake.WHOLE_UNITS;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.TopologyException;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/// The repair of releases up to 0.2.0, which could lose a lobe. It rounded crossings once, at the
/// end, so they can lie a centimetre from where they do now. Where that is all the difference its
/// vertices are kept, so that a file which was imported then is still the same zone.
final class EarlierRepair {
  /// Half a sliver's width, in units of 1e-7 degrees. Each of five roundings moves an edge by up to
  /// 0.71.
  private static final double TOLERANCE = 2;

  /// Bounds the cost of repairing twice.
  private static final int MOST_VERTICES = 10_000;

  private EarlierRepair() {}

  /// @param repaired what `polygons` enclose
  static Geometry orElse(Geometry polygons, Geometry repaired) {
    if (repaired.isEmpty() || polygons.getNumPoints() + repaired.getNumPoints() > MOST_VERTICES) {
      return repaired;
    }
    try {
      List<Geometry> pieces = new ArrayList<>();
      for (int i = 0; i < polygons.getNumGeometries(); i++) {
        pieces.addAll(Antimeridian.cutArea(GeometryFixer.fix(polygons.getGeometryN(i))));
      }
      Geometry earlier = ShapeIntake.union(pieces);
      return isAlike(earlier, repaired) ? earlier : repaired;
    } catch (TopologyException | IllegalArgumentException failed) {
      return repaired;
    }
  }

  /// Whether only slivers lie between them. Two edges that meet at a sharp angle leave a long one.
  private static boolean isAlike(Geometry earlier, Geometry repaired) {
    Geometry between = OverlayNG.overlay(earlier, repaired, OverlayNG.SYMDIFFERENCE, WHOLE_UNITS);
    return !earlier.isEmpty()
        && between.getArea() <= TOLERANCE * between.getLength()
        && between.buffer(-TOLERANCE, 1).isEmpty();
  }
}
