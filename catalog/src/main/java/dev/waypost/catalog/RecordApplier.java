package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.catalog.EditOutcome.Status;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;

/// Carries out the journal's records, laid out as in [CatalogRecords], one version each. Outcomes
/// depend on nothing but the records so far.
final class RecordApplier {
  private static final int COMMIT_HEADER_BYTES = 17;

  private final Journal journal;
  private final RecordTable table;
  private final CatalogWriter writer;
  private final Revisions revisions;

  RecordApplier(Journal journal, RecordTable table, CatalogWriter writer) {
    this.journal = journal;
    this.table = table;
    this.writer = writer;
    this.revisions = writer.catalog().revisions();
  }

  /// Skipping a record of a later format would make this node's catalog differ from the others'.
  static void checkKind(byte kind) {
    if (kind < CatalogRecords.STAGE || kind > CatalogRecords.SETTINGS) {
      throw new IllegalArgumentException(
          "a catalog record of kind " + kind + " needs a newer node");
    }
  }

  void apply(long address) {
    MemorySegment record = journal.record(address);
    byte kind = record.get(JAVA_BYTE, 0);
    checkKind(kind);
    table.add(
        address,
        switch (kind) {
          case CatalogRecords.COMMIT -> commit(address, record);
          case CatalogRecords.SETTINGS -> configure(reader(record, 1, record.byteSize() - 1));
          default -> pass(Status.NO_EDIT, 0);
        });
  }

  private EditOutcome configure(ByteReader in) {
    long timeMillis = in.i64();
    boolean strict = in.bool();
    long version = writer.configure(timeMillis, new OperatorSettings(in.text(), strict));
    return new EditOutcome(version, Status.NO_EDIT, 0, 0, 0);
  }

  private EditOutcome commit(long address, MemorySegment record) {
    ByteReader header = reader(record, 1, COMMIT_HEADER_BYTES - 1);
    long timeMillis = header.i64();
    int expected = header.i32();
    long stagedBytes = (long) header.i32() * Long.BYTES;
    LongList zones = new LongArrayList();
    for (ByteReader staged = reader(record, COMMIT_HEADER_BYTES, stagedBytes); staged.hasMore(); ) {
      long version = staged.i64();
      if (!table.has(version)
          || journal.record(table.address(version)).get(JAVA_BYTE, 0) != CatalogRecords.STAGE) {
        return pass(Status.INCOMPLETE, 0);
      }
      addZones(table.address(version), 1, zones);
    }
    addZones(address, COMMIT_HEADER_BYTES + stagedBytes, zones);
    if (expected != CatalogRecords.UNCONDITIONAL && !zones.isEmpty()) {
      int current = currentRevision(ZoneCodec.decode(journal.region().memory(), zones.getLong(0)));
      if (expected == CatalogRecords.ANY ? current == CatalogRecords.ABSENT : current != expected) {
        return pass(Status.PRECONDITION_FAILED, current);
      }
    }
    long version = writer.editEncoded(timeMillis, zones);
    int changed = revisions.endOf(version) - revisions.firstOf(version);
    return new EditOutcome(version, Status.APPLIED, changed, zones.size() - changed, 0);
  }

  private void addZones(long address, long offset, LongList zones) {
    MemorySegment memory = journal.region().memory();
    long end = address + journal.length(address);
    for (long zone = address + offset; zone < end; zone += ZoneCodec.length(memory, zone)) {
      zones.add(zone);
    }
  }

  private int currentRevision(Zone zone) {
    int handle = revisions.find(zone.operator(), zone.id());
    if (handle == Revisions.NONE) {
      return CatalogRecords.ABSENT;
    }
    int latest = revisions.governing(handle, ZoneView.saved(table.version()));
    return revisions.deleted(latest) ? CatalogRecords.ABSENT : revisions.number(latest);
  }

  private EditOutcome pass(Status status, int currentRevision) {
    return new EditOutcome(writer.pass(), status, 0, 0, currentRevision);
  }

  private static ByteReader reader(MemorySegment record, long offset, long length) {
    return new ByteReader(record.asSlice(offset, length).toArray(JAVA_BYTE));
  }
}
