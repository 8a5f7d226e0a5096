package dev.waypost.comparisons;

import java.util.List;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.algorithm.locate.PointOnGeometryLocator;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.index.strtree.STRtree;

/** An STRtree of bounding boxes, then an exact test. Safe to share between threads. */
final class JtsIndex implements ZoneIndex {
  record Entry(int zone, PointOnGeometryLocator locator) {
    static Entry of(PeerZone zone, boolean indexed) {
      if (!indexed) return new Entry(zone.number(), new SimplePointInAreaLocator(zone.shape()));
      PointOnGeometryLocator locator = new IndexedPointInAreaLocator(zone.shape());
      locator.locate(new Coordinate()); // builds its lazy index now, outside the timing
      return new Entry(zone.number(), locator);
    }

    void test(Coordinate point, Hits hits) {
      if (locator.locate(point) == Location.INTERIOR) hits.add(zone);
    }
  }

  private final STRtree tree = new STRtree();

  JtsIndex(List<PeerZone> zones, boolean indexed) {
    for (PeerZone zone : zones)
      tree.insert(zone.shape().getEnvelopeInternal(), Entry.of(zone, indexed));
    tree.build();
  }

  @Override
  public void find(double lat, double lon, Hits hits) {
    Coordinate point = new Coordinate(lon, lat);
    tree.query(new Envelope(point), item -> ((Entry) item).test(point, hits));
  }
}
