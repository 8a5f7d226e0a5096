package dev.waypost.legacy.frozen.track;

/// Arithmetic for the filter.
final class Floats {
  private Floats() {}

  static float square(float value) {
    return value * value;
  }

  /// The squared length of a vector.
  static float square(float east, float north) {
    return east * east + north * north;
  }

  static float length(float east, float north) {
    return root(square(east, north));
  }

  /// The natural logarithm to within 0.03, from the float's own exponent: quick, and the same on
  /// every processor.
  static float log(float value) {
    return Float.floatToRawIntBits(value) * 8.262958e-8f - 87.99989f;
  }

  static float root(float value) {
    return (float) Math.sqrt(value);
  }
}
