package dev.waypost.geo.shape;

/// Metres on the WGS 84 ellipsoid, for coordinates in units of 1e-7 degrees.
///
/// Results reach alerts, so they must be the same to the last bit on every CPU. This class uses
/// only arithmetic, `sqrt` and `StrictMath`; GeographicLib, which uses the platform's trigonometry,
/// is its oracle in tests. The error is under 1 cm up to 100 km, and under 1e-5 up to 2,000 km.
public final class Ground {
  public static final int POLE_E7 = 900_000_000;
  public static final int HALF_TURN_E7 = 1_800_000_000;
  public static final long TURN_E7 = 2L * HALF_TURN_E7;

  static final double MAX_LAT_E7_PER_METER = 90.44;

  /// No step of one unit in both longitude and latitude is longer than this.
  public static final double MAX_METERS_PER_DIAGONAL_E7 = 0.0158;

  private static final double EQUATOR_RADIUS_METERS = 6_378_137;
  private static final double ECCENTRICITY_SQUARED = 6.69437999014e-3;
  private static final double RADIANS_PER_E7 = Math.PI / HALF_TURN_E7;
  private static final double EQUATOR_METERS_PER_E7 = EQUATOR_RADIUS_METERS * RADIANS_PER_E7;

  /// Within 0.1 degrees a plane at the middle latitude is right to 2e-7 of the distance.
  private static final double FLAT_E7 = 1_000_000;

  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private Ground() {}

  public static double metersPerLonE7(double latE7) {
    double cos = cos(latE7);
    return EQUATOR_METERS_PER_E7 * cos / Math.sqrt(squash(cos));
  }

  public static double metersPerLatE7(double latE7) {
    double squash = squash(cos(latE7));
    return EQUATOR_METERS_PER_E7 * (1 - ECCENTRICITY_SQUARED) / (squash * Math.sqrt(squash));
  }

  /// The length of the shortest path between two points, also across the antimeridian.
  public static double meters(double lonE7, double latE7, double toLonE7, double toLatE7) {
    double east = toLonE7 - lonE7;
    double north = toLatE7 - latE7;
    if (Math.abs(east) > HALF_TURN_E7) {
      east -= Math.copySign((double) TURN_E7, east);
    }
    if (Math.abs(east) > FLAT_E7 || Math.abs(north) > FLAT_E7) {
      return curvedMeters(east, latE7, toLatE7);
    }
    double cos = cos(latE7 + north / 2);
    double inverse = 1 / squash(cos);
    double x = east * cos;
    double y = north * (1 - ECCENTRICITY_SQUARED) * inverse;
    return EQUATOR_METERS_PER_E7 * Math.sqrt((x * x + y * y) * inverse);
  }

  /// The distance from a point to the edge from a to b, which is straight in longitude and
  /// latitude.
  ///
  /// @param aspect the point's [#aspect]
  static double metersToEdge(
      double lonE7, double latE7, double aspect, double ax, double ay, double bx, double by) {
    double dx = bx - ax;
    double dy = by - ay;
    if (dx == 0 && dy == 0) {
      return meters(lonE7, latE7, ax, ay);
    }
    double weight = aspect * aspect;
    double along = ((lonE7 - ax) * dx * weight + (latE7 - ay) * dy) / (dx * dx * weight + dy * dy);
    along = along > 0 ? Math.min(along, 1) : 0;
    double x = ax + along * dx;
    double y = ay + along * dy;
    double meters = meters(lonE7, latE7, x, y);
    // The plane misplaces the nearest point once meridians converge noticeably within that
    // distance.
    if (meters <= aspect * EQUATOR_METERS_PER_E7 * FLAT_E7 / 4) {
      return meters;
    }
    return Math.min(meters, searchEdge(lonE7, latE7, ax, ay, dx, dy, meters));
  }

  /// The length of a unit of longitude over that of a unit of latitude.
  static double aspect(double latE7) {
    double cos = cos(latE7);
    return cos * squash(cos) / (1 - ECCENTRICITY_SQUARED);
  }

  /// No path of this length changes latitude by more.
  public static long latReachE7(double meters) {
    return (long) Math.min(meters * MAX_LAT_E7_PER_METER + 1, HALF_TURN_E7);
  }

  /// No path of this length changes longitude by more, if it stays below `farthestLatE7`.
  public static long lonReachE7(double meters, long farthestLatE7) {
    if (farthestLatE7 >= POLE_E7) {
      return TURN_E7;
    }
    double reach = meters / (EQUATOR_METERS_PER_E7 * cos((double) farthestLatE7));
    return (long) Math.min(reach * 1.0001 + 1, (double) TURN_E7);
  }

  /// Golden-section search over the part of an edge that may lie within `knownMeters`.
  private static double searchEdge(
      double lonE7, double latE7, double ax, double ay, double dx, double dy, double knownMeters) {
    long latReach = latReachE7(knownMeters);
    double lonReach =
        Math.min((double) lonReachE7(knownMeters, (long) Math.abs(latE7) + latReach), HALF_TURN_E7);
    double low = Math.max(0, Edges.enters(ax - lonE7, dx, lonReach));
    double high = Math.min(1, Edges.leaves(ax - lonE7, dx, lonReach));
    low = Math.max(low, Edges.enters(ay - latE7, dy, (double) latReach));
    high = Math.min(high, Edges.leaves(ay - latE7, dy, (double) latReach));
    if (low > high) {
      return knownMeters;
    }
    double best =
        Math.min(
            meters(lonE7, latE7, ax + low * dx, ay + low * dy),
            meters(lonE7, latE7, ax + high * dx, ay + high * dy));
    double kept = low + GOLDEN_RATIO * (high - low);
    double keptMeters = meters(lonE7, latE7, ax + kept * dx, ay + kept * dy);
    for (int i = 0; i < 24; i++) {
      double tried = high + GOLDEN_RATIO * (low - high);
      double triedMeters = meters(lonE7, latE7, ax + tried * dx, ay + tried * dy);
      if (triedMeters < keptMeters) {
        high = kept;
        kept = tried;
        keptMeters = triedMeters;
      } else {
        low = high;
        high = tried;
      }
    }
    return Math.min(best, keptMeters);
  }

  /// The chord through the Earth, bent to the curvature at its middle and in its direction.
  private static double curvedMeters(double eastE7, double latE7, double toLatE7) {
    double ring = metersPerLonE7(latE7) / RADIANS_PER_E7;
    double toRing = metersPerLonE7(toLatE7) / RADIANS_PER_E7;
    double height = height(latE7);
    double toHeight = height(toLatE7);
    double halfSine = StrictMath.sin(eastE7 * RADIANS_PER_E7 / 2);
    double across = 4 * ring * toRing * halfSine * halfSine;
    double rise = toHeight - height;
    double chordSquared = (toRing - ring) * (toRing - ring) + across + rise * rise;
    if (chordSquared == 0) {
      return 0;
    }
    double sine = (height + toHeight) / 2 / (EQUATOR_RADIUS_METERS * (1 - ECCENTRICITY_SQUARED));
    double curvature =
        Math.sqrt(1 - ECCENTRICITY_SQUARED * sine * sine)
            * (1 + ECCENTRICITY_SQUARED / (1 - ECCENTRICITY_SQUARED) * rise * rise / chordSquared)
            / EQUATOR_RADIUS_METERS;
    return 2 * StrictMath.asin(Math.min(1, Math.sqrt(chordSquared) * curvature / 2)) / curvature;
  }

  /// The distance from the equator's plane.
  private static double height(double latE7) {
    return EQUATOR_RADIUS_METERS
        * (1 - ECCENTRICITY_SQUARED)
        * StrictMath.sin(latE7 * RADIANS_PER_E7)
        / Math.sqrt(squash(cos(latE7)));
  }

  private static double squash(double cos) {
    return 1 - ECCENTRICITY_SQUARED * (1 - cos * cos);
  }

  /// The cosine of a latitude, as the Taylor series of the colatitude's sine: right to 1e-13.
  private static double cos(double latE7) {
    double x = (POLE_E7 - Math.abs(latE7)) * RADIANS_PER_E7;
    double x2 = x * x;
    double x4 = x2 * x2;
    double x8 = x4 * x4;
    double low = (1 - x2 * (1 / 6.0)) + x4 * (1 / 120.0 - x2 * (1 / 5_040.0));
    double high =
        (1 / 362_880.0 - x2 * (1 / 39_916_800.0))
            + x4 * (1 / 6_227_020_800.0 - x2 * (1 / 1_307_674_368_000.0));
    return x * (low + x8 * (high + x8 * (1 / 355_687_428_096_000.0)));
  }
}
