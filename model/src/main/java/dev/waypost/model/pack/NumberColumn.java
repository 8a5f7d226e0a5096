package dev.waypost.model.pack;

import dev.waypost.model.BitReader;
import dev.waypost.model.BitWriter;
import dev.waypost.model.Varints;
import java.util.Arrays;

/// One varint field of the rows of a [RowBlock] that have it, coded as steps from row to row. A
/// step has one of two widths, so that a few late positions do not widen all the others.
///
/// ```
/// column = 54 bits, the first value | 6 bits each: zeros that end every step, narrow, wide
///          | for each later value: unless narrow is wide, 1 bit that is set for wide | zigzag step
/// ```
final class NumberColumn {
  /// Enough for every field of a valid row.
  static final int VALUE_BITS = 54;

  private static final int WIDTH_BITS = 6;

  final long[] values = new long[RowBlock.ROWS];
  private final long[] steps = new long[RowBlock.ROWS];
  private final long[] widths = new long[RowBlock.ROWS];
  private final int[] stepsOfWidth = new int[Long.SIZE];

  void write(int count, BitWriter out) {
    long ends = 0;
    long all = 0;
    System.arraycopy(values, 0, steps, 1, count - 1);
    for (int i = 1; i < count; i++) {
      long step = values[i] - steps[i];
      steps[i] = Varints.zigzag(step);
      ends |= step;
      all |= steps[i];
    }
    int zeros = Long.numberOfTrailingZeros(ends) % Long.SIZE;
    int wide = widthOf(all >>> zeros);
    int narrow = bestNarrow(count, zeros, wide);
    int markBits = narrow == wide ? 0 : 1;
    long narrowBits = (long) markBits + narrow;
    long moreBits = (long) wide - narrow;
    out.reserve(2 + count);
    out.put(values[0], VALUE_BITS);
    out.put(zeros | narrow << WIDTH_BITS | wide << (2 * WIDTH_BITS), 3 * WIDTH_BITS);
    for (int i = 1; i < count; i++) {
      long step = steps[i] >>> zeros;
      long isWide = -(step >>> narrow) >> (Long.SIZE - 1);
      steps[i] = (step << markBits) - isWide;
      widths[i] = narrowBits + (moreBits & isWide);
    }
    out.putAll(steps, widths, 1, count);
  }

  /// That which saves the most bits in a sample.
  private int bestNarrow(int count, int zeros, int wide) {
    Arrays.fill(stepsOfWidth, 0);
    int sampled = 0;
    for (int i = 1; i < count; i += RowBlock.ROWS_PER_SAMPLE) {
      stepsOfWidth[widthOf(steps[i] >>> zeros)]++;
      sampled++;
    }
    int best = wide;
    for (int narrow = 0, fitting = 0, mostSaved = 0; narrow < wide; narrow++) {
      fitting += stepsOfWidth[narrow];
      int saved = fitting * (wide - narrow) - sampled;
      if (saved > mostSaved) {
        mostSaved = saved;
        best = narrow;
      }
    }
    return best;
  }

  private static int widthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  void read(int count, BitReader in) {
    long value = in.take(VALUE_BITS);
    int zeros = (int) in.take(WIDTH_BITS);
    int narrow = (int) in.take(WIDTH_BITS);
    int wide = (int) in.take(WIDTH_BITS);
    int markBits = narrow == wide ? 0 : 1;
    values[0] = value;
    for (int i = 1; i < count; i++) {
      long bits = in.peek();
      int width = markBits + narrow + ((wide - narrow) & -((int) bits & 1));
      in.skip(width);
      value += Varints.unzigzag((bits & ~(-1L << width)) >>> markBits) << zeros;
      values[i] = value;
    }
  }
}
