package dev.waypost.model;

import java.math.BigDecimal;

/// Coordinates are whole numbers of 1e-7 degrees, about a centimetre.
public final class Degrees {
  public static final int MAX_LAT_E7 = 900_000_000;
  public static final int MAX_LON_E7 = 1_800_000_000;

  private Degrees() {}

  /// Rounds to the nearest unit. What does not fit, NaN included, gives a value out of range.
  public static int toE7(double degrees) {
    return Double.isNaN(degrees) ? Integer.MAX_VALUE : (int) Math.rint(degrees * 1e7);
  }

  public static double fromE7(int e7) {
    return e7 / 1e7;
  }

  /// Plain decimal text with no exponent and no trailing zeros.
  public static String format(int e7) {
    return BigDecimal.valueOf(e7, 7).stripTrailingZeros().toPlainString();
  }
}
