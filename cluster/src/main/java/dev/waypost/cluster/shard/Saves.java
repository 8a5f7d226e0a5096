package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine;
import dev.waypost.engine.ShardEngine;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/// Says when an owner writes a [Save], and takes it. `journal/saves.md` has the figures behind the
/// limits. Any thread may ask for the [#stamp]; the rest is for the thread that applies entries.
final class Saves {
  /// A save costs about a quarter of what judging one position of each device does.
  private static final double POSITIONS_PER_DEVICE = 2.5;

  /// Fewer are judged again in no time, even by a node that has just started.
  private static final long LEAST_POSITIONS = 5_000;

  /// Positions among many zones, and edits, are dear however few they are.
  private static final Duration MOST_WORK = Duration.ofSeconds(2);

  private static final Duration LEAST_INTERVAL = Duration.ofSeconds(10);

  // A large state or a slow disk makes saves rarer: they take one part in so many, at most, of the
  // shard's thread and of the time.
  private static final int WORK_PER_CAPTURE = 10;
  private static final int TIME_PER_WRITE = 20;

  /// The lesser of the last two times, since cold code or one pause says nothing of the next.
  private static final class Cost {
    volatile long nanos;
    private long lastNanos;

    void add(long tookNanos) {
      nanos = Math.min(lastNanos, tookNanos);
      lastNanos = tookNanos;
    }
  }

  private final LongSupplier nanoTime;
  private final Timer metric;
  private volatile long stamp;
  private final Cost captureCost = new Cost();
  private final Cost writeCost = new Cost();
  private long startNanos;
  private long positions;
  private long workNanos;

  Saves(LongSupplier nanoTime, Timer metric) {
    this.nanoTime = nanoTime;
    this.metric = metric;
    startOver();
  }

  /// That of the save on disk, or 0.
  long stamp() {
    return stamp;
  }

  void setStamp(long stamp) {
    this.stamp = stamp;
  }

  /// The state is now that of a save or a checkpoint.
  void startOver() {
    startNanos = nanoTime.getAsLong();
    positions = 0;
    workNanos = 0;
  }

  void onApplied(int rows, long tookNanos) {
    positions += rows;
    workNanos += tookNanos;
  }

  boolean isDue(long devices) {
    return (positions >= Math.max(LEAST_POSITIONS, POSITIONS_PER_DEVICE * devices)
            || workNanos >= MOST_WORK.toNanos())
        && workNanos >= WORK_PER_CAPTURE * captureCost.nanos
        && nanoTime.getAsLong() - startNanos
            >= Math.max(LEAST_INTERVAL.toNanos(), TIME_PER_WRITE * writeCost.nanos);
  }

  /// Empty if some entry since the checkpoint cannot be stored without an engine.
  Optional<Machine.Capture> capture(ShardState state, long checkpointStamp) {
    Optional<List<Finding>> findings = state.findings().after(checkpointStamp);
    if (findings.isEmpty()) {
      return Optional.empty();
    }
    startOver();
    Save head;
    ShardEngine.Saved engine;
    synchronized (state) {
      head = new Save(state.ledger(), state.captureNotes(), findings.get());
      engine = state.captureEngine();
    }
    long capturedNanos = nanoTime.getAsLong();
    captureCost.add(capturedNanos - startNanos);
    return Optional.of(
        new Machine.Capture() {
          @Override
          public void writeTo(OutputStream out) throws IOException {
            head.writeTo(out);
            engine.writeTo(out);
            engine.release();
          }

          @Override
          public void saved() {
            stamp = head.ledger().stamp();
            long writeNanos = nanoTime.getAsLong() - capturedNanos;
            writeCost.add(writeNanos);
            metric.record(writeNanos, TimeUnit.NANOSECONDS);
          }
        });
  }
}
