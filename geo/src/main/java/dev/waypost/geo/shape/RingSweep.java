package dev.waypost.geo.shape;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Joins polygons whose rings nowhere touch, in n log n time however they lie round one another.
///
/// A line sweeps from west to east, as in Shamos and Hoey's test for crossings. The edge below a
/// ring's first vertex tells which ring encloses it. The arithmetic is exact.
final class RingSweep {
  private static final class Ring {
    final Chain chain;
    final int polygon;
    final boolean counterclockwise;
    final Edge[] edges;

    /// The holes of the result, if this is one of its outlines.
    final List<Chain> holes = new ArrayList<>();

    boolean reached;
    @Nullable Ring parent;

    /// The nearest outline of the result that is or encloses this ring.
    Ring outline = this;

    /// How many polygons cover the ground just inside it.
    int covering;

    Ring(Chain chain, int polygon) {
      this.chain = chain;
      this.polygon = polygon;
      counterclockwise = chain.isCounterclockwise();
      edges = new Edge[chain.size() - 1];
    }

    /// Orders vertices from west to east, and then from south to north.
    long vertex(int index) {
      return ((long) chain.x()[index] << 32) + chain.y()[index] + (1L << 31);
    }
  }

  /// The edge from a ring's vertex at `index` to the next, with its ends in the sweep's order.
  private record Edge(Ring ring, int index, long west, long east) {
    long start() {
      return ring.vertex(index);
    }

    /// Positive if the vertex is above this edge's line.
    int side(long vertex) {
      return Long.signum(Edges.side(x(west), y(west), x(east), y(east), x(vertex), y(vertex)));
    }

    boolean touches(@Nullable Edge other) {
      if (other == null) {
        return false;
      }
      int apart = Math.abs(index - other.index);
      boolean neighbours = ring == other.ring && (apart == 1 || apart == ring.edges.length - 1);
      return !neighbours
          && Edges.meet(
              x(west),
              y(west),
              x(east),
              y(east),
              x(other.west),
              y(other.west),
              x(other.east),
              y(other.east));
    }
  }

  private final TreeSet<Edge> crossed = new TreeSet<>(RingSweep::southFirst);
  private final List<Ring> outlines = new ArrayList<>();

  private RingSweep() {}

  /// The rings of the union, each outline before its holes. Null if any rings touch, or a hole is
  /// not in its own polygon.
  ///
  /// @param chains each polygon's outline, followed by its holes
  static @Nullable List<Chain> union(List<Chain> chains) {
    List<Edge> edges = new ArrayList<>();
    int polygon = 0;
    for (Chain chain : chains) {
      polygon += chain.hole() ? 0 : 1;
      Ring ring = new Ring(chain, polygon);
      for (int i = 0; i < ring.edges.length; i++) {
        long from = ring.vertex(i);
        long to = ring.vertex(i + 1);
        ring.edges[i] = new Edge(ring, i, Math.min(from, to), Math.max(from, to));
        edges.add(ring.edges[i]);
      }
    }
    edges.sort(Comparator.comparingLong(Edge::start));
    RingSweep sweep = new RingSweep();
    for (int i = 0; i < edges.size(); i++) {
      if ((i > 0 && edges.get(i).start() == edges.get(i - 1).start())
          || !sweep.pass(edges.get(i))) {
        return null;
      }
    }
    return sweep.outlines.stream()
        .flatMap(ring -> Stream.concat(Stream.of(ring.chain), ring.holes.stream()))
        .toList();
  }

  /// Moves the line past the vertex that an edge starts from.
  private boolean pass(Edge leaving) {
    Ring ring = leaving.ring;
    long vertex = leaving.start();
    List<Edge> both =
        List.of(leaving, ring.edges[Math.floorMod(leaving.index - 1, ring.edges.length)]);
    for (Edge edge : both) {
      if (edge.east == vertex) {
        crossed.remove(edge);
        Edge below = crossed.lower(edge);
        if (below != null && below.touches(crossed.higher(edge))) {
          return false;
        }
      }
    }
    if (!ring.reached && !nest(ring, crossed.lower(leaving))) {
      return false;
    }
    for (Edge edge : both) {
      if (edge.west == vertex
          && (!crossed.add(edge)
              || edge.touches(crossed.lower(edge))
              || edge.touches(crossed.higher(edge)))) {
        return false;
      }
    }
    return true;
  }

  private boolean nest(Ring ring, @Nullable Edge below) {
    ring.reached = true;
    if (below != null) {
      boolean insideIsAbove = (below.start() == below.west) == below.ring.counterclockwise;
      ring.parent = insideIsAbove ? below.ring : below.ring.parent;
    }
    Ring parent = ring.parent;
    int outside = parent == null ? 0 : parent.covering;
    ring.covering = outside + (ring.chain.hole() ? -1 : 1);
    if (parent != null && outside > 0) {
      ring.outline = parent.outline;
    }
    if (!ring.chain.hole()) {
      if (outside == 0) {
        outlines.add(ring);
      }
      return true;
    }
    if (ring.covering == 0) {
      ring.outline.holes.add(ring.chain);
    }
    while (parent != null && parent.polygon != ring.polygon) {
      parent = parent.parent;
    }
    return parent != null && !parent.chain.hole();
  }

  /// For edges that the line crosses, and that have not crossed each other. 0 if they overlap.
  private static int southFirst(Edge edge, Edge other) {
    if (edge.west < other.west) {
      return -southFirst(other, edge);
    }
    int side = other.side(edge.west);
    return side != 0 ? side : other.side(edge.east);
  }

  private static int x(long vertex) {
    return (int) (vertex >> 32);
  }

  private static int y(long vertex) {
    return (int) vertex ^ Integer.MIN_VALUE;
  }
}
