package dev.waypost.geo.zone;

import dev.waypost.geo.shape.InvalidZoneException;
import org.jspecify.annotations.Nullable;

/// The properties of a zone that change its alerts. Null means that the author left one out.
///
/// @param lingerMillis no linger without it
/// @param exitMarginMeters replaces the default margin
/// @param crossings on for corridors and off for other shapes, unless given
public record ZoneRules(
    @Nullable Long lingerMillis,
    @Nullable Double exitMarginMeters,
    @Nullable Boolean crossings,
    boolean lingerWhenSilent) {
  public static final ZoneRules DEFAULT = new ZoneRules(null, null, null, false);
  public static final long MAX_LINGER_MILLIS = 10 * 366 * 86_400_000L;
  public static final int MAX_EXIT_MARGIN_METERS = 100_000;

  public ZoneRules {
    if (lingerMillis != null && (lingerMillis < 0 || lingerMillis > MAX_LINGER_MILLIS)) {
      throw new InvalidZoneException("linger_s must be between 0 and ten years");
    }
    if (exitMarginMeters != null
        && !(exitMarginMeters >= 0 && exitMarginMeters <= MAX_EXIT_MARGIN_METERS)) {
      throw new InvalidZoneException(
          "exit_margin_m must be between 0 and " + MAX_EXIT_MARGIN_METERS);
    }
  }

  public ZoneRules withLingerMillis(long millis) {
    return new ZoneRules(millis, exitMarginMeters, crossings, lingerWhenSilent);
  }

  public ZoneRules withExitMarginMeters(double meters) {
    return new ZoneRules(lingerMillis, meters, crossings, lingerWhenSilent);
  }

  public ZoneRules withCrossings(boolean on) {
    return new ZoneRules(lingerMillis, exitMarginMeters, on, lingerWhenSilent);
  }

  public ZoneRules withLingerWhenSilent(boolean on) {
    return new ZoneRules(lingerMillis, exitMarginMeters, crossings, on);
  }
}
