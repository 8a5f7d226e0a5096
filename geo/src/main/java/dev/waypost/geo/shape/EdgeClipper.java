package dev.waypost.geo.shape;

/// Walks the parts of an open shape's edges that lie in a box. For one thread.
public final class EdgeClipper {
  /// The ends of the current part. Those that are vertices are exact.
  public double fromX;

  public double fromY;
  public double toX;
  public double toY;

  private final ShapeCursor shape;
  private int west;
  private int south;
  private int east;
  private int north;

  /// A bit for each edge of the current run that is yet to be tried.
  private long near;

  public EdgeClipper(ShapeCursor shape) {
    this.shape = shape;
  }

  /// Starts on a box that is `rimE7` larger on every side than the one given.
  public void start(Bounds box, int rimE7) {
    west = box.westE7() - rimE7;
    south = box.southE7() - rimE7;
    east = box.eastE7() + rimE7;
    north = box.northE7() + rimE7;
    near = 0;
    shape.rewind();
  }

  public boolean next() {
    while (true) {
      while (near == 0) {
        if (!shape.nextRun(west, south, east, north)) {
          return false;
        }
        near = shape.edgesMeeting(west, south, east, north);
      }
      int edge = Long.numberOfTrailingZeros(near);
      near &= near - 1;
      if (clip(shape.x(edge), shape.y(edge), shape.x(edge + 1), shape.y(edge + 1))) {
        return true;
      }
    }
  }

  private boolean clip(double ax, double ay, double bx, double by) {
    double reachX = ((double) east - west) / 2;
    double reachY = ((double) north - south) / 2;
    double offsetX = ax - (west + reachX);
    double offsetY = ay - (south + reachY);
    double dx = bx - ax;
    double dy = by - ay;
    double from = Math.max(Edges.enters(offsetX, dx, reachX), Edges.enters(offsetY, dy, reachY));
    double to = Math.min(Edges.leaves(offsetX, dx, reachX), Edges.leaves(offsetY, dy, reachY));
    from = Math.max(from, 0);
    to = Math.min(to, 1);
    fromX = ax + from * dx;
    fromY = ay + from * dy;
    toX = ax + to * dx;
    toY = ay + to * dy;
    return from <= to;
  }
}
