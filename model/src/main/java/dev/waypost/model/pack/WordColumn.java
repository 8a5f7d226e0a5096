package dev.waypost.model.pack;

import dev.waypost.model.BitReader;
import dev.waypost.model.BitWriter;

/// Up to eight bytes of each row of a [RowBlock], coded as only those bits that differ among the
/// rows. A digit then takes four bits, and a prefix that all share takes none.
///
/// ```
/// column = 64 bits, which vary | 64 bits, the value of the others
///          | 1 bit, repeats | if so: 1 bit for each row, set if its word is that of the row before
///          | the varying bits of each other row's bytes
/// ```
final class WordColumn {
  /// Zero beyond the row's own bytes. Writing changes them.
  final long[] words = new long[RowBlock.ROWS];

  /// Ones in the bytes that the row has, which are the lowest. Writing and reading may change them.
  final long[] extents = new long[RowBlock.ROWS];

  private final long[] repeats = new long[RowBlock.ROWS];

  /// The extent of from none to eight bytes.
  static long extentOf(int bytes) {
    int halfBits = 4 * bytes;
    return ~(-1L << halfBits << halfBits);
  }

  void write(int rows, BitWriter out) {
    long ones = 0;
    long zeros = 0;
    for (int i = 0; i < rows; i++) {
      ones |= words[i];
      zeros |= words[i] ^ extents[i];
    }
    long varying = ones & zeros;
    boolean marksRepeats = repeatsPay(rows, varying);
    out.reserve(3 + 2 * rows);
    out.put(varying, Long.SIZE);
    out.put(ones & ~zeros, Long.SIZE);
    out.put(marksRepeats ? 1 : 0, 1);
    if (marksRepeats) {
      writeRepeats(rows, out);
    }
    if (Long.bitCount(varying) > BitWriter.MOST_BITS_OF_ALL) {
      for (int i = 0; i < rows; i++) {
        out.put(Long.compress(words[i] & extents[i], varying), Long.bitCount(varying & extents[i]));
      }
      return;
    }
    for (int i = 0; i < rows; i++) {
      words[i] = Long.compress(words[i] & extents[i], varying);
      extents[i] = Long.bitCount(varying & extents[i]);
    }
    out.putAll(words, extents, 0, rows);
  }

  /// Whether a sample shows that marks would save well over the bit that each costs.
  private boolean repeatsPay(int rows, long varying) {
    int saved = 0;
    for (int i = 1; i < rows; i += RowBlock.ROWS_PER_SAMPLE) {
      saved += (words[i] == words[i - 1] ? Long.bitCount(varying & extents[i]) : 0) - 3;
    }
    return saved > 0;
  }

  private void writeRepeats(int rows, BitWriter out) {
    for (int i = 1; i < rows; i++) {
      long same = Long.numberOfTrailingZeros(words[i] ^ words[i - 1]) / Long.SIZE;
      out.put(same, 1);
      extents[i] &= same - 1;
    }
  }

  /// Fills in the [#words] that have the [#extents].
  void read(int rows, BitReader in) {
    long varying = in.takeWord(Long.SIZE);
    long constant = in.takeWord(Long.SIZE);
    boolean marksRepeats = in.take(1) != 0;
    for (int i = 1; marksRepeats && i < rows; i++) {
      repeats[i] = -in.take(1);
      extents[i] &= ~repeats[i];
    }
    for (int i = 0; i < rows; i++) {
      long bits = in.takeWord(Long.bitCount(varying & extents[i]));
      words[i] = (Long.expand(bits, varying) | constant) & extents[i];
    }
    for (int i = 1; marksRepeats && i < rows; i++) {
      words[i] |= words[i - 1] & repeats[i];
    }
  }
}
