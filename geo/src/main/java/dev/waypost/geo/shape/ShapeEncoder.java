package dev.waypost.geo.shape;

import static dev.waypost.geo.shape.ShapeCursor.MAX_RUN_EDGES;
import static dev.waypost.geo.shape.ShapeCursor.NODE_BYTES;

import dev.waypost.geo.memory.Layouts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// Writes the layout that [ShapeCursor] describes.
final class ShapeEncoder {
  private static final int FAN_OUT = 8;

  /// The vertices `first` to `last` of a chain.
  private record Run(Chain chain, int first, int last, Bounds bounds, boolean insideIsLeft) {
    static Run of(Chain chain, int first, int last, boolean insideIsLeft) {
      int west = Integer.MAX_VALUE;
      int south = Integer.MAX_VALUE;
      int east = Integer.MIN_VALUE;
      int north = Integer.MIN_VALUE;
      for (int i = first; i <= last; i++) {
        west = Math.min(west, chain.x()[i]);
        east = Math.max(east, chain.x()[i]);
        south = Math.min(south, chain.y()[i]);
        north = Math.max(north, chain.y()[i]);
      }
      return new Run(chain, first, last, new Bounds(west, south, east, north), insideIsLeft);
    }

    boolean wide() {
      return (long) bounds.eastE7() - bounds.westE7() > 0xffff
          || (long) bounds.northE7() - bounds.southE7() > 0xffff;
    }
  }

  private ShapeEncoder() {}

  static Shape encode(Shape.Kind kind, double radiusMeters, List<Chain> chains) {
    List<Run> runs = new ArrayList<>();
    int mostBytes = 1 + Double.BYTES;
    for (Chain chain : chains) {
      boolean insideIsLeft = kind == Shape.Kind.AREA && chain.isCounterclockwise() != chain.hole();
      for (int first = 0; first < chain.size() - 1; first += MAX_RUN_EDGES) {
        int last = Math.min(first + MAX_RUN_EDGES, chain.size() - 1);
        runs.add(Run.of(chain, first, last, insideIsLeft));
        mostBytes += 2 * NODE_BYTES + (last - first + 1) * Long.BYTES;
      }
    }
    ByteBuffer out = ByteBuffer.allocate(mostBytes).order(Layouts.ORDER);
    out.put(ShapeCursor.code(kind));
    if (kind != Shape.Kind.AREA) {
      out.putDouble(radiusMeters);
    }
    writeNode(runs, out);
    byte[] bytes = new byte[out.position()];
    out.get(0, bytes);
    return new Shape(bytes);
  }

  private static void writeNode(List<Run> runs, ByteBuffer out) {
    int start = out.position();
    Bounds bounds = runs.getFirst().bounds;
    for (Run run : runs) {
      bounds = bounds.union(run.bounds);
    }
    out.putInt(bounds.westE7()).putInt(bounds.southE7());
    out.putInt(bounds.eastE7()).putInt(bounds.northE7()).putInt(0);
    if (runs.size() == 1) {
      writeVertices(runs.getFirst(), out);
    } else {
      out.putShort((short) 0);
      int runsPerChild = 1;
      while (runsPerChild * FAN_OUT < runs.size()) {
        runsPerChild *= FAN_OUT;
      }
      for (int from = 0; from < runs.size(); from += runsPerChild) {
        writeNode(runs.subList(from, Math.min(from + runsPerChild, runs.size())), out);
      }
    }
    out.putInt(start + ShapeCursor.LENGTH, out.position() - start);
  }

  private static void writeVertices(Run run, ByteBuffer out) {
    boolean wide = run.wide();
    int flags = wide ? ShapeCursor.WIDE : 0;
    flags |= run.first == 0 ? ShapeCursor.OPENS_CHAIN : 0;
    flags |= run.chain.hole() ? ShapeCursor.HOLE : 0;
    flags |= run.insideIsLeft ? ShapeCursor.INSIDE_LEFT : 0;
    out.put((byte) (run.last - run.first + 1)).put((byte) flags);
    for (int i = run.first; i <= run.last; i++) {
      if (wide) {
        out.putInt(run.chain.x()[i]).putInt(run.chain.y()[i]);
      } else {
        out.putShort((short) (run.chain.x()[i] - run.bounds.westE7()));
        out.putShort((short) (run.chain.y()[i] - run.bounds.southE7()));
      }
    }
  }
}
