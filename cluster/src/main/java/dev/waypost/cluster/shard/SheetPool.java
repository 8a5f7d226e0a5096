package dev.waypost.cluster.shard;

import dev.waypost.engine.storage.Spill;
import dev.waypost.model.HeapPlan;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;

/// The sheets that a node's snapshots have given back. No memory is set aside for them, so they go
/// if the heap is short. Safe for any thread.
final class SheetPool {
  static final SheetPool SHARED = new SheetPool();

  private SoftReference<Deque<byte[]>> kept = new SoftReference<>(null);

  byte[] take() {
    byte[] sheet;
    synchronized (this) {
      sheet = idle().poll();
    }
    return sheet == null ? new byte[Spill.SHEET_BYTES] : sheet;
  }

  synchronized void giveBack(byte[] sheet) {
    Deque<byte[]> idle = idle();
    idle.push(sheet);
    while (idle.size() > HeapPlan.HERE.bytes(HeapPlan.Part.IDLE_SHEETS) / Spill.SHEET_BYTES) {
      idle.pop();
    }
  }

  private Deque<byte[]> idle() {
    Deque<byte[]> idle = kept.get();
    if (idle == null) {
      idle = new ArrayDeque<>();
      kept = new SoftReference<>(idle);
    }
    return idle;
  }
}
