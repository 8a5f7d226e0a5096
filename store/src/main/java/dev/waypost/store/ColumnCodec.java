package dev.waypost.store;

import static dev.waypost.model.Varints.unzigzag;
import static dev.waypost.model.Varints.zigzag;

import dev.waypost.model.BitReader;
import dev.waypost.model.BitWriter;

/// Codes a short column of numbers that change little, or at a steady rate. They lie within 2^53 of
/// zero.
///
/// ```
/// column = wide change from the value before | unless that is all: 1 bit, steady | misses
/// misses = if steady: wide first step | 0 if they are all zero, or 1 | 6 bits of order | codes
/// wide   = 0 for zero, or 1 | 6 bits of length | the bits but the top one
/// ```
///
/// A miss is the step from one value to the next, less the step before if the column is steady. Its
/// code is exponential Golomb, so an outlier costs only its own bits. All numbers are zigzagged.
final class ColumnCodec {
  private static final int LENGTH_BITS = 6;

  private ColumnCodec() {}

  /// The most calls of [BitWriter#put] that a column of so many values takes.
  static int mostPuts(int count) {
    return 4 + 2 * count;
  }

  static void write(long[] values, int count, long before, BitWriter out) {
    putWide(values[0] - before, out);
    if (count == 1) {
      return;
    }
    long firstStep = values[1] - values[0];
    int stepBits = bitLength(zigzag(firstStep));
    int bendBits = 0;
    long lastStep = firstStep;
    for (int i = 2; i < count; i++) {
      long step = values[i] - values[i - 1];
      stepBits += bitLength(zigzag(step));
      bendBits += bitLength(zigzag(step - lastStep));
      lastStep = step;
    }
    boolean steady = bendBits + bitLength(zigzag(firstStep)) + LENGTH_BITS < stepBits;
    out.put(steady ? 1 : 0, 1);
    if (steady) {
      putWide(firstStep, out);
      putMisses(values, 2, count, -1, bendBits, out);
    } else {
      putMisses(values, 1, count, 0, stepBits, out);
    }
  }

  /// `carried` masks how much of each step is expected again: all or none.
  private static void putMisses(
      long[] values, int from, int count, long carried, int totalBits, BitWriter out) {
    if (totalBits == 0) {
      out.put(0, 1);
      return;
    }
    int order = totalBits / (count - from);
    out.put(order << 1 | 1, 1 + LENGTH_BITS);
    long expected = (values[1] - values[0]) & carried;
    for (int i = from; i < count; i++) {
      long step = values[i] - values[i - 1];
      long shifted = zigzag(step - expected) + (1L << order);
      expected = step & carried;
      int width = bitLength(shifted) - 1;
      long marked = (shifted ^ (1L << width)) << 1 | 1;
      int zeros = width - order;
      if (zeros + width + 1 < Long.SIZE) {
        out.put(marked << zeros, zeros + width + 1);
      } else {
        out.put(0, zeros);
        out.put(marked, width + 1);
      }
    }
  }

  static void read(BitReader in, long[] values, int count, long before) {
    values[0] = before + takeWide(in);
    if (count == 1) {
      return;
    }
    boolean steady = in.take(1) != 0;
    long expected = steady ? takeWide(in) : 0;
    values[1] = values[0] + expected;
    int order = in.take(1) == 0 ? -1 : (int) in.take(LENGTH_BITS);
    for (int i = steady ? 2 : 1; i < count; i++) {
      long step = expected + (order < 0 ? 0 : takeMiss(order, in));
      values[i] = values[i - 1] + step;
      expected = steady ? step : 0;
    }
  }

  private static long takeMiss(int order, BitReader in) {
    int zeros = in.zerosAhead();
    in.take(zeros + 1);
    return unzigzag((1L << (order + zeros) | in.take(order + zeros)) - (1L << order));
  }

  private static void putWide(long signed, BitWriter out) {
    long value = zigzag(signed);
    int width = bitLength(value) - 1;
    if (value == 0) {
      out.put(0, 1);
    } else {
      out.put(((value ^ (1L << width)) << LENGTH_BITS | width) << 1 | 1, 1 + LENGTH_BITS + width);
    }
  }

  private static long takeWide(BitReader in) {
    if (in.take(1) == 0) {
      return 0;
    }
    int width = (int) in.take(LENGTH_BITS);
    return unzigzag(1L << width | in.take(width));
  }

  private static int bitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
