package dev.waypost.store;

import dev.waypost.model.ByteWriter;

/// A track's bits while it grows: a chain of small chunks in an [Arena], and three words that say
/// where it stands.
///
/// ```
/// words = bits not yet in a chunk | rows (32), bit count (32) | first chunk (32), last chunk (32)
/// chunk = 7 words of bits | address of the next chunk
/// ```
///
/// Whole words never change once written, so a [Mark] stays readable while the track grows.
final class TrackChain implements TrackCodec.BitSink {
  static final int WORDS = 3;

  private static final int PENDING = 0;
  private static final int COUNTS = 1;
  private static final int CHUNKS = 2;
  private static final int CHUNK_WORDS = 7;

  private final Arena records;
  private final Arena arena;
  private int address;
  private long pending;
  private int bitCount;

  /// The three words are in `records`, and the chunks in `arena`.
  TrackChain(Arena records, Arena arena) {
    this.records = records;
    this.arena = arena;
  }

  /// Starts a row on the chain whose words are at this address.
  void beginRow(int wordsAddress) {
    address = wordsAddress;
    pending = records.get(address + PENDING);
    bitCount = (int) records.get(address + COUNTS);
  }

  void endRow() {
    records.set(address + PENDING, pending);
    records.set(address + COUNTS, ((records.get(address + COUNTS) >>> 32) + 1) << 32 | bitCount);
  }

  @Override
  public void put(long bits, int count) {
    int used = bitCount & 63;
    pending |= bits << used;
    if (used + count >= Long.SIZE) {
      storePending();
      pending = bits >>> (Long.SIZE - used);
    }
    bitCount += count;
  }

  private void storePending() {
    long chunks = records.get(address + CHUNKS);
    int last = (int) chunks;
    int inChunk = (bitCount >>> 6) % CHUNK_WORDS;
    if (inChunk == 0) {
      int fresh = arena.allocate(CHUNK_WORDS + 1);
      if (last != 0) {
        arena.set(last + CHUNK_WORDS, fresh);
      }
      records.set(address + CHUNKS, (last == 0 ? fresh : chunks >>> 32) << 32 | fresh);
      last = fresh;
    }
    arena.set(last + inChunk, pending);
  }

  /// A copy of a chain's three words.
  record Mark(long pending, long counts, long chunks) {
    static Mark at(long[] words, int index) {
      return new Mark(words[index + PENDING], words[index + COUNTS], words[index + CHUNKS]);
    }

    int rows() {
      return (int) (counts >>> 32);
    }

    /// Replaces the content of `out` with the bits that the chain had.
    void copyBits(Arena arena, ByteWriter out) {
      out.clear();
      int bitCount = (int) counts;
      int chunk = (int) (chunks >>> 32);
      for (int left = bitCount >>> 6; left > 0; left -= CHUNK_WORDS) {
        out.raw(arena.page(chunk), Arena.offset(chunk), Math.min(left, CHUNK_WORDS) * Long.BYTES);
        chunk = left > CHUNK_WORDS ? (int) arena.get(chunk + CHUNK_WORDS) : 0;
      }
      out.i64(pending).truncate(Math.ceilDiv(bitCount, Byte.SIZE));
    }
  }
}
