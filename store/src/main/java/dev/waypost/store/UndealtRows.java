package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.pack.RowUnpacker;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// The batches that a [RowLog] has counted and not yet dealt into its bins. A standby's head is
/// seldom read, so it only copies its entries' packed rows, in a third of the memory.
///
/// One thread adds. Any may [#deal], and holds that one up for no more than a batch.
final class UndealtRows {
  private record Kept(int number, boolean isPacked, long[] words, int offset, int length) {
    MemorySegment bytes() {
      return MemorySegment.ofArray(words).asSlice((long) offset * Long.BYTES, length);
    }
  }

  private final RowLog log;
  private final Object dealing = new Object();

  /// The first stays here while it is being dealt, so that no later batch overtakes it.
  private final Queue<Kept> queue = new ArrayDeque<>();

  private WordLog memory;

  UndealtRows(RowLog log, long expectedWords) {
    this.log = log;
    memory = new WordLog(expectedWords);
  }

  synchronized long words() {
    return memory.words();
  }

  /// Deals a batch at once, unless earlier ones are waiting, or it is packed and `mayWait`.
  void add(int number, PositionBatch batch, boolean mayWait) {
    if (!keep(number, batch, mayWait)) {
      log.deal(number, batch);
    }
  }

  private synchronized boolean keep(int number, PositionBatch batch, boolean mayWait) {
    ByteBuffer packed = batch.packed();
    if (queue.isEmpty() && (packed == null || !mayWait)) {
      return false;
    }
    ByteBuffer rows = packed == null ? plain(batch) : packed;
    int address = memory.add(Math.ceilDiv(rows.remaining(), Long.BYTES));
    long[] words = WordLog.block(memory.blocks(), address);
    var kept = new Kept(number, packed != null, words, WordLog.offset(address), rows.remaining());
    kept.bytes().copyFrom(MemorySegment.ofBuffer(rows));
    return queue.add(kept);
  }

  private static ByteBuffer plain(PositionBatch batch) {
    var rows = new ByteWriter(batch.rowBytes());
    for (int row = 0; row < batch.size(); row++) {
      batch.copyRow(row, rows);
    }
    return ByteBuffer.wrap(rows.array(), 0, rows.size());
  }

  /// Returns once all that were added before the call are in the bins.
  void deal() {
    synchronized (dealing) {
      Kept next = first();
      if (next == null) {
        return;
      }
      var unpacker = new RowUnpacker();
      var batch = new PositionBatch();
      var copy = new ByteWriter();
      for (; next != null; next = afterFirst()) {
        copy.reserve(next.length + 2 * Long.BYTES);
        MemorySegment.ofArray(copy.array()).copyFrom(next.bytes());
        log.deal(
            next.number,
            next.isPacked
                ? unpacker.unpack(new ByteReader(copy.array(), 0, next.length), batch)
                : batch.decode(copy.array(), 0, next.length));
      }
    }
  }

  private synchronized @Nullable Kept first() {
    return queue.peek();
  }

  private synchronized @Nullable Kept afterFirst() {
    queue.remove();
    if (queue.isEmpty()) {
      recycle();
    }
    return queue.peek();
  }

  /// Drops what is waiting, and hands its memory on. Nothing may be dealing.
  synchronized void recycle() {
    queue.clear();
    memory.recycle();
    memory = new WordLog(0);
  }
}
