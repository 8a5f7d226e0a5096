package dev.waypost.geo;

import static dev.waypost.geo.Revisions.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Supplier;

/// The one writer of a [ZoneCatalog]. Each call makes one version, which readers see whole or not
/// at all, and returns it. The same calls give the same versions, handles and numbers on every
/// node.
public final class CatalogWriter {
  private static final int GROUP = 64;

  private final OperatorZones[] operators = new OperatorZones[GROUP];
  private final String[] ids = new String[GROUP];
  private final int[] idHashes = new int[GROUP];
  private final ShapeCursor shape = new ShapeCursor();
  private final Lookahead lookahead;
  private final Region records;
  private final ZoneCatalog catalog;
  private final Revisions revisions;
  private final GridWriter grid;
  private EditSummaries.Tally tally = new EditSummaries.Tally();

  /// @param records holds the encoded zones, which are read in place ever after
  /// @param regions gives empty regions for the index
  public CatalogWriter(Region records, Supplier<Region> regions, IndexOptions options) {
    this.records = records;
    catalog = new ZoneCatalog(records, regions, options);
    revisions = catalog.revisions();
    lookahead = catalog.newLookahead();
    grid = new GridWriter(catalog.grid(), revisions, options);
  }

  public static CatalogWriter inMemory() {
    return inMemory(IndexOptions.DEFAULT);
  }

  public static CatalogWriter inMemory(IndexOptions options) {
    return new CatalogWriter(Region.inMemory(), Region::inMemory, options);
  }

  public ZoneCatalog catalog() {
    return catalog;
  }

  /// Saves zones in their order. One that changes nothing makes no revision.
  public long edit(long timeMillis, List<Zone> zones) {
    LongList addresses = new LongArrayList(zones.size());
    for (Zone zone : zones) {
      MemorySegment encoded = MemorySegment.ofArray(ZoneCodec.encode(zone));
      long address = records.allocate(encoded.byteSize());
      records.memory().asSlice(address).copyFrom(encoded);
      addresses.add(address);
    }
    return editEncoded(timeMillis, addresses);
  }

  /// As [#edit], for zones that lie encoded at these addresses of the records.
  public long editEncoded(long timeMillis, LongList addresses) {
    long version = catalog.version() + 1;
    int firstRevision = revisions.count();
    tally = new EditSummaries.Tally();
    Int2ObjectMap<LongList> revised = new Int2ObjectOpenHashMap<>();
    // New zones are added at once. What is new for an old zone depends on all that the edit says of
    // it.
    LongList deferred = new LongArrayList();
    for (int i = 0; i < addresses.size(); i++) {
      if (i % GROUP == 0) {
        readAhead(addresses.subList(i, Math.min(i + GROUP, addresses.size())));
      }
      long record = addresses.getLong(i);
      OperatorZones operator = operators[i % GROUP];
      String id = ids[i % GROUP];
      int zone = revisions.find(operator, id);
      if (zone == NONE) {
        create(operator, id, record, version, timeMillis);
      } else if (zone >= firstRevision) {
        revise(zone, record, version, timeMillis);
      } else {
        revised.computeIfAbsent(zone, _ -> new LongArrayList(1)).add(record);
        deferred.add(record);
        deferred.add(zone);
      }
    }
    LongSet known = new LongOpenHashSet();
    for (Int2ObjectMap.Entry<LongList> entry : revised.int2ObjectEntrySet()) {
      known.addAll(new KnownHistory(revisions, entry.getIntKey()).among(entry.getValue()));
    }
    for (int i = 0; i < deferred.size(); i += 2) {
      if (!known.contains(deferred.getLong(i))) {
        revise((int) deferred.getLong(i + 1), deferred.getLong(i), version, timeMillis);
      }
    }
    catalog.summaries().note(version, tally);
    return catalog.versions().publish(timeMillis, revisions.count());
  }

  /// Changes an operator's settings, at the time of the version before.
  public long configure(OperatorSettings settings) {
    return configure(Long.MIN_VALUE, settings);
  }

  public long configure(long timeMillis, OperatorSettings settings) {
    catalog.operator(settings.name()).configure(catalog.version() + 1, settings);
    return catalog.versions().publish(timeMillis, revisions.count());
  }

  /// Makes a version that changes nothing, for a log record that is no edit.
  public long pass() {
    return catalog.versions().publish(Long.MIN_VALUE, revisions.count());
  }

  /// Decodes the names of a group of zones, and overlaps the cache misses of adding them.
  private void readAhead(LongList group) {
    MemorySegment memory = records.memory();
    for (int i = 0; i < group.size(); i++) {
      long record = group.getLong(i);
      operators[i] = catalog.operator(ZoneCodec.operator(memory, record));
      ids[i] = ZoneCodec.id(memory, record);
      idHashes[i] = Revisions.hash(operators[i].name(), ids[i]);
      if ((ZoneCodec.flags(memory, record) & ZoneCodec.DELETED) == 0) {
        Bounds box = shape.open(memory, ZoneCodec.shapeAddress(memory, record)).bounds();
        lookahead.add(operators[i], 1, box.westE7(), box.southE7(), box.eastE7(), box.northE7());
      }
    }
    lookahead.loadForWriting(idHashes, group.size());
  }

  private void create(
      OperatorZones operator, String id, long record, long version, long timeMillis) {
    if ((ZoneCodec.flags(records.memory(), record) & ZoneCodec.DELETED) == 0) {
      int zone = revisions.create(operator.name(), id, record, version);
      operator.addZone(zone);
      index(operator, zone, timeMillis);
    }
  }

  private void revise(int zone, long record, long version, long timeMillis) {
    if (!KnownHistory.same(records.memory(), record, revisions.record(revisions.latest(zone)))) {
      OperatorZones operator = catalog.operator(revisions.operator(zone));
      index(operator, revisions.revise(zone, record, version), timeMillis);
    }
  }

  private void index(OperatorZones operator, int revision, long timeMillis) {
    long effective = revisions.effectiveMillis(revision);
    tally.add(operator, effective);
    operator.noteRevision(revisions.version(revision), effective);
    grid.add(operator, revision, effective, timeMillis);
  }
}
