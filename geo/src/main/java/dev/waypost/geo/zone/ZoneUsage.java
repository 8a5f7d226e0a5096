package dev.waypost.geo.zone;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;

/// What one operator's zones take up, for its quotas. Safe for any thread.
public final class ZoneUsage {
  /// About what the index needs for a revision.
  public static final int BYTES_PER_REVISION = 64;

  private long bytes;
  private int zones;

  /// Of those zones, how many are deleted in each second that was still to come at the last edit.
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
    return zones - ending.headMap(EffectiveDates.second(timeMillis) + 1).values().intStream().sum();
  }

  /// Counts a zone that ends at `endMillis`, or with -1 stops counting it.
  ///
  /// @param endMillis `Long.MAX_VALUE` if its last revision is no deletion
  /// @param editMillis never less than in the call before
  public synchronized void count(int change, long endMillis, long editMillis) {
    long now = EffectiveDates.second(editMillis);
    while (!ending.isEmpty() && ending.firstLongKey() <= now) {
      zones -= ending.remove(ending.firstLongKey());
    }
    long end = EffectiveDates.second(endMillis);
    if (end > now) {
      zones += change;
      if (endMillis != Long.MAX_VALUE && ending.mergeInt(end, change, Integer::sum) == 0) {
        ending.remove(end);
      }
    }
  }

  synchronized void save(ByteWriter out) {
    out.varint(bytes).varint(zones).varint(ending.size());
    ending.long2IntEntrySet().forEach(end -> out.i64(end.getLongKey()).varint(end.getIntValue()));
  }

  synchronized void load(ByteReader in) {
    bytes = in.varint();
    zones = in.count();
    for (int count = in.count(); count > 0; count--) {
      ending.put(in.i64(), in.count());
    }
  }
}
