package dev.waypost.legacy.frozen.judge;

import dev.waypost.legacy.frozen.track.Estimate;

/// An [Estimate] on its way to the [Judge]. Instances are reused.
public final class Place extends Estimate {
  /// The place's clearance, if the step here is already known to cross no edge.
  public long clearance;
}
