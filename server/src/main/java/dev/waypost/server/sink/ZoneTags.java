package dev.waypost.server.sink;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.formats.zone.KeptProperties;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Alert;
import dev.waypost.model.ZoneTrace;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Tells whether an alert's or a visit's zone has one of some tags, by its [Descriptions]. A zone
/// that nothing describes may have had any, so it passes.
public final class ZoneTags {
  private final ZoneHistories histories;
  private final Descriptions<Set<String>> tags;

  public ZoneTags(ZoneHistories histories) {
    this.histories = histories;
    tags = new Descriptions<>(histories, ZoneTags::tagsOf);
  }

  /// An exit also has the tags of its enter, so that whoever got the one gets the other.
  boolean hasAny(Collection<String> wanted, Alert alert) {
    return ZoneTrace.namedBy(alert).stream()
        .anyMatch(zone -> meet(wanted, tags.of(alert, zone.id(), zone.revision())));
  }

  /// @param insideMillis when the device was last in the zone
  public boolean hasAny(
      Collection<String> wanted, String operator, String zone, int revision, long insideMillis) {
    return meet(wanted, tags.of(operator, zone, revision, insideMillis));
  }

  private static boolean meet(Collection<String> wanted, @Nullable Set<String> own) {
    return own == null || !Collections.disjoint(wanted, own);
  }

  /// The revision of a zone that is in force at a moment, or `otherwise` if it did not exist yet.
  public int revisionAt(String operator, String zone, long millis, int otherwise) {
    return histories.revisions(operator, zone, otherwise).reversed().stream()
        .filter(revision -> revision.isDueBy(millis))
        .mapToInt(ZoneRevision::number)
        .findFirst()
        .orElse(otherwise);
  }

  /// Those of one revision.
  public static Set<String> tagsOf(Zone zone) {
    String json = zone.propertiesJson();
    if (!json.contains("tags") && json.indexOf('\\') < 0) {
      return Set.of();
    }
    return KeptProperties.of(zone)
        .path("tags")
        .valueStream()
        .map(JsonNode::asText)
        .collect(toUnmodifiableSet());
  }
}
