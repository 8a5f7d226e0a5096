package dev.waypost.engine.judge;

import dev.waypost.engine.track.Estimate;

/// An [Estimate] on its way to the [Judge]. Instances are reused.
public final class Place extends Estimate {
  /// The place's clearance, if the step here is already known to cross no edge.
  public long clearance;

  /// Whether the device was not known to be moving at its last place.
  boolean fromRest;

  /// Whether its position has been a suspect.
  boolean wasHeld;
}
