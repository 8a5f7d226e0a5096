package dev.waypost.store;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;

/// Sorts the rows of a [Bin] by device, and codes each device's as a [Track]. A bin is small enough
/// for all of that to stay in the processor's cache. One instance serves one thread.
final class TrackSorter {
  private static final int NONE = -1;

  private final TrackCodec codec;
  private final PositionCursor row = new PositionCursor();

  /// By rank, moved into the range of an int so as to sort alike: the first of its rows.
  private final Int2IntOpenHashMap firsts = new Int2IntOpenHashMap(16, 0.4f);

  /// For each row, the next of the same rank.
  private int[] next = new int[0];

  /// For the segment that starts after this stamp.
  TrackSorter(long afterStamp) {
    codec = new TrackCodec(afterStamp);
    firsts.defaultReturnValue(NONE);
  }

  /// Visits the tracks of the rows at these addresses by rank, and returns whether it came to the
  /// end of them.
  boolean forEach(Bin.Rows rows, IntArrayList addresses, Track.Visitor visitor) throws IOException {
    int[] at = addresses.elements();
    next = IntArrays.grow(next, addresses.size(), 0);
    firsts.clear();
    for (int i = addresses.size() - 1; i >= 0; i--) {
      next[i] = firsts.put((int) (rows.rank(at[i]) + Integer.MIN_VALUE), i);
    }
    int[] ranks = firsts.keySet().toIntArray();
    IntArrays.radixSort(ranks);
    for (int rank : ranks) {
      // Now and then two devices share a rank.
      for (int first = firsts.get(rank); first != NONE; ) {
        byte[] chunk = rows.chunk(at[first]);
        int keyAt = Bin.Rows.rowOffset(at[first]);
        byte[] key = Arrays.copyOfRange(chunk, keyAt, keyAt + DeviceKey.length(chunk, keyAt));
        first = code(rows, at, first, key);
        ByteWriter bits = codec.finish();
        if (!visitor.visit(
            new Track((long) rank - Integer.MIN_VALUE, key, bits.array(), 0, bits.size()))) {
          return false;
        }
      }
    }
    return true;
  }

  /// Gives the codec the rows with this key in the chain from `first`, and returns a chain of the
  /// rest.
  private int code(Bin.Rows rows, int[] at, int first, byte[] key) {
    int firstOther = NONE;
    int lastOther = NONE;
    codec.begin();
    for (int i = first; i != NONE; i = next[i]) {
      byte[] chunk = rows.chunk(at[i]);
      int offset = Bin.Rows.rowOffset(at[i]);
      row.wrap(chunk, offset, chunk.length - offset).next();
      if (Arrays.equals(chunk, offset, offset + row.keyLength(), key, 0, key.length)) {
        codec.add(row, rows.arrivalSecond(at[i]));
      } else if (lastOther == NONE) {
        firstOther = i;
        lastOther = i;
      } else {
        next[lastOther] = i;
        lastOther = i;
      }
    }
    if (lastOther != NONE) {
      next[lastOther] = NONE;
    }
    return firstOther;
  }
}
