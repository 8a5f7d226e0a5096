package dev.waypost.geo.zone;

import static dev.waypost.geo.memory.Layouts.BYTE;
import static dev.waypost.geo.memory.Layouts.INT;
import static dev.waypost.geo.memory.Layouts.LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.geo.memory.HashSlots;
import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Every revision of every zone, by handle. Safe to read from any thread.
///
/// Handles count revisions in the order of the log, so they are the same on every node. Each
/// generation of the catalog has its own: see [Survivors]. A zone's handle is that of its first
/// revision there. A node may hold versions beyond a reader's view, so only answers that take a
/// view, or concern one revision, are the same everywhere.
///
/// ```
/// row   record's flags:1 and address:7  version's row:4  zone:4  number:4  previous:4  next:4  latest:4
/// ```
public final class Revisions {
  public static final int NONE = -1;

  private static final int FEW = 16;
  private static final int ROW_BYTES = 32;
  private static final int VERSION = 8;
  private static final int ZONE = 12;
  private static final int NUMBER = 16;
  private static final int PREVIOUS = 20;
  private static final int NEXT = 24;

  /// Kept only in a zone's first row.
  private static final int LATEST = 28;

  /// See [#isPrivate]. In a row it takes the place of a flag that only decoding needs.
  private static final int PRIVATE = ZoneCodec.CROSSINGS_STATED;

  private final Region records;
  private final Region rows;
  private final HashSlots zonesById;
  private final Versions versions;
  private final Horizon horizon;
  private Hasher64 idHasher;
  private final HashSlots.Matcher sameZone =
      (value, record) -> ZoneCodec.sameZone(records(), record(value - 1), record);

  public Revisions(Region records, Memory index, Versions versions, Horizon horizon) {
    this.horizon = horizon;
    this.records = records;
    this.rows = index.newRegion();
    this.zonesById = new HashSlots(index);
    this.versions = versions;
    idHasher = Hashing.komihash5_0(zonesById.seed());
  }

  Horizon horizon() {
    return horizon;
  }

  /// The zone's handle, or [#NONE] if this node has never heard of it.
  public int find(String operator, String id) {
    HashSlots.Matcher same =
        (value, _) -> id(value - 1).equals(id) && operator(value - 1).equals(operator);
    byte[] utf8 = id.getBytes(UTF_8);
    return zonesById.find(hash(operator, utf8, utf8.length), 0, same) - 1;
  }

  /// A zone's revision by its number, or [#NONE] if this node does not have it.
  public int find(String operator, String id, int number) {
    int zone = find(operator, id);
    int revision = zone == NONE ? NONE : latest(zone);
    while (revision != NONE && number(revision) > number) {
      revision = previous(revision);
    }
    return revision != NONE && number(revision) == number ? revision : NONE;
  }

  /// As [#find], for the zone that a record belongs to.
  public int findSame(int idHash, long record) {
    return zonesById.find(idHash, record, sameZone) - 1;
  }

  public int find(OperatorZones operator, String id) {
    return find(operator.name(), id);
  }

  /// The zone's revision that governs a view, which may be a deletion, or [#NONE].
  public int governing(int zone, ZoneView view) {
    int revision = latest(zone);
    while (revision != NONE && !applies(revision, view)) {
      revision = previous(revision);
    }
    return revision;
  }

  /// Whether this is its zone's governing revision.
  public boolean governs(int revision, ZoneView view) {
    if (!applies(revision, view)) {
      return false;
    }
    int later = next(revision);
    while (later != NONE && rank(later) <= view.version()) {
      if (applies(later, view)) {
        return false;
      }
      later = next(later);
    }
    return true;
  }

  /// Drops from a list the revisions that do not govern. One that is undated and still the latest
  /// takes one look at its row.
  public void keepGoverning(IntList found, ZoneView view) {
    MemorySegment memory = rows.memory();
    int[] listed = found.array();
    long undatedRow = view.undatedVersion() - versions.shift();
    int kept = 0;
    for (int i = 0, size = found.size(); i < size; i++) {
      long row = (long) listed[i] * ROW_BYTES;
      boolean plain =
          (memory.get(INT, row) & ZoneCodec.DATED) == 0
              && memory.get(INT, row + NEXT) == NONE
              && Integer.toUnsignedLong(memory.get(INT, row + VERSION)) <= undatedRow;
      if (plain || governs(listed[i], view)) {
        listed[kept++] = listed[i];
      }
    }
    found.setSize(kept);
  }

  public boolean applies(int revision, ZoneView view) {
    long rank = rank(revision);
    if (!dated(revision)) {
      return rank <= Math.max(view.undatedVersion(), horizon.version());
    }
    return rank <= view.version()
        && (fromMillis(revision) <= view.timeMillis() || isInForceAtHorizon(revision));
  }

  /// Such a revision applies to every view, since it stands for those that were dropped too.
  public boolean isInForceAtHorizon(int revision) {
    return version(revision) <= horizon.version()
        && effectiveMillis(revision) <= horizon.timeMillis();
  }

  /// Compares with any version from the [Horizon] on as [#version] does, and reads less.
  private long rank(int revision) {
    return versionRow(revision) + versions.shift();
  }

  private long versionRow(int revision) {
    return Integer.toUnsignedLong(field(revision, VERSION));
  }

  /// The first handle that a version made. It made all from there up to [#endOf].
  public int firstOf(long version) {
    return version == 0 ? 0 : versions.revisionsBy(version - 1);
  }

  /// The number of revisions made by this version and all before it.
  public int endOf(long version) {
    return versions.revisionsBy(version);
  }

  public int zone(int revision) {
    return field(revision, ZONE);
  }

  /// Counts the zone's revisions from 1, with those that are no longer kept.
  public int number(int revision) {
    return field(revision, NUMBER);
  }

  /// The catalog version that made this revision.
  public long version(int revision) {
    return versions.versionIn(versionRow(revision));
  }

  /// The revision before this one, or [#NONE].
  public int previous(int revision) {
    return field(revision, PREVIOUS);
  }

  public boolean dated(int revision) {
    return has(revision, ZoneCodec.DATED);
  }

  /// `effective_at`, or the time of the edit if it has none.
  public long fromMillis(int revision) {
    if (!dated(revision)) {
      return editMillis(revision);
    }
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.effectiveMillis(memory, recordIn(memory, revision));
  }

  long editMillis(int revision) {
    return versions.timeIn(versionRow(revision));
  }

  public boolean deleted(int revision) {
    return has(revision, ZoneCodec.DELETED);
  }

  /// See [Zone#isExpiry].
  public boolean isExpiry(int revision) {
    return ZoneCodec.isExpiry(field(revision, 0));
  }

  /// Whether it is a shape with `only_devices`.
  public boolean namesDevices(int revision) {
    return ZoneCodec.namesDevices(field(revision, 0));
  }

  /// Whether its zone, up to this revision, has never applied to all devices.
  public boolean isPrivate(int revision) {
    return has(revision, PRIVATE);
  }

  /// Whether a version made only a few revisions, all of them private. That is far quicker to tell
  /// than whose they are.
  public boolean isSmallAndPrivate(long version) {
    int first = firstOf(version);
    int end = endOf(version);
    boolean all = end - first <= FEW;
    for (int revision = first; all && revision < end; revision++) {
      all = isPrivate(revision);
    }
    return all;
  }

  /// The [DeviceKey] of each of its `only_devices`, if it has them.
  public List<byte[]> deviceKeys(int revision) {
    if (!namesDevices(revision)) {
      return List.of();
    }
    byte[] operator = operator(revision).getBytes(UTF_8);
    var key = new ByteWriter();
    List<byte[]> keys = devices(revision);
    keys.replaceAll(
        id -> {
          key.clear();
          DeviceKey.write(key, operator, id, 0, id.length);
          return key.toByteArray();
        });
    return keys;
  }

  /// Where a device of its operator stands in its `only_devices`, or -1.
  ///
  /// @param key a [DeviceKey] at offset 0
  public int placeOf(int revision, byte[] key) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.placeOf(memory, recordIn(memory, revision), key, 0);
  }

  /// Whether a device, of any operator, is the one at a place of its `only_devices`.
  boolean namesAt(int revision, int place, byte[] key) {
    MemorySegment memory = memoryOf(revision);
    long record = recordIn(memory, revision);
    return ZoneCodec.placeOf(memory, record, key, place) == place
        && ZoneCodec.hasOperatorOf(memory, record, key);
  }

  private List<byte[]> devices(int revision) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.devices(memory, recordIn(memory, revision));
  }

  public boolean crossings(int revision) {
    return has(revision, ZoneCodec.CROSSINGS);
  }

  public boolean lingerWhenSilent(int revision) {
    return has(revision, ZoneCodec.LINGER_WHEN_SILENT);
  }

  /// -1 for no linger.
  public long lingerMillis(int revision) {
    if (!has(revision, ZoneCodec.LINGER)) {
      return -1;
    }
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.lingerMillis(memory, recordIn(memory, revision));
  }

  /// -1 if its operator's holds, and 0 for never.
  public long silentAfterMillis(int revision) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.silentAfterMillis(memory, recordIn(memory, revision));
  }

  /// -1 for no limit.
  public double speedingAboveMps(int revision) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.speedingAboveMps(memory, recordIn(memory, revision));
  }

  /// See [ZoneTerms#openingHours].
  public @Nullable String openingHours(int revision) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.openingHours(memory, recordIn(memory, revision));
  }

  /// NaN for the default margin.
  public double exitMarginMeters(int revision) {
    if (!has(revision, ZoneCodec.MARGIN)) {
      return Double.NaN;
    }
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.exitMarginMeters(memory, recordIn(memory, revision));
  }

  public String id(int revision) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.id(memory, recordIn(memory, revision));
  }

  /// Fills in what an alert says of a revision.
  public void label(int revision, Label into) {
    MemorySegment holder = memoryOf(revision);
    MemorySegment memory = rows.memory();
    long row = (long) revision * ROW_BYTES;
    long recordAndFlags = memory.get(LONG, row);
    into.zone = memory.get(INT, row + ZONE);
    into.number = memory.get(INT, row + NUMBER);
    into.lingers = (recordAndFlags & ZoneCodec.LINGER) != 0;
    into.idLength = ZoneCodec.copyId(holder, recordIn(holder, revision), into.id);
  }

  public String operator(int revision) {
    MemorySegment memory = memoryOf(revision);
    return ZoneCodec.operator(memory, recordIn(memory, revision));
  }

  /// Not for a deletion.
  public Bounds bounds(int revision) {
    return open(revision, new ShapeCursor()).bounds();
  }

  /// Whether a revision says exactly what this record of [ZoneCodec] does.
  public boolean isEncodedAs(int revision, byte[] encoded) {
    long record = record(revision);
    MemorySegment memory = records();
    return memory
            .asSlice(record, ZoneCodec.length(memory, record))
            .mismatch(MemorySegment.ofArray(encoded))
        < 0;
  }

  /// False if either is [#NONE] or a deletion.
  public boolean haveSameShape(int revision, int other) {
    return revision != NONE
        && other != NONE
        && !deleted(revision)
        && (revision == other || ZoneCodec.sameShape(records(), record(revision), record(other)));
  }

  /// False if it has none. That is quicker to tell than to [#read] it.
  public boolean hasProperties(int revision) {
    return ZoneCodec.goesOnAfterOperator(records(), record(revision));
  }

  public ZoneRevision read(int revision) {
    long row = versionRow(revision);
    Zone zone = ZoneCodec.decode(records(), record(revision));
    return new ZoneRevision(zone, number(revision), versions.versionIn(row), versions.timeIn(row));
  }

  /// Reads the rows of some revisions and then their records, as far as a shape of 30 vertices
  /// goes, so that the cache misses overlap. Returns a sum of what it read, which the caller must
  /// keep.
  public long touchShapes(int[] revisions, int count) {
    long sum = touchRows(revisions, count);
    MemorySegment memory = records();
    long last = memory.byteSize() - 1;
    for (int i = 0; i < count; i++) {
      long record = address(revisions[i]);
      sum +=
          memory.get(BYTE, record)
              + memory.get(BYTE, Math.min(record + 64, last))
              + memory.get(BYTE, Math.min(record + 128, last))
              + memory.get(BYTE, Math.min(record + 192, last))
              + memory.get(BYTE, Math.min(record + 256, last));
    }
    return sum;
  }

  /// As [#touchShapes], but only as far as the ids.
  public long touchIds(int[] revisions, int count) {
    long sum = 0;
    MemorySegment rowMemory = rows.memory();
    MemorySegment memory = records();
    for (int i = 0; i < count; i++) {
      sum += ZoneCodec.idLength(memory, rowMemory.get(LONG, (long) revisions[i] * ROW_BYTES) >>> 8);
    }
    return sum;
  }

  public long touchIds(IntList revisions) {
    return touchIds(revisions.array(), revisions.size());
  }

  public long touchRows(IntList revisions) {
    return touchRows(revisions.array(), revisions.size());
  }

  private long touchRows(int[] revisions, int count) {
    MemorySegment memory = rows.memory();
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memory.get(BYTE, (long) revisions[i] * ROW_BYTES);
    }
    return sum;
  }

  /// `Long.MIN_VALUE` for an undated revision.
  public long effectiveMillis(int revision) {
    return dated(revision) ? fromMillis(revision) : Long.MIN_VALUE;
  }

  public ShapeCursor open(int revision, ShapeCursor cursor) {
    MemorySegment memory = memoryOf(revision);
    return cursor.open(memory, ZoneCodec.shapeAddress(memory, recordIn(memory, revision)));
  }

  public MemorySegment records() {
    return records.memory();
  }

  /// Opens a revision's shape at the address that a cell has for it, which saves reading its row.
  public ShapeCursor open(int revision, long shapeAddress, ShapeCursor cursor) {
    MemorySegment memory = memoryOf(revision);
    return cursor.open(memory, isCopy(memory) ? shapeAddress - address(revision) : shapeAddress);
  }

  /// The address in [#records] of a revision's record, which is sound. That may take as long as
  /// reading all of it, so what is done for each position uses [#memoryOf].
  public long record(int revision) {
    Region.Guard guard = records.guard();
    if (guard != null) {
      guard.awaitSound(address(revision));
    }
    return address(revision);
  }

  /// Memory in which a revision's record is sound: [#records], or a copy of that record alone.
  public MemorySegment memoryOf(int revision) {
    Region.Guard guard = records.guard();
    MemorySegment copy = guard == null ? null : guard.awaitSoundOrCopy(address(revision));
    return copy == null ? records() : copy;
  }

  /// The address of a revision's record in what [#memoryOf] gave for it.
  public long recordIn(MemorySegment memory, int revision) {
    return isCopy(memory) ? 0 : address(revision);
  }

  private boolean isCopy(MemorySegment memory) {
    return !memory.isNative() && records.guard() != null;
  }

  private long address(int revision) {
    return rows.memory().get(LONG, (long) revision * ROW_BYTES) >>> 8;
  }

  public int next(int revision) {
    int next = field(revision, NEXT);
    VarHandle.acquireFence();
    return next;
  }

  public int latest(int zone) {
    int latest = field(zone, LATEST);
    VarHandle.acquireFence();
    return latest;
  }

  /// For the writer.
  public int count() {
    return (int) (rows.usedBytes() / ROW_BYTES);
  }

  /// Adds a zone's first revision here to the version being made, and returns its handle.
  public int create(int idHash, long record, int number) {
    int zone = addRow(record, number, count(), NONE);
    zonesById.put(idHash, HashSlots.ABSENT, zone + 1);
    return zone;
  }

  /// Adds the next revision of a zone, and returns its handle.
  public int revise(int zone, long record, int number) {
    int previous = latest(zone);
    int revision = addRow(record, number, zone, previous);
    VarHandle.releaseFence();
    rows.memory().set(INT, (long) previous * ROW_BYTES + NEXT, revision);
    rows.memory().set(INT, (long) zone * ROW_BYTES + LATEST, revision);
    return revision;
  }

  public long bytes() {
    return rows.usedBytes() + zonesById.bytes();
  }

  private int addRow(long record, int number, int zone, int previous) {
    int revision = count();
    long versionRow = versions.nextRow();
    if (revision == Integer.MAX_VALUE - 1 || versionRow >>> 32 != 0) {
      throw new IllegalStateException("the catalog cannot hold more revisions");
    }
    long row = rows.allocate(ROW_BYTES);
    MemorySegment memory = rows.memory();
    int flags = ZoneCodec.flags(records(), record) & ~PRIVATE;
    boolean forAll = (flags & (ZoneCodec.JOB | ZoneCodec.DELETED)) == 0;
    flags |= forAll || (previous != NONE && !isPrivate(previous)) ? 0 : PRIVATE;
    memory.set(LONG, row, record << 8 | flags);
    memory.set(INT, row + VERSION, (int) versionRow);
    memory.set(INT, row + ZONE, zone);
    memory.set(INT, row + NUMBER, number);
    memory.set(INT, row + PREVIOUS, previous);
    memory.set(INT, row + NEXT, NONE);
    memory.set(INT, row + LATEST, revision);
    return revision;
  }

  private boolean has(int revision, int flag) {
    return (field(revision, 0) & flag) != 0;
  }

  private int field(int revision, int offset) {
    return rows.memory().get(INT, (long) revision * ROW_BYTES + offset);
  }

  public HashSlots zonesById() {
    return zonesById;
  }

  public int hash(String operator, byte[] id, int idLength) {
    return (int) idHasher.hashBytesToLong(id, 0, idLength) + operator.hashCode() * 0x9e3779b9;
  }

  public void save(Image.Out out) {
    rows.save(out);
    zonesById.save(out);
  }

  public void load(Image.In in) {
    rows.load(in);
    zonesById.load(in);
    idHasher = Hashing.komihash5_0(zonesById.seed());
  }
}
