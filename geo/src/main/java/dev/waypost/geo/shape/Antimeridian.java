package dev.waypost.geo.shape;

import static dev.waypost.geo.shape.Ground.POLE_E7;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/// Brings coordinates, in units of 1e-7 degrees, onto one map from -180 to 180.
///
/// An edge of more than 180 degrees goes the short way round, unless it runs along a pole or spans
/// the map from side to side. A ring that still circles the Earth encloses the nearer pole.
final class Antimeridian {
  private static final double HALF_TURN = Ground.HALF_TURN_E7;
  private static final double TURN = 2 * HALF_TURN;

  /// The ends of a line that was cut at the antimeridian may differ by this much, about 100 m.
  private static final double CUT_SLACK = 10_000;

  private Antimeridian() {}

  static boolean inRange(Geometry geometry) {
    Envelope box = geometry.getEnvelopeInternal();
    return box.getMinX() >= -HALF_TURN && box.getMaxX() <= HALF_TURN;
  }

  /// Whether some edge, in degrees, is long whichever way it goes, and will be taken the short way.
  static boolean hasDoubtfulEdge(Coordinate[] degrees) {
    for (int i = 1; i < degrees.length; i++) {
      double step = Math.abs(degrees[i].x - degrees[i - 1].x);
      if (step > 180 && step < 300 && Math.abs(degrees[i].y + degrees[i - 1].y) < 180) {
        return true;
      }
    }
    return false;
  }

  /// The ring with continuous longitudes, which may lie off the map.
  static Coordinate[] unwrapRing(Coordinate[] ring) {
    Coordinate[] unwrapped = unwrap(ring, true);
    if (!CoordinateArrays.isRing(unwrapped) && ring.length > 1) {
      unwrapped = unwrap(ring, false);
    }
    Coordinate first = unwrapped[0];
    Coordinate last = unwrapped[unwrapped.length - 1];
    if (first.x == last.x) {
      return unwrapped;
    }
    double pole = Math.copySign(POLE_E7, Arrays.stream(ring).mapToDouble(p -> p.y).sum());
    CoordinateList closed = new CoordinateList(unwrapped);
    closed.add(new Coordinate(last.x, pole), false);
    closed.add(new Coordinate(first.x, pole), false);
    closed.closeRing();
    return closed.toCoordinateArray();
  }

  /// Moves a hole by whole turns to where its shell is.
  static Coordinate[] movedInto(Envelope shell, Coordinate[] hole) {
    double offset = CoordinateArrays.envelope(hole).centre().x - shell.centre().x;
    double shift = Math.rint(offset / TURN) * TURN;
    return Arrays.stream(hole)
        .map(p -> new Coordinate(p.x - shift, p.y))
        .toArray(Coordinate[]::new);
  }

  /// The pieces of a valid area, each moved onto the map and snapped to whole units.
  static List<Geometry> cutArea(Geometry area) {
    List<Geometry> pieces = new ArrayList<>();
    Envelope box = area.getEnvelopeInternal();
    for (long turn = turnOf(box.getMinX()); turn <= turnOf(box.getMaxX()); turn++) {
      Geometry moved = AffineTransformation.translationInstance(-turn * TURN, 0).transform(area);
      Geometry map =
          ShapeIntake.E7.toGeometry(new Envelope(-HALF_TURN, HALF_TURN, -HALF_TURN, HALF_TURN));
      Geometry onMap =
          OverlayNG.overlay(moved, map, OverlayNG.INTERSECTION, ShapeIntake.WHOLE_UNITS);
      for (Object polygon : PolygonExtracter.getPolygons(onMap)) {
        if (!((Geometry) polygon).isEmpty()) {
          pieces.add((Geometry) polygon);
        }
      }
    }
    return pieces;
  }

  /// The pieces of a line, or the one point, moved onto the map.
  static List<Chain> cutLine(Coordinate[] line) {
    Coordinate[] points = unwrap(line, true);
    List<Chain> pieces = new ArrayList<>();
    double shift = Math.abs(points[0].x) <= HALF_TURN ? 0 : turnOf(points[0].x) * TURN;
    CoordinateList piece = new CoordinateList();
    Coordinate previous = points[0];
    for (Coordinate point : points) {
      while (Math.abs(point.x - shift) > HALF_TURN) {
        double side = Math.copySign(HALF_TURN, point.x - shift);
        double along = (shift + side - previous.x) / (point.x - previous.x);
        double lat = Math.rint(previous.y + along * (point.y - previous.y));
        piece.add(new Coordinate(side, lat), false);
        pieces.add(Chain.of(piece.toCoordinateArray(), false));
        piece = new CoordinateList(new Coordinate[] {new Coordinate(-side, lat)});
        shift += 2 * side;
      }
      piece.add(new Coordinate(point.x - shift, point.y), false);
      previous = point;
    }
    pieces.add(Chain.of(piece.toCoordinateArray(), false));
    return pieces;
  }

  /// The chain with a vertex in each long edge that would be read back as going the short way. A
  /// repair can leave such an edge, also in the shapes that release 0.2.0 stored.
  static Chain unambiguous(Chain chain) {
    Coordinate[] points = chain.coordinates(1);
    boolean local = staysNear(points);
    CoordinateList marked = new CoordinateList();
    for (int i = 0; i < points.length; i++) {
      if (i > 0
          && Math.abs(points[i].x - points[i - 1].x) > HALF_TURN
          && !spansMap(points, i, local)) {
        Coordinate from = points[i - 1];
        marked.add(new Coordinate((from.x + points[i].x) / 2, (from.y + points[i].y) / 2), true);
      }
      marked.add(points[i], true);
    }
    return marked.size() == points.length
        ? chain
        : Chain.of(marked.toCoordinateArray(), chain.hole());
  }

  /// Whether a path has vertices on both sides of the antimeridian, and none far from it.
  private static boolean staysNear(Coordinate[] points) {
    boolean east = false;
    boolean west = false;
    for (Coordinate point : points) {
      if (Math.abs(point.x) < HALF_TURN / 2) {
        return false;
      }
      east |= point.x > 0 && point.x < HALF_TURN;
      west |= point.x < 0 && point.x > -HALF_TURN;
    }
    return east && west;
  }

  private static long turnOf(double lonE7) {
    return (long) Math.floor((lonE7 + HALF_TURN) / TURN);
  }

  private static Coordinate[] unwrap(Coordinate[] points, boolean keepSpans) {
    Coordinate[] unwrapped = points.clone();
    boolean local = staysNear(points);
    double shift = 0;
    for (int i = 1; i < points.length; i++) {
      double step = points[i].x - points[i - 1].x;
      if (Math.abs(step) > HALF_TURN && !(keepSpans && spansMap(points, i, local))) {
        shift -= Math.rint(step / TURN) * TURN;
      }
      if (shift != 0) {
        unwrapped[i] = new Coordinate(points[i].x + shift, points[i].y);
      }
    }
    return unwrapped;
  }

  /// Whether the long edge that ends at vertex `i` means what it says.
  private static boolean spansMap(Coordinate[] points, int i, boolean staysNear) {
    Coordinate from = points[i - 1];
    Coordinate to = points[i];
    if (Math.abs(from.y) == POLE_E7 && to.y == from.y) {
      return true;
    }
    if (staysNear || Math.abs(from.x) != HALF_TURN || to.x != -from.x) {
      return false;
    }
    // In 179, 180, -180, -179 the middle edge only changes the name of the meridian.
    boolean ring = CoordinateArrays.isRing(points);
    int before = i >= 2 ? i - 2 : ring ? points.length - 2 : 0;
    int after = i + 1 < points.length ? i + 1 : ring ? 1 : i;
    return Math.abs(from.y - to.y) > CUT_SLACK
        || points[before].x == from.x
        || points[after].x == to.x;
  }
}
