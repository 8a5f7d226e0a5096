package dev.waypost.geo;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;

/// Decides which of the states that an edit gives for one existing zone are there already, so that
/// repeating a request or an import makes no revisions.
final class KnownHistory {
  private final Revisions revisions;
  private final MemorySegment records;
  private final int latest;

  KnownHistory(Revisions revisions, int zone) {
    this.revisions = revisions;
    this.records = revisions.records();
    this.latest = revisions.latest(zone);
  }

  /// Whether one state says the same as another. All deletions do.
  static boolean same(MemorySegment records, long record, long other) {
    int shared = ZoneCodec.flags(records, record) & ZoneCodec.flags(records, other);
    return (shared & ZoneCodec.DELETED) != 0 || ZoneCodec.sameBytes(records, record, other);
  }

  /// Of the records that an edit has for this zone, in their order, those that are history.
  LongList among(LongList given) {
    LongList states = new LongArrayList();
    for (int i = 0; i < given.size(); i++) {
      long record = given.getLong(i);
      if (i == 0 || !same(records, record, given.getLong(i - 1))) {
        states.add(record);
      }
    }
    int repeated = repeatedStates(states);
    long firstNew = repeated < states.size() ? states.getLong(repeated) : Long.MAX_VALUE;
    LongList known = new LongArrayList();
    boolean repeating = true;
    for (int i = 0; i < given.size(); i++) {
      long record = given.getLong(i);
      repeating &= record != firstNew;
      if (repeating || hasDated(record)) {
        known.add(record);
      }
    }
    return known;
  }

  /// How many of the first states retell the history: up to its end, or as a whole run within it.
  private int repeatedStates(LongList states) {
    // A deletion that opens a file made no revision when the zone did not exist.
    int skipped = (ZoneCodec.flags(records, states.getLong(0)) & ZoneCodec.DELETED) != 0 ? 1 : 0;
    int best = 0;
    for (int start = latest; start != Revisions.NONE; start = revisions.previous(start)) {
      int matched = revisions.previous(start) == Revisions.NONE ? skipped : 0;
      int revision = start;
      while (matched < states.size()
          && revision != Revisions.NONE
          && same(records, states.getLong(matched), revisions.record(revision))) {
        matched++;
        revision = revisions.next(revision);
      }
      if (revision == Revisions.NONE || (matched == states.size() && matched > 1)) {
        best = Math.max(best, matched);
      }
      if (best == states.size() || states.size() == 1) {
        break;
      }
    }
    return best;
  }

  /// A dated state is the same history wherever it stands, unless it revives a zone just deleted.
  private boolean hasDated(long record) {
    if ((ZoneCodec.flags(records, record) & ZoneCodec.DATED) == 0
        || (revisions.deleted(latest) && !revisions.dated(latest))) {
      return false;
    }
    for (int revision = latest;
        revision != Revisions.NONE;
        revision = revisions.previous(revision)) {
      if (ZoneCodec.sameBytes(records, record, revisions.record(revision))) {
        return true;
      }
    }
    return false;
  }
}
