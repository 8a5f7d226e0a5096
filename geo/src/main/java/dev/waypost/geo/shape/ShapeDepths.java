package dev.waypost.geo.shape;

/// Measures inwards, on whichever shape a cursor has open. For one thread.
public final class ShapeDepths {
  /// A shape with more edges is not measured, and counts as wide.
  private static final int MOST_EDGES = 500;

  private final ShapeCursor shape;
  private final ShapeTests tests;

  public ShapeDepths(ShapeCursor shape) {
    this.shape = shape;
    this.tests = new ShapeTests(shape);
  }

  /// Whether a point that is inside is more than `meters` from the boundary.
  public boolean isDeeperThan(int lonE7, int latE7, double meters) {
    return shape.isArea()
        ? !tests.inMargin(lonE7, latE7, meters)
        : meters < shape.radiusMeters() && tests.inMargin(lonE7, latE7, -meters);
  }

  /// The distance to the boundary, which is negative outside. It is cut off at `limitMeters`.
  public double metersInside(int lonE7, int latE7, double limitMeters) {
    double radius = shape.radiusMeters();
    double toEdges = tests.metersToEdges(lonE7, latE7, radius + limitMeters);
    double meters = shape.isArea() && tests.contains(lonE7, latE7) ? toEdges : radius - toEdges;
    return Math.clamp(meters, -limitMeters, limitMeters);
  }

  /// For an area, the shorter side of the rectangle with the same area and perimeter. If it is too
  /// round for that, the side of the square with its area.
  public double widthMeters() {
    if (!shape.isArea()) {
      return 2 * shape.radiusMeters();
    }
    double perimeter = 0;
    double twiceArea = 0;
    double perLon = 0;
    double perLat = 0;
    double originX = 0;
    double originY = 0;
    int edges = 0;
    shape.rewind();
    while (shape.nextRun(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)) {
      if (edges == 0) {
        originX = shape.x(0);
        originY = shape.y(0);
        perLon = Ground.metersPerLonE7(originY);
        perLat = Ground.metersPerLatE7(originY);
      }
      edges += shape.edges();
      if (edges > MOST_EDGES) {
        return Double.POSITIVE_INFINITY;
      }
      double sign = shape.insideIsLeft() ? 1 : -1;
      double x = (shape.x(0) - originX) * perLon;
      double y = (shape.y(0) - originY) * perLat;
      for (int i = 1; i <= shape.edges(); i++) {
        double east = (shape.x(i) - originX) * perLon - x;
        double north = (shape.y(i) - originY) * perLat - y;
        perimeter += Math.sqrt(east * east + north * north);
        twiceArea += sign * (x * north - y * east);
        x += east;
        y += north;
      }
    }
    double area = Math.abs(twiceArea) / 2;
    double slack = perimeter * perimeter - 16 * area;
    return slack > 0 ? (perimeter - Math.sqrt(slack)) / 4 : Math.sqrt(area);
  }
}
