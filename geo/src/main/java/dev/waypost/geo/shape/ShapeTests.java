package dev.waypost.geo.shape;

import static dev.waypost.geo.shape.Ground.HALF_TURN_E7;
import static dev.waypost.geo.shape.Ground.TURN_E7;

/// The tests that decide membership, on whichever shape a cursor has open. The index only nominates
/// shapes, or answers where these are certain to agree. For one thread.
public final class ShapeTests {
  /// Up to this distance and latitude, a plane at the point measures to within [#PLANE_ERROR].
  private static final double PLANE_METERS = 2_000;

  private static final int PLANE_LAT_E7 = 800_000_000;
  private static final double PLANE_ERROR = 0.003;

  private final ShapeCursor shape;
  private int planeLatE7 = Integer.MIN_VALUE;
  private double metersPerLon;
  private double metersPerLat;
  private double lonsPerMeter;
  private int edgesInReach;

  public ShapeTests(ShapeCursor shape) {
    this.shape = shape;
  }

  /// The edge counts as inside.
  public boolean contains(int lonE7, int latE7) {
    return shape.isArea()
        ? encloses(lonE7, latE7)
        : hasEdgeWithin(lonE7, latE7, shape.radiusMeters());
  }

  /// Zero inside the shape, and infinity beyond `limitMeters`.
  public double metersOutside(int lonE7, int latE7, double limitMeters) {
    if (shape.isArea() && encloses(lonE7, latE7)) {
      return 0;
    }
    double radius = shape.radiusMeters();
    double meters = Math.max(0, metersToEdges(lonE7, latE7, radius + limitMeters) - radius);
    return meters <= limitMeters ? meters : Double.POSITIVE_INFINITY;
  }

  /// Whether the point is inside, or at most `marginMeters` outside.
  public boolean within(int lonE7, int latE7, double marginMeters) {
    return inMargin(lonE7, latE7, marginMeters) || (shape.isArea() && encloses(lonE7, latE7));
  }

  /// As [#within], for a point that is not inside.
  public boolean inMargin(int lonE7, int latE7, double marginMeters) {
    return hasEdgeWithin(lonE7, latE7, shape.radiusMeters() + marginMeters);
  }

  /// A number up to `mostE7` such that any move of less than it, in both longitude and latitude,
  /// stays on the same side of the boundary.
  public int clearanceE7(int lonE7, int latE7, int mostE7) {
    if (!shape.isArea()) {
      double radius = shape.radiusMeters();
      double reach = radius + mostE7 * Ground.MAX_METERS_PER_DIAGONAL_E7;
      double meters = Math.abs(Math.min(metersToEdges(lonE7, latE7, reach), reach) - radius);
      double certain = meters - errorMeters(radius);
      return (int) Math.clamp(certain / Ground.MAX_METERS_PER_DIAGONAL_E7, 0, mostE7);
    }
    long best = mostE7;
    shape.rewind();
    while (shape.nextRun(lonE7 - best, latE7 - best, lonE7 + best, latE7 + best)) {
      long near = shape.edgesMeeting(lonE7 - best, latE7 - best, lonE7 + best, latE7 + best);
      for (; near != 0; near &= near - 1) {
        int i = Long.numberOfTrailingZeros(near);
        long ax = shape.x(i);
        long ay = shape.y(i);
        long bx = shape.x(i + 1);
        long by = shape.y(i + 1);
        long toBox =
            Math.max(
                Math.max(Math.min(ax, bx) - lonE7, lonE7 - Math.max(ax, bx)),
                Math.max(Math.min(ay, by) - latE7, latE7 - Math.max(ay, by)));
        if (toBox < best) {
          long length = Math.max(1, Math.abs(bx - ax) + Math.abs(by - ay));
          long toLine = Math.abs(Edges.side(ax, ay, bx, by, lonE7, latE7)) / length;
          best = Math.min(best, Math.max(toBox, toLine));
        }
      }
    }
    return (int) best;
  }

  /// Whether a step that starts and ends outside touches the shape. The step is straight in
  /// longitude and latitude, and does not wrap.
  public boolean crossedBy(int fromLon, int fromLat, int toLon, int toLat) {
    Bounds step =
        new Bounds(
            Math.min(fromLon, toLon),
            Math.min(fromLat, toLat),
            Math.max(fromLon, toLon),
            Math.max(fromLat, toLat));
    double radius = shape.radiusMeters();
    Bounds window = shape.isArea() ? step : step.widened(radius);
    double aspect = Ground.aspect(fromLat);
    shape.rewind();
    while (shape.nextRun(window.westE7(), window.southE7(), window.eastE7(), window.northE7())) {
      long near =
          shape.edgesMeeting(window.westE7(), window.southE7(), window.eastE7(), window.northE7());
      for (; near != 0; near &= near - 1) {
        int i = Long.numberOfTrailingZeros(near);
        if (Edges.meet(
            fromLon,
            fromLat,
            toLon,
            toLat,
            shape.x(i),
            shape.y(i),
            shape.x(i + 1),
            shape.y(i + 1))) {
          return true;
        }
      }
      // With both its ends outside, a step that meets no centre line is nearest to some vertex.
      for (int i = 0; !shape.isArea() && i <= shape.edges(); i++) {
        if (window.contains(shape.x(i), shape.y(i))) {
          long east = (long) shape.x(i) - fromLon;
          double lon =
              shape.x(i) - (Math.abs(east) > HALF_TURN_E7 ? Long.signum(east) * TURN_E7 : 0.0);
          if (Ground.metersToEdge(lon, shape.y(i), aspect, fromLon, fromLat, toLon, toLat)
              <= radius) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /// The distance to the nearest edge or centre line. Exact if it is at most `limitMeters`, and
  /// otherwise anything greater than that.
  public double metersToEdges(int lonE7, int latE7, double limitMeters) {
    long latReach = Ground.latReachE7(limitMeters);
    long lonReach = Ground.lonReachE7(limitMeters, Math.abs(latE7) + latReach);
    edgesInReach = 0;
    double best = nearestInWindow(lonE7, latE7, lonReach, latReach, limitMeters);
    if (Math.abs(lonE7) + lonReach >= HALF_TURN_E7) {
      long wrapped = lonE7 > 0 ? lonE7 - TURN_E7 : lonE7 + TURN_E7;
      best = Math.min(best, nearestInWindow(wrapped, latE7, lonReach, latReach, limitMeters));
    }
    return best;
  }

  /// How many edges the last [#metersToEdges] had in its window: all within its limit, and more.
  public int edgesInReach() {
    return edgesInReach;
  }

  /// A generous bound on the error of distances of about this size.
  public static double errorMeters(double meters) {
    return 0.02 + meters * 1e-4;
  }

  /// The same as measuring with [#metersToEdges], which is needed only within millimetres of the
  /// limit.
  private boolean hasEdgeWithin(int lonE7, int latE7, double meters) {
    if (meters > PLANE_METERS
        || Math.abs(latE7) > PLANE_LAT_E7
        || Math.abs(lonE7) > HALF_TURN_E7 - 2_000_000) {
      return metersToEdges(lonE7, latE7, meters) <= meters;
    }
    if (latE7 != planeLatE7) {
      planeLatE7 = latE7;
      metersPerLon = Ground.metersPerLonE7(latE7);
      metersPerLat = Ground.metersPerLatE7(latE7);
      lonsPerMeter = 1 / metersPerLon;
    }
    double beyond = meters * (1 + PLANE_ERROR) + 1e-3;
    double certain = Math.max(0, meters * (1 - PLANE_ERROR) - 1e-3);
    int lonReach = (int) (beyond * lonsPerMeter) + 1;
    int latReach = (int) (beyond * Ground.MAX_LAT_E7_PER_METER) + 1;
    int west = lonE7 - lonReach;
    int east = lonE7 + lonReach;
    int south = latE7 - latReach;
    int north = latE7 + latReach;
    double least = Double.POSITIVE_INFINITY;
    shape.rewind();
    while (shape.nextRun(west, south, east, north)) {
      for (long near = shape.edgesMeeting(west, south, east, north); near != 0; near &= near - 1) {
        int i = Long.numberOfTrailingZeros(near);
        double squared =
            Edges.squaredDistance(
                ((double) shape.x(i) - lonE7) * metersPerLon,
                (shape.y(i) - latE7) * metersPerLat,
                ((double) shape.x(i + 1) - lonE7) * metersPerLon,
                (shape.y(i + 1) - latE7) * metersPerLat);
        if (squared < certain * certain) {
          return true;
        }
        least = squared < least ? squared : least;
      }
    }
    return least <= beyond * beyond && metersToEdges(lonE7, latE7, meters) <= meters;
  }

  private double nearestInWindow(
      long lonE7, int latE7, long lonReach, long latReach, double limitMeters) {
    long west = lonE7 - lonReach;
    long east = lonE7 + lonReach;
    long south = latE7 - latReach;
    long north = latE7 + latReach;
    double lon = (double) lonE7;
    // A wide window may hold every edge of a detailed shape. One vertex a run then gives a distance
    // to beat, and most runs are ruled out by that vertex alone.
    boolean prune = limitMeters > PLANE_METERS;
    double toBeat = limitMeters;
    shape.rewind();
    while (prune && shape.nextRun(west, south, east, north)) {
      toBeat = Math.min(toBeat, Ground.meters(lon, latE7, shape.x(0), shape.y(0)));
    }
    double aspect = Ground.aspect(latE7);
    double best = Double.POSITIVE_INFINITY;
    shape.rewind();
    while (shape.nextRun(west, south, east, north)) {
      if (prune && isBeyond(toBeat, lon, latE7, 0, shape.runSpanE7())) {
        edgesInReach += shape.edges();
        continue;
      }
      for (long near = shape.edgesMeeting(west, south, east, north); near != 0; near &= near - 1) {
        int i = Long.numberOfTrailingZeros(near);
        double ax = shape.x(i);
        double ay = shape.y(i);
        double bx = shape.x(i + 1);
        double by = shape.y(i + 1);
        edgesInReach++;
        if (!prune
            || !isBeyond(
                Math.min(toBeat, best),
                lon,
                latE7,
                i,
                Math.max(Math.abs(bx - ax), Math.abs(by - ay)))) {
          best = Math.min(best, Ground.metersToEdge(lon, latE7, aspect, ax, ay, bx, by));
        }
      }
    }
    return best;
  }

  /// Whether all that lies within `spanE7` of a vertex is certainly farther than `meters`.
  private boolean isBeyond(double meters, double lonE7, int latE7, int vertex, double spanE7) {
    double toVertex = Ground.meters(lonE7, latE7, shape.x(vertex), shape.y(vertex));
    return toVertex - spanE7 * Ground.MAX_METERS_PER_DIAGONAL_E7 > meters + errorMeters(meters) / 4;
  }

  /// Counts the edges that a ray to the east crosses, in exact arithmetic.
  private boolean encloses(int lonE7, int latE7) {
    boolean inside = false;
    shape.rewind();
    while (shape.nextRun(lonE7, latE7, Long.MAX_VALUE, latE7)) {
      for (long near = shape.edgesMeeting(lonE7, latE7, Integer.MAX_VALUE, latE7);
          near != 0;
          near &= near - 1) {
        int i = Long.numberOfTrailingZeros(near);
        int ax = shape.x(i);
        int ay = shape.y(i);
        int bx = shape.x(i + 1);
        int by = shape.y(i + 1);
        long side = Edges.side(ax, ay, bx, by, lonE7, latE7);
        if (side == 0 && Edges.meet(ax, ay, bx, by, lonE7, latE7, lonE7, latE7)) {
          return true;
        }
        inside ^= ((ay > latE7) != (by > latE7)) && ((side > 0) == (by > ay));
      }
    }
    return inside;
  }
}
