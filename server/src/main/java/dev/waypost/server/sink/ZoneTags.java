package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.cluster.peer.Json;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Alert;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/// The tags that an alert's zone had at the alert's revision. The exit that a deletion causes has
/// the tags of the revision before.
public final class ZoneTags implements Function<Alert, Set<String>> {
  private record Revision(String operator, String zone, int number) {}

  private final Cache<Revision, Set<String>> known =
      Caffeine.newBuilder().maximumSize(200_000).build();
  private final BiFunction<String, String, List<ZoneRevision>> revisions;

  /// `revisions` lists those of an operator's zone, oldest first.
  public ZoneTags(BiFunction<String, String, List<ZoneRevision>> revisions) {
    this.revisions = revisions;
  }

  @Override
  public Set<String> apply(Alert alert) {
    return of(alert.operator(), alert.zone(), alert.revision());
  }

  public Set<String> of(String operator, String zone, int revision) {
    return known.get(new Revision(operator, zone, revision), this::lookUp);
  }

  private Set<String> lookUp(Revision wanted) {
    List<ZoneRevision> all = revisions.apply(wanted.operator(), wanted.zone());
    return all.subList(0, Math.min(wanted.number(), all.size())).reversed().stream()
        .filter(revision -> revision.zone().shape() != null)
        .limit(1)
        .flatMap(
            revision ->
                Json.read(revision.zone().propertiesJson().getBytes(UTF_8), JsonNode.class)
                    .path("tags")
                    .valueStream())
        .map(JsonNode::asText)
        .collect(toUnmodifiableSet());
  }
}
