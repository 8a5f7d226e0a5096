package dev.waypost.catalog;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;

/// Tells which edits only the admin key may make. A zone is locked while the revision in force says
/// so, or one that is pending.
final class Locks {
  private Locks() {}

  /// Whether any of an edit's records is a locked zone's, or would lock one.
  static boolean areAmong(LongList records, Revisions revisions, long timeMillis) {
    MemorySegment memory = revisions.records();
    for (int i = 0; i < records.size(); i++) {
      long record = records.getLong(i);
      int zone = revisions.find(ZoneCodec.operator(memory, record), ZoneCodec.id(memory, record));
      if (ZoneCodec.isLocked(memory, record) || isLocked(revisions, zone, timeMillis)) {
        return true;
      }
    }
    return false;
  }

  /// @param zone may be [Revisions#NONE]
  static boolean isLocked(Revisions revisions, int zone, long timeMillis) {
    for (int revision = zone == NONE ? NONE : revisions.latest(zone);
        revision != NONE;
        revision = revisions.previous(revision)) {
      if (ZoneCodec.isLocked(revisions.records(), revisions.record(revision))) {
        return true;
      }
      if (revisions.effectiveMillis(revision) <= timeMillis) {
        break;
      }
    }
    return false;
  }
}
