package dev.waypost.cluster.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.shard.ShardMachine.Progress;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.tick.Counter;

/// What a replica's entries have cost and counted. For the thread that applies them, but any may
/// ask for the [#progress].
final class Gauges {
  private static final Counter[] COUNTERS = Counter.values();

  private final ShardMetrics metrics;
  private final long[] counted = new long[COUNTERS.length];
  private volatile Progress progress = Progress.NONE;
  private long checkpointBytes;

  Gauges(ShardMetrics metrics) {
    this.metrics = metrics;
  }

  Progress progress() {
    return progress;
  }

  void setCheckpointBytes(long bytes) {
    checkpointBytes = bytes;
  }

  void onUnloaded() {
    progress = Progress.NONE;
  }

  void onLoaded(ShardState state) {
    count(state, false);
    show(state, progress.nanosPerByte(), progress.workNanos());
  }

  /// An entry weighs in the average cost as much as it is long.
  ///
  /// @param tookNanos by the clock, and `workNanos` on all threads together
  void onApplied(ShardState state, int bytes, long tookNanos, long workNanos) {
    double weight = bytes / (bytes + 512.0 * 1024);
    double nanosPerByte = progress.nanosPerByte() * (1 - weight) + weight * tookNanos / bytes;
    show(state, nanosPerByte, progress.workNanos() + workNanos);
    metrics.apply.record(tookNanos, NANOSECONDS);
  }

  private void show(ShardState state, double nanosPerByte, long workNanos) {
    ShardEngine engine = state.engine();
    progress =
        new Progress(
            state.ledger().stamp(),
            engine.digest(),
            engine.millisUntilDue(),
            engine.debt(),
            engine.lacksRoom(),
            nanosPerByte,
            workNanos,
            checkpointBytes);
  }

  /// @param publish whether what the engine has counted since the last call goes into the metrics
  void count(ShardState state, boolean publish) {
    for (int i = 0; i < COUNTERS.length; i++) {
      long total = state.engine().count(COUNTERS[i]);
      if (publish && total > counted[i]) {
        metrics.counted(COUNTERS[i], total - counted[i]);
      }
      counted[i] = total;
    }
  }
}
