package dev.waypost.store;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/// Sorts the rows of a [Bin] by device, and codes each device's as a [Track]. A bin is small enough
/// for all of that to stay in the processor's cache. One instance serves one thread.
final class TrackSorter {
  private static final int NONE = -1;

  /// Ranks are public, so an operator could otherwise choose ones that collide in a table.
  private static final int SALT = new SecureRandom().nextInt();

  private final TrackCodec codec;
  private final PositionCursor row = new PositionCursor();

  /// By rank, moved into the range of an int so as to sort alike: the first of its rows.
  private final Int2IntOpenHashMap firsts = new Int2IntOpenHashMap(16, 0.4f);

  /// The first row of each device that has the present rank.
  private final IntArrayList chains = new IntArrayList();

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
      next[i] = firsts.put((int) (rows.rank(at[i]) + Integer.MIN_VALUE) ^ SALT, i);
    }
    int[] ranks = firsts.keySet().toIntArray();
    Arrays.setAll(ranks, i -> ranks[i] ^ SALT);
    IntArrays.radixSort(ranks);
    for (int rank : ranks) {
      chains.clear();
      chains.add(firsts.get(rank ^ SALT));
      for (int chain = 0; chain < chains.size(); chain++) {
        byte[] key = keyAt(rows, at[chains.getInt(chain)]);
        int others = code(rows, at, chains.getInt(chain), key);
        if (others != NONE) {
          chainByKey(rows, at, others);
        }
        ByteWriter bits = codec.finish();
        if (!visitor.visit(
            new Track((long) rank - Integer.MIN_VALUE, key, bits.array(), 0, bits.size()))) {
          return false;
        }
      }
    }
    return true;
  }

  /// Now and then two devices share a rank, and with chosen ids any number may. This parts them in
  /// one pass, in the order in which they came.
  private void chainByKey(Bin.Rows rows, int[] at, int first) {
    Map<byte[], Integer> lasts = new TreeMap<>(Arrays::compare);
    for (int i = first, following; i != NONE; i = following) {
      following = next[i];
      next[i] = NONE;
      Integer last = lasts.put(keyAt(rows, at[i]), i);
      if (last == null) {
        chains.add(i);
      } else {
        next[last] = i;
      }
    }
  }

  private static byte[] keyAt(Bin.Rows rows, int address) {
    byte[] chunk = rows.chunk(address);
    int offset = Bin.Rows.rowOffset(address);
    return Arrays.copyOfRange(chunk, offset, offset + DeviceKey.length(chunk, offset));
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
