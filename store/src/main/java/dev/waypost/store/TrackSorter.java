package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/// Sorts the rows of a [RowLog] by device, and codes each device's as a [CodedTrack]. The rows stay
/// where they are: it sorts keys of a rank and an address, first into bins whose rows fit the
/// processor's cache. One instance serves one thread.
final class TrackSorter {
  private static final int ROWS_PER_BIN = 1_024;
  private static final int ROWS_AHEAD = 96;
  private static final int DIGIT_BITS = 10;

  /// Fewer keys are sorted by comparing.
  private static final int LEAST_FOR_RADIX = 128;

  /// Most rows end within so many bytes, which may be in the next line of the cache.
  private static final int USUAL_ROW_BYTES = 36;

  private final RowLog.Rows rows;
  private final TrackCodec codec;
  private final PositionCursor row = new PositionCursor();
  private final int[] counts = new int[1 << DIGIT_BITS];

  /// For the rows of a bin, numbered in order of arrival.
  private int[] addresses = new int[0];

  private int[] batches = new int[0];

  /// Keys of a rank and a row's number.
  private long[] order = new long[0];

  private long[] spare = new long[0];

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads ahead.
  private int touched;

  /// For the segment that starts after this stamp.
  TrackSorter(long afterStamp, RowLog.Rows rows) {
    this.rows = rows;
    codec = new TrackCodec(afterStamp);
  }

  static long keyOf(RowLog.Rows rows, int address) {
    return CodedTrack.rankOf(rows.keyBytes(address), rows.keyOffset(address)) << Integer.SIZE
        | address;
  }

  static long rankOf(long key) {
    return key >>> Integer.SIZE;
  }

  /// From the least rank of the first `count` keys to just past the greatest.
  static long rankSpan(long[] keys, int count) {
    return Ranks.of(keys, 0, count).span();
  }

  private record Ranks(long least, long span) {
    static Ranks of(long[] keys, int from, int to) {
      long least = CodedTrack.RANKS;
      long most = 0;
      for (int i = from; i < to; i++) {
        least = Math.min(least, rankOf(keys[i]));
        most = Math.max(most, rankOf(keys[i]));
      }
      return new Ranks(least, Math.max(1, most + 1 - least));
    }

    int bits() {
      return Long.SIZE - Long.numberOfLeadingZeros(span - 1);
    }
  }

  /// Visits by rank the tracks of the first `count` keys, which may be very many.
  void forAll(long[] keys, int count, CodedTrack.Visitor visitor) throws IOException {
    Ranks ranks = Ranks.of(keys, 0, count);
    int binBits = Integer.SIZE - Integer.numberOfLeadingZeros(count / ROWS_PER_BIN);
    long[] binned = new long[count];
    int[] ends = new int[1 << binBits];
    deal(keys, binned, count, ranks.least(), Math.max(0, ranks.bits() - binBits), ends);
    for (int bin = 0; bin < ends.length; bin++) {
      forEach(binned, bin == 0 ? 0 : ends[bin - 1], ends[bin], visitor);
    }
  }

  /// Visits the tracks of the rows with these keys by rank, and returns whether it came to the end
  /// of them. The keys are in order of arrival.
  boolean forEach(long[] keys, int from, int to, CodedTrack.Visitor visitor) throws IOException {
    int count = to - from;
    gather(keys, from, count);
    sort(count);
    for (int first = 0, ahead = 0, end; first < count; first = end) {
      long rank = rankOf(order[first]);
      end = first + 1;
      while (end < count && rankOf(order[end]) == rank) {
        end++;
      }
      if (end > ahead) {
        int next = Math.min(count, end + ROWS_AHEAD);
        touch(ahead, next);
        ahead = next;
      }
      byte[] key = keyAt(order[first]);
      if (code(order, first, end, key)
          ? !visitor.visit(codec.finish(rank, key))
          : !part(first, end, visitor)) {
        return false;
      }
    }
    return true;
  }

  /// Reads a little of each row in a tight loop, so that the cache misses overlap.
  private void touch(int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      int address = addresses[(int) order[i]];
      byte[] block = rows.block(address);
      int offset = RowLog.Rows.offset(address);
      sum += block[offset] + block[Math.min(offset + USUAL_ROW_BYTES, block.length - 1)];
    }
    touched = sum;
  }

  private void gather(long[] keys, int from, int count) {
    if (order.length < count) {
      int capacity = count + count / 4;
      addresses = new int[capacity];
      batches = new int[capacity];
      order = new long[capacity];
      spare = new long[capacity];
    }
    for (int i = 0, batch = 0; i < count; i++) {
      addresses[i] = (int) keys[from + i];
      batch = rows.batchOf(addresses[i], batch);
      batches[i] = batch;
      order[i] = rankOf(keys[from + i]) << Integer.SIZE | i;
    }
  }

  private void sort(int count) {
    if (count < LEAST_FOR_RADIX) {
      LongArrays.unstableSort(order, 0, count, Long::compareUnsigned);
      return;
    }
    Ranks ranks = Ranks.of(order, 0, count);
    for (int shift = 0; shift < ranks.bits(); shift += DIGIT_BITS) {
      deal(order, spare, count, ranks.least(), shift, counts);
      long[] sorted = spare;
      spare = order;
      order = sorted;
    }
  }

  /// A stable pass of a radix sort, by the digit at `shift` of each rank's rise over the least.
  /// `ends`, which has a place for each digit, is left with where its keys end.
  private static void deal(long[] keys, long[] into, int count, long least, int shift, int[] ends) {
    int mask = ends.length - 1;
    Arrays.fill(ends, 0);
    for (int i = 0; i < count; i++) {
      ends[(int) ((rankOf(keys[i]) - least) >>> shift) & mask]++;
    }
    for (int digit = 0, start = 0; digit <= mask; digit++) {
      int size = ends[digit];
      ends[digit] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      into[ends[(int) ((rankOf(keys[i]) - least) >>> shift) & mask]++] = keys[i];
    }
  }

  /// Gives the codec these rows. Returns false, part way, if one is of another device than the
  /// first, which has `key`.
  private boolean code(long[] sorted, int from, int to, byte[] key) {
    codec.begin();
    IntFunction<Hindrance> hindrances = rows.hindrances.of(key);
    int first = addresses[(int) sorted[from]];
    byte[] firstBlock = rows.block(first);
    for (int i = from; i < to; i++) {
      int number = (int) sorted[i];
      byte[] block = rows.block(addresses[number]);
      int offset = RowLog.Rows.offset(addresses[number]);
      if (!DeviceKey.same(firstBlock, RowLog.Rows.offset(first), block, offset)) {
        return false;
      }
      row.wrap(block, offset, block.length - offset).next();
      RowLog.Batch batch = rows.batch(batches[number]);
      codec.add(row, batch, hindrances.apply(batches[number]));
    }
    return true;
  }

  /// Now and then two devices share a rank, and with chosen ids any number may. This parts them in
  /// one pass, and visits them in the order in which they came.
  private boolean part(int from, int to, CodedTrack.Visitor visitor) throws IOException {
    Map<byte[], LongArrayList> byKey = new TreeMap<>(Arrays::compare);
    List<LongArrayList> devices = new ArrayList<>();
    for (int i = from; i < to; i++) {
      LongArrayList own = byKey.computeIfAbsent(keyAt(order[i]), _ -> new LongArrayList(2));
      if (own.isEmpty()) {
        devices.add(own);
      }
      own.add(order[i]);
    }
    for (LongArrayList own : devices) {
      byte[] key = keyAt(own.getLong(0));
      code(own.elements(), 0, own.size(), key);
      if (!visitor.visit(codec.finish(rankOf(order[from]), key))) {
        return false;
      }
    }
    return true;
  }

  private byte[] keyAt(long sorted) {
    int address = addresses[(int) sorted];
    byte[] bytes = rows.keyBytes(address);
    int offset = rows.keyOffset(address);
    return Arrays.copyOfRange(bytes, offset, offset + DeviceKey.length(bytes, offset));
  }
}
