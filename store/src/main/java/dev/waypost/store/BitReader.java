package dev.waypost.store;

import dev.waypost.model.LittleEndian;
import java.util.Arrays;

/// Reads bits, lowest first.
final class BitReader {
  private final byte[] bytes;
  private long position;

  BitReader(byte[] bytes, int offset, int length) {
    // The spare bytes let every read load a whole word.
    this.bytes = Arrays.copyOfRange(bytes, offset, offset + length + Long.BYTES);
  }

  /// Reads up to 56 bits.
  long take(int count) {
    long bits = peek() & ((1L << count) - 1);
    position += count;
    return bits;
  }

  int zerosAhead() {
    return Long.numberOfTrailingZeros(peek());
  }

  private long peek() {
    return LittleEndian.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
  }
}
