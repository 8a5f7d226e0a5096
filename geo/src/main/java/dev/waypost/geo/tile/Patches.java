package dev.waypost.geo.tile;

import dev.waypost.geo.grid.Grid;
import org.jspecify.annotations.Nullable;

/// The [Patch]es of one cell at the finest level, by square. Threads share it without locks: a lost
/// update only repeats some work.
public final class Patches {
  private static final int SIDE_SHIFT = Grid.shift(0) - Patch.SHIFT;
  private static final int SQUARES = 1 << (2 * SIDE_SHIFT);

  /// The revisions that the cell's tree covers, in ascending order.
  final int[] revisions;

  /// The reach that new patches get: that of the last one to be widened.
  int reachMeters;

  private final @Nullable Patch[] patches = new Patch[SQUARES];
  private final int[] steps = new int[SQUARES];

  Patches(int[] revisions, int reachMeters) {
    this.reachMeters = reachMeters;
    this.revisions = revisions;
  }

  public @Nullable Patch at(int lonE7, int latE7) {
    return patches[square(lonE7, latE7)];
  }

  void put(int lonE7, int latE7, Patch patch) {
    patches[square(lonE7, latE7)] = patch;
  }

  /// Counts a step that ended in a square with no patch, and returns how many have.
  int countStep(int lonE7, int latE7) {
    return ++steps[square(lonE7, latE7)];
  }

  long bytes() {
    return 8L * SQUARES + 4L * revisions.length;
  }

  private static int square(int lonE7, int latE7) {
    int mask = (1 << SIDE_SHIFT) - 1;
    return (lonE7 >> Patch.SHIFT & mask) << SIDE_SHIFT | (latE7 >> Patch.SHIFT & mask);
  }
}
