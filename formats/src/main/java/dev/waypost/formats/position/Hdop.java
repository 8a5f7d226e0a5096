package dev.waypost.formats.position;

import dev.waypost.formats.value.Numbers;
import org.jspecify.annotations.Nullable;

/// Reads a value called `hdop`. From a receiver that is a factor of about 1, and the error in
/// metres some five times it. The OsmAnd app puts the error itself there. So the error is at least
/// that many metres, whichever is meant.
public final class Hdop {
  /// Phones claim no better, so less is a factor, and says nothing that the track will not show.
  private static final double LEAST_METERS = 3;

  private Hdop() {}

  /// Returns `accuracy`, unless that says nothing and `hdop` does. An `hdop` that is no number is
  /// passed over.
  public static @Nullable String accuracy(@Nullable String accuracy, @Nullable String hdop) {
    boolean unknown = accuracy == null || accuracy.isBlank() || Numbers.orNaN(accuracy) <= 0;
    return unknown && Numbers.orNaN(hdop) >= LEAST_METERS ? hdop : accuracy;
  }
}
