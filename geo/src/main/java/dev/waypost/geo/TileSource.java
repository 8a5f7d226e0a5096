package dev.waypost.geo;

import dev.waypost.geo.TileCache.Tree;
import org.jspecify.annotations.Nullable;

/// Gives one thread the tiles that it asks for: from the shared cache, or compiled on the spot.
final class TileSource {
  /// Entries added since a tree was compiled are searched directly, up to this many.
  private static final int MOST_UNCOMPILED = 32;

  private final TileCache cache;
  private final TileCompiler compiler;

  TileSource(TileCache cache, Revisions revisions) {
    this.cache = cache;
    this.compiler = new TileCompiler(revisions);
  }

  /// The tree over the first entries of a cell; null for a cell that is searched directly.
  @Nullable Tree tree(Cell cell) {
    int slot = cell.tileSlot();
    if (slot == 0) {
      return null;
    }
    Tree tree = cache.get(slot);
    if (tree == null
        || tree.generation != cell.older()
        || cell.count() - tree.entries
            > Math.min(MOST_UNCOMPILED + tree.entries / 16, tree.entries)) {
      tree = new Tree(compiler.root(cell), cell.older(), cell.count());
      cache.put(slot, tree);
    }
    return tree;
  }

  /// Null if the tile is a leaf.
  @Nullable Tile child(Tree tree, Tile tile, int quarter) {
    Tile child = tile.child(quarter);
    if (child == null && tile.isSplit()) {
      child = compiler.child(tile, quarter);
      tile.setChild(quarter, child);
      cache.charge(tree, child);
    }
    return child;
  }

  void noteSearch(Tile leaf, int exactTests) {
    leaf.noteSearch(exactTests, cache.splitWork());
  }
}
