package dev.waypost.model;

import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/// Lends the arrays that carry chunks of files between a disk and another node. Fresh ones would be
/// more garbage than the positions in those files make. One that is never given back is simply
/// collected. Thread-safe.
public final class ChunkArrays {
  /// Nodes take a shorter chunk of a segment for its last, so it never changes.
  public static final int BYTES = 2 << 20;

  private static final Queue<byte[]> IDLE =
      new ArrayBlockingQueue<>(
          Math.clamp(HeapPlan.HERE.bytes(HeapPlan.Part.IDLE_CHUNKS) / BYTES, 1, 8));

  private ChunkArrays() {}

  /// It has [#BYTES] of anything.
  public static byte[] take() {
    byte[] idle = IDLE.poll();
    return idle != null ? idle : new byte[BYTES];
  }

  /// Nobody may use it afterwards. Where assertions are on, whoever reads it gets nonsense.
  public static void giveBack(byte[] array) {
    if (ChunkArrays.class.desiredAssertionStatus()) {
      Arrays.fill(array, (byte) -1);
    }
    IDLE.offer(array);
  }
}
