package dev.waypost.geo;

import static dev.waypost.geo.Layouts.BYTE;
import static dev.waypost.geo.Layouts.DOUBLE;
import static dev.waypost.geo.Layouts.INT;
import static dev.waypost.geo.Layouts.LONG;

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
final class ShapeCursor {
  static final int MAX_RUN_EDGES = 32;
  static final int LENGTH = 16;
  static final int NODE_BYTES = 22;
  static final int WIDE = 1;
  static final int OPENS_CHAIN = 2;
  static final int HOLE = 4;

  private static final int VERTICES = 20;
  private static final int FLAGS = 21;
  private static final List<Shape.Kind> KINDS =
      List.of(Shape.Kind.AREA, Shape.Kind.CIRCLE, Shape.Kind.CORRIDOR);

  /// The vertices of the current run.
  final int[] x = new int[MAX_RUN_EDGES + 1];

  final int[] y = new int[MAX_RUN_EDGES + 1];

  private MemorySegment memory = MemorySegment.NULL;
  private int kind;
  private long root;
  private long end;
  private long next;
  private long decoded;
  private int edges;

  static byte code(Shape.Kind kind) {
    return (byte) KINDS.indexOf(kind);
  }

  /// The address just past the shape that starts at `address`.
  static long end(MemorySegment memory, long address) {
    long root = address + (memory.get(BYTE, address) == 0 ? 1 : 1 + Double.BYTES);
    return root + memory.get(INT, root + LENGTH);
  }

  ShapeCursor open(MemorySegment memory, long address) {
    this.memory = memory;
    kind = memory.get(BYTE, address);
    root = address + (kind == 0 ? 1 : 1 + Double.BYTES);
    end = root + memory.get(INT, root + LENGTH);
    next = root;
    decoded = -1;
    return this;
  }

  Shape.Kind kind() {
    return KINDS.get(kind);
  }

  boolean isArea() {
    return kind == 0;
  }

  /// Zero for an area.
  double radiusMeters() {
    return isArea() ? 0 : memory.get(DOUBLE, root - Double.BYTES);
  }

  /// A box round everything that the shape holds, radius included.
  Bounds bounds() {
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

  /// Moves to the next run whose box meets the closed window, and fills [#x] and [#y].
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
      if (node != decoded) {
        decode(node, vertices, (int) low, (int) (low >> 32));
      }
      return true;
    }
    return false;
  }

  /// The number of edges in the current run; edge i joins vertices i and i + 1.
  int edges() {
    return edges;
  }

  /// A bit for each edge of the current run whose box meets the closed window. It has no branch
  /// that depends on the vertices, since mispredicting one costs more than testing ten.
  long edgesMeeting(long west, long south, long east, long north) {
    long toWest = 0;
    long toSouth = 0;
    long toEast = 0;
    long toNorth = 0;
    for (int i = edges; i >= 0; i--) {
      toWest = toWest << 1 | (x[i] - west) >>> 63;
      toSouth = toSouth << 1 | (y[i] - south) >>> 63;
      toEast = toEast << 1 | (east - x[i]) >>> 63;
      toNorth = toNorth << 1 | (north - y[i]) >>> 63;
    }
    long missing =
        (toWest & toWest >>> 1)
            | (toSouth & toSouth >>> 1)
            | (toEast & toEast >>> 1)
            | (toNorth & toNorth >>> 1);
    return ~missing & ((1L << edges) - 1);
  }

  /// Every ring or line, whole.
  List<Chain> chains() {
    List<Chain> chains = new ArrayList<>();
    IntList xs = new IntList();
    IntList ys = new IntList();
    boolean hole = false;
    rewind();
    while (nextRun(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)) {
      int flags = memory.get(BYTE, decoded + FLAGS);
      if ((flags & OPENS_CHAIN) != 0 && !xs.isEmpty()) {
        chains.add(new Chain(xs.toArray(), ys.toArray(), hole));
        xs.clear();
        ys.clear();
      }
      hole = (flags & HOLE) != 0;
      for (int i = xs.isEmpty() ? 0 : 1; i <= edges; i++) {
        xs.add(x[i]);
        ys.add(y[i]);
      }
    }
    chains.add(new Chain(xs.toArray(), ys.toArray(), hole));
    return chains;
  }

  private void decode(long node, int vertices, int west, int south) {
    MemorySegment memory = this.memory;
    long body = node + NODE_BYTES;
    if ((memory.get(BYTE, node + FLAGS) & WIDE) != 0) {
      for (int i = 0; i < vertices; i++) {
        long vertex = memory.get(LONG, body + 8L * i);
        x[i] = (int) vertex;
        y[i] = (int) (vertex >> 32);
      }
    } else {
      for (int i = 0; i < vertices; i++) {
        int vertex = memory.get(INT, body + 4L * i);
        x[i] = west + (vertex & 0xffff);
        y[i] = south + (vertex >>> 16);
      }
    }
    decoded = node;
    edges = vertices - 1;
  }
}
