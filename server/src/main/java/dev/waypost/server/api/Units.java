package dev.waypost.server.api;

import java.math.BigDecimal;

/// Stored whole numbers as the exact decimals that users see.
final class Units {
  private Units() {}

  static BigDecimal degrees(int e7) {
    return BigDecimal.valueOf(e7, 7).stripTrailingZeros();
  }

  static BigDecimal seconds(long millis) {
    return BigDecimal.valueOf(millis, 3).stripTrailingZeros();
  }

  static BigDecimal meters(long decimeters) {
    return BigDecimal.valueOf(decimeters, 1).stripTrailingZeros();
  }
}
