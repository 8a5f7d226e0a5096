package dev.waypost.formats.zone;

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
/// and name on nearly the same ground. Some programs make up new ids at each export, so it may also
/// have another id, if its properties are the same.
final class KmzCopies {
  enum Likeness {
    NONE,
    COPY,
    /// It meets an earlier one of its name and id, in another shape: either that zone as it once
    /// was, or a neighbour.
    DOUBTFUL
  }

  /// The bounds of each Placemark of a name, in the first layer that has it.
  private record Places(int layer, STRtree bounds) {}

  /// @param slanted the bounds along the two diagonals, which tell a slanted shape's neighbours
  ///   from it
  /// @param width that of a strip of the same area and outline; 0 for a line or a point
  private record Ground(
      Envelope bounds, Envelope slanted, Coordinate centre, double area, double width) {
    static Ground of(Geometry geometry) {
      Envelope bounds = geometry.getEnvelopeInternal();
      var slanted = new Envelope();
      for (Coordinate at : geometry.getCoordinates()) {
        slanted.expandToInclude((at.x + at.y) / Math.sqrt(2), (at.x - at.y) / Math.sqrt(2));
      }
      Coordinate centre = geometry.getCentroid().getCoordinate();
      double area = geometry.getArea();
      double width = area > 0 ? 2 * area / geometry.getLength() : 0;
      return new Ground(bounds, slanted, centre != null ? centre : bounds.centre(), area, width);
    }

    /// They are of about one size, and neither their sides nor their centres are a width apart.
    boolean isNearly(Ground other) {
      double least = Math.min(width, other.width) + ROUNDING_DEGREES;
      return Math.min(area, other.area) >= 0.8 * Math.max(area, other.area)
          && centre.distance(other.centre) <= least / 2
          && gap(bounds, other.bounds) <= least * 3 / 4
          && gap(slanted, other.slanted) <= least * 3 / 4;
    }

    private static double gap(Envelope one, Envelope other) {
      return Math.max(
          Math.max(
              Math.abs(one.getMinX() - other.getMinX()), Math.abs(one.getMaxX() - other.getMaxX())),
          Math.max(
              Math.abs(one.getMinY() - other.getMinY()),
              Math.abs(one.getMaxY() - other.getMaxY())));
    }
  }

  private static final double ROUNDING_DEGREES = 2e-6;

  /// Bounds the work on a heap of namesakes.
  private static final int MOST_COMPARED = 256;

  private final Long2ObjectMap<Places> byId = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Places> byProperties = new Long2ObjectOpenHashMap<>();
  private int compared;

  /// Notes a Placemark, and compares it with those of earlier layers. Layers come in order.
  Likeness compare(int layer, ZoneDraft draft) {
    Geometry geometry = draft.geometry;
    if (geometry == null || geometry.isEmpty()) {
      return Likeness.NONE;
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
    Ground ground = Ground.of(geometry);
    boolean sameId = repeats(byId, key, layer, ground, ground::isNearly);
    boolean sameGround = repeats(byProperties, propertiesKey, layer, ground, ground::isNearly);
    if (sameId || sameGround) {
      return Likeness.COPY;
    }
    boolean meets = byId.get(key).layer != layer && repeats(byId, key, layer, ground, _ -> true);
    return meets ? Likeness.DOUBTFUL : Likeness.NONE;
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
