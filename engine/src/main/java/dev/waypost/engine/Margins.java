package dev.waypost.engine;

import dev.waypost.geo.Revisions;
import dev.waypost.geo.ZoneProbe;

/// The exit margin: the zone's own or the default, or the device's noise if that is wider.
record Margins(Revisions revisions, ZoneProbe probe) {
  /// Whether a device at this place stays in an episode of the revision.
  boolean keeps(int revision, int latE7, int lonE7, float noiseMeters) {
    double own = revisions.exitMarginMeters(revision);
    double meters = Math.max(Double.isNaN(own) ? Limits.EXIT_MARGIN_METERS : own, noiseMeters);
    return probe.within(revision, lonE7, latE7, meters);
  }
}
