package dev.waypost.catalog;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Timetable;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/// Holds one edit to the rule of locks: no revision of an operator's is locked, or changes a time
/// for which its zone is or was. A zone is locked while the revision in force says so, or one that
/// is pending.
final class Locks {
  private final CatalogWriter writer;
  private final Revisions revisions;
  private final MemorySegment memory;
  private final long timeMillis;
  private final LongPredicate isAdmins;

  /// @param isAdmins whether the admin key is known to have made a version
  Locks(CatalogWriter writer, long timeMillis, LongPredicate isAdmins) {
    this.writer = writer;
    this.timeMillis = timeMillis;
    this.isAdmins = isAdmins;
    revisions = writer.catalog().revisions();
    memory = revisions.records();
  }

  /// The place among an edit's records of one for which it must be refused.
  OptionalInt firstRefused(LongList records, boolean isOperators, EditRules rules) {
    IntStream places = IntStream.range(0, records.size());
    if (rules != EditRules.SCHEDULE) {
      return places
          .filter(i -> isOperators && meetsLock(records.getLong(i), timeMillis))
          .findFirst();
    }
    Int2IntMap doubted = new Int2IntLinkedOpenHashMap();
    for (int i = 0; i < records.size(); i++) {
      long record = records.getLong(i);
      if (isOperators ? meetsLock(record, startOf(record)) : ZoneCodec.isLocked(memory, record)) {
        int zone = zoneOf(record);
        if (zone != NONE) {
          doubted.putIfAbsent(zone, i);
        } else if (isOperators) {
          return OptionalInt.of(i);
        }
      }
    }
    Int2ObjectMap<LongList> states = new Int2ObjectOpenHashMap<>();
    for (int i = 0; i < records.size() && !doubted.isEmpty(); i++) {
      int zone = zoneOf(records.getLong(i));
      if (doubted.containsKey(zone)) {
        states.computeIfAbsent(zone, _ -> new LongArrayList(1)).add(records.getLong(i));
      }
    }
    return doubted
        .keySet()
        .intStream()
        .filter(zone -> isRefused(zone, states.get(zone), isOperators))
        .map(doubted::get)
        .findFirst();
  }

  /// Only what would make a revision counts, so that a file can be imported again.
  private boolean isRefused(int zone, LongList given, boolean isOperators) {
    LongList made = writer.preview(timeMillis, zone, given);
    if (isOperators) {
      long startMillis = made.longStream().map(this::startOf).min().orElse(timeMillis);
      return made.longStream().anyMatch(record -> ZoneCodec.isLocked(memory, record))
          || (!made.isEmpty() && wasLockedSince(zone, startMillis));
    }
    int inForce = Timetable.of(revisions, zone, Long.MAX_VALUE, timeMillis).inForce();
    if (inForce != NONE && ZoneCodec.isLocked(memory, revisions.record(inForce))) {
      return false;
    }
    LongSet own = new LongOpenHashSet(given);
    Long2LongMap firstVersions = firstVersions(zone);
    return made.longStream()
        .dropWhile(record -> !ZoneCodec.isLocked(memory, record))
        .filter(record -> !own.contains(record) && !ZoneCodec.isLocked(memory, record))
        .anyMatch(pending -> !isAdmins.test(firstVersions.get(pending)));
  }

  /// By each record of a zone, the version that brought it. Later edits save a pending one again.
  private Long2LongMap firstVersions(int zone) {
    Long2LongMap versions = new Long2LongOpenHashMap();
    for (int each = revisions.latest(zone); each != NONE; each = revisions.previous(each)) {
      versions.put(revisions.record(each), revisions.version(each));
    }
    return versions;
  }

  private boolean meetsLock(long record, long startMillis) {
    return ZoneCodec.isLocked(memory, record) || wasLockedSince(zoneOf(record), startMillis);
  }

  /// A back-dated state overrides all that has been in force since its date.
  private long startOf(long record) {
    long millis = ZoneCodec.effectiveMillis(memory, record);
    return millis == Long.MIN_VALUE ? timeMillis : Math.min(timeMillis, millis);
  }

  private int zoneOf(long record) {
    return revisions.find(ZoneCodec.operator(memory, record), ZoneCodec.id(memory, record));
  }

  /// @param zone may be [Revisions#NONE]
  private boolean wasLockedSince(int zone, long startMillis) {
    for (int revision = zone == NONE ? NONE : revisions.latest(zone);
        revision != NONE;
        revision = revisions.previous(revision)) {
      if (ZoneCodec.isLocked(memory, revisions.record(revision))) {
        return true;
      }
      // An undated one is in force now, even if its edit was dated ahead of this one.
      long fromMillis = revisions.fromMillis(revision);
      if ((revisions.dated(revision) ? fromMillis : Math.min(fromMillis, timeMillis))
          <= startMillis) {
        break;
      }
    }
    return false;
  }
}
