package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.Notice;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Which alerts a sink wants: those that match one value of each set that has any. With no types it
/// wants the usual ones.
record AlertFilter(
    Set<String> types,
    Set<String> causes,
    Set<String> zones,
    Set<String> tags,
    Set<String> devices,
    Set<String> groups,
    @Nullable String hours) {
  /// Release 0.1.0 stored no devices, and 0.5.0 no groups.
  AlertFilter {
    devices = Objects.requireNonNullElse(devices, Set.of());
    groups = Objects.requireNonNullElse(groups, Set.of());
  }

  /// For an alert that [ZoneHours] has marked. Groups are left to whoever reads the log.
  boolean accepts(Alert alert, ZoneTags zoneTags) {
    return (types.isEmpty()
            ? AlertTypes.USUAL.has(alert.type())
            : types.contains(alert.type().label()))
        && (causes.isEmpty() || causes.contains(alert.cause()))
        && (zones.isEmpty() || hasZoneOf(alert))
        && (devices.isEmpty() || devices.contains(alert.device()))
        && HoursFilter.named(hours).passes(alert)
        && (tags.isEmpty() || zoneTags.hasAny(tags, alert));
  }

  private boolean hasZoneOf(Alert alert) {
    return alert.notice() instanceof Notice.Silence silence
        ? silence.zones().stream().anyMatch(zone -> zones.contains(zone.id()))
        : zones.contains(alert.zone());
  }
}
