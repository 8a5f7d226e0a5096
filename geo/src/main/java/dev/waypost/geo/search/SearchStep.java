package dev.waypost.geo.search;

import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.shape.ShapeTests;

/// The step that a [PointSearch] is asked about, and what its parts have found so far.
final class SearchStep {
  final IntList entered = new IntList();
  final IntList left = new IntList();
  final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);

  int fromLon;
  int fromLat;
  int toLon;
  int toLat;

  /// The greater of the moves in longitude and latitude.
  long lengthE7;

  /// Whether an exact test also measures the clearance, or gives it up.
  boolean measureEdges;

  /// Whether the step may come near a zone with crossings on.
  boolean mayCross;

  /// Whether a revision may have been added for both ends.
  boolean mayShare;

  /// No edge seen so far is nearer than this to the destination.
  int clearanceE7;

  void begin(int fromLon, int fromLat, int toLon, int toLat) {
    this.fromLon = fromLon;
    this.fromLat = fromLat;
    this.toLon = toLon;
    this.toLat = toLat;
    lengthE7 = Math.max(Math.abs((long) toLon - fromLon), Math.abs(toLat - fromLat));
    mayShare = false;
    entered.clear();
    left.clear();
  }

  /// Tests the open shape exactly. An end that is not asked for is outside.
  void testShape(int revision, boolean from, boolean to) {
    if (to) {
      clearanceE7 =
          measureEdges && clearanceE7 > 0 ? tests.clearanceE7(toLon, toLat, clearanceE7) : 0;
    }
    boolean tooShortToCross = from && to && lengthE7 < clearanceE7;
    if (!tooShortToCross) {
      boolean is = to && tests.contains(toLon, toLat);
      if (is != (from && tests.contains(fromLon, fromLat))) {
        (is ? entered : left).add(revision);
      }
    }
  }

  /// The least move that takes the destination out of its square of this size.
  int toBorder(int shift) {
    int last = (1 << shift) - 1;
    int x = toLon & last;
    int y = toLat & last;
    return 1 + Math.min(Math.min(x, last - x), Math.min(y, last - y));
  }
}
