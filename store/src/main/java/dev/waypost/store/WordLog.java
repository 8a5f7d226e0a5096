package dev.waypost.store;

import dev.waypost.model.HeapPlan;
import java.util.Arrays;

/// Records of words, in blocks that never move. An address is a block's number and an offset in it.
/// It is positive, and rises in the order of adding. For one thread at a time.
final class WordLog {
  private static final int OFFSET_BITS = 22;
  private static final int FIRST_BLOCK_WORDS = 1 << 9;

  /// No record has the address 0.
  private static final int FIRST_OFFSET = 1;

  /// Just under a region of the heap, as G1 sizes them. It never copies an array that large.
  private static final int LARGE_BLOCK_WORDS =
      Math.clamp(Long.highestOneBit(HeapPlan.HERE.heapBytes() / 1024 - 1), 4 << 20, 32 << 20)
              / Long.BYTES
          - 8;

  private long[][] blocks = new long[0][];
  private long[] last = new long[0];
  private int used = FIRST_OFFSET;
  private int nextBlockWords;
  private long words;

  /// `expectedWords` lets a busy shard's log start with large blocks.
  WordLog(long expectedWords) {
    nextBlockWords = blockWordsFor(expectedWords);
  }

  /// There are few sizes, so that a [WordPool] has the one that is wanted.
  private static int blockWordsFor(long wanted) {
    long size = FIRST_BLOCK_WORDS;
    while (size < wanted) {
      size *= 2;
    }
    return (int) Math.min(size, LARGE_BLOCK_WORDS);
  }

  /// Makes room for a record, whose words may hold anything, and returns its address.
  int add(int length) {
    if (length > last.length - used) {
      addBlock(length);
    }
    int address = (blocks.length - 1) << OFFSET_BITS | used;
    used += length;
    return address;
  }

  private void addBlock(int leastWords) {
    words += used;
    last = WordPool.take(Math.max(nextBlockWords, FIRST_OFFSET + leastWords));
    blocks = Arrays.copyOf(blocks, blocks.length + 1);
    blocks[blocks.length - 1] = last;
    used = FIRST_OFFSET;
    nextBlockWords = blockWordsFor(words + last.length);
  }

  long words() {
    return words + used;
  }

  /// Those that there are now. The array never changes.
  long[][] blocks() {
    return blocks;
  }

  static long[] block(long[][] blocks, int address) {
    return blocks[address >>> OFFSET_BITS];
  }

  /// Where a record starts in its [#block].
  static int offset(int address) {
    return address & ((1 << OFFSET_BITS) - 1);
  }

  /// Hands its memory on. Nothing may read its blocks afterwards.
  void recycle() {
    Arrays.stream(blocks).forEach(WordPool::give);
    blocks = new long[0][];
  }
}
