package dev.waypost.store;

import static dev.waypost.model.Varints.unzigzag;
import static dev.waypost.model.Varints.zigzag;

import dev.waypost.model.BitReader;
import dev.waypost.model.BitWriter;
import java.util.Arrays;

/// Codes a short column of numbers that change little, or at a steady rate. They lie within 2^53 of
/// zero. One instance serves one thread.
///
/// ```
/// column = 1 bit, counted in its round unit | wide change from the value before
///          | unless that is all: 1 bit, steady | misses
/// misses = if steady: wide first step | 0 if they are all zero, or 1 | 6 bits of order | codes
/// wide   = 0 for zero, or 1 | 6 bits of length | the bits but the top one
/// ```
///
/// A miss is the step from one value to the next, less the step before if the column is steady. Its
/// code is exponential Golomb, so an outlier costs only its own bits. All numbers are zigzagged.
final class ColumnCodec {
  private static final int LENGTH_BITS = 6;

  /// There is always room for so many codes, besides two for each value of a column.
  private static final int HEADER_CODES = 8;

  /// The codes that wait to be written, and their lengths. Working them out apart from writing them
  /// leaves no chain from one to the next.
  private long[] codes = new long[HEADER_CODES];

  private long[] lengths = new long[HEADER_CODES];
  private int count;

  /// Adds up to [BitWriter#MOST_BITS_OF_ALL]. A few such may come before the columns.
  void put(long bits, int length) {
    codes[count] = bits;
    lengths[count++] = length;
  }

  /// Writes out what has been added.
  void drainTo(BitWriter out) {
    out.reserve(count);
    out.putAll(codes, lengths, 0, count);
    count = 0;
  }

  /// It may change the values. `unit` is 1, which is never used, or 10 or 1,000.
  void add(long[] values, int from, int to, long before, int unit) {
    int room = count + HEADER_CODES + 2 * (to - from);
    if (room > codes.length) {
      codes = Arrays.copyOf(codes, 2 * room);
      lengths = Arrays.copyOf(lengths, 2 * room);
    }
    int alike = from + 1;
    while (alike < to && values[alike] == values[from]) {
      alike++;
    }
    boolean round = unit != 1 && divide(values, from, alike == to ? from + 1 : to, unit);
    putWide(round, values[from] - (round ? divided(before, unit) : before));
    if (alike == to) {
      put(0, to - from == 1 ? 0 : 2);
    } else {
      addSteps(values, from, to);
    }
  }

  private void addSteps(long[] values, int from, int to) {
    long firstStep = values[from + 1] - values[from];
    int firstBits = bitLength(zigzag(firstStep));
    int stepBits = firstBits;
    int bendBits = 0;
    long lastStep = firstStep;
    for (int i = from + 2; i < to; i++) {
      long step = values[i] - values[i - 1];
      stepBits += bitLength(zigzag(step));
      bendBits += bitLength(zigzag(step - lastStep));
      lastStep = step;
    }
    if (bendBits + firstBits + LENGTH_BITS >= stepBits) {
      put(0, 1);
      putMisses(values, from + 1, to, 0, stepBits);
    } else {
      putWide(true, firstStep);
      putMisses(values, from + 2, to, -1, bendBits);
    }
  }

  /// Divides the values by the unit if that loses nothing.
  private static boolean divide(long[] values, int from, int to, int unit) {
    for (int i = from; i < to; i++) {
      if (divided(values[i], unit) * unit != values[i]) {
        return false;
      }
    }
    for (int i = from; i < to; i++) {
      values[i] = divided(values[i], unit);
    }
    return true;
  }

  /// The units are spelled out, since dividing by a constant takes only a multiplication.
  private static long divided(long value, int unit) {
    return unit == 10 ? value / 10 : value / 1000;
  }

  /// `carried` masks how much of each step is expected again: all or none.
  private void putMisses(long[] values, int from, int to, long carried, int totalBits) {
    if (totalBits == 0) {
      put(0, 1);
      return;
    }
    int order = totalBits / (to - from);
    put(order << 1 | 1, 1 + LENGTH_BITS);
    long last = values[from - 1];
    long expected = last - values[from - 1 + (int) carried];
    for (int i = from; i < to; i++) {
      long step = values[i] - last;
      long shifted = zigzag(step - expected) + (1L << order);
      last += step;
      expected = step & carried;
      int width = bitLength(shifted) - 1;
      int zeros = width - order;
      putMarked(1L << zeros, zeros + 1, shifted ^ (1L << width), width);
    }
  }

  /// A bit, and then a wide number.
  private void putWide(boolean flag, long signed) {
    long value = zigzag(signed);
    int width = bitLength(value) - 1;
    if (value == 0) {
      put(flag ? 1 : 0, 2);
    } else {
      putMarked(width << 2 | 2 | (flag ? 1 : 0), 2 + LENGTH_BITS, value ^ (1L << width), width);
    }
  }

  private void putMarked(long mark, int markLength, long bits, int length) {
    if (markLength + length <= BitWriter.MOST_BITS_OF_ALL) {
      put(bits << markLength | mark, markLength + length);
    } else {
      put(mark, markLength);
      put(bits, length);
    }
  }

  static void read(BitReader in, long[] values, int from, int to, long before, int roundUnit) {
    long unit = in.take(1) != 0 ? roundUnit : 1;
    values[from] = (before / unit + takeWide(in)) * unit;
    if (to - from == 1) {
      return;
    }
    boolean steady = in.take(1) != 0;
    long expected = steady ? takeWide(in) : 0;
    values[from + 1] = values[from] + expected * unit;
    int order = in.take(1) == 0 ? -1 : (int) in.take(LENGTH_BITS);
    for (int i = from + (steady ? 2 : 1); i < to; i++) {
      long step = expected + (order < 0 ? 0 : takeMiss(order, in));
      values[i] = values[i - 1] + step * unit;
      expected = steady ? step : 0;
    }
  }

  private static long takeMiss(int order, BitReader in) {
    int zeros = in.zerosAhead();
    in.take(zeros + 1);
    return unzigzag((1L << (order + zeros) | in.take(order + zeros)) - (1L << order));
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
