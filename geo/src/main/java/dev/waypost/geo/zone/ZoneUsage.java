package dev.waypost.geo.zone;

import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;

/// What one operator's zones take up, for its quotas. Safe for any thread.
public final class ZoneUsage {
  /// About what the index needs for a revision.
  public static final int BYTES_PER_REVISION = 64;

  private long bytes;
  private int zones;

  /// Of those zones, how many are deleted at each time that was still to come at the last edit.
  private final Long2IntSortedMap ending = new Long2IntRBTreeMap();

  /// The bytes that its edits have added to the records and the index.
  public synchronized long bytes() {
    return bytes;
  }

  public synchronized void addBytes(long more) {
    bytes += more;
  }

  /// The zones that exist at this time or will later. It must not be before the last edit.
  public synchronized int zones(long timeMillis) {
    return zones - ending.headMap(timeMillis + 1).values().intStream().sum();
  }

  /// Counts a zone that ends at `endMillis`, or with -1 stops counting it.
  ///
  /// @param endMillis `Long.MAX_VALUE` if its last revision is no deletion
  /// @param editMillis never less than in the call before
  public synchronized void count(int change, long endMillis, long editMillis) {
    while (!ending.isEmpty() && ending.firstLongKey() <= editMillis) {
      zones -= ending.remove(ending.firstLongKey());
    }
    if (endMillis > editMillis) {
      zones += change;
      if (endMillis != Long.MAX_VALUE && ending.mergeInt(endMillis, change, Integer::sum) == 0) {
        ending.remove(endMillis);
      }
    }
  }
}
