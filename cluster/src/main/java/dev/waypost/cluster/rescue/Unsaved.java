package dev.waypost.cluster.rescue;

import dev.waypost.cluster.shard.DroppedHistory;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.PositionArchive.Place;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// A shard's answer to which of some rows its archive lacks, although retention would have kept
/// them.
final class Unsaved {
  static final String QUESTION = "unsaved/2";

  /// Allows for the clocks of two owners. Too little would only have a row saved twice.
  private static final long SLACK_MICROS = 60_000_000;

  private static final int PAGE_ROWS = 1_000;

  /// A row that is sent again is received again, so that time is no part of it.
  private record Fix(
      long epoch, long seq, long timeMillis, int latE7, int lonE7, boolean imported) {
    static Fix of(PositionCursor row) {
      return new Fix(
          row.epoch(), row.seq(), row.timeMillis(), row.latE7(), row.lonE7(), row.isImported());
    }
  }

  private Unsaved() {}

  /// @param sinceMicros before which none of the rows can have been saved
  static byte[] question(long sinceMicros, byte[] rows) {
    return new ByteWriter().varint(sinceMicros).blob(rows).toByteArray();
  }

  /// Those in the shard's slots, in the same order.
  static byte[] answer(Shard shard, byte[] question) throws IOException {
    ByteReader in = new ByteReader(question);
    long sinceMicros = in.varint();
    Place from = DroppedHistory.placeOf(shard.history(), sinceMicros - SLACK_MICROS);
    long expiredMillis = shard.history().clock().millis(shard.history().positions().oldestStamp());
    byte[] rows = in.blob();
    Map<Selection, Set<Fix>> lacking = new HashMap<>();
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      boolean hasExpired =
          row.loggedAtMillis() != Position.ABSENT && row.loggedAtMillis() < expiredMillis;
      if (shard.slots().contains(row.slot()) && !hasExpired) {
        lacking.computeIfAbsent(deviceOf(row), _ -> new HashSet<>()).add(Fix.of(row));
      }
    }
    for (Map.Entry<Selection, Set<Fix>> device : lacking.entrySet()) {
      for (Place next = from; next != null && !device.getValue().isEmpty(); ) {
        PositionArchive.Page page =
            shard.history().positions().read(device.getKey(), shard.slots(), next, PAGE_ROWS);
        for (PositionCursor saved = PositionCursor.over(page.rows()); saved.next(); ) {
          device.getValue().remove(Fix.of(saved));
        }
        next = page.next();
      }
    }
    PositionWriter unsaved = new PositionWriter();
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      if (lacking.getOrDefault(deviceOf(row), Set.of()).contains(Fix.of(row))) {
        unsaved.add(row);
      }
    }
    return unsaved.toByteArray();
  }

  private static Selection deviceOf(PositionCursor row) {
    return Selection.of(row.operator()).withDevice(row.device());
  }
}
