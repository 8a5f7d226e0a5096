package dev.waypost.geo.tile;

import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import java.util.Arrays;

/// Every edge in and round one small square of a cell that is dense with edges. The zones that a
/// short step enters and leaves are those whose edges it crosses, and a margin is measured to the
/// same edges, so neither reads a shape or any zone that merely covers the place.
///
/// Edges are cut off just outside the box, and run with the inside on their left. A cut end is
/// rounded, which moves the edge by under [#ERROR_E7]; nothing that close is decided here. Like
/// [Tile]s, patches know only geometry, and threads share them without locks.
public final class Patch {
  /// A square's side is 45 m from south to north.
  static final int SHIFT = 12;

  /// Coordinates count from this far outside the box, and stay below [#SPAN_E7].
  public static final int RIM_E7 = 2;

  /// So that twice the area of any triangle fits an int.
  static final int SPAN_E7 = 1 << 15;

  public static final int ERROR_E7 = 1;
  static final int STRIPS = 8;

  /// [#revisions] ends with this many more entries, above every revision, that a search may read.
  public static final int STOPS = 4;

  /// It may reach beyond the cell, but has only the cell's revisions there.
  public final Bounds box;

  /// How far the box goes beyond the square.
  final int reachMeters;

  /// For each edge its revision, in ascending order, its start and the way to its end. The last two
  /// are packed by [#pack].
  public final int[] revisions;

  public final int[] starts;
  public final int[] ways;

  /// The box is ruled into at most [#STRIPS] columns and rows. For each of their crossings, row by
  /// row, there are [#maskWords] words with a bit for each edge that may meet it.
  public final long[] masks;

  public final int maskWords;
  public final int columnShift;
  public final int rowShift;

  /// The revisions that come near but have no edges here, in ascending order: round ones, and those
  /// with too many.
  public final int[] unlisted;

  /// All the revisions that were considered, in ascending order.
  final int[] considered;

  /// Here, so that reading ahead need not wait for the length of an array.
  private final int edges;

  public final boolean hasCrossings;
  public final float metersPerLonE7;
  public final float metersPerLatE7;

  /// Rises with the questions that a wider patch would have answered, and falls with the others.
  int shortfall;

  Patch(
      Bounds box,
      int reachMeters,
      int[] revisions,
      int[] starts,
      int[] ways,
      int[] unlisted,
      int[] considered,
      boolean hasCrossings) {
    this.box = box;
    this.reachMeters = reachMeters;
    this.revisions = revisions;
    this.starts = starts;
    this.ways = ways;
    this.unlisted = unlisted;
    this.considered = considered;
    this.hasCrossings = hasCrossings;
    edges = starts.length;
    columnShift = stripShift(localX(box.eastE7()) + RIM_E7);
    rowShift = stripShift(localY(box.northE7()) + RIM_E7);
    maskWords = Math.ceilDiv(starts.length, Long.SIZE);
    int rows = ((localY(box.northE7()) + RIM_E7) >> rowShift) + 1;
    long[] marked = new long[rows * STRIPS * maskWords];
    for (int edge = 0; edge < starts.length; edge++) {
      mark(edge, marked, rows);
    }
    masks = marked;
    double middleLatE7 = ((double) box.southE7() + box.northE7()) / 2;
    metersPerLonE7 = (float) Ground.metersPerLonE7(middleLatE7);
    metersPerLatE7 = (float) Ground.metersPerLatE7(middleLatE7);
  }

  private static int stripShift(int last) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(last / STRIPS);
  }

  /// Sets an edge's bit wherever it comes within twice [#ERROR_E7].
  private void mark(int edge, long[] marked, int rows) {
    int slack = 2 * ERROR_E7;
    int x = x(starts[edge]);
    int y = y(starts[edge]);
    int east = x(ways[edge]);
    int north = y(ways[edge]);
    int south = Math.min(y, y + north);
    int top = Math.max(y, y + north);
    double slope = north == 0 ? 0 : (double) east / north;
    int lastRow = Math.min((top + slack) >> rowShift, rows - 1);
    for (int row = Math.max(south - slack, 0) >> rowShift; row <= lastRow; row++) {
      int low = x + (int) (slope * (Math.max(south, (row << rowShift) - slack) - y));
      int high =
          north == 0
              ? x + east
              : x + (int) (slope * (Math.min(top, ((row + 1) << rowShift) + slack) - y));
      int last = Math.min((Math.max(low, high) + slack + 1) >> columnShift, STRIPS - 1);
      for (int column = Math.max(Math.min(low, high) - slack - 1, 0) >> columnShift;
          column <= last;
          column++) {
        marked[maskAt(column, row) + edge / Long.SIZE] |= 1L << edge;
      }
    }
  }

  public int maskAt(int column, int row) {
    return (row * STRIPS + column) * maskWords;
  }

  /// Whether any edges that a revision has in the box are in the patch.
  public boolean wouldList(int revision) {
    return Arrays.binarySearch(considered, revision) >= 0
        && Arrays.binarySearch(unlisted, revision) < 0;
  }

  static int pack(int x, int y) {
    return x << 16 | (y & 0xffff);
  }

  public static int x(int packed) {
    return packed >> 16;
  }

  public static int y(int packed) {
    return packed << 16 >> 16;
  }

  public int localX(int lonE7) {
    return lonE7 - box.westE7() + RIM_E7;
  }

  public int localY(int latE7) {
    return latE7 - box.southE7() + RIM_E7;
  }

  /// Reads what a step to this point will, and returns a sum that the caller must keep.
  public long touch(int lonE7, int latE7) {
    long sum = (long) unlisted.length + box.westE7();
    for (int i = edges - 1; i >= 0; i -= 16) {
      sum += revisions[i] + starts[i] + ways[i];
    }
    int at = maskAt(localX(lonE7) >> columnShift, localY(latE7) >> rowShift);
    for (int row = -1; row <= 1 && maskWords > 0; row++) {
      int middle = at + maskAt(0, row);
      sum += masks[Math.max(0, Math.min(middle - maskWords, masks.length - 1))];
      sum += masks[Math.max(0, Math.min(middle + maskWords, masks.length - 1))];
    }
    return sum;
  }

  long bytes() {
    return 200 + 8L * masks.length + 4L * (3 * revisions.length + unlisted.length);
  }
}
