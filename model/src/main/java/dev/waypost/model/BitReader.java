package dev.waypost.model;

import java.util.Arrays;

/// Reads bits, lowest first.
public final class BitReader {
  private static final int SPARE_BYTES = Long.BYTES + 1;

  private final byte[] bytes;
  private long position;

  public BitReader(byte[] bytes, int offset, int length) {
    // Spare bytes let every read load a whole word.
    int end = offset + length + SPARE_BYTES;
    this.bytes = end <= bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, end);
    position = end <= bytes.length ? (long) Byte.SIZE * offset : 0;
  }

  /// Reads up to 56 bits.
  public long take(int count) {
    long bits = peek() & ((1L << count) - 1);
    position += count;
    return bits;
  }

  public int zerosAhead() {
    return Long.numberOfTrailingZeros(peek());
  }

  /// Reads up to 64 bits. Above them, the word has those that follow.
  public long takeWord(int count) {
    long ninth = bytes[(int) (position >>> 3) + Long.BYTES];
    long word = peek() | ninth << 1 << (Long.SIZE - 1 - (position & 7));
    position += count;
    return word;
  }

  public void skip(int count) {
    position += count;
  }

  /// At least the next 56 bits.
  public long peek() {
    return LittleEndian.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
  }
}
