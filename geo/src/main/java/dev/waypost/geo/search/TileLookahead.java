package dev.waypost.geo.search;

import dev.waypost.geo.tile.Patch;
import dev.waypost.geo.tile.Patches;
import dev.waypost.geo.tile.Tile;
import dev.waypost.geo.tile.TileCache;
import dev.waypost.geo.tile.TileCache.Tree;
import org.jspecify.annotations.Nullable;

/// The part of [Lookahead] for cells that have tiles: walks down many trees side by side.
final class TileLookahead {
  private static final int INTS_PER_LINE = 16;

  /// A step of up to about 10 m is mostly a standing device's drift, which is never looked up.
  private static final int DRIFT_E7 = 1_000;

  private final TileCache cache;
  private final Tile[] tiles;
  private final long[] points;
  private final Tile[] leaves;
  private final Tree[] trees;
  private final long[] ends;
  private final @Nullable Patch[] patches;
  private int size;
  private int steps;

  TileLookahead(TileCache cache, int mostPoints) {
    this.cache = cache;
    tiles = new Tile[mostPoints];
    points = new long[mostPoints];
    leaves = new Tile[mostPoints];
    trees = new Tree[mostPoints / 2];
    ends = new long[mostPoints];
    patches = new Patch[mostPoints / 2];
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
    } else {
      trees[steps] = tree;
      ends[2 * steps] = from;
      ends[2 * steps++ + 1] = to;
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

  /// Not their edges: those of a whole batch would push one another out of the cache. A step with
  /// no patch goes on to the tiles.
  private long loadPatches() {
    for (int i = 0; i < steps; i++) {
      Patches all = trees[i].patches;
      long to = ends[2 * i + 1];
      patches[i] = all == null ? null : all.at((int) (to >> 32), (int) to);
    }
    long sum = 0;
    for (int i = 0; i < steps; i++) {
      Patch patch = patches[i];
      long from = ends[2 * i];
      long to = ends[2 * i + 1];
      if (patch != null) {
        sum += patch.revisions.length + patch.box.westE7() + patch.masks.length;
      } else if (Math.abs((from >> 32) - (to >> 32)) > DRIFT_E7
          || Math.abs((int) from - (int) to) > DRIFT_E7) {
        add(trees[i], from);
        add(trees[i], to);
      }
    }
    steps = 0;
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
