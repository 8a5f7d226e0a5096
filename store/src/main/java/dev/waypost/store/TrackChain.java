package dev.waypost.store;

import dev.waypost.model.ByteWriter;

/// A track's bits while it grows: a chain of small chunks in an [Arena], and three words, kept by
/// the caller, that say where it stands.
///
/// ```
/// words = bits not yet in a chunk | rows (32), bit count (32) | first chunk (32), last chunk (32)
/// chunk = 7 words of bits | address of the next chunk
/// ```
///
/// Whole words never change once written, so a copy of the three stays readable as the track grows.
final class TrackChain {
  static final int WORDS = 3;

  private static final int PENDING = 0;
  private static final int COUNTS = 1;
  private static final int CHUNKS = 2;
  private static final int CHUNK_WORDS = 7;

  private final Arena arena;
  private long pending;
  private int bitCount;
  private int firstChunk;
  private int lastChunk;

  TrackChain(Arena arena) {
    this.arena = arena;
  }

  void beginRow(long[] words, int at) {
    pending = words[at + PENDING];
    bitCount = (int) words[at + COUNTS];
    firstChunk = firstChunk(words, at);
    lastChunk = (int) words[at + CHUNKS];
  }

  void endRow(long[] words, int at) {
    words[at + PENDING] = pending;
    words[at + COUNTS] = (rows(words, at) + 1L) << 32 | bitCount;
    words[at + CHUNKS] = (long) firstChunk << 32 | lastChunk;
  }

  /// Adds up to 63 bits, lowest first.
  void put(long bits, int count) {
    int used = bitCount & 63;
    pending |= bits << used;
    if (used + count >= Long.SIZE) {
      storePending();
      pending = bits >>> (Long.SIZE - used);
    }
    bitCount += count;
  }

  private void storePending() {
    int inChunk = (bitCount >>> 6) % CHUNK_WORDS;
    if (inChunk == 0) {
      int fresh = arena.allocate(CHUNK_WORDS + 1);
      if (lastChunk == 0) {
        firstChunk = fresh;
      } else {
        arena.set(lastChunk + CHUNK_WORDS, fresh);
      }
      lastChunk = fresh;
    }
    arena.set(lastChunk + inChunk, pending);
  }

  static int rows(long[] words, int at) {
    return (int) (words[at + COUNTS] >>> 32);
  }

  static int bytes(long[] words, int at) {
    return Math.ceilDiv((int) words[at + COUNTS], Byte.SIZE);
  }

  private static int firstChunk(long[] words, int at) {
    return (int) (words[at + CHUNKS] >>> 32);
  }

  /// Adds to `out` the bits that a chain had when its words were these.
  static void copyBits(long[] words, int at, Arena arena, ByteWriter out) {
    int start = out.size();
    int bitCount = (int) words[at + COUNTS];
    int chunk = firstChunk(words, at);
    for (int left = bitCount >>> 6; left > 0; left -= CHUNK_WORDS) {
      for (int i = 0; i < Math.min(left, CHUNK_WORDS); i++) {
        out.i64(arena.get(chunk + i));
      }
      chunk = left > CHUNK_WORDS ? (int) arena.get(chunk + CHUNK_WORDS) : 0;
    }
    out.i64(words[at + PENDING]).truncate(start + bytes(words, at));
  }
}
