package dev.waypost.record;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/// When each device of a shard has entered or left zones in the last minutes, read from the end of
/// the log. A set of zones is the sum of their [#hash]es. For one thread.
final class RecentAlerts {
  private static final long GENERATION_MICROS = 90_000_000;

  /// Each device's groups of alerts form a chain, from its last.
  private static final class Generation {
    final Long2IntOpenHashMap last = new Long2IntOpenHashMap();
    final IntArrayList previous = new IntArrayList();
    final LongArrayList times = new LongArrayList();
    final LongArrayList gains = new LongArrayList();
    final long fromStamp;

    Generation(long fromStamp) {
      this.fromStamp = fromStamp;
      last.defaultReturnValue(-1);
    }
  }

  private final AlertLog log;
  private Generation older = new Generation(0);
  private Generation newer = new Generation(0);
  private AlertPlace read = AlertPlace.START;

  RecentAlerts(AlertLog log) {
    this.log = log;
  }

  static long hash(String zone) {
    return HashCommon.murmurHash3((long) zone.hashCode() << 1 | 1);
  }

  /// Reads the log up to an entry, which is no earlier than the last time.
  void follow(long stamp) throws IOException {
    long generation = log.clock().stampsIn(GENERATION_MICROS, stamp);
    if (read.stamp() < stamp - generation) {
      startAt(AlertPlace.after(stamp - generation));
    } else if (read.stamp() > newer.fromStamp + generation) {
      older = newer;
      newer = new Generation(read.stamp());
    }
    while (read.stamp() <= stamp) {
      AlertLog.Page page = log.read(null, SlotRange.ALL, read, stamp, Integer.MAX_VALUE);
      for (var group = AlertCursor.over(page.groups()); group.next(); ) {
        add(group);
      }
      read = page.next();
      if (page.expired()) {
        startAt(read);
      }
    }
  }

  private void startAt(AlertPlace place) {
    read = place;
    older = new Generation(place.stamp());
    newer = new Generation(place.stamp());
  }

  private void add(AlertCursor group) {
    long gain = 0;
    boolean moved = false;
    AlertItems item = group.items();
    while (item.next()) {
      if (item.type() == Alert.Type.ENTER || item.type() == Alert.Type.EXIT) {
        moved = true;
        gain += item.type() == Alert.Type.ENTER ? hash(item.zone()) : -hash(item.zone());
      }
    }
    if (moved) {
      long device = DeviceKey.tableHash(group.array(), group.offset());
      newer.previous.add(newer.last.put(device, newer.times.size()));
      newer.times.add(item.timeMillis());
      newer.gains.add(gain);
    }
  }

  /// The zones that a device has gained since a period of its clock, less those that it has left.
  /// Empty if it had an alert in that period, or may have had.
  ///
  /// @param sinceMicros no alert of that period was logged before this
  OptionalLong gainedAfter(byte[] key, long fromMillis, long toMillis, long sinceMicros) {
    long gained = 0;
    for (Generation each : List.of(older, newer)) {
      for (int i = each.last.get(DeviceKey.tableHash(key, 0));
          i >= 0;
          i = each.previous.getInt(i)) {
        if (each.times.getLong(i) > toMillis) {
          gained += each.gains.getLong(i);
        } else if (each.times.getLong(i) >= fromMillis) {
          return OptionalLong.empty();
        }
      }
    }
    return log.clock().stampAt(sinceMicros) < older.fromStamp
        ? OptionalLong.empty()
        : OptionalLong.of(gained);
  }
}
