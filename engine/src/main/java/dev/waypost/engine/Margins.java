package dev.waypost.engine;

import dev.waypost.geo.Revisions;
import dev.waypost.geo.ZoneProbe;

/// The exit margin: the zone's own or the default, or the device's noise if that is wider.
record Margins(Revisions revisions, ZoneProbe probe) {
  /// Whether a device at this place stays in an episode of the revision.
  boolean keeps(int revision, int latE7, int lonE7, float noiseMeters) {
    return probe.within(revision, lonE7, latE7, meters(revision, noiseMeters));
  }

  /// The same, for a place that is known to be outside the shape.
  boolean keepsOutside(int revision, int latE7, int lonE7, float noiseMeters) {
    return probe.inMargin(revision, lonE7, latE7, meters(revision, noiseMeters));
  }

  /// The same, for a place `stepMeters` from one inside. A step well short of the margin settles it
  /// without reading the shape.
  boolean keepsAfterStep(int revision, double stepMeters, int latE7, int lonE7, float noiseMeters) {
    double meters = meters(revision, noiseMeters);
    return stepMeters * 1.01 + 0.1 < meters || probe.inMargin(revision, lonE7, latE7, meters);
  }

  private double meters(int revision, float noiseMeters) {
    double own = revisions.exitMarginMeters(revision);
    return Math.max(Double.isNaN(own) ? Limits.EXIT_MARGIN_METERS : own, noiseMeters);
  }
}
