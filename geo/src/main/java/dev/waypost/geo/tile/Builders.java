package dev.waypost.geo.tile;

import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.zone.Revisions;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// Compiles tiles and patches: small ones on the thread that wants them, and large ones in the
/// background, so that one operator's detailed zones never hold up the thread that judges another's
/// positions. Until a job is done, searches go on without its result. Safe for any thread.
final class Builders {
  /// About half a millisecond, in the units of [#cost]. One position may ask for a root.
  static final long MOST_INLINE_ROOT_COST = 40_000;

  /// Children and patches read only a part of their shapes, and several searches come before each.
  static final long MOST_INLINE_COST = 10 * MOST_INLINE_ROOT_COST;

  private static final int COST_PER_SHAPE = 16;

  /// One for the process. An operator has one job at a time, so they take turns.
  private static final Executor BACKGROUND =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("zone-tiles").factory());

  /// What one thread compiles with.
  record Tools(TileCompiler tiles, PatchCompiler patches) {
    Tools(Revisions revisions) {
      this(new TileCompiler(revisions), new PatchCompiler(revisions));
    }
  }

  private final Set<Integer> busyOperators = ConcurrentHashMap.newKeySet();
  private final Tools tools;

  Builders(Revisions revisions) {
    tools = new Tools(revisions);
  }

  /// A bound on the work of compiling the shape at an address: about one for each edge.
  static long cost(MemorySegment records, long shape) {
    return COST_PER_SHAPE + (ShapeCursor.end(records, shape) - shape) / Integer.BYTES;
  }

  /// Whether a job for the operator of this cell would be dropped.
  boolean isBusy(long key) {
    return busyOperators.contains(Grid.operator(key));
  }

  void runLater(long key, Consumer<Tools> job) {
    if (busyOperators.add(Grid.operator(key))) {
      BACKGROUND.execute(
          () -> {
            try {
              job.accept(tools);
            } finally {
              busyOperators.remove(Grid.operator(key));
            }
          });
    }
  }
}
