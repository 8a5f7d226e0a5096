package dev.waypost.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.security.SecureRandom;

/// The [TrackSorter#keyOf] each row of a head, in order of arrival. Finding one device's takes
/// about as long however many others there are. For one thread at a time.
final class RowKeys {
  private static final int KEYS_PER_CHAIN = 64;

  /// Keeps one operator from choosing ids that lengthen the chains of another's devices.
  private static final long SALT = new SecureRandom().nextLong();

  final LongArrayList all = new LongArrayList();

  // Keys whose ranks hash alike form a chain, from the newest. A link is an index plus one. Chains
  // are made only once they are needed.
  private final IntArrayList previous = new IntArrayList();
  private int[] newest = new int[1];

  private int batches;

  /// Adds those of the rows that it has not seen.
  void catchUp(RowLog.Rows rows) {
    if (all.isEmpty()) {
      all.ensureCapacity(rows.count());
    }
    rows.forEach(batches, address -> all.add(TrackSorter.keyOf(rows, address)));
    batches = Math.max(batches, rows.batchCount());
  }

  LongArrayList ofRank(long rank) {
    if (all.size() / KEYS_PER_CHAIN > newest.length) {
      newest = new int[8 * Integer.highestOneBit(all.size() / KEYS_PER_CHAIN)];
      previous.clear();
    }
    for (int i = previous.size(); i < all.size(); i++) {
      int chain = chainOf(TrackSorter.rankOf(all.getLong(i)));
      previous.add(newest[chain]);
      newest[chain] = i + 1;
    }
    var keys = new LongArrayList();
    for (int link = newest[chainOf(rank)]; link > 0; link = previous.getInt(link - 1)) {
      if (TrackSorter.rankOf(all.getLong(link - 1)) == rank) {
        keys.add(all.getLong(link - 1));
      }
    }
    LongArrays.reverse(keys.elements(), 0, keys.size());
    return keys;
  }

  private int chainOf(long rank) {
    return (int) HashCommon.mix(rank ^ SALT) & (newest.length - 1);
  }
}
