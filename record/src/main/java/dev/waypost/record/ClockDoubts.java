package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClockDoubt;
import dev.waypost.model.DeviceKey;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Where the engine has judged each device at other times than its own. The archive has only the
/// positions' own times, so a track is judged again across such a place only if all of it shows
/// that the engine was mistaken. They lie among a shard's notes until then, or for two days.
final class ClockDoubts {
  /// All of one device's [ClockDoubt]s.
  ///
  /// @param micros when the last of them was logged
  /// @param isQuestioned whether it stands only if the track has [Contradictions] there
  record Doubt(long micros, long fromMillis, long toMillis, boolean isQuestioned) {
    Doubt(long micros, long fromMillis, long toMillis) {
      this(micros, fromMillis, toMillis, false);
    }

    Doubt questioned() {
      return new Doubt(micros, fromMillis, toMillis, true);
    }
  }

  private static final String PREFIX = "doubt/";
  private static final long HOUR_MICROS = 1000 * Limits.HOUR;
  private static final long KEPT_MICROS = 48 * HOUR_MICROS;

  private final NavigableMap<String, byte[]> notes;

  ClockDoubts(NavigableMap<String, byte[]> notes) {
    this.notes = notes;
  }

  /// Takes the doubts of an entry that was logged at `micros`, and the one before at `lastMicros`.
  void follow(long lastMicros, long micros, List<ClockDoubt> doubts) {
    if (lastMicros / HOUR_MICROS != micros / HOUR_MICROS) {
      notes
          .subMap(PREFIX, PREFIX.replace('/', (char) ('/' + 1)))
          .values()
          .removeIf(note -> new ByteReader(note).varint() < micros - KEPT_MICROS);
    }
    for (ClockDoubt doubt : doubts) {
      String operator = DeviceKey.operator(doubt.key(), 0);
      String device = DeviceKey.device(doubt.key(), 0);
      Doubt all =
          Objects.requireNonNullElse(
              of(operator, device), new Doubt(micros, doubt.fromMillis(), doubt.toMillis()));
      var note = new ByteWriter(32).varint(micros);
      note.signed(Math.min(all.fromMillis, doubt.fromMillis()));
      note.signed(Math.max(all.toMillis, doubt.toMillis()));
      notes.put(keyOf(operator, device), note.toByteArray());
    }
  }

  @Nullable Doubt of(String operator, String device) {
    byte[] note = notes.get(keyOf(operator, device));
    if (note == null) {
      return null;
    }
    var in = new ByteReader(note);
    return new Doubt(in.varint(), in.signed(), in.signed());
  }

  void drop(String operator, String device) {
    notes.remove(keyOf(operator, device));
  }

  void dropAll(String operator) {
    notes.subMap(keyOf(operator, ""), PREFIX + operator + (char) ('\n' + 1)).clear();
  }

  private static String keyOf(String operator, String device) {
    return PREFIX + operator + "\n" + device;
  }
}
