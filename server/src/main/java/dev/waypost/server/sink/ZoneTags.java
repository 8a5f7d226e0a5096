package dev.waypost.server.sink;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.formats.zone.KeptProperties;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Alert;
import dev.waypost.model.Notice;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;

/// Tells whether an alert's or a visit's zone has one of some tags, by its [Descriptions]. A zone
/// that nothing describes may have had any, so it passes.
public final class ZoneTags {
  private final ZoneHistories histories;
  private final Descriptions<Set<String>> tags;

  public ZoneTags(ZoneHistories histories) {
    this.histories = histories;
    tags = new Descriptions<>(histories, ZoneTags::tagsOf);
  }

  boolean hasAny(Collection<String> wanted, Alert alert) {
    String operator = alert.operator();
    if (alert.notice() instanceof Notice.Silence silence) {
      return silence.zones().stream()
          .anyMatch(
              zone -> hasAny(wanted, operator, zone.id(), zone.revision(), silence.sinceMillis()));
    }
    return hasAny(wanted, operator, alert.zone(), alert.revision(), alert.lastInsideAtMillis());
  }

  /// @param insideMillis when the device was last in the zone
  public boolean hasAny(
      Collection<String> wanted, String operator, String zone, int revision, long insideMillis) {
    Set<String> own = tags.of(operator, zone, revision, insideMillis);
    return own == null || !Collections.disjoint(wanted, own);
  }

  /// The revision of a zone that is in force at a moment, or `otherwise` if it did not exist yet.
  public int revisionAt(String operator, String zone, long millis, int otherwise) {
    return histories.revisions(operator, zone, otherwise).reversed().stream()
        .filter(revision -> Descriptions.isDueBy(revision, millis))
        .mapToInt(ZoneRevision::number)
        .findFirst()
        .orElse(otherwise);
  }

  private static Set<String> tagsOf(Zone zone) {
    return KeptProperties.of(zone)
        .path("tags")
        .valueStream()
        .map(JsonNode::asText)
        .collect(toUnmodifiableSet());
  }
}
