package dev.waypost.store;

import dev.waypost.model.LittleEndian;
import java.util.Arrays;

/// Writes what [BitReader] reads.
final class BitWriter {
  private byte[] bytes = new byte[256];
  private int size;
  private long pending;
  private int used;

  void clear() {
    size = 0;
    pending = 0;
    used = 0;
  }

  /// Makes room for so many more calls of [#put].
  void reserve(int puts) {
    int needed = size + (puts + 2) * Long.BYTES;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
  }

  /// Adds up to 63 bits, lowest first. It has no branch, as the ends of words cannot be predicted.
  void put(long bits, int count) {
    long word = pending | bits << used;
    LittleEndian.putLong(bytes, size, word);
    int total = used + count;
    long full = -(total >>> 6);
    pending = (word & ~full) | (bits >>> 1 >>> (Long.SIZE - 1 - used) & full);
    size += Long.BYTES & (int) full;
    used = total & (Long.SIZE - 1);
  }

  /// Pads the bits to a whole byte, and returns how many bytes of the [#array] they take.
  int finish() {
    LittleEndian.putLong(bytes, size, pending);
    return size + Math.ceilDiv(used, Byte.SIZE);
  }

  byte[] array() {
    return bytes;
  }
}
