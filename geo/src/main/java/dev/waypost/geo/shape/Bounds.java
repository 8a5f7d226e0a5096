package dev.waypost.geo.shape;

/// A closed box in units of 1e-7 degrees. It never wraps: a shape that crosses the antimeridian is
/// bounded by all longitudes.
public record Bounds(int westE7, int southE7, int eastE7, int northE7) {
  public boolean contains(int lonE7, int latE7) {
    return lonE7 >= westE7 && lonE7 <= eastE7 && latE7 >= southE7 && latE7 <= northE7;
  }

  public boolean intersects(Bounds other) {
    return other.eastE7 >= westE7
        && other.westE7 <= eastE7
        && other.northE7 >= southE7
        && other.southE7 <= northE7;
  }

  public Bounds union(Bounds other) {
    return new Bounds(
        Math.min(westE7, other.westE7),
        Math.min(southE7, other.southE7),
        Math.max(eastE7, other.eastE7),
        Math.max(northE7, other.northE7));
  }

  /// A box that holds every point within `meters` of this one.
  public Bounds widened(double meters) {
    long latReach = Ground.latReachE7(meters);
    long farthestLat = Math.max(Math.abs(southE7), Math.abs(northE7));
    long lonReach = Ground.lonReachE7(meters, farthestLat + latReach);
    boolean wraps =
        westE7 - lonReach < -Ground.HALF_TURN_E7 || eastE7 + lonReach > Ground.HALF_TURN_E7;
    return new Bounds(
        wraps ? -Ground.HALF_TURN_E7 : (int) (westE7 - lonReach),
        (int) Math.max(southE7 - latReach, -Ground.POLE_E7),
        wraps ? Ground.HALF_TURN_E7 : (int) (eastE7 + lonReach),
        (int) Math.min(northE7 + latReach, Ground.POLE_E7));
  }
}
