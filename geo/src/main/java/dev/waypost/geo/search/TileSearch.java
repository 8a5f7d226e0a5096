package dev.waypost.geo.search;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.tile.Patch;
import dev.waypost.geo.tile.Tile;
import dev.waypost.geo.tile.TileCache.Tree;
import dev.waypost.geo.tile.TileSource;
import dev.waypost.geo.zone.Revisions;

/// The part of [PointSearch] for a cell that has tiles. A tile above both ends of the step is
/// skipped with all that covers it. Below that, a revision may be added for both ends.
final class TileSearch {
  private final Revisions revisions;
  private final TileSource tiles;
  private final SearchStep step;
  private final IntList doubtful = new IntList();

  private final PatchSearch patches;
  private boolean endsAmongDenseEdges;

  /// Keeps the compiler from dropping early reads.
  long sink;

  TileSearch(Revisions revisions, TileSource tiles, SearchStep step, PatchSearch patches) {
    this.patches = patches;
    this.revisions = revisions;
    this.tiles = tiles;
    this.step = step;
  }

  /// `from` and `to` say which ends of the step are in the tree's cell.
  void run(Cell cell, Tree tree, boolean from, boolean to) {
    Patch patch = to ? tiles.patch(cell, tree, step.toLon, step.toLat) : null;
    if (patch != null && patches.run(patch, from)) {
      return;
    }
    endsAmongDenseEdges = false;
    searchTiles(tree, from, to);
    if (endsAmongDenseEdges && from && patch == null) {
      tiles.noteDenseStep(cell, tree, step.toLon, step.toLat);
    }
  }

  private void searchTiles(Tree tree, boolean from, boolean to) {
    Tile tile = tree.root;
    if (from != to) {
      step.mayCross |= tile.hasCrossings;
      descend(tree, tile, to);
      return;
    }
    while (true) {
      int quarter = tile.quarter(step.toLon, step.toLat);
      int fromQuarter = tile.quarter(step.fromLon, step.fromLat);
      Tile child = tiles.child(tree, tile, quarter);
      Tile fromChild = fromQuarter == quarter ? child : tiles.child(tree, tile, fromQuarter);
      if (child == null || fromChild == null) {
        searchLeaf(tile, true, true);
        return;
      }
      if (fromQuarter != quarter) {
        step.mayShare = true;
        step.mayCross |= tile.hasCrossings;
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
      (to ? step.entered : step.left).addAll(tile.interior);
      Tile child =
          tiles.child(
              tree,
              tile,
              to ? tile.quarter(step.toLon, step.toLat) : tile.quarter(step.fromLon, step.fromLat));
      if (child == null) {
        searchLeaf(tile, !to, to);
        return;
      }
      tile = child;
    }
  }

  private void searchLeaf(Tile leaf, boolean from, boolean to) {
    int scale = Tile.scale(leaf.shift);
    int fromX = ((from ? step.fromLon : step.toLon) - leaf.westE7) >> scale;
    int fromY = ((from ? step.fromLat : step.toLat) - leaf.southE7) >> scale;
    int toX = ((to ? step.toLon : step.fromLon) - leaf.westE7) >> scale;
    int toY = ((to ? step.toLat : step.fromLat) - leaf.southE7) >> scale;
    int[] bands = leaf.bands;
    step.mayCross |= leaf.hasCrossings;
    doubtful.clear();
    int toBands =
        from && to
            ? compareBands(bands, fromX, fromY, toX, toY)
            : readBands(bands, toX, toY, to ? step.entered : step.left);
    if (to) {
      endsAmongDenseEdges = leaf.isDense();
      long toBandsE7 = (long) (toBands >> Tile.UNIT_SHIFT) << scale;
      step.clearanceE7 =
          (int) Math.min(Math.min(step.clearanceE7, step.toBorder(leaf.shift)), toBandsE7);
    }
    sink += doubtful.size() > 1 ? revisions.touchShapes(doubtful.array(), doubtful.size()) : 0;
    for (int i = 0; i < doubtful.size(); i++) {
      revisions.open(doubtful.get(i), step.shape);
      step.testShape(doubtful.get(i), from, to);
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
          (is != 0 ? step.entered : step.left).add(bands[i]);
        }
      }
    }
    return least;
  }
}
