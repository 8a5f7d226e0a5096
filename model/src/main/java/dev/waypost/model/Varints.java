package dev.waypost.model;

/// The arithmetic of varints of up to eight bytes, each held in one little-endian word.
/// [Long#compress] would be shorter, but is slow on many processors.
public final class Varints {
  /// That of the longest varint.
  public static final int MOST_BYTES = 10;

  private static final long TOPS = 0x8080_8080_8080_8080L;
  private static final long ONES = TOPS >>> 7;

  private Varints() {}

  /// The bytes of the varint that starts the word, or 9 if it does not end there.
  public static int lengthIn(long word) {
    return 1 + (Long.numberOfTrailingZeros(~word & TOPS) >>> 3);
  }

  /// The bytes of the `count` varints that start two words, or 17 if they do not end there.
  public static int lengthOfFirst(int count, long word, long next) {
    // Each byte of these is the number of varints that have ended by then.
    long ended = ((~word & TOPS) >>> 7) * ONES;
    long endedInNext = (((~next & TOPS) >>> 7) + (ended >>> 56)) * ONES;
    long lacking = TOPS - count * ONES;
    return Long.bitCount(~(ended + lacking) & TOPS)
        + Long.bitCount(~(endedInNext + lacking) & TOPS)
        + Math.min(count, 1);
  }

  /// The value of the varint that starts the word.
  public static long valueIn(long word) {
    long ends = ~word & TOPS;
    long own = word & (ends ^ (ends - 1));
    long pairs = (own & 0x007f_007f_007f_007fL) | ((own & 0x7f00_7f00_7f00_7f00L) >>> 1);
    long fours = (pairs & 0x0000_3fff_0000_3fffL) | ((pairs & 0x3fff_0000_3fff_0000L) >>> 2);
    return (fours & 0xfff_ffffL) | (fours >>> 32 << 28);
  }

  /// The bytes of a value's shortest varint.
  public static int lengthOf(long value) {
    return ((70 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8; // This divides by seven.
  }

  /// That varint, for a value below 2^56.
  public static long wordOf(long value) {
    long fours = (value & 0xfff_ffffL) | (value >>> 28 << 32);
    long pairs = (fours & 0x0000_3fff_0000_3fffL) | ((fours << 2) & 0x3fff_0000_3fff_0000L);
    long sevens = (pairs & 0x007f_007f_007f_007fL) | ((pairs << 1) & 0x7f00_7f00_7f00_7f00L);
    return sevens | (TOPS & (-1L >>> Long.numberOfLeadingZeros(sevens | 1)));
  }

  /// Writes a value as [ByteWriter#signed] does, with no branch on a length of up to eight bytes,
  /// and returns where it ends. It may overwrite [#MOST_BYTES].
  public static int putSigned(byte[] bytes, int at, long value) {
    long coded = zigzag(value);
    if (coded >>> 56 == 0) {
      LittleEndian.putLong(bytes, at, wordOf(coded));
    } else {
      LittleEndian.putLong(bytes, at, wordOf(coded << 8 >>> 8) | TOPS);
      bytes[at + 8] = (byte) (coded >>> 56);
      bytes[at + 9] = 1;
    }
    return at + lengthOf(coded);
  }

  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
