package dev.waypost.geo;

import dev.waypost.geo.TileCache.Tree;
import org.jspecify.annotations.Nullable;

/// Finds the zones that hold one end of a step and not the other. For one thread.
///
/// Whatever the two ends share is never read: a tile above both is skipped with all that covers it.
/// So the cost follows the edges near the step, not the zones that overlap there.
final class PointSearch {
  /// Measuring to the edges of a shape pays only for a device that hardly moves: 20 m a step.
  private static final int SLOW_STEP_E7 = 2_000;

  private static final int SHARED = Integer.MIN_VALUE;

  final IntList entered = new IntList();
  final IntList left = new IntList();

  private final Revisions revisions;
  private final Grid grid;
  private final TileSource tiles;
  private final Cell cell = new Cell();
  private final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);
  private final IntList doubtful = new IntList();

  /// A hash table of `left` as revision + 1, plus [#SHARED] if `entered` has it. Empty between
  /// runs.
  private int[] marks = new int[64];

  private int[] leftSlots = new int[16];

  /// Keeps the compiler from dropping early reads.
  long sink;

  private int fromLon;
  private int fromLat;
  private int toLon;
  private int toLat;
  private @Nullable OperatorZones operator;
  private long viewVersion;
  private long stepE7;
  private boolean measureEdges;
  private boolean mayCross;
  private int clearanceE7;
  private int coarseClearanceE7;

  PointSearch(Revisions revisions, Grid grid, TileSource tiles) {
    this.revisions = revisions;
    this.grid = grid;
    this.tiles = tiles;
  }

  /// With `hasFrom` false, the step starts outside everything. A `coarseClearanceE7` above 0
  /// vouches that the coarse levels need no search.
  void run(
      OperatorZones operator,
      ZoneView view,
      boolean hasFrom,
      int fromLon,
      int fromLat,
      int toLon,
      int toLat,
      int coarseClearanceE7) {
    this.operator = operator;
    this.fromLon = fromLon;
    this.fromLat = fromLat;
    this.toLon = toLon;
    this.toLat = toLat;
    viewVersion = view.version();
    mayCross = !hasFrom;
    stepE7 = Math.max(Math.abs((long) toLon - fromLon), Math.abs(toLat - fromLat));
    entered.clear();
    left.clear();
    if (coarseClearanceE7 > 0) {
      clearanceE7 = coarseClearanceE7;
    } else {
      // Never beyond the cell, which is as far as `ZoneProbe.edits` watches.
      clearanceE7 = toBorder(Grid.shift(1));
      measureEdges = true;
      for (int levels = operator.levels() & ~1; levels != 0; levels &= levels - 1) {
        searchLevel(operator, Integer.numberOfTrailingZeros(levels), view, hasFrom);
      }
    }
    this.coarseClearanceE7 = clearanceE7;
    clearanceE7 = Math.min(clearanceE7, toBorder(Grid.shift(0)));
    measureEdges = stepE7 < SLOW_STEP_E7;
    searchLevel(operator, 0, view, hasFrom);
    if (!entered.isEmpty() && !left.isEmpty()) {
      cancelShared();
    }
    if (entered.size() + left.size() > 2) {
      // The caller goes on to read their ids, and for the margin the shapes of those left.
      sink +=
          revisions.touchIds(entered.array(), entered.size())
              + revisions.touchShapes(left.array(), left.size());
    }
    keepGoverning(entered, view);
    keepGoverning(left, view);
  }

  int clearanceE7() {
    return Math.max(0, clearanceE7 - 1);
  }

  int coarseClearanceE7() {
    return Math.max(0, coarseClearanceE7 - 1);
  }

  /// Whether the last run was this very step, and came near no zone with crossings on.
  boolean ruledOutCrossings(
      OperatorZones operator, ZoneView view, int fromLon, int fromLat, int toLon, int toLat) {
    return !mayCross
        && operator.equals(this.operator)
        && view.version() == viewVersion
        && ((fromLon ^ this.fromLon) | (fromLat ^ this.fromLat)) == 0
        && ((toLon ^ this.toLon) | (toLat ^ this.toLat)) == 0;
  }

  private void searchLevel(OperatorZones operator, int level, ZoneView view, boolean hasFrom) {
    long key = Grid.key(operator, level, toLon, toLat);
    long fromKey = Grid.key(operator, level, fromLon, fromLat);
    searchCell(key, view, hasFrom && fromKey == key, true);
    if (fromKey != key) {
      // Two cells side by side hold the whole step between them.
      int shift = Grid.shift(level);
      int apart =
          Math.abs((toLon >> shift) - (fromLon >> shift))
              + Math.abs((toLat >> shift) - (fromLat >> shift));
      mayCross |= apart > 1;
      searchCell(fromKey, view, true, false);
    }
  }

  private void searchCell(long key, ZoneView view, boolean from, boolean to) {
    if (!grid.open(key, cell)) {
      return;
    }
    int shift = Grid.shift(Grid.level(key));
    Tree tree = tiles.tree(cell);
    if (tree != null) {
      searchTree(tree, from, to);
    }
    searchEntries(tree == null ? 0 : tree.entries, shift, from, to);
    mayCross |= cell.older() != 0;
    while (cell.openOlder(view)) {
      searchEntries(0, shift, from, to);
    }
  }

  private void searchEntries(int first, int shift, boolean from, boolean to) {
    int stepBox = Cell.box(cell.key(), fromLon, fromLat, toLon, toLat);
    // A destination that is not in this cell is put where no box reaches.
    int toX = to ? Cell.step(toLon, shift) : -1024;
    int toY = Cell.step(toLat, shift);
    int leastGap = 256;
    for (int i = first, count = cell.count(); i < count; i++) {
      int box = cell.box(i);
      int gap = Cell.gap(box, toX, toY);
      if (!Cell.overlap(box, stepBox)) {
        leastGap = Math.min(leastGap, gap);
        continue;
      }
      leastGap = Math.min(leastGap, gap > 0 ? gap : 256);
      mayCross |= cell.crossings(i);
      boolean nearFrom =
          from && Cell.gap(box, Cell.step(fromLon, shift), Cell.step(fromLat, shift)) <= 0;
      if (nearFrom || gap <= 0) {
        shape.open(revisions.records(), cell.shapeAddress(i));
        testShape(cell.revision(i), nearFrom, gap <= 0);
      }
    }
    clearanceE7 = Math.min(clearanceE7, (leastGap - 1) << (shift - 8));
  }

  /// Tests the open shape exactly. An end that is not asked for is outside.
  private void testShape(int revision, boolean from, boolean to) {
    if (to) {
      clearanceE7 =
          measureEdges && clearanceE7 > 0 ? tests.clearanceE7(toLon, toLat, clearanceE7) : 0;
    }
    boolean tooShortToCross = from && to && stepE7 < clearanceE7;
    if (!tooShortToCross) {
      boolean is = to && tests.contains(toLon, toLat);
      if (is != (from && tests.contains(fromLon, fromLat))) {
        (is ? entered : left).add(revision);
      }
    }
  }

  private void searchTree(Tree tree, boolean from, boolean to) {
    Tile tile = tree.root;
    if (from != to) {
      mayCross |= tile.hasCrossings;
      descend(tree, tile, to);
      return;
    }
    while (true) {
      int quarter = tile.quarter(toLon, toLat);
      int fromQuarter = tile.quarter(fromLon, fromLat);
      Tile child = tiles.child(tree, tile, quarter);
      Tile fromChild = fromQuarter == quarter ? child : tiles.child(tree, tile, fromQuarter);
      if (child == null || fromChild == null) {
        searchLeaf(tile, true, true);
        return;
      }
      if (fromQuarter != quarter) {
        mayCross |= tile.hasCrossings;
        descend(tree, fromChild, false);
        descend(tree, child, true);
        return;
      }
      tile = child;
    }
  }

  /// Collects everything from this tile down that holds one end.
  private void descend(Tree tree, Tile top, boolean to) {
    for (Tile tile = top; ; ) {
      (to ? entered : left).addAll(tile.interior);
      Tile child =
          tiles.child(tree, tile, to ? tile.quarter(toLon, toLat) : tile.quarter(fromLon, fromLat));
      if (child == null) {
        searchLeaf(tile, !to, to);
        return;
      }
      tile = child;
    }
  }

  private void searchLeaf(Tile leaf, boolean from, boolean to) {
    int scale = Tile.scale(leaf.shift);
    int fromX = ((from ? fromLon : toLon) - leaf.westE7) >> scale;
    int fromY = ((from ? fromLat : toLat) - leaf.southE7) >> scale;
    int toX = ((to ? toLon : fromLon) - leaf.westE7) >> scale;
    int toY = ((to ? toLat : fromLat) - leaf.southE7) >> scale;
    int[] bands = leaf.bands;
    mayCross |= leaf.hasCrossings;
    doubtful.clear();
    int toBands =
        from && to
            ? compareBands(bands, fromX, fromY, toX, toY)
            : readBands(bands, toX, toY, to ? entered : left);
    if (to) {
      long toBandsE7 = (long) (toBands >> Tile.UNIT_SHIFT) << scale;
      clearanceE7 = (int) Math.min(Math.min(clearanceE7, toBorder(leaf.shift)), toBandsE7);
    }
    sink += doubtful.size() > 1 ? revisions.touchShapes(doubtful.array(), doubtful.size()) : 0;
    for (int i = 0; i < doubtful.size(); i++) {
      revisions.open(doubtful.get(i), shape);
      testShape(doubtful.get(i), from, to);
    }
    tiles.noteSearch(leaf, doubtful.size());
  }

  /// Adds the revisions that hold a point to `holding`, and those whose band it is in to
  /// `doubtful`. Returns the least height by which it misses any other band. Half of the answers go
  /// each way, so the loop is written without branches.
  private int readBands(int[] bands, int x, int y, IntList holding) {
    int[] inside = holding.room(bands.length / Tile.BAND_INTS);
    int[] unsure = doubtful.room(bands.length / Tile.BAND_INTS);
    int insideCount = holding.size();
    int unsureCount = 0;
    int least = Integer.MAX_VALUE;
    for (int i = 0; i < bands.length; i += Tile.BAND_INTS) {
      int height = Tile.height(bands[i + 1], x, y);
      int low = bands[i + 2];
      int high = bands[i + 3];
      int beyond = Math.max(height - high, low - height) - 1;
      inside[insideCount] = bands[i];
      insideCount += Tile.inside(height, low, high);
      unsure[unsureCount] = bands[i];
      unsureCount += beyond >>> 31;
      least = Math.min(least, beyond & Integer.MAX_VALUE);
    }
    holding.setSize(insideCount);
    doubtful.setSize(unsureCount);
    return least;
  }

  /// As [#readBands], for both ends at once. Most of them agree.
  private int compareBands(int[] bands, int fromX, int fromY, int toX, int toY) {
    int least = Integer.MAX_VALUE;
    for (int i = 0; i < bands.length; i += Tile.BAND_INTS) {
      int fromHeight = Tile.height(bands[i + 1], fromX, fromY);
      int height = Tile.height(bands[i + 1], toX, toY);
      int low = bands[i + 2];
      int high = bands[i + 3];
      int fromBeyond = Math.max(fromHeight - high, low - fromHeight) - 1;
      int beyond = Math.max(height - high, low - height) - 1;
      int is = Tile.inside(height, low, high);
      if ((fromBeyond | beyond) < 0) {
        doubtful.add(bands[i]);
      } else {
        least = Math.min(least, beyond);
        if (is != Tile.inside(fromHeight, low, high)) {
          (is != 0 ? entered : left).add(bands[i]);
        }
      }
    }
    return least;
  }

  /// The least move that takes the destination out of its square of this size.
  private int toBorder(int shift) {
    int last = (1 << shift) - 1;
    int x = toLon & last;
    int y = toLat & last;
    return 1 + Math.min(Math.min(x, last - x), Math.min(y, last - y));
  }

  /// Drops the revisions that both lists have. About half go, so only a collision takes a branch,
  /// and the table is sparse enough to make those rare.
  private void cancelShared() {
    int bits = 36 - Integer.numberOfLeadingZeros(left.size());
    if (marks.length < 1 << bits) {
      marks = new int[1 << bits];
    }
    if (leftSlots.length < left.size()) {
      leftSlots = new int[2 * left.size()];
    }
    for (int i = 0; i < left.size(); i++) {
      leftSlots[i] = slot(left.get(i), bits);
      marks[leftSlots[i]] = left.get(i) + 1;
    }
    int kept = 0;
    for (int i = 0; i < entered.size(); i++) {
      int revision = entered.get(i);
      int slot = slot(revision, bits);
      int shared = -marks[slot] & SHARED;
      marks[slot] |= shared;
      entered.set(kept, revision);
      kept += ~shared >>> 31;
    }
    entered.setSize(kept);
    kept = 0;
    for (int i = 0; i < left.size(); i++) {
      left.set(kept, left.get(i));
      kept += ~marks[leftSlots[i]] >>> 31;
      marks[leftSlots[i]] = 0;
    }
    left.setSize(kept);
  }

  /// Where a revision is in `marks`, or the empty slot where it would be.
  private int slot(int revision, int bits) {
    int slot = (revision * 0x9e3779b9) >>> (32 - bits);
    // Neither empty nor this revision, in one comparison.
    while ((long) marks[slot] * (marks[slot] ^ (revision + 1)) != 0) {
      slot = (slot + 1) & ((1 << bits) - 1);
    }
    return slot;
  }

  private void keepGoverning(IntList found, ZoneView view) {
    int kept = 0;
    for (int i = 0; i < found.size(); i++) {
      if (revisions.governs(found.get(i), view)) {
        found.set(kept++, found.get(i));
      }
    }
    found.setSize(kept);
    found.sort();
  }
}
