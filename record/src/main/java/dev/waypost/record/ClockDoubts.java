package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClockDoubt;
import dev.waypost.model.DeviceKey;
import java.util.List;
import java.util.NavigableMap;

/// When the engine last judged a position of each device at another time than its own. The archive
/// has only the positions' own times, so a track cannot be judged again across such a moment. They
/// lie among a shard's notes for two days.
final class ClockDoubts {
  /// A device's last doubt. If that was its only one, and of a leap, it has the time leapt over.
  ///
  /// @param stamp `Long.MIN_VALUE` if there was none
  record Last(long stamp, long skippedFromMillis, long skippedToMillis) {
    /// Whether it bears on a window. No clock has leapt over a time in which positions were taken.
    boolean holdsIn(Window window) {
      return stamp >= window.fromStamp()
          && window.rows().stream()
                  .filter(SavedRow::hasFix)
                  .mapToLong(SavedRow::timeMillis)
                  .filter(millis -> millis > skippedFromMillis && millis < skippedToMillis)
                  .distinct()
                  .count()
              < Limits.RESET_POSITIONS;
    }
  }

  private static final String PREFIX = "doubt/";
  private static final long HOUR_MICROS = 1000 * Limits.HOUR;
  private static final long KEPT_MICROS = 48 * HOUR_MICROS;

  private final NavigableMap<String, byte[]> notes;

  ClockDoubts(NavigableMap<String, byte[]> notes) {
    this.notes = notes;
  }

  /// Takes the doubts of the entry with `stamp`. `lastStamp` is the entry before.
  void follow(long lastStamp, long stamp, List<ClockDoubt> doubts) {
    if (lastStamp / HOUR_MICROS != stamp / HOUR_MICROS) {
      notes
          .subMap(PREFIX, PREFIX.replace('/', (char) ('/' + 1)))
          .values()
          .removeIf(note -> new ByteReader(note).varint() < stamp - KEPT_MICROS);
    }
    for (ClockDoubt doubt : doubts) {
      String key = keyOf(DeviceKey.operator(doubt.key(), 0), DeviceKey.device(doubt.key(), 0));
      var note = new ByteWriter(32).varint(stamp).signed(doubt.skippedFromMillis());
      note.signed(notes.containsKey(key) ? doubt.skippedFromMillis() : doubt.skippedToMillis());
      notes.put(key, note.toByteArray());
    }
  }

  Last last(String operator, String device) {
    byte[] note = notes.get(keyOf(operator, device));
    if (note == null) {
      return new Last(Long.MIN_VALUE, 0, 0);
    }
    var in = new ByteReader(note);
    return new Last(in.varint(), in.signed(), in.signed());
  }

  private static String keyOf(String operator, String device) {
    return PREFIX + operator + "\n" + device;
  }
}
