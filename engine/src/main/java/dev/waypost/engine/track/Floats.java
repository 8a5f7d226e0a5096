package dev.waypost.engine.track;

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

  static float root(float value) {
    return (float) Math.sqrt(value);
  }
}
