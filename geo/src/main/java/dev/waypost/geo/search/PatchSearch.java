package dev.waypost.geo.search;

import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.shape.ShapeTests;
import dev.waypost.geo.tile.Patch;
import dev.waypost.geo.tile.TileSource;
import dev.waypost.geo.zone.Revisions;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/// Finds the edges of a [Patch] that a step crosses. For one thread.
///
/// Which way a test goes cannot be predicted, so the loops take no branch on it.
final class PatchSearch {
  /// Tiles are quicker than two exact tests for each of more revisions than this.
  private static final int MOST_UNLISTED = 4;

  /// With more edges than this nearby, a clearance would be too short to be worth measuring.
  private static final int FEW_EDGES = 8;

  /// Marks in `crossings` an edge that is too near an end of the step for the patch to decide.
  private static final int DOUBT = 1 << 16;

  private final Revisions revisions;
  private final SearchStep step;
  private final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);

  /// Where the last step ended, and so where margins are likely to be asked.
  @Nullable Patch patch;

  /// Keeps the compiler from dropping early reads.
  long sink;

  private int[] near = new int[256];

  /// Beside `near`: 1 from right to left, which is inwards; -1 outwards; or about [#DOUBT].
  private int[] crossings = new int[256];

  PatchSearch(Revisions revisions, SearchStep step) {
    this.revisions = revisions;
    this.step = step;
  }

  /// Takes the patch at the step's end. If that holds the whole step, adds the revisions entered
  /// and left, in ascending order, and returns true.
  boolean run(Patch patch, boolean startsInCell) {
    this.patch = patch;
    sink += patch.touch(step.toLon, step.toLat);
    if (!startsInCell) {
      return false;
    }
    if (!patch.box.contains(step.fromLon, step.fromLat)) {
      double east = Math.abs((double) step.toLon - step.fromLon) * patch.metersPerLonE7;
      double north = Math.abs(step.toLat - step.fromLat) * patch.metersPerLatE7;
      TileSource.noteShortfall(patch, Math.max(east, north));
      return false;
    }
    if (patch.unlisted.length > MOST_UNLISTED) {
      return false;
    }
    step.mayCross |= patch.hasCrossings;
    TileSource.noteAnswer(patch);
    int count = findNear(patch);
    boolean roomy = step.measureEdges && count <= FEW_EDGES && patch.unlisted.length == 0;
    step.clearanceE7 = roomy ? Math.min(step.clearanceE7, clearanceE7(patch, count)) : 0;
    addChanged(patch, keepCrossed(patch, count));
    for (int revision : patch.unlisted) {
      testExactly(revision);
    }
    return true;
  }

  /// Lists in `near` the edges that may meet the box round the step, and returns their number.
  private int findNear(Patch patch) {
    near = IntArrays.grow(near, patch.revisions.length + 1);
    int west = patch.localX(Math.min(step.fromLon, step.toLon)) >> patch.columnShift;
    int east = patch.localX(Math.max(step.fromLon, step.toLon)) >> patch.columnShift;
    int south = patch.localY(Math.min(step.fromLat, step.toLat)) >> patch.rowShift;
    int north = patch.localY(Math.max(step.fromLat, step.toLat)) >> patch.rowShift;
    int[] near = this.near;
    long[] masks = patch.masks;
    int count = 0;
    for (int word = 0; word < patch.maskWords; word++) {
      long edges = 0;
      for (int row = south, column = west; row <= north; ) {
        edges |= masks[patch.maskAt(column, row) + word];
        int wraps = (east - column - 1) >> 31;
        row -= wraps;
        column += 1 + ((west - east - 1) & wraps);
      }
      for (; edges != 0; edges &= edges - 1) {
        near[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(edges);
      }
    }
    return count;
  }

  /// No move from the destination of less than this reaches a line in `near`, or leaves the part of
  /// the box that those were taken from.
  private int clearanceE7(Patch patch, int count) {
    int x = patch.localX(step.toLon);
    int y = patch.localY(step.toLat);
    int least =
        Math.min(
            roomE7(x, patch.columnShift, patch.localX(patch.box.eastE7())),
            roomE7(y, patch.rowShift, patch.localY(patch.box.northE7())));
    for (int i = 0; i < count; i++) {
      int start = patch.starts[near[i]];
      int way = patch.ways[near[i]];
      int side = side(way, x - Patch.x(start), y - Patch.y(start));
      least = Math.min(least, Math.abs(side) / lengthE7(way) - Patch.ERROR_E7);
    }
    return Math.max(0, least);
  }

  /// The way from a coordinate to the nearer side of its strip, or of the box.
  private static int roomE7(int local, int stripShift, int lastInBox) {
    int first = Math.max(local >> stripShift << stripShift, Patch.RIM_E7);
    int last = Math.min(local | ((1 << stripShift) - 1), lastInBox);
    return Math.min(local - first, last - local);
  }

  /// East and north together.
  private static int lengthE7(int way) {
    return Math.abs(Patch.x(way)) + Math.abs(Patch.y(way));
  }

  /// Keeps in `near` the edges that are crossed or in doubt. A vertex on the step's line counts as
  /// right of it for both its edges.
  private int keepCrossed(Patch patch, int count) {
    crossings = IntArrays.grow(crossings, count + 1);
    int[] near = this.near;
    int[] crossings = this.crossings;
    int[] starts = patch.starts;
    int[] ways = patch.ways;
    int x = patch.localX(step.fromLon);
    int y = patch.localY(step.fromLat);
    int east = step.toLon - step.fromLon;
    int north = step.toLat - step.fromLat;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int edge = near[i];
      int way = ways[edge];
      int fromX = x - Patch.x(starts[edge]);
      int fromY = y - Patch.y(starts[edge]);
      int from = side(way, fromX, fromY);
      int turn = side(way, east, north);
      int to = from + turn;
      int startSide = fromY * east - fromX * north;
      int straddles = (startSide ^ (startSide + turn)) >> 31;
      int error = lengthE7(way) * Patch.ERROR_E7 + 1;
      int doubtful = ((Math.abs(from) - error) | (Math.abs(to) - error)) >> 31;
      int crossing = (((from >>> 31) - (to >>> 31)) & straddles) + (DOUBT & doubtful);
      near[kept] = edge;
      crossings[kept] = crossing;
      kept += (crossing | -crossing) >>> 31;
    }
    return kept;
  }

  /// Adds the revisions whose crossings do not cancel.
  private void addChanged(Patch patch, int count) {
    int[] entered = step.entered.room(count);
    int[] left = step.left.room(count);
    int enteredCount = step.entered.size();
    int leftCount = step.left.size();
    for (int i = 0; i < count; ) {
      int revision = patch.revisions[near[i]];
      int sum = crossings[i++];
      while (i < count && patch.revisions[near[i]] == revision) {
        sum += crossings[i++];
      }
      int change = sum > DOUBT / 2 ? exactChange(revision) : sum;
      entered[enteredCount] = revision;
      enteredCount += -change >>> 31;
      left[leftCount] = revision;
      leftCount += change >>> 31;
    }
    step.entered.setSize(enteredCount);
    step.left.setSize(leftCount);
  }

  private void testExactly(int revision) {
    int change = exactChange(revision);
    if (change != 0) {
      (change > 0 ? step.entered : step.left).add(revision);
    }
  }

  /// 1 if the step enters the revision, -1 if it leaves it, and 0 if neither.
  private int exactChange(int revision) {
    revisions.open(revision, shape);
    return Boolean.compare(
        tests.contains(step.toLon, step.toLat), tests.contains(step.fromLon, step.fromLat));
  }

  /// Positive if a point this far from an edge's start is on its left.
  private static int side(int way, int east, int north) {
    return Patch.x(way) * north - Patch.y(way) * east;
  }
}
