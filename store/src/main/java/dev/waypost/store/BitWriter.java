package dev.waypost.store;

import dev.waypost.model.ByteWriter;

/// Writes what [BitReader] reads.
final class BitWriter {
  private final ByteWriter bytes = new ByteWriter();
  private long pending;
  private int used;

  void clear() {
    bytes.clear();
    pending = 0;
    used = 0;
  }

  /// Adds up to 63 bits, lowest first.
  void put(long bits, int count) {
    pending |= bits << used;
    used += count;
    if (used >= Long.SIZE) {
      bytes.i64(pending);
      used -= Long.SIZE;
      pending = bits >>> (count - used);
    }
  }

  /// All the bits, padded to a whole byte. Nothing more may be put until [#clear].
  ByteWriter finish() {
    int size = bytes.size() + Math.ceilDiv(used, Byte.SIZE);
    bytes.i64(pending).truncate(size);
    return bytes;
  }
}
