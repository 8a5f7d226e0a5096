package dev.waypost.geo.zone;

import dev.waypost.model.MalformedException;
import dev.waypost.model.Position;

/// What the engine must know about an operator. It is versioned with the zones, so that every
/// replica changes rules at the same log entry.
///
/// @param defaultAccuracyDm what a position that states no accuracy is taken to have, or 0
public record OperatorSettings(String name, boolean strict, int defaultAccuracyDm) {
  /// A position with a worse accuracy is unusable.
  private static final double WORST_ACCURACY_METERS = 500;

  public OperatorSettings(String name, boolean strict) {
    this(name, strict, 0);
  }

  /// Converts a default accuracy, or 0 for none, and refuses one that is out of range.
  public static int accuracyDm(double meters) {
    if (!(meters >= 0 && meters <= WORST_ACCURACY_METERS)) {
      throw new MalformedException("a default accuracy is from 0, for none, to 500 m");
    }
    return Math.max(0, Position.accuracyDm(meters));
  }
}
