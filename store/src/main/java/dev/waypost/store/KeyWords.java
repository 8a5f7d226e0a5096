package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Halves;
import dev.waypost.model.LittleEndian;
import java.util.Arrays;

/// A [DeviceKey] as words, which are quick to copy and compare. Keys are equal if their words are.
///
/// ```
/// key = its first eight bytes | its last eight | the words between, if it has more than 16
/// ```
///
/// A key of under eight bytes has its first and last four, and then zero. No key begins with a word
/// of zero, so that stands for one of the [LongKeys], whose number follows.
final class KeyWords {
  static final int FEWEST = 2;

  private KeyWords() {}

  /// Of a key with so many bytes.
  static int count(int length) {
    return Math.max(FEWEST, (length + Long.BYTES - 1) >> 3);
  }

  /// In bytes.
  static int length(long firstWord) {
    return DeviceKey.HEADER_BYTES + ((int) firstWord & 0xff) + ((int) firstWord >>> 8 & 0xff) + 2;
  }

  static void write(byte[] bytes, int from, int length, long[] words, int at) {
    if (length < Long.BYTES) {
      int end = LittleEndian.getInt(bytes, from + length - Integer.BYTES);
      words[at] = Halves.pair(end, LittleEndian.getInt(bytes, from));
      words[at + 1] = 0;
      return;
    }
    words[at] = LittleEndian.getLong(bytes, from);
    words[at + 1] = LittleEndian.getLong(bytes, from + length - Long.BYTES);
    for (int i = FEWEST; i * Long.BYTES < length; i++) {
      words[at + i] = LittleEndian.getLong(bytes, from + (i - 1) * Long.BYTES);
    }
  }

  /// `key` has its [#length].
  static void read(long[] words, int at, byte[] key) {
    if (key.length < Long.BYTES) {
      LittleEndian.putInt(key, 0, Halves.low(words[at]));
      LittleEndian.putInt(key, key.length - Integer.BYTES, Halves.high(words[at]));
      return;
    }
    LittleEndian.putLong(key, 0, words[at]);
    LittleEndian.putLong(key, key.length - Long.BYTES, words[at + 1]);
    for (int i = FEWEST; i * Long.BYTES < key.length; i++) {
      LittleEndian.putLong(key, (i - 1) * Long.BYTES, words[at + i]);
    }
  }

  static boolean same(long[] one, int a, long[] other, int b) {
    if (one[a] != other[b] || one[a + 1] != other[b + 1]) {
      return false;
    }
    int count = count(length(one[a]));
    return count == FEWEST
        || Arrays.equals(one, a + FEWEST, a + count, other, b + FEWEST, b + count);
  }
}
