package dev.waypost.engine;

import dev.waypost.model.DeviceKey;
import java.util.Arrays;

/// Every device of a shard, numbered in the order first heard, and an index of them by key.
final class DeviceTable {
  static final int PAGE_BITS = 10;
  static final int PAGE_DEVICES = 1 << PAGE_BITS;
  static final int NONE = -1;

  private static final int WORDS_PER_CACHE_LINE = 8;

  private Page[] pages = new Page[0];
  private int size;

  /// Open addressing. A slot is the low half of a key's hash, then its device's number plus one.
  /// The high bits of the hash are of no use: they chose the shard.
  private long[] slots = new long[64];

  int size() {
    return size;
  }

  Page page(int device) {
    return pages[device >>> PAGE_BITS];
  }

  Device at(int index, Device device) {
    return device.moveTo(page(index), index & (PAGE_DEVICES - 1), index);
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

  /// Reads what [#guess] will, so that the wait for memory overlaps with others.
  long touchSlot(long hash) {
    return slots[(int) hash & (slots.length - 1)];
  }

  /// The same for a device's row.
  long touchRow(int index) {
    long[] rows = page(index).rows;
    int at = (index & (PAGE_DEVICES - 1)) * Device.WORDS;
    long sum = rows[at + Device.WORDS - 1];
    for (int word = 0; word < Device.WORDS; word += WORDS_PER_CACHE_LINE) {
      sum += rows[at + word];
    }
    return sum;
  }

  /// The same for its extras and long key.
  long touchExtras(int index) {
    Page page = page(index);
    Extras extras = page.extras[index & (PAGE_DEVICES - 1)];
    byte[] key = page.longKeys[index & (PAGE_DEVICES - 1)];
    return (extras == null ? 0 : extras.touch()) + (key == null ? 0 : key[key.length - 1]);
  }

  /// The same for its episodes, if they are few.
  long touchEpisodes(int index) {
    Episodes episodes = page(index).episodes[index & (PAGE_DEVICES - 1)];
    return episodes == null ? 0 : episodes.touch();
  }

  /// Moves `device` to the one with this key, if there is one.
  boolean find(byte[] key, int offset, long hash, Device device) {
    int length = DeviceKey.length(key, offset);
    int mask = slots.length - 1;
    for (int i = (int) hash & mask; slots[i] != 0; i = (i + 1) & mask) {
      if ((int) (slots[i] >>> Integer.SIZE) == (int) hash
          && at((int) slots[i] - 1, device).hasKey(key, offset, length)) {
        return true;
      }
    }
    return false;
  }

  /// Moves `device` to a new row of zeros, for a key that is not there.
  Device add(long hash, Device device) {
    int page = size >>> PAGE_BITS;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, page + 1);
      pages[page] = new Page(PAGE_DEVICES);
    }
    if (size * 3L >= slots.length * 2L) {
      long[] old = slots;
      slots = new long[old.length * 2];
      for (long slot : old) {
        if (slot != 0) {
          insert(slot);
        }
      }
    }
    insert(hash << Integer.SIZE | ++size);
    return at(size - 1, device);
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
