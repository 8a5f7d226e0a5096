package dev.waypost.formats;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/// Recognises the Placemarks of a backup in a KMZ archive: an earlier layer has one of the same id
/// or name at the same place.
final class KmzCopies {
  /// Where the Placemarks of a name lie in the first layer that has it.
  private record Place(int layer, Envelope bounds) {}

  private final Long2ObjectMap<Place> places = new Long2ObjectOpenHashMap<>();

  /// Notes a Placemark, and tells whether it repeats one of an earlier layer.
  boolean repeats(int layer, ZoneDraft draft) {
    Geometry geometry = draft.geometry;
    if (geometry == null) {
      return false;
    }
    Envelope bounds = geometry.getEnvelopeInternal();
    String name =
        draft.properties.path("name").asText(Objects.toString(draft.id, bounds.toString()));
    long key =
        Hashing.xxh3_64()
            .hashStream()
            .putString(name)
            .putString(draft.properties.path("id").asText())
            .putString(draft.properties.path("operator").asText())
            .putString(draft.properties.path("effective_at").asText())
            .getAsLong();
    Place first = places.computeIfAbsent(key, _ -> new Place(layer, bounds));
    if (first.layer == layer) {
      first.bounds.expandToInclude(bounds);
    }
    return first.layer < layer && first.bounds.intersects(bounds);
  }
}
