package dev.waypost.formats;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.AbstractNode;
import org.locationtech.jts.index.strtree.Boundable;
import org.locationtech.jts.index.strtree.ItemBoundable;
import org.locationtech.jts.index.strtree.STRtree;

/// Recognises the Placemarks of a backup in a KMZ archive: an earlier layer has one of the same id
/// and name at the same place. Some programs make up new ids at each export, so it may also have
/// another id, if its properties are the same and it lies on nearly the same ground.
final class KmzCopies {
  /// The bounds of each Placemark of a name, in the first layer that has it.
  private record Places(int layer, STRtree bounds) {}

  private record Ground(Envelope bounds, Coordinate centre) {
    /// Their bounds share over half of what they cover, and their centres are close.
    boolean isNearly(Ground other) {
      double shared = bounds.intersection(other.bounds).getArea();
      return (bounds.equals(other.bounds) || 3 * shared > bounds.getArea() + other.bounds.getArea())
          && 10 * centre.distance(other.centre) <= bounds.getDiameter();
    }
  }

  /// Bounds the work on a heap of namesakes.
  private static final int MOST_COMPARED = 256;

  private final Long2ObjectMap<Places> byId = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Places> byProperties = new Long2ObjectOpenHashMap<>();
  private int compared;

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
    long propertiesKey =
        Hashing.xxh3_64()
            .hashStream()
            .putString(draft.properties.path("name").asText(bounds.toString()))
            .putString(draft.properties.toString())
            .getAsLong();
    Coordinate centre = geometry.getCentroid().getCoordinate();
    var ground = new Ground(bounds, centre != null ? centre : bounds.centre());
    boolean sameId = repeats(byId, key, layer, ground, _ -> true);
    boolean sameGround = repeats(byProperties, propertiesKey, layer, ground, ground::isNearly);
    return sameId || sameGround;
  }

  private boolean repeats(
      Long2ObjectMap<Places> places, long key, int layer, Ground ground, Predicate<Ground> isSame) {
    Places first = places.computeIfAbsent(key, _ -> new Places(layer, new STRtree()));
    if (first.layer == layer) {
      first.bounds.insert(ground.bounds, ground);
      return false;
    }
    compared = 0;
    return anyMeets(first.bounds.getRoot(), ground.bounds, isSame);
  }

  /// The tree's own query would go on to every match.
  private boolean anyMeets(Boundable part, Envelope bounds, Predicate<Ground> isSame) {
    if (compared == MOST_COMPARED || !((Envelope) part.getBounds()).intersects(bounds)) {
      return false;
    }
    if (part instanceof AbstractNode node) {
      List<?> children = node.getChildBoundables();
      return children.stream().anyMatch(child -> anyMeets((Boundable) child, bounds, isSame));
    }
    compared++;
    return isSame.test((Ground) ((ItemBoundable) part).getItem());
  }
}
