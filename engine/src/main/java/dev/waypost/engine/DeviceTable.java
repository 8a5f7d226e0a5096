package dev.waypost.engine;

import dev.waypost.model.DeviceKey;

/// Numbers a shard's devices in the order first heard, and finds them by key.
final class DeviceTable {
  static final int NONE = -1;

  private final Rows rows;
  private int size;

  /// Open addressing, at most half full. A slot is the low half of a key's hash, then its device's
  /// number plus one. The high bits of the hash are of no use: they chose the shard.
  private long[] slots = new long[64];

  DeviceTable(Rows rows) {
    this.rows = rows;
  }

  int size() {
    return size;
  }

  /// The first device with such a hash, which is nearly always the right one, or [#NONE].
  int guess(long hash) {
    int mask = slots.length - 1;
    for (int i = (int) hash & mask; slots[i] != 0; i = (i + 1) & mask) {
      if ((int) (slots[i] >>> Integer.SIZE) == (int) hash) {
        return (int) slots[i] - 1;
      }
    }
    return NONE;
  }

  /// See [ReadAhead].
  long touchSlot(long hash) {
    return slots[(int) hash & (slots.length - 1)];
  }

  /// Moves `device` to the one with this key, if there is one.
  boolean find(byte[] key, int offset, long hash, Device device) {
    int length = DeviceKey.length(key, offset);
    int mask = slots.length - 1;
    for (int i = (int) hash & mask; slots[i] != 0; i = (i + 1) & mask) {
      if ((int) (slots[i] >>> Integer.SIZE) == (int) hash
          && device.moveTo((int) slots[i] - 1).hasKey(key, offset, length)) {
        return true;
      }
    }
    return false;
  }

  /// Adds a row of zeros for a key that is not there, and returns its number.
  int add(long hash) {
    rows.reserve(size + 1);
    if (size * 2L >= slots.length) {
      long[] old = slots;
      slots = new long[old.length * 2];
      for (long slot : old) {
        if (slot != 0) {
          insert(slot);
        }
      }
    }
    insert(hash << Integer.SIZE | ++size);
    return size - 1;
  }

  private void insert(long slot) {
    int mask = slots.length - 1;
    int i = (int) (slot >>> Integer.SIZE) & mask;
    while (slots[i] != 0) {
      i = (i + 1) & mask;
    }
    slots[i] = slot;
  }
}
