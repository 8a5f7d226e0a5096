package dev.waypost.cluster.upkeep;

import static dev.waypost.store.ExpiringTimes.EVERY_OPERATOR;

import dev.waypost.cluster.shard.Command.Note;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentId.Kind;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/// How far retention has cut into each operator's positions and visits, by the devices' own times.
/// It is kept in a shard's notes, so that a query for such a period never passes for whole.
public record DroppedPeriods(ShardHistory history, NavigableMap<String, byte[]> notes) {
  /// The answer for history of which nothing has been dropped.
  public static final long ALWAYS = Long.MIN_VALUE;

  /// The notes that must be logged before a retention is.
  List<Note> notesBefore(Retention order) throws IOException {
    List<Note> changed = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      Map<String, Long> latest = new HashMap<>(history.expiring().latestMillis(kind, order));
      latest.merge(EVERY_OPERATOR, unnotedMillis(kind), Math::max);
      latest.forEach((operator, millis) -> raise(notes, timeKey(kind, operator), millis, changed));
      // This comes last, so that it never vouches for notes that a failure has left out.
      raise(notes, stampKey(kind), order.throughStamp(kind), changed);
    }
    return changed;
  }

  /// The notes by which history that was lost up to these times counts as dropped.
  public static List<Note> notesOfLoss(Map<String, byte[]> notes, Map<Kind, Long> latestMillis) {
    List<Note> changed = new ArrayList<>();
    latestMillis.forEach(
        (kind, millis) -> raise(notes, timeKey(kind, EVERY_OPERATOR), millis, changed));
    return changed;
  }

  /// The time from which none of an operator's history of this kind has been dropped here, or none
  /// of anyone's if it is null.
  public long completeFromMillis(Kind kind, @Nullable String operator) {
    String prefix = timeKey(kind, EVERY_OPERATOR);
    List<String> keys =
        operator == null
            ? notes.tailMap(prefix).keySet().stream().takeWhile(k -> k.startsWith(prefix)).toList()
            : List.of(prefix, timeKey(kind, operator));
    long latest =
        keys.stream().mapToLong(key -> valueOf(notes, key)).reduce(unnotedMillis(kind), Math::max);
    return latest == ALWAYS ? ALWAYS : latest + 1;
  }

  /// Earlier releases dropped history with no note, and all that is known is when it had arrived.
  private long unnotedMillis(Kind kind) {
    long stamp = history.expiring().droppedThroughStamp(kind);
    return stamp > Math.max(0, valueOf(notes, stampKey(kind))) ? stamp / 1000 : ALWAYS;
  }

  private static void raise(Map<String, byte[]> notes, String key, long value, List<Note> changed) {
    if (value > valueOf(notes, key)) {
      changed.add(new Note(key, new ByteWriter().i64(value).toByteArray()));
    }
  }

  private static long valueOf(Map<String, byte[]> notes, String key) {
    byte[] note = notes.get(key);
    return note == null ? ALWAYS : new ByteReader(note).i64();
  }

  /// Of the latest time that has been dropped.
  private static String timeKey(Kind kind, String operator) {
    return "expired/" + kind + "/" + operator;
  }

  /// Of the stamp through which those times are known.
  private static String stampKey(Kind kind) {
    return "expired/" + kind;
  }
}
