package dev.waypost.geo.tile;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.tile.TileCache.Tree;
import dev.waypost.geo.zone.Revisions;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Gives one thread the tiles and patches that it asks for: from the shared cache, or compiled on
/// the spot.
public final class TileSource {
  /// Entries added since a tree was compiled are searched directly, up to this many.
  private static final int MOST_UNCOMPILED = 32;

  /// Enough for the default margin, and for most steps of a truck in a yard.
  private static final int FIRST_REACH_METERS = 20;

  private static final int MOST_REACH_METERS = 68;

  /// A patch grows by half once more than about one step in this many has needed a wider one.
  private static final int SHORTFALL_WEIGHT = 4;

  /// Compiling a patch costs about as much as this many times fewer searches than splitting a tile.
  private static final int SPLITS_PER_PATCH = 10;

  /// Patches are taken to be flat, and do not wrap.
  private static final Bounds PATCHED =
      new Bounds(-1_799_000_000, -800_000_000, 1_799_000_000, 800_000_000);

  private final TileCache cache;
  private final PatchCompiler patchCompiler;
  private final TileCompiler compiler;

  public TileSource(TileCache cache, Revisions revisions) {
    this.cache = cache;
    this.patchCompiler = new PatchCompiler(revisions);
    this.compiler = new TileCompiler(revisions);
  }

  /// The tree over the first entries of a cell; null for a cell that is searched directly.
  public @Nullable Tree tree(Cell cell) {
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
  public @Nullable Tile child(Tree tree, Tile tile, int quarter) {
    Tile child = tile.child(quarter);
    if (child == null && tile.isSplit()) {
      child = compiler.child(tile, quarter);
      tile.setChild(quarter, child);
      cache.charge(tree, child.bytes());
    }
    return child;
  }

  /// The patch at a point of the tree's cell, if it has one. It may be widened first.
  public @Nullable Patch patch(Cell cell, Tree tree, int lonE7, int latE7) {
    Patches patches = tree.patches;
    Patch patch = patches == null ? null : patches.at(lonE7, latE7);
    if (patches == null
        || patch == null
        || patch.shortfall <= cache.splitWork()
        || isBehind(cell, tree)) {
      return patch;
    }
    patches.reachMeters = (patch.reachMeters * 3 + 1) / 2;
    Patch wider =
        patchCompiler.compile(cell, patches, lonE7, latE7, (patch.reachMeters * 3 + 1) / 2);
    patches.put(lonE7, latE7, wider);
    cache.charge(tree, wider.bytes() - patch.bytes());
    return wider;
  }

  /// Counts a step that ended among dense edges with no patch, and compiles one after a few.
  public void noteDenseStep(Cell cell, Tree tree, int lonE7, int latE7) {
    if (tree.root.shift != Grid.shift(0)
        || !PATCHED.contains(lonE7, latE7)
        || isBehind(cell, tree)) {
      return;
    }
    Patches patches = tree.patches;
    if (patches == null) {
      patches =
          new Patches(
              IntStream.range(0, tree.entries).map(cell::revision).sorted().toArray(),
              FIRST_REACH_METERS);
      tree.patches = patches;
      cache.charge(tree, patches.bytes());
    }
    if (patches.countStep(lonE7, latE7) >= cache.splitWork() / SPLITS_PER_PATCH) {
      Patch patch = patchCompiler.compile(cell, patches, lonE7, latE7, patches.reachMeters);
      patches.put(lonE7, latE7, patch);
      cache.charge(tree, patch.bytes());
    }
  }

  /// Whether another thread compiled the tree from entries that this view of the cell lacks.
  private static boolean isBehind(Cell cell, Tree tree) {
    return cell.count() < tree.entries;
  }

  /// Counts a question that a patch with this reach would have answered.
  public static void noteShortfall(Patch patch, double reachMeters) {
    if (reachMeters > patch.reachMeters && reachMeters <= MOST_REACH_METERS) {
      patch.shortfall += SHORTFALL_WEIGHT;
    }
  }

  public static void noteAnswer(Patch patch) {
    if (patch.shortfall > 0) {
      patch.shortfall--;
    }
  }

  public void noteSearch(Tile leaf, int exactTests) {
    leaf.noteSearch(exactTests, cache.splitWork());
  }
}
