package dev.waypost.geo.tile;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.Revisions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The trees of [Tile]s that a node has compiled, within a budget of heap. Safe for any thread.
public final class TileCache {
  /// The tree over the first `entries` of a cell whose older block was `generation`.
  public static final class Tree {
    public final Tile root;
    final long key;
    final int generation;

    /// See [Builders#cost]. It is only known to be exact if it is small.
    final long cost;

    public final int entries;

    /// Null until a step is taken where the cell is dense with edges.
    public @Nullable Patches patches;

    private long bytes;
    private boolean dropped;
    private boolean used = true;

    Tree(Tile root, Cell cell, long cost) {
      this.cost = cost;
      key = cell.key();
      this.root = root;
      generation = cell.older();
      entries = cell.count();
    }
  }

  private final IndexOptions options;
  private volatile @Nullable Tree[] trees = new Tree[64];
  private long bytes;
  private int hand;

  final Builders builders;

  public TileCache(IndexOptions options, Revisions revisions) {
    builders = new Builders(revisions);
    this.options = options;
  }

  int splitWork() {
    return options.splitWork();
  }

  public @Nullable Tree get(int slot) {
    @Nullable Tree[] trees = this.trees;
    Tree tree = slot < trees.length ? trees[slot] : null;
    if (tree != null && !tree.used) {
      tree.used = true;
    }
    return tree;
  }

  synchronized void put(int slot, Tree tree) {
    if (slot >= trees.length) {
      trees = Arrays.copyOf(trees, 2 * slot);
    }
    drop(slot);
    trees[slot] = tree;
    charge(tree, tree.root.bytes());
  }

  /// Accounts for a new tile or patch, and drops trees that were not used lately until the rest
  /// fit.
  synchronized void charge(Tree tree, long newBytes) {
    if (tree.dropped) {
      return;
    }
    tree.bytes += newBytes;
    bytes += newBytes;
    while (bytes > options.tileBudgetBytes().getAsLong()) {
      hand = (hand + 1) % trees.length;
      Tree candidate = trees[hand];
      if (candidate != null && candidate.used) {
        candidate.used = false;
      } else {
        drop(hand);
      }
    }
  }

  public synchronized void clear() {
    for (int slot = 0; slot < trees.length; slot++) {
      drop(slot);
    }
  }

  public synchronized long bytes() {
    return bytes;
  }

  private void drop(int slot) {
    Tree tree = trees[slot];
    if (tree != null) {
      tree.dropped = true;
      bytes -= tree.bytes;
      trees[slot] = null;
    }
  }
}
