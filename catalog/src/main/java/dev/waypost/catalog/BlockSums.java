package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.waypost.geo.memory.Region;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// A checksum in memory for each small block of a growing file, so that a few bytes can be checked
/// without their whole record. One thread adds; any may check.
final class BlockSums {
  static final int BLOCK_BYTES = 512;

  /// Where the bytes end, and the sum of the block that is not full.
  private record Tail(long end, int sum) {}

  private final long start;
  private final Region sums = Region.inMemory();
  private final CRC32C running = new CRC32C();
  private volatile Tail tail;

  /// @param start the offset of the first byte that will be added, within the first block
  BlockSums(int start) {
    this.start = start;
    tail = new Tail(start, 0);
  }

  /// Takes the file's next bytes.
  void add(ByteBuffer bytes) {
    long end = tail.end();
    for (int limit = bytes.limit(); bytes.position() < limit; ) {
      int count = Math.min(limit - bytes.position(), BLOCK_BYTES - (int) (end % BLOCK_BYTES));
      running.update(bytes.limit(bytes.position() + count));
      end += count;
      if (end % BLOCK_BYTES == 0) {
        long place = sums.allocate(Integer.BYTES);
        sums.memory().set(JAVA_INT, place, (int) running.getValue());
        running.reset();
      }
    }
    tail = new Tail(end, (int) running.getValue());
  }

  /// Where the first block starts that holds any of these bytes and has changed, or -1.
  long firstChanged(Region file, long from, long to) {
    Tail last = tail;
    MemorySegment memory = file.memory(); // Taken after the tail, so that it reaches that far.
    for (long block = from / BLOCK_BYTES; block * BLOCK_BYTES < to; block++) {
      long first = Math.max(start, block * BLOCK_BYTES);
      long end = (block + 1) * BLOCK_BYTES;
      int expected = end > last.end() ? last.sum() : sums.memory().getAtIndex(JAVA_INT, block);
      var sum = new CRC32C();
      sum.update(memory.asSlice(first, Math.min(end, last.end()) - first).asByteBuffer());
      if ((int) sum.getValue() != expected) {
        return first;
      }
    }
    return -1;
  }
}
