package dev.waypost.formats;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.AbstractNode;
import org.locationtech.jts.index.strtree.Boundable;
import org.locationtech.jts.index.strtree.STRtree;

/// Recognises the Placemarks of a backup in a KMZ archive: an earlier layer has one of the same id
/// and name at the same place.
final class KmzCopies {
  /// The bounds of each Placemark of a name, in the first layer that has it.
  private record Places(int layer, STRtree bounds) {}

  private final Long2ObjectMap<Places> places = new Long2ObjectOpenHashMap<>();

  /// Notes a Placemark, and tells whether it repeats one of an earlier layer. Layers come in order.
  boolean repeats(int layer, ZoneDraft draft) {
    Geometry geometry = draft.geometry;
    if (geometry == null || geometry.isEmpty()) {
      return false;
    }
    Envelope bounds = geometry.getEnvelopeInternal();
    String name =
        draft.properties.path("name").asText(Objects.toString(draft.id, bounds.toString()));
    long key =
        Hashing.xxh3_64()
            .hashStream()
            .putString(name)
            .putString(Objects.toString(draft.id, ""))
            .putString(draft.properties.path("id").asText())
            .putString(draft.properties.path("operator").asText())
            .putString(draft.properties.path("effective_at").asText())
            .getAsLong();
    Places first = places.computeIfAbsent(key, _ -> new Places(layer, new STRtree()));
    if (first.layer == layer) {
      first.bounds.insert(bounds, bounds);
      return false;
    }
    return anyMeets(first.bounds.getRoot(), bounds);
  }

  /// The tree's own query would go on to every match.
  private static boolean anyMeets(Boundable part, Envelope bounds) {
    if (!((Envelope) part.getBounds()).intersects(bounds)) {
      return false;
    }
    if (part instanceof AbstractNode node) {
      List<?> children = node.getChildBoundables();
      return children.stream().anyMatch(child -> anyMeets((Boundable) child, bounds));
    }
    return true;
  }
}
