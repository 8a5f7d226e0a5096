package dev.waypost.cluster.shard;

import dev.waypost.model.HeapPlan;
import dev.waypost.model.PositionBatch;
import java.util.ArrayDeque;
import java.util.Deque;

/// Lends batches to the entries that are on their way, so that a node keeps as many as it uses at
/// once, however many shards it has. The last one back goes out first, as it may still be in the
/// processor's cache. Thread-safe.
final class BatchPool {
  static final BatchPool SHARED = new BatchPool(HeapPlan.HERE.bytes(HeapPlan.Part.IDLE_BATCHES));

  private final Deque<PositionBatch> idle = new ArrayDeque<>();
  private long roomBytes;

  /// @param roomBytes what the idle ones may hold together
  BatchPool(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /// It is empty.
  synchronized PositionBatch take() {
    if (idle.isEmpty()) {
      return new PositionBatch();
    }
    roomBytes += idle.element().heldBytes();
    return idle.pop();
  }

  /// Nobody may read it afterwards. Where assertions are on, whoever does gets nonsense.
  void giveBack(PositionBatch batch) {
    if (BatchPool.class.desiredAssertionStatus()) {
      batch.poison();
    }
    synchronized (this) {
      if (batch.heldBytes() <= roomBytes) {
        roomBytes -= batch.heldBytes();
        idle.push(batch.clear());
      }
    }
  }
}
