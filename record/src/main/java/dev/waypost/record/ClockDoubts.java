package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import java.util.List;
import java.util.NavigableMap;

/// When the engine last judged a position of each device at another time than its own. The archive
/// has only the positions' own times, so a track cannot be judged again across such a moment. They
/// lie among a shard's notes for two days.
final class ClockDoubts {
  static final long NONE = Long.MIN_VALUE;

  private static final String PREFIX = "doubt/";
  private static final long HOUR_MICROS = 1000 * Limits.HOUR;
  private static final long KEPT_MICROS = 48 * HOUR_MICROS;

  private final NavigableMap<String, byte[]> notes;

  ClockDoubts(NavigableMap<String, byte[]> notes) {
    this.notes = notes;
  }

  /// Takes the [DeviceKey]s that the entry with `stamp` doubted. `lastStamp` is the entry before.
  void follow(long lastStamp, long stamp, List<byte[]> keys) {
    if (lastStamp / HOUR_MICROS != stamp / HOUR_MICROS) {
      notes
          .subMap(PREFIX, PREFIX.replace('/', (char) ('/' + 1)))
          .values()
          .removeIf(note -> new ByteReader(note).varint() < stamp - KEPT_MICROS);
    }
    for (byte[] key : keys) {
      notes.put(
          keyOf(DeviceKey.operator(key, 0), DeviceKey.device(key, 0)),
          new ByteWriter(10).varint(stamp).toByteArray());
    }
  }

  /// The stamp of that entry, or [#NONE].
  long lastStamp(String operator, String device) {
    byte[] note = notes.get(keyOf(operator, device));
    return note == null ? NONE : new ByteReader(note).varint();
  }

  private static String keyOf(String operator, String device) {
    return PREFIX + operator + "\n" + device;
  }
}
