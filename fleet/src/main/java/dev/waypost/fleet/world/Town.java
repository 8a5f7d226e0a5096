package dev.waypost.fleet.world;

/// A local plane: x metres east and y metres north of a centre. The map to degrees is linear, so an
/// edge that is straight here is straight in longitude and latitude too.
public record Town(
    double lat, double lon, double degreesPerMeterNorth, double degreesPerMeterEast) {
  private static final int ROWS = 100;
  private static final int COLUMNS = 200;
  static final int COUNT = ROWS * COLUMNS;

  private static final double WGS84_RADIUS_METERS = 6_378_137;
  private static final double WGS84_ECCENTRICITY_SQUARED = 0.00669437999014;

  /// Towns stand on a lattice at least 100 km apart, and none lies on the prime meridian.
  static Town numbered(int number) {
    int cell = (int) (number * 7_919L % COUNT);
    int row = cell / COLUMNS;
    return at(-42.3 + row, -169.15 + 1.7 * (cell % COLUMNS));
  }

  static Town at(double lat, double lon) {
    double sin = StrictMath.sin(Math.toRadians(lat));
    double w = 1 - WGS84_ECCENTRICITY_SQUARED * sin * sin;
    double primeVertical = WGS84_RADIUS_METERS / Math.sqrt(w);
    double meridional = primeVertical * (1 - WGS84_ECCENTRICITY_SQUARED) / w;
    double parallel = primeVertical * StrictMath.cos(Math.toRadians(lat));
    return new Town(lat, lon, Math.toDegrees(1 / meridional), Math.toDegrees(1 / parallel));
  }

  public int latE7(double y) {
    return (int) Math.round((lat + y * degreesPerMeterNorth) * 1e7);
  }

  public int lonE7(double x) {
    return (int) Math.round((lon + x * degreesPerMeterEast) * 1e7);
  }
}
