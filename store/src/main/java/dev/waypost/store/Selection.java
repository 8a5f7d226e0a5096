package dev.waypost.store;

import org.jspecify.annotations.Nullable;

/// Which of an operator's history a query wants: that of one device or zone, where given, from
/// `fromMillis` up to but not including `toMillis`.
///
/// @param events whether a read of positions also gives the rows that are no positions
public record Selection(
    String operator,
    @Nullable String device,
    @Nullable String zone,
    long fromMillis,
    long toMillis,
    boolean events) {

  /// As the operator, when reading positions: every operator, one after another.
  public static final String ALL_OPERATORS = "";

  /// All of the operator's.
  public static Selection of(String operator) {
    return new Selection(operator, null, null, Long.MIN_VALUE, Long.MAX_VALUE, false);
  }

  public Selection withDevice(@Nullable String id) {
    return new Selection(operator, id, zone, fromMillis, toMillis, events);
  }

  public Selection withZone(@Nullable String id) {
    return new Selection(operator, device, id, fromMillis, toMillis, events);
  }

  public Selection between(long newFromMillis, long newToMillis) {
    return new Selection(operator, device, zone, newFromMillis, newToMillis, events);
  }

  public Selection withEvents(boolean wanted) {
    return new Selection(operator, device, zone, fromMillis, toMillis, wanted);
  }

  /// Whether any of the time from `firstMillis` to `lastMillis` is in the period.
  public boolean overlaps(long firstMillis, long lastMillis) {
    return firstMillis < toMillis && lastMillis >= fromMillis;
  }

  boolean picks(String deviceId, String zoneId) {
    return (device == null || device.equals(deviceId)) && (zone == null || zone.equals(zoneId));
  }
}
