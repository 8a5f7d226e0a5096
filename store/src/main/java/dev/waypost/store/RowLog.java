package dev.waypost.store;

import dev.waypost.model.Hindrance;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionBatch;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntConsumer;

/// Rows of positions as they arrived, a batch at a time. One thread adds to it, under a lock that
/// [#rows] needs too.
///
/// ```
/// batch = i32 rows | i32 offset of each row from the first | rows
/// ```
///
/// Batches lie in blocks that never move. An address is a block's number and an offset in it, and
/// rises with the order of arrival.
final class RowLog {
  /// What the rows of a batch share.
  ///
  /// @param hindrance that which every operator had
  record Batch(long arrival, long version, Hindrance hindrance) {}

  private static final int HEADER_BYTES = Integer.BYTES;
  private static final int OFFSET_BITS = 25;
  private static final int FIRST_BLOCK_BYTES = 16 << 10;

  /// Just under a region of the heap, as G1 sizes them. It never copies an array that large, and
  /// frees one without marking.
  private static final int LARGE_BLOCK_BYTES =
      Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() / 1024 - 1), 4 << 20, 32 << 20)
          - 64;

  /// An address has room for 64 blocks, so those after this many are as large as it allows.
  private static final int USUAL_BLOCKS = 40;

  private static final int NEAR_BATCHES = 4;
  private static final int MOST_BYTES = 192 << 20;

  private final LongKeys longKeys = new LongKeys();
  private final HindranceLog hindrances = new HindranceLog();
  private byte[][] blocks = new byte[0][];
  private int[] batches = new int[16];
  private Batch[] shared = new Batch[16];
  private int batchCount;
  private int rowCount;
  private int used;
  private long bytes;
  private long nextBlockBytes;

  /// `expectedBytes` lets a busy shard's log start with large blocks.
  RowLog(long expectedBytes) {
    nextBlockBytes = Math.max(expectedBytes, FIRST_BLOCK_BYTES);
  }

  /// Holds for the batches from the next on.
  void setHindrances(Map<String, Hindrance> all) {
    hindrances.add(batchCount, all);
  }

  void add(long arrival, long version, PositionBatch arrived) {
    int count = arrived.size();
    if (count == 0) {
      return;
    }
    PositionBatch batch = longKeys.shorten(arrived);
    int first = batch.offset(0);
    int rowsAt = HEADER_BYTES + count * Integer.BYTES;
    int length = rowsAt + batch.end() - first;
    if (length > 1 << OFFSET_BITS) {
      throw new IllegalArgumentException("a batch of " + length + " bytes has no addresses");
    }
    if (blocks.length == 0 || length > blocks[blocks.length - 1].length - used) {
      addBlock(length);
    }
    byte[] block = blocks[blocks.length - 1];
    LittleEndian.putInt(block, used, count);
    for (int row = 0; row < count; row++) {
      LittleEndian.putInt(
          block, used + HEADER_BYTES + row * Integer.BYTES, batch.offset(row) - first);
    }
    System.arraycopy(batch.array(), first, block, used + rowsAt, length - rowsAt);
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, 2 * batchCount);
      shared = Arrays.copyOf(shared, 2 * batchCount);
    }
    shared[batchCount] = new Batch(arrival, version, hindrances.ofEveryone());
    batches[batchCount++] = (blocks.length - 1) << OFFSET_BITS | used;
    used += length;
    bytes += Long.BYTES + rowsAt + arrived.end() - arrived.offset(0);
    rowCount += count;
  }

  private void addBlock(int leastBytes) {
    long size =
        blocks.length < USUAL_BLOCKS
            ? Math.min(nextBlockBytes, LARGE_BLOCK_BYTES)
            : 1 << OFFSET_BITS;
    blocks = Arrays.copyOf(blocks, blocks.length + 1);
    blocks[blocks.length - 1] = new byte[Math.max(leastBytes, (int) size)];
    nextBlockBytes = 4L * blocks[blocks.length - 1].length;
    used = 0;
  }

  int rowCount() {
    return rowCount;
  }

  /// With every key in full and each [Arrival], as each release counts them, so that all replicas
  /// cut alike.
  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return bytes >= MOST_BYTES;
  }

  Rows rows() {
    return new Rows(blocks, longKeys.keys(), batches, shared, hindrances, batchCount, rowCount);
  }

  /// The log as it was at one moment. Reading it takes no lock.
  static final class Rows {
    private final byte[][] blocks;
    private final byte[][] longKeys;
    private final int[] batches;
    private final Batch[] shared;
    final HindranceLog hindrances;
    private final int batchCount;
    private final int rowCount;

    private Rows(
        byte[][] blocks,
        byte[][] longKeys,
        int[] batches,
        Batch[] shared,
        HindranceLog hindrances,
        int batchCount,
        int rowCount) {
      this.blocks = blocks;
      this.longKeys = longKeys;
      this.batches = batches;
      this.shared = shared;
      this.hindrances = hindrances;
      this.batchCount = batchCount;
      this.rowCount = rowCount;
    }

    int count() {
      return rowCount;
    }

    int batchCount() {
      return batchCount;
    }

    /// Gives the address of each row of the batches from `firstBatch` on.
    void forEach(int firstBatch, IntConsumer action) {
      for (int batch = firstBatch; batch < batchCount; batch++) {
        byte[] block = block(batches[batch]);
        int offsets = offset(batches[batch]) + HEADER_BYTES;
        int count = LittleEndian.getInt(block, offsets - Integer.BYTES);
        int first = batches[batch] + HEADER_BYTES + count * Integer.BYTES;
        for (int row = 0; row < count; row++) {
          action.accept(first + LittleEndian.getInt(block, offsets + row * Integer.BYTES));
        }
      }
    }

    /// The batch that holds a row, which is `earliest` or a later one.
    int batchOf(int address, int earliest) {
      int last = batchCount - 1;
      int batch = earliest;
      // It is mostly one of the next few, and which of them cannot be predicted.
      for (int step = 1; step <= NEAR_BATCHES; step++) {
        batch += (batches[Math.min(earliest + step, last)] - address) >>> 31;
      }
      if (batch >= last) {
        return last;
      }
      return batch < earliest + NEAR_BATCHES
          ? batch
          : ~Arrays.binarySearch(batches, batch, batchCount, address) - 1;
    }

    Batch batch(int number) {
      return shared[number];
    }

    byte[] block(int address) {
      return blocks[address >>> OFFSET_BITS];
    }

    /// What holds the key of the row's device, which the row itself may not: see [LongKeys].
    byte[] keyBytes(int address) {
      int number = LongKeys.numberAt(block(address), offset(address));
      return number < 0 ? block(address) : longKeys[number];
    }

    /// Where that key starts in [#keyBytes].
    int keyOffset(int address) {
      return LongKeys.numberAt(block(address), offset(address)) < 0 ? offset(address) : 0;
    }

    /// Where the row starts in its [#block].
    static int offset(int address) {
      return address & ((1 << OFFSET_BITS) - 1);
    }
  }
}
