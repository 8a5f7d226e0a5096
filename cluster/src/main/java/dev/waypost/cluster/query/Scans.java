package dev.waypost.cluster.query;

import dev.waypost.cluster.shard.Shard;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Long looks at a shard's engine, which let entries be applied in between.
final class Scans {
  /// The shard's lock is not fair, so an entry needs a moment to take it.
  private static final long PAUSE_NANOS = 50_000;

  private Scans() {}

  /// Runs `slice` between entries until it gives a result.
  static <T> T inSlices(Shard shard, Supplier<@Nullable T> slice) {
    while (true) {
      T result = shard.<@Nullable T>withEngine(_ -> slice.get());
      if (result != null) {
        return result;
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}
