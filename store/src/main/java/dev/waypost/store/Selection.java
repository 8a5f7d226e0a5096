package dev.waypost.store;

import org.jspecify.annotations.Nullable;

/// Which of an operator's history a query wants: that of one device or zone, where given, from
/// `fromMillis` up to but not including `toMillis`.
///
/// @param events whether a read of positions also gives the rows that are no positions
/// @param episode the one visit that is wanted, if given
/// @param zoneKeys if given, a read of visits may leave out those to any other zones
public record Selection(
    String operator,
    @Nullable String device,
    @Nullable String zone,
    long fromMillis,
    long toMillis,
    boolean events,
    @Nullable String episode,
    @Nullable ZoneKeys zoneKeys) {

  /// As the operator, when reading positions: every operator, one after another.
  public static final String ALL_OPERATORS = "";

  /// All of the operator's.
  public static Selection of(String operator) {
    return new Selection(operator, null, null, Long.MIN_VALUE, Long.MAX_VALUE, false, null, null);
  }

  public Selection withOperator(String name) {
    return new Selection(name, device, zone, fromMillis, toMillis, events, episode, null);
  }

  public Selection withDevice(@Nullable String id) {
    return new Selection(operator, id, zone, fromMillis, toMillis, events, episode, zoneKeys);
  }

  public Selection withZone(@Nullable String id) {
    return new Selection(operator, device, id, fromMillis, toMillis, events, episode, zoneKeys);
  }

  public Selection between(long newFromMillis, long newToMillis) {
    return new Selection(
        operator, device, zone, newFromMillis, newToMillis, events, episode, zoneKeys);
  }

  public Selection withEvents(boolean wanted) {
    return new Selection(operator, device, zone, fromMillis, toMillis, wanted, episode, zoneKeys);
  }

  public Selection withEpisode(@Nullable String id) {
    return new Selection(operator, device, zone, fromMillis, toMillis, events, id, zoneKeys);
  }

  public Selection among(@Nullable ZoneKeys keys) {
    return new Selection(operator, device, zone, fromMillis, toMillis, events, episode, keys);
  }

  /// The [#zoneKeys] that hold for what was logged after a stamp.
  @Nullable ZoneKeys zoneKeysAfter(long stamp) {
    return zoneKeys != null && stamp >= zoneKeys.sinceStamp() ? zoneKeys : null;
  }

  boolean hasPeriod() {
    return fromMillis != Long.MIN_VALUE || toMillis != Long.MAX_VALUE;
  }

  /// Whether any of the time from `firstMillis` to `lastMillis` is in the period.
  public boolean overlaps(long firstMillis, long lastMillis) {
    return firstMillis < toMillis && lastMillis >= fromMillis;
  }

  /// Whether a visit is wanted, whatever its times.
  public boolean picks(Visit visit) {
    return picks(visit.device(), visit.zone(), visit.episode());
  }

  boolean picks(String deviceId, String zoneId, String episodeId) {
    return (device == null || device.equals(deviceId))
        && (zone == null || zone.equals(zoneId))
        && (episode == null || episode.equals(episodeId));
  }
}
