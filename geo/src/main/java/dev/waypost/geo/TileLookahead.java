package dev.waypost.geo;

import dev.waypost.geo.TileCache.Tree;

/// The part of [Lookahead] for cells that have tiles: walks down many trees side by side.
final class TileLookahead {
  private static final int INTS_PER_LINE = 16;

  /// A step of up to about 10 m is mostly a standing device's drift, which is never looked up.
  private static final int DRIFT_E7 = 1_000;

  private final TileCache cache;
  private final Tile[] tiles;
  private final long[] points;
  private final Tile[] leaves;
  private final Patch[] patches;
  private int size;
  private int patchCount;

  TileLookahead(TileCache cache, int mostPoints) {
    this.cache = cache;
    tiles = new Tile[mostPoints];
    points = new long[mostPoints];
    leaves = new Tile[mostPoints];
    patches = new Patch[mostPoints];
  }

  static long point(int lonE7, int latE7) {
    return (long) lonE7 << 32 | Integer.toUnsignedLong(latE7);
  }

  /// Announces both ends of a step; they are equal if there is only one in this cell.
  void add(int slot, long from, long to) {
    Tree tree = cache.get(slot);
    if (tree == null) {
      return;
    }
    if (from == to) {
      add(tree, to);
    } else if (Math.abs((from >> 32) - (to >> 32)) > DRIFT_E7
        || Math.abs((int) from - (int) to) > DRIFT_E7) {
      Patch patch = tree.patches == null ? null : tree.patches.at((int) (to >> 32), (int) to);
      if (patch == null) {
        add(tree, from);
        add(tree, to);
      } else {
        patches[patchCount++] = patch;
      }
    }
  }

  private void add(Tree tree, long point) {
    tiles[size] = tree.root;
    points[size++] = point;
  }

  /// Returns a sum of what it read.
  long load() {
    return loadPatches() + loadTiles();
  }

  /// Not their edges: those of a whole batch would push one another out of the cache.
  private long loadPatches() {
    long sum = 0;
    for (int i = 0; i < patchCount; i++) {
      sum += patches[i].revisions.length + patches[i].box.westE7();
    }
    patchCount = 0;
    return sum;
  }

  private long loadTiles() {
    long sum = 0;
    int found = 0;
    while (size > 0) {
      for (int i = 0; i < size; i++) {
        sum += tiles[i].shift;
      }
      int walking = 0;
      for (int i = 0; i < size; i++) {
        Tile tile = tiles[i];
        Tile child = tile.child(tile.quarter((int) (points[i] >> 32), (int) points[i]));
        sum += tile.interior.length;
        if (child == null) {
          leaves[found++] = tile;
        } else {
          tiles[walking] = child;
          points[walking++] = points[i];
        }
      }
      size = walking;
    }
    for (int i = 0; i < found; i++) {
      sum += leaves[i].bands.length;
    }
    for (int i = 0; i < found; i++) {
      int[] bands = leaves[i].bands;
      for (int at = INTS_PER_LINE - 1; at < bands.length; at += INTS_PER_LINE) {
        sum += bands[at];
      }
    }
    return sum;
  }
}
