package dev.waypost.geo.shape;

import java.lang.foreign.MemorySegment;
import java.util.function.IntUnaryOperator;

/// Finds the shapes that are slow to test however well they are indexed: a comb, whose every tooth
/// one ray crosses, or a line that keeps passing one place.
public final class ShapeWeight {
  /// Borders and roads stay below this, at any level of detail.
  private static final int USUAL_EDGES = 128;

  private static final int LEAST_BYTES = 4 * USUAL_EDGES;

  private ShapeWeight() {}

  /// About the most edges that testing one point reads; 0 for a usual shape.
  public static int of(MemorySegment records, long address) {
    long bytes = ShapeCursor.end(records, address) - address;
    if (bytes < LEAST_BYTES) {
      return 0;
    }
    ShapeCursor shape = new ShapeCursor().open(records, address);
    Bounds box = shape.bounds();
    int strips = (int) (bytes / Integer.BYTES);
    long latReach = shape.isArea() ? 0 : Ground.latReachE7(shape.radiusMeters());
    int edges = thickest(shape, shape::y, box.southE7(), box.northE7(), latReach, strips);
    if (!shape.isArea()) {
      long lonReach =
          Ground.lonReachE7(shape.radiusMeters(), Math.max(-box.southE7(), box.northE7()));
      edges =
          Math.min(edges, thickest(shape, shape::x, box.westE7(), box.eastE7(), lonReach, strips));
    }
    return edges < USUAL_EDGES ? 0 : edges;
  }

  /// The most edges that come within `reach` of any one strip of the range.
  private static int thickest(
      ShapeCursor shape, IntUnaryOperator coordinate, long low, long high, long reach, int strips) {
    int[] changes = new int[strips + 1];
    double scale = strips / (high - low + 1.0);
    shape.rewind();
    while (shape.nextRun(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)) {
      for (int i = 0; i < shape.edges(); i++) {
        long from = coordinate.applyAsInt(i) - low;
        long to = coordinate.applyAsInt(i + 1) - low;
        changes[Math.clamp((long) ((Math.min(from, to) - reach) * scale), 0, strips - 1)]++;
        changes[Math.clamp((long) ((Math.max(from, to) + reach) * scale), 0, strips - 1) + 1]--;
      }
    }
    int most = 0;
    int edges = 0;
    for (int change : changes) {
      edges += change;
      most = Math.max(most, edges);
    }
    return most;
  }
}
