package dev.waypost.engine.track;

import dev.waypost.model.Degrees;

/// Metres east and north of one place, good to about a percent nearby. Uses only arithmetic that
/// gives the same bits on every processor.
final class Plane {
  static final float METERS_PER_E7 = 0.011132f;
  static final float RADIANS_PER_E7 = (float) (Math.PI / 180e7);
  private static final long FULL_TURN_E7 = 2L * Degrees.MAX_LON_E7;

  // The factors of the powers of an angle in its cosine.
  static final float COSINE_2 = -0.4999356f;
  static final float COSINE_4 = 0.0415071f;
  static final float COSINE_6 = -0.0012758f;

  private int latE7;
  private int lonE7;
  private float metersPerLonE7;

  void centerOn(int lat, int lon) {
    latE7 = lat;
    lonE7 = lon;
    float angle = lat * RADIANS_PER_E7;
    float square = angle * angle;
    float cosine = 1 + square * (COSINE_2 + square * (COSINE_4 + square * COSINE_6));
    metersPerLonE7 = METERS_PER_E7 * (cosine > 0.001f ? cosine : 0.001f);
  }

  float east(int lon) {
    return wrap((long) lon - lonE7) * metersPerLonE7;
  }

  float north(int lat) {
    return (lat - latE7) * METERS_PER_E7;
  }

  int latAt(float north) {
    return Math.clamp(
        latE7 + (long) (north * (1 / METERS_PER_E7)), -Degrees.MAX_LAT_E7, Degrees.MAX_LAT_E7);
  }

  int lonAt(float east) {
    return wrap(lonE7 + (long) (east / metersPerLonE7));
  }

  private static int wrap(long lon) {
    if (lon > Degrees.MAX_LON_E7) {
      return (int) (lon - FULL_TURN_E7);
    }
    return (int) (lon < -Degrees.MAX_LON_E7 ? lon + FULL_TURN_E7 : lon);
  }
}
