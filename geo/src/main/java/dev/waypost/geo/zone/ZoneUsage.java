package dev.waypost.geo.zone;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/// What one operator's zones take up, for its quotas. Safe for any thread.
public final class ZoneUsage {
  /// About what the index needs for a revision.
  public static final int BYTES_PER_REVISION = 64;

  /// After this many days, what is only history no longer counts.
  private static final int COUNTED_DAYS = 180;

  private static final long DAY_MILLIS = 86_400_000;

  private long bytes;

  /// The part of those that the last revisions of its zones take. The rest is history.
  private long lastRevisionBytes;

  /// Of the last edit.
  private long day;

  /// The bytes of history at the end of earlier days with edits.
  private final NavigableMap<Long, Long> historyByDay = new TreeMap<>();

  private int zones;

  /// Of those zones, how many are deleted in each second that was still to come at the last edit.
  private final Long2IntSortedMap ending = new Long2IntRBTreeMap();

  /// The bytes that its edits have added to the records and the index, less those that were history
  /// already [#COUNTED_DAYS] before this time.
  public synchronized long bytes(long timeMillis) {
    long then = Math.floorDiv(timeMillis, DAY_MILLIS) - COUNTED_DAYS;
    if (day <= then) {
      return lastRevisionBytes;
    }
    Map.Entry<Long, Long> history = historyByDay.floorEntry(then);
    return bytes - (history == null ? 0 : history.getValue());
  }

  /// Charges an edit for a record, before any revision is made of it.
  public synchronized void addRecord(long recordBytes, long editMillis) {
    long today = Math.floorDiv(editMillis, DAY_MILLIS);
    if (today != day) {
      historyByDay.put(day, bytes - lastRevisionBytes);
      historyByDay.tailMap(today).clear();
      Long oldestNeeded = historyByDay.floorKey(today - COUNTED_DAYS);
      historyByDay.headMap(Objects.requireNonNullElse(oldestNeeded, Long.MIN_VALUE)).clear();
      day = today;
    }
    bytes += recordBytes;
  }

  /// @param growthBytes how much larger it is than the zone's last revision
  public synchronized void addRevision(long growthBytes) {
    bytes += BYTES_PER_REVISION;
    lastRevisionBytes += growthBytes;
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
    out.varint(bytes).varint(lastRevisionBytes).signed(day).varint(historyByDay.size());
    historyByDay.forEach((earlier, history) -> out.signed(earlier).signed(history));
    out.varint(zones).varint(ending.size());
    ending.long2IntEntrySet().forEach(end -> out.i64(end.getLongKey()).varint(end.getIntValue()));
  }

  synchronized void load(ByteReader in) {
    bytes = in.varint();
    lastRevisionBytes = in.varint();
    day = in.signed();
    for (int count = in.count(); count > 0; count--) {
      historyByDay.put(in.signed(), in.signed());
    }
    zones = in.count();
    for (int count = in.count(); count > 0; count--) {
      ending.put(in.i64(), in.count());
    }
  }
}
