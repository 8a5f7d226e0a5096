package dev.waypost.geo.shape;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;

/// One ring or line of a shape, in units of 1e-7 degrees. A ring repeats its first vertex at the
/// end, and so does a lone point.
record Chain(int[] x, int[] y, boolean hole) {
  static final Comparator<Chain> ORDER =
      Comparator.comparing(Chain::x, Arrays::compare).thenComparing(Chain::y, Arrays::compare);

  /// From coordinates that are already whole units.
  static Chain of(Coordinate[] pointsE7, boolean hole) {
    int size = Math.max(2, pointsE7.length);
    Chain chain = new Chain(new int[size], new int[size], hole);
    for (int i = 0; i < size; i++) {
      Coordinate point = pointsE7[i % pointsE7.length];
      chain.x[i] = (int) Math.rint(point.x);
      chain.y[i] = (int) Math.rint(point.y);
    }
    return chain;
  }

  int size() {
    return x.length;
  }

  Coordinate[] coordinates(double divisor) {
    Coordinate[] points = new Coordinate[x.length];
    for (int i = 0; i < points.length; i++) {
      points[i] = new Coordinate(x[i] / divisor, y[i] / divisor);
    }
    return points;
  }

  /// This ring, with the inside on its left.
  Chain wound() {
    return isCounterclockwise() != hole
        ? this
        : new Chain(IntArrays.reverse(x.clone()), IntArrays.reverse(y.clone()), hole);
  }

  /// This ring, starting at the southernmost of its westernmost vertices.
  Chain fromCorner() {
    int vertices = size() - 1;
    int first = 0;
    for (int i = 1; i < vertices; i++) {
      first = x[i] < x[first] || (x[i] == x[first] && y[i] < y[first]) ? i : first;
    }
    Chain turned = new Chain(new int[size()], new int[size()], hole);
    for (int i = 0; i < size(); i++) {
      turned.x[i] = x[(first + i) % vertices];
      turned.y[i] = y[(first + i) % vertices];
    }
    return turned;
  }

  /// For a ring that does not cross itself.
  boolean isCounterclockwise() {
    return Orientation.isCCW(coordinates(1));
  }

  /// Whether this closed chain is a ring that nowhere touches itself. Quadratic, and exact.
  boolean isSimpleRing() {
    int edges = size() - 1;
    if (edges == 3) {
      return Edges.side(x[0], y[0], x[1], y[1], x[2], y[2]) != 0;
    }
    for (int i = 0; i < edges; i++) {
      for (int j = i + 2; j < (i == 0 ? edges - 1 : edges); j++) {
        if (Edges.meet(x[i], y[i], x[i + 1], y[i + 1], x[j], y[j], x[j + 1], y[j + 1])) {
          return false;
        }
      }
    }
    return edges > 3;
  }
}
