package dev.waypost.engine;

import dev.waypost.geo.grid.Clearance;

/// Where a believed position puts its device, and how surely. One instance is reused.
final class Place {
  int latE7;
  int lonE7;

  /// The least exit margin that the device's noise calls for.
  float noiseMeters;

  /// How far away a dock may be and still be entered. Nearly always 0.
  float reachMeters;

  /// The place's clearance, if the step here is already known to cross no edge.
  long clearance;

  Place set(int lat, int lon, float noise, float reach) {
    latE7 = lat;
    lonE7 = lon;
    noiseMeters = noise;
    reachMeters = reach;
    clearance = Clearance.NONE;
    return this;
  }
}
