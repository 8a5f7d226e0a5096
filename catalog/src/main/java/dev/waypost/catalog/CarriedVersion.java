package dev.waypost.catalog;

import static dev.waypost.catalog.CatalogRecords.reader;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Traces;
import dev.waypost.model.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/// Reads one version of a [CatalogSnapshot] from the journal, and makes it.
final class CarriedVersion {
  private final Journal journal;
  private final CatalogWriter writer;
  private final IntList numbers = new IntArrayList(1);
  private final List<OperatorSettings> settings = new ArrayList<>(0);
  private long version;

  CarriedVersion(Journal journal, CatalogWriter writer) {
    this.journal = journal;
    this.writer = writer;
  }

  /// @param place that of its carried record
  EditOutcome apply(RecordTable table, long place) {
    long address = table.address(place);
    ByteReader in = open(address);
    version = in.varint();
    long timeMillis = in.i64();
    int parts = in.count();
    var outcome =
        new EditOutcome(version, Outcomes.status(in.u8()), in.count(), in.count(), in.count());
    var zones = new ListedZones(writer.catalog(), timeMillis);
    for (long part = place - parts; part < place; part++) {
      readItems(open(table.address(part)), table.address(part), zones);
    }
    readItems(in, address, zones);
    writer.carry(version, timeMillis, zones.addresses(), numbers, settings);
    return outcome;
  }

  static long versionOf(MemorySegment carried) {
    return open(carried).varint();
  }

  private ByteReader open(long address) {
    return open(journal.record(address));
  }

  /// The whole record, read as far as its kind.
  private static ByteReader open(MemorySegment record) {
    ByteReader in = reader(record, 0, record.byteSize());
    in.position(CatalogRecords.unsignedStart(record) + 1);
    return in;
  }

  private void readItems(ByteReader in, long address, ListedZones zones) {
    while (in.hasMore()) {
      int number = in.count();
      if (number == CatalogSnapshot.SETTINGS_ITEM) {
        settings.add(OperatorSettings.readFrom(in.text(), in));
        Horizon horizon = writer.catalog().horizon();
        if (horizon.traced() && version == horizon.version()) {
          writer.catalog().operator(settings.getLast().name()).noteWholeFrom(in.i64());
        }
      } else {
        numbers.add(number);
        in.skip(zones.add(address + in.position()));
        if (number > 1 && writer.catalog().horizon().traced()) {
          Traces.skip(in);
        }
      }
    }
  }
}
