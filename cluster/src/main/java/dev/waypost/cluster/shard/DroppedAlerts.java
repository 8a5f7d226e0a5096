package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.AlertLog;
import dev.waypost.store.ExpiringTimes;
import dev.waypost.store.Retention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The stamp of each operator's newest alert that retention has dropped, kept in a shard's notes. A
/// reader that is past it has lost nothing, however old its place.
public final class DroppedAlerts {
  private static final String PREFIX = "dropped/";

  /// That of any operator, as none has an empty name.
  private static final String ANY = PREFIX;

  /// Up to this stamp, alerts were dropped with no note of them.
  private static final String UNNOTED = "dropped";

  private DroppedAlerts() {}

  /// The notes that must be logged before a retention is.
  public static List<Command.Note> notesBefore(Shard shard, Retention order) throws IOException {
    AlertLog log = shard.history().alerts();
    Map<String, Long> stamps = new HashMap<>();
    Map<String, Long> newest = log.newestDroppedBy(order);
    Long unread = newest.remove(ExpiringTimes.EVERY_OPERATOR);
    newest.forEach((operator, stamp) -> stamps.put(PREFIX + operator, stamp));
    long ofAny = stamps.values().stream().reduce(0L, Math::max);
    if (!order.undelivered().isEmpty()) {
      ofAny = Math.max(ofAny, log.newestDroppedOrSpooledBy(order));
    }
    if (ofAny > 0) {
      stamps.put(ANY, ofAny);
    }
    List<Command.Note> notes = new ArrayList<>();
    if (unread != null) {
      notes.add(note(UNNOTED, Math.max(unread, log.oldest(null).stamp() - 1)));
    } else if (!shard.notes().containsKey(UNNOTED)) {
      notes.add(note(UNNOTED, log.oldest(null).stamp() - 1));
    }
    stamps.forEach(
        (key, stamp) -> notes.add(note(key, Math.max(stamp, stampIn(shard.notes(), key)))));
    return notes;
  }

  /// A stamp after which no alert of this operator, or of any if null, has been dropped.
  static long newest(Map<String, byte[]> notes, @Nullable String operator) {
    return notes.containsKey(UNNOTED)
        ? Math.max(
            stampIn(notes, UNNOTED), stampIn(notes, operator == null ? ANY : PREFIX + operator))
        : Long.MAX_VALUE;
  }

  private static Command.Note note(String key, long stamp) {
    return new Command.Note(key, new ByteWriter().varint(stamp).toByteArray());
  }

  private static long stampIn(Map<String, byte[]> notes, String key) {
    byte[] note = notes.get(key);
    return note == null ? 0 : new ByteReader(note).varint();
  }
}
