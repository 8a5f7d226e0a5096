package dev.waypost.geo;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Traces;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.longs.LongHash;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenCustomHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Finds, among the states that an edit gives for one existing zone, those that its history has
/// already, so that repeating a request or an import makes no revisions. It reads the history once
/// at most for each question.
final class KnownHistory {
  private final Revisions revisions;
  private final MemorySegment records;
  private final int zone;
  private final Traces traces;
  private final long pendingAfterMillis;

  /// @param pendingAfterMillis deletions dated later than this differ by their dates
  KnownHistory(Revisions revisions, int zone, Traces traces, long pendingAfterMillis) {
    this.traces = traces;
    this.revisions = revisions;
    this.records = revisions.records();
    this.zone = zone;
    this.pendingAfterMillis = pendingAfterMillis;
  }

  /// How many of the first states retell the history: up to its end, or as a whole run within it.
  int retold(LongList states) {
    if (states.size() == 1) {
      return same(states.getLong(0), revisions.record(revisions.latest(zone))) ? 1 : 0;
    }
    return Math.max(search(states), afterIdleDeletion(states));
  }

  /// Knuth, Morris and Pratt's search for the states in the history.
  private int search(LongList states) {
    int[] fallback = new int[states.size() + 1];
    for (int i = 1; i < states.size(); i++) {
      fallback[i + 1] = extend(states, fallback, fallback[i], states.getLong(i));
    }
    int matched = 0;
    for (var past = history(); past.hasNext() && matched < states.size(); ) {
      matched = extend(states, fallback, matched, past.nextLong());
    }
    return matched;
  }

  private PrimitiveIterator.OfLong history() {
    LongStream kept =
        IntStream.iterate(zone, r -> r != NONE, revisions::next).mapToLong(revisions::record);
    return LongStream.concat(traces.states().longStream(), kept).iterator();
  }

  private int extend(LongList states, int[] fallback, int matched, long record) {
    while (!same(states.getLong(matched), record)) {
      if (matched == 0) {
        return 0;
      }
      matched = fallback[matched];
    }
    return matched + 1;
  }

  /// A deletion that opens a file made no revision when the zone did not exist.
  private int afterIdleDeletion(LongList states) {
    if (!ZoneCodec.deleted(records, states.getLong(0))) {
      return 0;
    }
    int matched = 1;
    for (var past = history(); past.hasNext() && matched < states.size(); ) {
      if (!same(states.getLong(matched++), past.nextLong())) {
        return 0;
      }
    }
    return matched;
  }

  /// Those of some dated states that the history lacks. A dated state is the same history wherever
  /// it stands, unless it revives a zone just deleted.
  LongSet lacking(LongList dated) {
    LongSet lacking = new LongOpenCustomHashSet(dated, new SameBytes());
    int latest = revisions.latest(zone);
    if (revisions.deleted(latest) && !revisions.dated(latest)) {
      return lacking;
    }
    LongSet dates = new LongOpenHashSet();
    dated.forEach(record -> dates.add(ZoneCodec.effectiveMillis(records, record)));
    for (int r = latest; r != NONE && !lacking.isEmpty(); r = revisions.previous(r)) {
      if (dates.contains(revisions.effectiveMillis(r))) {
        lacking.remove(revisions.record(r));
      }
    }
    return lacking;
  }

  private boolean same(long record, long other) {
    return (isPastDeletion(record) && isPastDeletion(other)) || traces.sameBytes(record, other);
  }

  private boolean isPastDeletion(long record) {
    return traces.deleted(record) && traces.date(record) <= pendingAfterMillis;
  }

  /// The set asks about the address 0, which marks its empty slots and is no dated record's.
  private final class SameBytes implements LongHash.Strategy {
    @Override
    public int hashCode(long record) {
      return ZoneCodec.hash(records, record);
    }

    @Override
    public boolean equals(long record, long other) {
      return record == other
          || (record != 0 && other != 0 && ZoneCodec.sameBytes(records, record, other));
    }
  }
}
