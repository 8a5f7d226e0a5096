package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Stubs;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.Traces;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Makes the records with which the next generation's journal begins, from a store that may still
/// take edits. For one thread, and of no more use once it has thrown.
///
/// ```
/// head      11  the horizon, as in an end
/// part      12  items
/// carried   13  version  time:8  parts before it  status:1  changed  unchanged  revision  items
/// seal      14
/// item      revision's number  zone, as in a stage  |  0  operator  strict:1  default accuracy
/// ```
///
/// If the horizon is traced, [Traces] follow each zone whose number is above 1, and in the
/// horizon's own version [ZoneCatalog#wholeFromMillis] follows each operator.
///
/// A carried record, which may be signed, makes one version. The bytes depend on nothing but the
/// store's records and the horizon, so a node can go on from where it, or any other, had got to.
/// Whatever changes them needs new kinds.
final class CatalogSnapshot {
  /// Takes the place of a revision's number.
  static final int SETTINGS_ITEM = 0;

  private static final int PART_BYTES = 1 << 20;

  /// Revisions that share a record go on sharing it, if it is this long and among the last few.
  private static final int LEAST_SHARED_BYTES = 256;

  private static final int MOST_SHARED = 1 << 20;

  interface Sink {
    /// @param place counts the records from 1
    void accept(long place, byte[] record) throws IOException;
  }

  private final ZoneStore source;
  private final ZoneCatalog catalog;
  private final Revisions revisions;
  private final Horizon horizon;
  private final Survivors survivors;
  private final Sink sink;
  private final ByteWriter items = new ByteWriter();

  /// By the address of a long record, the new handle of a revision that has it.
  private final Long2IntLinkedOpenHashMap shared = new Long2IntLinkedOpenHashMap();

  /// What the versions after the horizon, up to [#settingsVersion], have saved.
  private final Map<Long, OperatorSettings> settings = new HashMap<>();

  private long settingsVersion;
  private long place;
  private long copied;
  private int parts;
  private boolean sealed;

  CatalogSnapshot(ZoneStore source, Survivors survivors, Sink sink) {
    this.source = source;
    this.survivors = survivors;
    this.sink = sink;
    catalog = source.catalog();
    revisions = catalog.revisions();
    horizon = survivors.horizon();
    settingsVersion = horizon.version();
    shared.defaultReturnValue(Revisions.NONE);
  }

  Horizon horizon() {
    return horizon;
  }

  /// Copies up to `versions` more, and seals the snapshot if the source has ended with this
  /// horizon. Returns whether it has caught up.
  boolean advance(long versions) throws IOException {
    if (place == 0) {
      emit(CatalogRecords.head(horizon));
    }
    boolean ended = source.successor().filter(horizon::equals).isPresent();
    long newest = source.version();
    for (long left = versions; left > 0 && copied < newest; left--) {
      copied = nextVersion();
      copy(copied, newest);
    }
    if (ended && copied == newest && !sealed) {
      sealed = true;
      emit(new byte[] {CatalogRecords.SEAL});
    }
    return copied == newest;
  }

  private long nextVersion() {
    if (copied >= horizon.version()) {
      return copied + 1;
    }
    int end = revisions.endOf(horizon.version());
    for (int revision = revisions.endOf(copied); revision < end; revision++) {
      if (survivors.keeps(revision)) {
        return revisions.version(revision);
      }
    }
    return horizon.version();
  }

  private void copy(long version, long newest) throws IOException {
    parts = 0;
    for (int r = revisions.firstOf(version), end = revisions.endOf(version); r < end; r++) {
      if (survivors.keeps(r) && survivors.erases(r)) {
        addStub(r);
      } else if (survivors.keeps(r)) {
        addRevision(r);
      }
    }
    boolean isTracedHorizon = horizon.traced() && version == horizon.version();
    Map<String, Long> passed = isTracedHorizon ? lastPassedDates() : Map.of();
    for (OperatorSettings saved : settingsOf(version, newest)) {
      makeRoom(0);
      items.varint(SETTINGS_ITEM).text(saved.name());
      saved.writeTo(items);
      if (isTracedHorizon) {
        long earlier = catalog.wholeFromMillis(saved.name());
        items.i64(Math.max(earlier, passed.getOrDefault(saved.name(), Long.MIN_VALUE)));
      }
    }
    EditOutcome outcome = source.outcome(version);
    ByteWriter out = new ByteWriter().u8(CatalogRecords.CARRIED).varint(version);
    out.i64(catalog.editTimeMillis(version)).varint(parts).u8(outcome.status().ordinal());
    out.varint(outcome.changed()).varint(outcome.unchanged()).varint(outcome.currentRevision());
    byte[] record = withItems(out);
    emit(source.editor(version).map(by -> CatalogRecords.signed(by, record)).orElse(record));
  }

  /// By operator, the latest `effective_at` that the horizon has passed.
  private Map<String, Long> lastPassedDates() {
    Map<String, Long> dates = new HashMap<>();
    for (int r = 0, end = revisions.endOf(horizon.version()); r < end; r++) {
      if (revisions.dated(r) && revisions.effectiveMillis(r) <= horizon.timeMillis()) {
        dates.merge(revisions.operator(r), revisions.effectiveMillis(r), Math::max);
      }
    }
    return dates;
  }

  private void addStub(int revision) throws IOException {
    byte[] stub = Stubs.recordFor(revisions, revision);
    makeRoom(stub.length);
    items.varint(revisions.number(revision)).raw(stub);
    if (revisions.number(revision) > 1) {
      Traces.none(revisions).writeTo(items);
    }
  }

  private void addRevision(int revision) throws IOException {
    long address = revisions.record(revision);
    MemorySegment memory = revisions.records();
    int length = ZoneCodec.length(memory, address);
    int same =
        length < LEAST_SHARED_BYTES
            ? Revisions.NONE
            : shared.putAndMoveToLast(address, survivors.revision(revision));
    if (shared.size() > MOST_SHARED) {
      shared.removeFirstInt();
    }
    makeRoom(same == Revisions.NONE ? length : 0);
    items.varint(revisions.number(revision));
    if (same == Revisions.NONE) {
      items.raw(memory.asSlice(address, length).toArray(JAVA_BYTE));
    } else {
      items.i32(~same);
    }
    if (horizon.traced() && revisions.number(revision) > 1) {
      int previous = revisions.previous(revision);
      boolean isFirst = previous == Revisions.NONE || !survivors.keeps(previous);
      (isFirst ? Traces.before(revisions, revision) : Traces.none(revisions)).writeTo(items);
    }
  }

  /// The horizon's version lists every operator, so that one whose zones are gone still exists.
  private List<OperatorSettings> settingsOf(long version, long newest) {
    if (version <= horizon.version()) {
      return version < horizon.version() ? List.of() : catalog.operators(version);
    }
    if (version > settingsVersion) {
      for (OperatorSettings operator : catalog.operators(newest)) {
        settings.putAll(catalog.operator(operator.name()).settingsAfter(settingsVersion));
      }
      settingsVersion = newest;
    }
    OperatorSettings saved = settings.remove(version);
    return saved == null ? List.of() : List.of(saved);
  }

  private void makeRoom(int bytes) throws IOException {
    if (items.size() > 0 && items.size() + bytes > PART_BYTES) {
      emit(withItems(new ByteWriter().u8(CatalogRecords.PART)));
      parts++;
    }
  }

  private byte[] withItems(ByteWriter start) {
    start.raw(items.array(), 0, items.size());
    items.clear();
    return start.toByteArray();
  }

  private void emit(byte[] record) throws IOException {
    sink.accept(++place, record);
  }
}
