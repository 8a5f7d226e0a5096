package dev.waypost.legacy.frozen.episode;

import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.legacy.frozen.state.Operator;
import dev.waypost.legacy.frozen.tick.Limits;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/// The exit margin: the zone's own or the default, or the device's noise if that is wider.
public final class Margins {
  private final Revisions revisions;
  private final ZoneProbe probe;
  private double[] meters = new double[16];
  private int[] kept = new int[16];

  public Margins(Revisions revisions, ZoneProbe probe) {
    this.revisions = revisions;
    this.probe = probe;
  }

  /// Whether a device at this place stays in an episode of the revision.
  public boolean keeps(int revision, int latE7, int lonE7, float noiseMeters) {
    return probe.within(revision, lonE7, latE7, meters(revision, noiseMeters));
  }

  /// The same, for a place that is known to be outside the shape.
  public boolean keepsOutside(int revision, int latE7, int lonE7, float noiseMeters) {
    return probe.inMargin(revision, lonE7, latE7, meters(revision, noiseMeters));
  }

  /// The same for several revisions: 1 or 0 for each, in an array that the next call overwrites.
  public int[] keepOutside(
      Operator operator, int[] listed, int count, int latE7, int lonE7, float noiseMeters) {
    kept = IntArrays.grow(kept, count);
    if (operator.strict) {
      Arrays.fill(kept, 0, count, 0);
      return kept;
    }
    meters = DoubleArrays.grow(meters, count);
    Arrays.fill(meters, 0, count, Math.max(Limits.EXIT_MARGIN_METERS, noiseMeters));
    for (int i = 0; i < count && operator.zones.hasOwnMargins(); i++) {
      meters[i] = meters(listed[i], noiseMeters);
    }
    probe.inMargins(listed, meters, count, lonE7, latE7, kept);
    return kept;
  }

  private double meters(int revision, float noiseMeters) {
    double own = revisions.exitMarginMeters(revision);
    return Math.max(Double.isNaN(own) ? Limits.EXIT_MARGIN_METERS : own, noiseMeters);
  }
}
