package dev.waypost.geo.zone;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// A zone as it was saved.
///
/// @param number counts this zone's revisions from 1, deletions included
/// @param version the catalog version that made it, which is also the id of its edit
public record ZoneRevision(Zone zone, int number, long version, long editTimeMillis) {
  /// Of a zone's history, which need not begin at 1, those up to a number.
  public static List<ZoneRevision> upTo(List<ZoneRevision> history, int number) {
    int dropped = lastNumber(history) - history.size();
    return history.subList(0, Math.clamp((long) number - dropped, 0, history.size()));
  }

  /// 0 for no history.
  public static int lastNumber(List<ZoneRevision> history) {
    return history.isEmpty() ? 0 : history.getLast().number();
  }

  /// Of a zone's history, the state that describes an alert or a visit: the revision that it names
  /// or, for a deletion, the one which that ended. If a compaction has dropped it, the oldest that
  /// is kept stands for it. Null if there is none.
  ///
  /// @param insideMillis when the device was last in the zone
  public static @Nullable ZoneRevision describing(
      List<ZoneRevision> all, int number, long insideMillis) {
    if (all.isEmpty() || lastNumber(all) < number) {
      return null;
    }
    List<ZoneRevision> upTo = upTo(all, Math.max(number, all.getFirst().number()));
    ZoneRevision own = upTo.getLast();
    if (!own.zone().deleted()) {
      return own;
    }
    // A device may have met later revisions before a backdated deletion was saved.
    Long effective = own.zone().effectiveAtMillis();
    long until =
        effective == null
            ? own.editTimeMillis()
            : Math.max(effective - 1, Math.min(insideMillis, own.editTimeMillis()));
    ZoneRevision shape = null;
    for (ZoneRevision earlier : upTo.reversed()) {
      shape = earlier.zone().deleted() ? shape : earlier;
      // What lies behind a deletion that was in force is another zone of the same id.
      if (shape != null && earlier.isDueBy(until)) {
        break;
      }
    }
    return shape;
  }

  public boolean isDueBy(long millis) {
    Long effective = zone.effectiveAtMillis();
    return effective == null || effective <= millis;
  }
}
