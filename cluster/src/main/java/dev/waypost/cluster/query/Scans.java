package dev.waypost.cluster.query;

import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.query.EngineQuestions.Sliced;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Long looks at a shard's engine, which let entries be applied in between.
final class Scans {
  /// The shard's lock is not fair, so an entry needs a moment to take it.
  private static final long PAUSE_NANOS = 50_000;

  private Scans() {}

  /// A look that begins again if another engine has taken the shard over, as after a compaction.
  /// The old one's rows are then no longer its own.
  static final class Look<T> {
    private final Function<EngineQuestions, Sliced<T>> start;
    private @Nullable ShardEngine engine;
    private @Nullable Sliced<T> slices;

    Look(Function<EngineQuestions, Sliced<T>> start) {
      this.start = start;
    }

    @Nullable T advance(ShardEngine present) {
      if (slices == null || !present.equals(engine)) {
        engine = present;
        slices = start.apply(present.queries());
      }
      return slices.advance();
    }
  }

  static <T> T look(Shard shard, Function<EngineQuestions, Sliced<T>> start) {
    return inSlices(shard, new Look<>(start)::advance);
  }

  /// Runs `slice` between entries until it gives a result.
  static <T> T inSlices(Shard shard, Function<ShardEngine, @Nullable T> slice) {
    while (true) {
      T result = shard.<@Nullable T>withEngine(slice);
      if (result != null) {
        return result;
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}
