package dev.waypost.geo.shape;

/// Predicates on straight edges in the plane of longitude and latitude.
final class Edges {
  private Edges() {}

  /// Positive if p is left of the line from a to b, and zero on it. Exact: the result is twice the
  /// area of a triangle on the map, at most 6.5e18, so any overflow on the way cancels.
  static long side(long ax, long ay, long bx, long by, long px, long py) {
    return (bx - ax) * (py - ay) - (by - ay) * (px - ax);
  }

  /// Whether the edges ab and cd share a point, ends included. Exact.
  static boolean meet(int ax, int ay, int bx, int by, int cx, int cy, int dx, int dy) {
    return Math.max(ax, bx) >= Math.min(cx, dx)
        && Math.max(cx, dx) >= Math.min(ax, bx)
        && Math.max(ay, by) >= Math.min(cy, dy)
        && Math.max(cy, dy) >= Math.min(ay, by)
        && Long.signum(side(ax, ay, bx, by, cx, cy)) * Long.signum(side(ax, ay, bx, by, dx, dy))
            <= 0
        && Long.signum(side(cx, cy, dx, dy, ax, ay)) * Long.signum(side(cx, cy, dx, dy, bx, by))
            <= 0;
  }

  /// The squared distance from the origin to the edge ab.
  static double squaredDistance(double ax, double ay, double bx, double by) {
    double dx = bx - ax;
    double dy = by - ay;
    if (ax * dx + ay * dy >= 0) {
      return ax * ax + ay * ay;
    }
    if (bx * dx + by * dy <= 0) {
      return bx * bx + by * by;
    }
    double cross = ax * dy - ay * dx;
    return cross * cross / (dx * dx + dy * dy);
  }

  /// The least t at which `|offset + t * step| <= reach`; positive infinity if there is none.
  static double enters(double offset, double step, double reach) {
    if (step == 0) {
      return Math.abs(offset) <= reach ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    return (-Math.copySign(reach, step) - offset) / step;
  }

  /// The greatest t at which `|offset + t * step| <= reach`; negative infinity if there is none.
  static double leaves(double offset, double step, double reach) {
    return -enters(offset, -step, reach);
  }
}
