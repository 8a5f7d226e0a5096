package dev.waypost.geo.shape;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.index.chain.MonotoneChain;
import org.locationtech.jts.index.chain.MonotoneChainBuilder;
import org.locationtech.jts.index.chain.MonotoneChainOverlapAction;
import org.locationtech.jts.index.hprtree.HPRtree;

/// Tells in bounded time whether JTS can check and repair some polygons in bounded time. It
/// compares every two rings, runs of edges and edges whose boxes overlap, and in a spiral, a star
/// or a nest of rings that is all of them.
final class Intricacy extends MonotoneChainOverlapAction {
  /// A coastline of 100,000 vertices has about a tenth as many.
  static final int MOST_PAIRS = 3_000_000;

  private static final int FEW_VERTICES = 200;

  private long pairs;

  private Intricacy() {}

  static boolean isTooHigh(Geometry polygons) {
    if (polygons.getNumPoints() <= FEW_VERTICES) {
      return false;
    }
    List<Geometry> rings = new ArrayList<>();
    List<MonotoneChain> runs = new ArrayList<>();
    for (Object ring : LinearComponentExtracter.getLines(polygons)) {
      rings.add((Geometry) ring);
      for (Object run : MonotoneChainBuilder.getChains(((Geometry) ring).getCoordinates())) {
        runs.add((MonotoneChain) run);
      }
    }
    Intricacy count = new Intricacy();
    count.addPairs(rings, Geometry::getEnvelopeInternal, (_, _) -> {});
    count.addPairs(
        runs, MonotoneChain::getEnvelope, (run, other) -> run.computeOverlaps(other, count));
    return count.pairs > MOST_PAIRS;
  }

  private <T> void addPairs(List<T> items, Function<T, Envelope> box, BiConsumer<T, T> compare) {
    HPRtree tree = new HPRtree();
    for (int i = 0; i < items.size(); i++) {
      tree.insert(box.apply(items.get(i)), i);
    }
    for (int i = 0; i < items.size() && pairs <= MOST_PAIRS; i++) {
      int own = i;
      tree.query(
          box.apply(items.get(own)),
          other -> {
            if ((Integer) other > own && ++pairs <= MOST_PAIRS) {
              compare.accept(items.get(own), items.get((Integer) other));
            }
          });
    }
  }

  @Override
  public void overlap(MonotoneChain run, int edge, MonotoneChain other, int otherEdge) {
    pairs++;
  }
}
