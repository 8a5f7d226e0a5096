package dev.waypost.engine;

import dev.waypost.model.LittleEndian;
import java.util.Arrays;

/// The start of a device's key as three words of its row, with zeros after its end. Most keys fit
/// whole, and are then compared with no further read from memory.
final class InlineKey {
  static final int WORDS = 3;
  static final int BYTES = WORDS * Long.BYTES;

  private InlineKey() {}

  static void write(byte[] key, int offset, int length, long[] row, int at) {
    for (int word = 0; word < WORDS; word++) {
      row[at + word] = word(key, offset, length, word);
    }
  }

  static boolean matches(byte[] key, int offset, int length, long[] row, int at) {
    return ((row[at] ^ word(key, offset, length, 0))
            | (row[at + 1] ^ word(key, offset, length, 1))
            | (row[at + 2] ^ word(key, offset, length, 2)))
        == 0;
  }

  /// Fills and returns an array of [#BYTES].
  static byte[] read(long[] row, int at, byte[] into) {
    for (int word = 0; word < WORDS; word++) {
      LittleEndian.putLong(into, word * Long.BYTES, row[at + word]);
    }
    return into;
  }

  private static long word(byte[] key, int offset, int length, int word) {
    int from = offset + word * Long.BYTES;
    long all =
        from + Long.BYTES <= key.length
            ? LittleEndian.getLong(key, from)
            : LittleEndian.getLong(Arrays.copyOfRange(key, offset, offset + BYTES), from - offset);
    // Two shifts, since one cannot be of all 64 bits. Lengths vary, so a branch would cost more.
    int halfBits = 4 * Math.max(0, Math.min(length - word * Long.BYTES, Long.BYTES));
    return all & ~(-1L << halfBits << halfBits);
  }
}
