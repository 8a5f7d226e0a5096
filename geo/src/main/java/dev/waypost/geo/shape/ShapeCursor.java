package dev.waypost.geo.shape;

import static dev.waypost.geo.memory.Layouts.BYTE;
import static dev.waypost.geo.memory.Layouts.DOUBLE;
import static dev.waypost.geo.memory.Layouts.INT;
import static dev.waypost.geo.memory.Layouts.LONG;
import static dev.waypost.geo.memory.Layouts.SHORT;

import dev.waypost.geo.memory.IntList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/// Reads an encoded shape where it lies, one run of consecutive edges at a time. For one thread.
///
/// ```
/// shape    kind:1  radius in metres:8 (not for an area)  node
/// node     west:4 south:4 east:4 north:4  length:4  vertices:1  flags:1  body
/// body     with no vertices: up to 8 nodes
///          else, per vertex: east of west:2 north of south:2, or if WIDE: lon:4 lat:4
/// ```
///
/// The nodes are a tree of boxes in preorder, so a search skips a subtree by its length and needs
/// no stack, and a shape of any size answers in logarithmic time with no index beside it.
public final class ShapeCursor {
  static final int MAX_RUN_EDGES = 31;
  static final int LENGTH = 16;
  public static final int NODE_BYTES = 22;
  static final int WIDE = 1;
  static final int OPENS_CHAIN = 2;
  static final int HOLE = 4;
  static final int INSIDE_LEFT = 8;

  private static final int VERTICES = 20;
  private static final int FLAGS = 21;
  private static final List<Shape.Kind> KINDS =
      List.of(Shape.Kind.AREA, Shape.Kind.CIRCLE, Shape.Kind.CORRIDOR);

  /// The lowest and the highest bit of each half of a long.
  private static final long LOW_BITS = 0x0000_0001_0000_0001L;

  private static final long HIGH_BITS = 0x8000_0000_8000_0000L;

  /// The highest bit of each quarter of a long.
  private static final long TOP_BITS = 0x8000_8000_8000_8000L;

  private MemorySegment memory = MemorySegment.NULL;
  private int kind;
  private long root;
  private long end;
  private long next;
  private long run;
  private long runCorner;
  private boolean wide;
  private int edges;

  static byte code(Shape.Kind kind) {
    return (byte) KINDS.indexOf(kind);
  }

  /// The address just past the shape that starts at `address`.
  public static long end(MemorySegment memory, long address) {
    long root = address + (memory.get(BYTE, address) == 0 ? 1 : 1 + Double.BYTES);
    return root + memory.get(INT, root + LENGTH);
  }

  public ShapeCursor open(MemorySegment memory, long address) {
    this.memory = memory;
    kind = memory.get(BYTE, address);
    root = address + (kind == 0 ? 1 : 1 + Double.BYTES);
    end = root + memory.get(INT, root + LENGTH);
    next = root;

    return this;
  }

  Shape.Kind kind() {
    return KINDS.get(kind);
  }

  public boolean isArea() {
    return kind == 0;
  }

  /// Zero for an area.
  public double radiusMeters() {
    return isArea() ? 0 : memory.get(DOUBLE, root - Double.BYTES);
  }

  /// A box round everything that the shape holds, radius included.
  public Bounds bounds() {
    Bounds vertices =
        new Bounds(
            memory.get(INT, root),
            memory.get(INT, root + 4),
            memory.get(INT, root + 8),
            memory.get(INT, root + 12));
    return isArea() ? vertices : vertices.widened(radiusMeters());
  }

  void rewind() {
    next = root;
  }

  /// Moves to the next run whose box meets the closed window.
  boolean nextRun(long west, long south, long east, long north) {
    MemorySegment memory = this.memory;
    while (next < end) {
      long node = next;
      long low = memory.get(LONG, node);
      long high = memory.get(LONG, node + 8);
      if ((int) low > east || (low >> 32) > north || (int) high < west || (high >> 32) < south) {
        next += memory.get(INT, node + LENGTH);
        continue;
      }
      int vertices = memory.get(BYTE, node + VERTICES);
      if (vertices == 0) {
        next += NODE_BYTES;
        continue;
      }
      next += memory.get(INT, node + LENGTH);
      run = node;
      runCorner = low;
      wide = (memory.get(BYTE, node + FLAGS) & WIDE) != 0;
      edges = vertices - 1;
      return true;
    }
    return false;
  }

  /// The number of edges in the current run; edge i joins vertices i and i + 1.
  int edges() {
    return edges;
  }

  /// Whether an area's inside is on the left of the current run's edges.
  public boolean insideIsLeft() {
    return (memory.get(BYTE, run + FLAGS) & INSIDE_LEFT) != 0;
  }

  /// The longer side of the current run's box.
  double runSpanE7() {
    return Math.max(
        (double) memory.get(INT, run + 8) - (int) runCorner,
        (double) memory.get(INT, run + 12) - (int) (runCorner >> 32));
  }

  int x(int vertex) {
    return wide
        ? memory.get(INT, run + NODE_BYTES + 8L * vertex)
        : (int) runCorner + (memory.get(SHORT, run + NODE_BYTES + 4L * vertex) & 0xffff);
  }

  int y(int vertex) {
    return wide
        ? memory.get(INT, run + NODE_BYTES + 8L * vertex + 4)
        : (int) (runCorner >> 32)
            + (memory.get(SHORT, run + NODE_BYTES + 4L * vertex + 2) & 0xffff);
  }

  /// A bit for each edge of the current run whose box meets the window that found the run, and
  /// perhaps for one that misses it by a unit.
  ///
  /// Several coordinates are compared at once, in the lanes of a long, and the outcomes gathered as
  /// one bit for each vertex. So no branch depends on the vertices: mispredicting one would cost
  /// more than testing ten.
  long edgesMeeting(long west, long south, long east, long north) {
    long meeting =
        wide ? wideMeeting(west, south, east, north) : narrowMeeting(west, south, east, north);
    return meeting & ((1L << edges) - 1);
  }

  /// One vertex at a time, in two lanes.
  private long wideMeeting(long west, long south, long east, long north) {
    MemorySegment memory = this.memory;
    long body = run + NODE_BYTES;
    long low = halves(halved(west), halved(south));
    long high = halves(halved(east), halved(north)) | HIGH_BITS;
    long fromLow = 0;
    long toHigh = 0;
    for (int i = edges; i >= 0; i--) {
      long vertex = (memory.get(LONG, body + 8L * i) ^ HIGH_BITS) >>> 1 & ~HIGH_BITS;
      fromLow = fromLow << 1 | (((vertex | HIGH_BITS) - low) >>> 31 & LOW_BITS);
      toHigh = toHigh << 1 | ((high - vertex) >>> 31 & LOW_BITS);
    }
    long meeting = (fromLow | fromLow >>> 1) & (toHigh | toHigh >>> 1);
    return meeting & meeting >>> 32;
  }

  /// Two vertices at a time, in four lanes. If their number is odd, the end of the header stands in
  /// as one more before the first, and its edge is dropped.
  private long narrowMeeting(long west, long south, long east, long north) {
    MemorySegment memory = this.memory;
    int runWest = (int) runCorner;
    int runSouth = (int) (runCorner >> 32);
    long low = quarters(Math.max(west - runWest, 0), Math.max(south - runSouth, 0));
    long high =
        quarters(Math.min(east - runWest, 0xffff), Math.min(north - runSouth, 0xffff)) | TOP_BITS;
    long fromLow = 0;
    long toHigh = 0;
    long body = run + NODE_BYTES;
    for (long at = body + 4L * (edges - 1); at >= body - 4; at -= 8) {
      long pair = memory.get(LONG, at) >>> 1;
      fromLow = fromLow << 1 | (((pair | TOP_BITS) - low) & TOP_BITS) >>> 15;
      toHigh = toHigh << 1 | ((high - (pair & ~TOP_BITS)) & TOP_BITS) >>> 15;
    }
    long inPairs = (fromLow | fromLow >>> 32) & (toHigh | toHigh >>> 32);
    long betweenPairs = (fromLow >>> 1 | fromLow >>> 32) & (toHigh >>> 1 | toHigh >>> 32);
    return interleave(inPairs & inPairs >>> 16, betweenPairs & betweenPairs >>> 16)
        >>> (~edges & 1);
  }

  /// A narrow vertex, halved to free each lane's top bit, twice over.
  private static long quarters(long x, long y) {
    return (x >> 1 | y >> 1 << 16) * LOW_BITS;
  }

  /// The low 16 bits of each, in turn. Only the low half of the result has meaning.
  private static long interleave(long even, long odd) {
    long bits = halves(even & 0xffff, odd & 0xffff);
    bits = (bits | bits << 8) & 0x00ff_00ff_00ff_00ffL;
    bits = (bits | bits << 4) & 0x0f0f_0f0f_0f0f_0f0fL;
    bits = (bits | bits << 2) & 0x3333_3333_3333_3333L;
    bits = (bits | bits << 1) & 0x5555_5555_5555_5555L;
    return bits | bits >>> 31;
  }

  private static long halves(long low, long high) {
    return low | high << 32;
  }

  /// A coordinate as 31 bits without sign.
  private static long halved(long coordinateE7) {
    return (Math.max(Integer.MIN_VALUE, Math.min(coordinateE7, Integer.MAX_VALUE))
            - Integer.MIN_VALUE)
        >> 1;
  }

  /// Whether no ring has its inside on the right.
  boolean isWound() {
    rewind();
    while (isArea() && nextRun(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)) {
      if (!insideIsLeft()) {
        return false;
      }
    }
    return true;
  }

  /// Every ring or line, whole.
  List<Chain> chains() {
    List<Chain> chains = new ArrayList<>();
    IntList xs = new IntList();
    IntList ys = new IntList();
    boolean hole = false;
    rewind();
    while (nextRun(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)) {
      int flags = memory.get(BYTE, run + FLAGS);
      if ((flags & OPENS_CHAIN) != 0 && !xs.isEmpty()) {
        chains.add(new Chain(xs.toArray(), ys.toArray(), hole));
        xs.clear();
        ys.clear();
      }
      hole = (flags & HOLE) != 0;
      for (int i = xs.isEmpty() ? 0 : 1; i <= edges; i++) {
        xs.add(x(i));
        ys.add(y(i));
      }
    }
    chains.add(new Chain(xs.toArray(), ys.toArray(), hole));
    return chains;
  }
}
