package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.Notice;
import java.util.Objects;
import java.util.Set;

/// Which alerts a sink wants: those that match one value of each set that has any. With no types it
/// wants the usual ones.
record AlertFilter(
    Set<String> types,
    Set<String> causes,
    Set<String> zones,
    Set<String> tags,
    Set<String> devices) {
  /// Release 0.1.0 stored no devices.
  AlertFilter {
    devices = Objects.requireNonNullElse(devices, Set.of());
  }

  boolean accepts(Alert alert, ZoneTags zoneTags) {
    return (types.isEmpty()
            ? AlertTypes.USUAL.has(alert.type())
            : types.contains(alert.type().label()))
        && (causes.isEmpty() || causes.contains(alert.cause()))
        && (zones.isEmpty() || hasZoneOf(alert))
        && (devices.isEmpty() || devices.contains(alert.device()))
        && (tags.isEmpty() || zoneTags.hasAny(tags, alert));
  }

  private boolean hasZoneOf(Alert alert) {
    return alert.notice() instanceof Notice.Silence silence
        ? silence.zones().stream().anyMatch(zone -> zones.contains(zone.id()))
        : zones.contains(alert.zone());
  }
}
