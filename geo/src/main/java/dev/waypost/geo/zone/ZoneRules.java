package dev.waypost.geo.zone;

import dev.waypost.geo.shape.InvalidZoneException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The properties of a zone that we act on. Null means that the author left one out.
///
/// @param lingerMillis no linger without it
/// @param exitMarginMeters replaces the default margin
/// @param crossings on for corridors and off for other shapes, unless given
/// @param onlyDevices the ids of the devices that the zone applies to, if not to all of its
///   operator's. Repeats are dropped
/// @param silentAfterMillis replaces its operator's for the devices inside; 0 is for ever
/// @param speedingAboveMps no speeding without it
public record ZoneRules(
    @Nullable Long lingerMillis,
    @Nullable Double exitMarginMeters,
    @Nullable Boolean crossings,
    boolean lingerWhenSilent,
    @Nullable List<String> onlyDevices,
    @Nullable Long silentAfterMillis,
    @Nullable Double speedingAboveMps,
    ZoneTerms terms) {
  public static final ZoneRules DEFAULT = new ZoneRules(null, null, null, false, null, null, null);
  public static final long MAX_LINGER_MILLIS = 10 * 366 * 86_400_000L;
  public static final int MAX_EXIT_MARGIN_METERS = 100_000;
  public static final int MAX_DEVICES = 100;

  static final String SILENCE_RANGE = "silent_after_s must be between 1 and a year, or 0 for never";
  private static final long MAX_SILENCE_MILLIS = 366 * 86_400_000L;
  private static final int MAX_SPEED_MPS = 1_000;

  public ZoneRules {
    if (lingerMillis != null && (lingerMillis < 0 || lingerMillis > MAX_LINGER_MILLIS)) {
      throw new InvalidZoneException("linger_s must be between 0 and ten years");
    }
    if (exitMarginMeters != null
        && !(exitMarginMeters >= 0 && exitMarginMeters <= MAX_EXIT_MARGIN_METERS)) {
      throw new InvalidZoneException(
          "exit_margin_m must be between 0 and " + MAX_EXIT_MARGIN_METERS);
    }
    if (silentAfterMillis != null && !isSilenceLimit(silentAfterMillis)) {
      throw new InvalidZoneException(SILENCE_RANGE);
    }
    if (speedingAboveMps != null && !(speedingAboveMps > 0 && speedingAboveMps <= MAX_SPEED_MPS)) {
      throw new InvalidZoneException(
          "speeding_above_mps must be above 0, and at most " + MAX_SPEED_MPS);
    }
    if (onlyDevices != null) {
      onlyDevices = onlyDevices.stream().distinct().toList();
      if (onlyDevices.size() > MAX_DEVICES) {
        throw new InvalidZoneException(
            "only_devices names %d devices, and the limit is %d"
                .formatted(onlyDevices.size(), MAX_DEVICES));
      }
      onlyDevices.forEach(id -> Zone.checkName("an id in only_devices", id));
    }
  }

  /// With no terms.
  public ZoneRules(
      @Nullable Long lingerMillis,
      @Nullable Double exitMarginMeters,
      @Nullable Boolean crossings,
      boolean lingerWhenSilent,
      @Nullable List<String> onlyDevices,
      @Nullable Long silentAfterMillis,
      @Nullable Double speedingAboveMps) {
    this(
        lingerMillis,
        exitMarginMeters,
        crossings,
        lingerWhenSilent,
        onlyDevices,
        silentAfterMillis,
        speedingAboveMps,
        ZoneTerms.NONE);
  }

  public ZoneRules withLingerMillis(long millis) {
    return new ZoneRules(
        millis,
        exitMarginMeters,
        crossings,
        lingerWhenSilent,
        onlyDevices,
        silentAfterMillis,
        speedingAboveMps,
        terms);
  }

  public ZoneRules withExitMarginMeters(double meters) {
    return new ZoneRules(
        lingerMillis,
        meters,
        crossings,
        lingerWhenSilent,
        onlyDevices,
        silentAfterMillis,
        speedingAboveMps,
        terms);
  }

  public ZoneRules withCrossings(boolean on) {
    return new ZoneRules(
        lingerMillis,
        exitMarginMeters,
        on,
        lingerWhenSilent,
        onlyDevices,
        silentAfterMillis,
        speedingAboveMps,
        terms);
  }

  public ZoneRules withLingerWhenSilent(boolean on) {
    return new ZoneRules(
        lingerMillis,
        exitMarginMeters,
        crossings,
        on,
        onlyDevices,
        silentAfterMillis,
        speedingAboveMps,
        terms);
  }

  public ZoneRules withOnlyDevices(@Nullable List<String> ids) {
    return new ZoneRules(
        lingerMillis,
        exitMarginMeters,
        crossings,
        lingerWhenSilent,
        ids,
        silentAfterMillis,
        speedingAboveMps,
        terms);
  }

  public ZoneRules withSilentAfterMillis(long millis) {
    return new ZoneRules(
        lingerMillis,
        exitMarginMeters,
        crossings,
        lingerWhenSilent,
        onlyDevices,
        millis,
        speedingAboveMps,
        terms);
  }

  public ZoneRules withSpeedingAboveMps(double speed) {
    return new ZoneRules(
        lingerMillis,
        exitMarginMeters,
        crossings,
        lingerWhenSilent,
        onlyDevices,
        silentAfterMillis,
        speed,
        terms);
  }

  public ZoneRules withTerms(ZoneTerms given) {
    return new ZoneRules(
        lingerMillis,
        exitMarginMeters,
        crossings,
        lingerWhenSilent,
        onlyDevices,
        silentAfterMillis,
        speedingAboveMps,
        given);
  }

  /// Whether it limits silence or speed.
  public boolean hasLimits() {
    return silentAfterMillis != null || speedingAboveMps != null;
  }

  static boolean isSilenceLimit(long millis) {
    return millis == 0 || (millis >= 1000 && millis <= MAX_SILENCE_MILLIS);
  }
}
