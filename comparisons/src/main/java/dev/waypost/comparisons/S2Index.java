package dev.waypost.comparisons;

import com.google.common.geometry.S2ContainsPointQuery;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LaxPolygonShape;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Shape;
import com.google.common.geometry.S2ShapeIndex;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/** S2ShapeIndex with S2ContainsPointQuery. Edges are geodesics. For one thread. */
final class S2Index implements ZoneIndex {
  private final IdentityHashMap<S2Shape, Integer> numbers = new IdentityHashMap<>();
  private final S2ContainsPointQuery query;

  S2Index(List<PeerZone> zones, int maxEdgesPerCell) {
    S2ShapeIndex.Options options = new S2ShapeIndex.Options();
    options.setMaxEdgesPerCell(maxEdgesPerCell);
    S2ShapeIndex index = new S2ShapeIndex(options);
    for (PeerZone zone : zones) {
      S2Shape shape = S2LaxPolygonShape.create(loops(zone));
      numbers.put(shape, zone.number());
      index.add(shape);
    }
    query = new S2ContainsPointQuery(index); // builds the index
  }

  @Override
  public void find(double lat, double lon, Hits hits) {
    for (S2Shape shape : query.getContainingShapes(S2LatLng.fromDegrees(lat, lon).toPoint())) {
      hits.add(Objects.requireNonNull(numbers.get(shape)));
    }
  }

  /** The zone's rings with the interior on the left, starting with a shell. */
  static List<List<S2Point>> loops(PeerZone zone) {
    List<List<S2Point>> loops = new ArrayList<>();
    for (int p = 0; p < zone.shape().getNumGeometries(); p++) {
      Polygon polygon = (Polygon) zone.shape().getGeometryN(p);
      loops.add(loop(polygon.getExteriorRing(), true));
      for (int h = 0; h < polygon.getNumInteriorRing(); h++)
        loops.add(loop(polygon.getInteriorRingN(h), false));
    }
    return loops;
  }

  private static List<S2Point> loop(LinearRing ring, boolean counterClockwise) {
    Coordinate[] c = ring.getCoordinates();
    List<S2Point> points = new ArrayList<>();
    for (int i = 0; i < c.length - 1; i++) {
      if (!c[i].equals2D(c[i + 1])) points.add(S2LatLng.fromDegrees(c[i].y, c[i].x).toPoint());
    }
    return Orientation.isCCW(c) == counterClockwise ? points : points.reversed();
  }
}
