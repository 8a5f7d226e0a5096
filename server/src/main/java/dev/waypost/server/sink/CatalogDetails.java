package dev.waypost.server.sink;

import dev.waypost.cluster.Node;
import dev.waypost.formats.zone.GeoJson;
import dev.waypost.model.Alert;
import org.jspecify.annotations.Nullable;

/// A node's [ZoneDetails], from its copy of the catalog.
public final class CatalogDetails implements ZoneDetails {
  private final Descriptions<String> properties;

  public CatalogDetails(Node node) {
    properties = new Descriptions<>(ZoneHistories.in(node), GeoJson::properties);
  }

  @Override
  public @Nullable String of(String operator, String zone, int revision, long insideMillis) {
    return properties.of(operator, zone, revision, insideMillis);
  }

  @Override
  public @Nullable String of(Alert alert) {
    return alert.hasZone() ? properties.of(alert, alert.zone(), alert.revision()) : null;
  }
}
