package dev.waypost.geo.tile;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.tile.TileCache.Tree;
import dev.waypost.geo.zone.Revisions;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Gives one thread the tiles and patches that it asks for: from the shared cache, or compiled by
/// [Builders].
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
  private final Revisions revisions;
  private final Builders.Tools tools;

  public TileSource(TileCache cache, Revisions revisions) {
    this.cache = cache;
    this.revisions = revisions;
    this.tools = new Builders.Tools(revisions);
  }

  /// The tree over the first entries of a cell; null for a cell that is searched directly, always
  /// or for now.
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
      tree = compileRoot(cell.copy(), slot);
    }
    return tree != null && tree.generation == cell.older() ? tree : null;
  }

  private @Nullable Tree compileRoot(Cell cell, int slot) {
    if (!cache.builders.isBusy(cell.key())) {
      long cost = cost(cell);
      build(
          cell.key(),
          cost <= Builders.MOST_INLINE_ROOT_COST,
          with -> cache.put(slot, new Tree(with.tiles().root(cell), cell, cost)));
    }
    return cache.get(slot);
  }

  private long cost(Cell cell) {
    long cost = 0;
    for (int i = 0; i < cell.count() && cost <= Builders.MOST_INLINE_COST; i++) {
      cost += Builders.cost(revisions.records(), cell.shapeAddress(i));
    }
    return cost;
  }

  /// Null if the tile is a leaf, always or for now.
  public @Nullable Tile child(Tree tree, Tile tile, int quarter) {
    Tile child = tile.child(quarter);
    return child == null && tile.isSplit() ? compileChild(tree, tile, quarter) : child;
  }

  private @Nullable Tile compileChild(Tree tree, Tile tile, int quarter) {
    build(
        tree.key,
        tile.cost <= Builders.MOST_INLINE_COST,
        with -> {
          Tile child = with.tiles().child(tile, quarter);
          tile.setChild(quarter, child);
          cache.charge(tree, child.bytes());
        });
    return tile.child(quarter);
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
    compilePatch(cell.copy(), tree, patches, lonE7, latE7, (patch.reachMeters * 3 + 1) / 2);
    return patches.at(lonE7, latE7);
  }

  private void compilePatch(
      Cell cell, Tree tree, Patches patches, int lonE7, int latE7, int reachMeters) {
    build(
        tree.key,
        tree.cost <= Builders.MOST_INLINE_COST,
        with -> {
          Patch old = patches.at(lonE7, latE7);
          Patch patch = with.patches().compile(cell, patches, lonE7, latE7, reachMeters);
          patches.put(lonE7, latE7, patch);
          cache.charge(tree, patch.bytes() - (old == null ? 0 : old.bytes()));
        });
  }

  private void build(long key, boolean inline, Consumer<Builders.Tools> job) {
    if (inline) {
      job.accept(tools);
    } else {
      cache.builders.runLater(key, job);
    }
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
      compilePatch(cell.copy(), tree, patches, lonE7, latE7, patches.reachMeters);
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
