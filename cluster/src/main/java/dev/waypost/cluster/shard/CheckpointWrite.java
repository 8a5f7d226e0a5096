package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;

/// One checkpoint of a shard, from its capture until it is on disk.
final class CheckpointWrite implements Machine.Capture {
  private final Shard shard;
  private final Checkpoints checkpoints;
  private final ShardMetrics metrics;
  private final ShardState.Image captured;
  private ShardState.Image written;

  CheckpointWrite(Shard shard, Checkpoints checkpoints, ShardMetrics metrics) {
    this.shard = shard;
    this.checkpoints = checkpoints;
    this.metrics = metrics;
    checkpoints.onCaptured(shard.state().ledger().stamp());
    synchronized (shard.state()) {
      captured = shard.state().capture();
    }
    written = captured;
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    long startNanos = System.nanoTime();
    try {
      written = shard.isOwner() ? captured.repacked(shard.history()) : captured;
      written.writeTo(out);
    } finally {
      captured.engine().release();
      long tookNanos = System.nanoTime() - startNanos;
      checkpoints.onWritten(tookNanos);
      metrics.checkpoint.record(tookNanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void saved() throws IOException {
    Preamble preamble = written.preamble();
    if (!preamble.manifest().equals(captured.preamble().manifest())
        && !shard.history().adopt(preamble.manifest())) {
      throw new IllegalStateException(
          "the history of " + shard.group() + " went back during a checkpoint");
    }
    checkpoints.onSaved(shard.history(), preamble);
  }
}
