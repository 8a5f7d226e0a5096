package dev.waypost.engine.storage;

import dev.waypost.model.LittleEndian;
import java.util.Arrays;

/// The start of a device's key as three words of its row, with zeros after its end. Most keys fit
/// whole, and are then compared with no further read from memory.
public final class InlineKey {
  public static final int WORDS = 3;
  public static final int BYTES = WORDS * Long.BYTES;

  private InlineKey() {}

  public static void write(byte[] key, int offset, int length, long[] row, int at) {
    if (offset + BYTES > key.length) {
      write(Arrays.copyOfRange(key, offset, offset + BYTES), 0, length, row, at);
      return;
    }
    for (int word = 0; word < WORDS; word++) {
      int halfBits = Math.clamp(length - word * Long.BYTES, 0, Long.BYTES) * Byte.SIZE / 2;
      long kept = ~(-1L << halfBits << halfBits);
      row[at + word] = LittleEndian.getLong(key, offset + word * Long.BYTES) & kept;
    }
  }

  /// Lengths vary, so this counts the bits that agree, which takes no branch.
  public static boolean matches(byte[] key, int offset, int length, long[] row, int at) {
    if (offset + BYTES > key.length) {
      return matches(Arrays.copyOfRange(key, offset, offset + BYTES), 0, length, row, at);
    }
    int first = Long.numberOfTrailingZeros(row[at] ^ LittleEndian.getLong(key, offset));
    int second = Long.numberOfTrailingZeros(row[at + 1] ^ LittleEndian.getLong(key, offset + 8));
    int third = Long.numberOfTrailingZeros(row[at + 2] ^ LittleEndian.getLong(key, offset + 16));
    return first + (first >> 6) * (second + (second >> 6) * third) >= length * Byte.SIZE;
  }

  /// Fills and returns an array of [#BYTES].
  public static byte[] read(long[] row, int at, byte[] into) {
    for (int word = 0; word < WORDS; word++) {
      LittleEndian.putLong(into, word * Long.BYTES, row[at + word]);
    }
    return into;
  }
}
