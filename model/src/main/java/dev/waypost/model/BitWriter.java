package dev.waypost.model;

import java.util.Arrays;

/// Writes what [BitReader] reads.
public final class BitWriter {
  public static final int MOST_BITS_OF_ALL = 56;

  private byte[] bytes = new byte[256];
  private int size;
  private long pending;
  private int used;

  public void clear() {
    size = 0;
    pending = 0;
    used = 0;
  }

  /// Makes room for so many more calls of [#put].
  public void reserve(int puts) {
    int needed = size + (puts + 2) * Long.BYTES;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
  }

  /// Adds up to 64 bits, lowest first. It has no branch, as the ends of words cannot be predicted.
  public void put(long bits, int count) {
    long word = pending | bits << used;
    LittleEndian.putLong(bytes, size, word);
    int total = used + count;
    long full = -(total >>> 6);
    pending = (word & ~full) | (bits >>> 1 >>> (Long.SIZE - 1 - used) & full);
    size += Long.BYTES & (int) full;
    used = total & (Long.SIZE - 1);
  }

  /// As many calls of [#put] would, for counts of up to [#MOST_BITS_OF_ALL].
  public void putAll(long[] bits, long[] counts, int from, int to) {
    byte[] into = bytes;
    int at = size + (used >>> 3);
    int filled = used & 7;
    LittleEndian.putLong(into, size, pending);
    long word = pending >>> (used - filled);
    for (int i = from; i < to; i++) {
      word |= bits[i] << filled;
      LittleEndian.putLong(into, at, word);
      filled += (int) counts[i];
      at += filled >>> 3;
      word >>>= filled & ~7;
      filled &= 7;
    }
    size = at;
    used = filled;
    pending = word;
  }

  /// Pads the bits to a whole byte, and returns how many bytes of the [#array] they take.
  public int finish() {
    LittleEndian.putLong(bytes, size, pending);
    return size + Math.ceilDiv(used, Byte.SIZE);
  }

  public byte[] array() {
    return bytes;
  }
}
