package dev.waypost.geo;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.grid.GridWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Stubs;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneUsage;
import dev.waypost.model.Ids;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/// The one writer of a [ZoneCatalog]. Each call makes one version, which readers see whole or not
/// at all, and returns it. The same calls give the same versions, handles and numbers on every
/// node.
public final class CatalogWriter {
  private static final int GROUP = 64;

  /// Under [EditRules#KEEP_PENDING] each state can make all pending revisions again. An edit that
  /// would make this many more than it has states takes a node minutes and gigabytes, or more than
  /// it has, so it goes by [EditRules#LOOSE_SCHEDULE].
  private static final long MOST_REMADE = 1 << 24;

  private final OperatorZones[] operators = new OperatorZones[GROUP];
  private final int[] idHashes = new int[GROUP];
  private final byte[] id = new byte[Ids.MAX_BYTES];
  private final Region records;
  private final ZoneCatalog catalog;
  private final Revisions revisions;
  private final GridWriter grid;
  private Executor listing = Runnable::run;

  /// Of the version being made: a summary, and the operator of each revision.
  private EditSummaries.Tally tally = new EditSummaries.Tally();

  private List<OperatorZones> owners = new ArrayList<>();
  private int unchanged;
  private int implied;

  /// The records of the last edit that are the `effective_until` of the one before.
  private LongSet expiries = LongSet.of();

  private long editMillis;

  /// Keeps the compiler from dropping reads that only warm the cache.
  long sink;

  /// @param records holds the encoded zones, which are read in place ever after
  /// @param index holds everything else
  /// @param horizon up to which versions must be given to [#carry] before anything else is done
  public CatalogWriter(Region records, Memory index, IndexOptions options, Horizon horizon) {
    this.records = records;
    catalog = new ZoneCatalog(records, index, options, horizon);
    revisions = catalog.revisions();
    grid = new GridWriter(catalog.grid(), revisions, options);
  }

  public static CatalogWriter inMemory() {
    return inMemory(IndexOptions.DEFAULT);
  }

  public static CatalogWriter inMemory(IndexOptions options) {
    return new CatalogWriter(Region.inMemory(), Memory.PLAIN, options, Horizon.NONE);
  }

  public ZoneCatalog catalog() {
    return catalog;
  }

  /// Has each version's revisions listed in their cells by this executor, which must keep their
  /// order. That is half the work. Nobody may read the catalog while the executor has any left.
  public void listOn(Executor executor) {
    listing = executor;
  }

  /// Saves zones in their order, each over whatever was pending. One that changes nothing makes no
  /// revision.
  public long edit(long timeMillis, List<Zone> zones) {
    return edit(timeMillis, store(zones), EditRules.OVERRIDE_PENDING);
  }

  /// Adds zones to the records, for a later edit, and returns their addresses.
  public LongList store(List<Zone> zones) {
    LongList addresses = new LongArrayList(zones.size());
    for (Zone zone : zones) {
      for (Zone state : zone.states()) {
        MemorySegment encoded = MemorySegment.ofArray(ZoneCodec.encode(state));
        long address = records.allocate(encoded.byteSize());
        records.memory().asSlice(address).copyFrom(encoded);
        addresses.add(address);
      }
    }
    return addresses;
  }

  /// Saves, in their order, the zones that lie encoded at these addresses of the records.
  public long edit(long timeMillis, LongList addresses, EditRules rules) {
    long version = catalog.version() + 1;
    int firstRevision = revisions.count();
    expiries = new LongOpenHashSet(0);
    implied = 0;
    begin(version, timeMillis, addresses.size());
    // New zones are added at once. What is new for an old zone may depend on all that the edit says
    // of it.
    IntArrayList oldZones = new IntArrayList();
    LongList oldRecords = new LongArrayList();
    for (int i = 0; i < addresses.size(); i++) {
      long record = addresses.getLong(i);
      int zone = find(addresses, i);
      int before = revisions.count();
      if (i > 0 && endsShape(addresses.getLong(i - 1), record)) {
        implied++;
        expiries.add(record);
      }
      if (zone == NONE) {
        if (!ZoneCodec.deleted(records.memory(), record)) {
          create(i, record, firstNumber(i, record));
        }
      } else if (Stubs.isStub(revisions, zone)) {
        unchanged++;
        continue;
      } else if (zone < firstRevision && rules != EditRules.VERBATIM) {
        oldZones.add(zone);
        oldRecords.add(record);
        continue;
      } else if (!ZoneEdit.repeats(
          records.memory(), revisions.record(revisions.latest(zone)), record, rules, timeMillis)) {
        revise(zone, record);
      }
      unchanged += revisions.count() == before ? 1 : 0;
    }
    reviseOld(oldZones, oldRecords, rules, timeMillis);
    list(version, firstRevision, timeMillis);
    return catalog.versions().publish(timeMillis, revisions.count());
  }

  /// The records that an edit under [EditRules#SCHEDULE] would make revisions of, if it gave these
  /// states for a zone that exists. Nothing is changed.
  public LongList preview(long timeMillis, int zone, LongList states) {
    var edit = new ScheduleEdit(revisions, zone, EditRules.SCHEDULE, timeMillis);
    states.forEach(edit::give);
    LongList made = new LongArrayList();
    var _ = edit.apply(made::add);
    return made;
  }

  /// Makes a version again as an earlier generation had it, with those of its revisions that are
  /// kept. No rules apply: each address is a revision.
  ///
  /// @param numbers for each address, the revision's number
  public long carry(
      long version,
      long timeMillis,
      LongList addresses,
      IntList numbers,
      List<OperatorSettings> settings) {
    int firstRevision = revisions.count();
    begin(version, timeMillis, addresses.size());
    for (int i = 0; i < addresses.size(); i++) {
      int zone = find(addresses, i);
      if (zone == NONE) {
        create(i, addresses.getLong(i), numbers.getInt(i));
      } else {
        revise(zone, addresses.getLong(i), Math.max(numbers.getInt(i), nextNumber(zone)));
      }
    }
    settings.forEach(each -> catalog.operator(each.name()).configure(version, each));
    catalog.noteConfigured(version);
    list(version, firstRevision, timeMillis);
    return catalog.versions().publishAt(timeMillis, revisions.count());
  }

  private void begin(long version, long timeMillis, int zones) {
    catalog.versions().begin(version);
    tally = new EditSummaries.Tally();
    owners = new ArrayList<>(zones);
    unchanged = 0;
    editMillis = Math.max(timeMillis, catalog.versions().latestMillis());
  }

  /// The zone at a place of a list that is gone through in order, or [Revisions#NONE].
  private int find(LongList addresses, int place) {
    if (place % GROUP == 0) {
      readAhead(addresses.subList(place, Math.min(place + GROUP, addresses.size())));
    }
    return revisions.findSame(idHashes[place % GROUP], addresses.getLong(place));
  }

  private void list(long version, int firstRevision, long timeMillis) {
    List<OperatorZones> made = owners;
    listing.execute(() -> grid.addAll(made, firstRevision, timeMillis));
    catalog.summaries().note(version, tally);
  }

  private boolean endsShape(long before, long record) {
    MemorySegment memory = records.memory();
    return ZoneCodec.isExpiry(ZoneCodec.flags(memory, record))
        && !ZoneCodec.deleted(memory, before)
        && ZoneCodec.sameZone(memory, before, record);
  }

  /// How many of the last edit's states were only the `effective_until` of a zone.
  public int implied() {
    return implied;
  }

  /// How many of the last edit's zones made no revision.
  public int unchanged() {
    return unchanged;
  }

  private void reviseOld(IntArrayList zones, LongList states, EditRules rules, long timeMillis) {
    var old = new OldZones(zones, states);
    if (rules == EditRules.SCHEDULE
        || rules == EditRules.UNGUARDED_SCHEDULE
        || rules == EditRules.UNMENDED_SCHEDULE
        || rules == EditRules.LOOSE_SCHEDULE
        || (rules == EditRules.KEEP_PENDING && multiplies(old, timeMillis))) {
      for (int i = 0; i < zones.size(); i++) {
        if (old.isFirst(i)) {
          int zone = zones.getInt(i);
          var edit = new ScheduleEdit(revisions, zone, rules, timeMillis);
          int[] zonesGiven = {0};
          old.give(i, record -> zonesGiven[0] += expiries.contains(record) ? 0 : 1);
          old.give(i, edit::give);
          unchanged += Math.max(0, zonesGiven[0] - edit.apply(record -> revise(zone, record)));
        }
      }
      return;
    }
    // A zone's edit lives only from its first state to its last.
    Int2ObjectMap<ZoneEdit> open = new Int2ObjectOpenHashMap<>();
    for (int i = 0; i < zones.size(); i++) {
      int zone = zones.getInt(i);
      ZoneEdit edit = old.isFirst(i) ? begin(old, i, rules, timeMillis) : open.remove(zone);
      int before = revisions.count();
      edit.next(record -> revise(zone, record));
      unchanged += revisions.count() == before ? 1 : 0;
      if (old.isLast(i)) {
        edit.finish(record -> revise(zone, record));
      } else {
        open.put(zone, edit);
      }
    }
  }

  private ZoneEdit begin(OldZones old, int first, EditRules rules, long timeMillis) {
    int zone = old.zone(first);
    var edit = new ZoneEdit(revisions, zone, rules, timeMillis);
    old.give(first, edit::give);
    edit.prepare(catalog.operator(revisions.operator(zone)).dates().lastMillis());
    return edit;
  }

  /// Counts, without making them, the revisions of the zones that have several states.
  private boolean multiplies(OldZones old, long timeMillis) {
    long[] made = {-old.size()};
    for (int i = 0; i < old.size(); i++) {
      if (old.isFirst(i) && !old.isLast(i)) {
        ZoneEdit edit = begin(old, i, EditRules.KEEP_PENDING, timeMillis);
        for (int left = old.give(i, _ -> {}); left > 0; left--) {
          edit.next(_ -> made[0]++);
          if (made[0] > MOST_REMADE) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /// Changes an operator's settings, at the time of the version before.
  public long configure(OperatorSettings settings) {
    return configure(Long.MIN_VALUE, settings);
  }

  public long configure(long timeMillis, OperatorSettings settings) {
    catalog.operator(settings.name()).configure(catalog.version() + 1, settings);
    catalog.noteConfigured(catalog.version() + 1);
    return catalog.versions().publish(timeMillis, revisions.count());
  }

  /// Makes a version that changes no zone, and from whose time later ones go on, even if earlier
  /// ones were dated ahead of it.
  public long setClock(long timeMillis) {
    return catalog.versions().publishAt(timeMillis, revisions.count());
  }

  /// Makes a version that changes nothing, for a log record that is no edit.
  public long pass() {
    return catalog.versions().publish(Long.MIN_VALUE, revisions.count());
  }

  /// Takes out of the way of searches the revisions whose dated successors have come. No answer
  /// changes.
  public void retireDue(long nowMillis) {
    grid.retireDue(nowMillis);
  }

  /// Saves the index, without the records.
  public void save(Image.Out out) {
    catalog.save(out);
    grid.save(out.fields());
  }

  /// For a catalog that nobody has used yet, over the records that the saved one had.
  public void load(Image.In in) {
    catalog.load(in);
    grid.load(in.fields());
  }

  /// Hashes the names of a group of zones, and overlaps the cache misses of looking them up.
  private void readAhead(LongList group) {
    MemorySegment memory = records.memory();
    for (int i = 0; i < group.size(); i++) {
      long record = group.getLong(i);
      operators[i] =
          i > 0 && ZoneCodec.sameOperator(memory, record, group.getLong(i - 1))
              ? operators[i - 1]
              : catalog.operator(ZoneCodec.operator(memory, record));
      idHashes[i] = revisions.hash(operators[i].name(), id, ZoneCodec.copyId(memory, record, id));
    }
    long sum = 0;
    for (int i = 0; i < group.size(); i++) {
      sum += revisions.zonesById().peek(idHashes[i]);
    }
    sink += sum;
  }

  /// For the place at which [#find] has just found nothing.
  private void create(int place, long record, int number) {
    OperatorZones operator = operators[place % GROUP];
    int zone = revisions.create(idHashes[place % GROUP], record, number);
    operator.zones().add(zone);
    note(operator, zone);
  }

  /// An operator's [Stubs] come before all its other zones.
  private int firstNumber(int place, long record) {
    int oldest = operators[place % GROUP].zones().first();
    return oldest != NONE && Stubs.isStub(revisions, oldest)
        ? Stubs.lastNumber(revisions, record) + 1
        : 1;
  }

  private void revise(int zone, long record) {
    revise(zone, record, nextNumber(zone));
  }

  private int nextNumber(int zone) {
    return revisions.number(revisions.latest(zone)) + 1;
  }

  private void revise(int zone, long record, int number) {
    note(catalog.operator(revisions.operator(zone)), revisions.revise(zone, record, number));
  }

  private void note(OperatorZones operator, int revision) {
    long effective = revisions.effectiveMillis(revision);
    long version = revisions.version(revision);
    tally.add(operator, revisions, revision);
    if (revisions.isPrivate(revision) || revisions.namesDevices(revision)) {
      operator.noteVersion(version);
      operator.jobs().noteRevision(version, effective, editMillis);
      catalog.jobs().add(revision);
    }
    if (!revisions.isPrivate(revision)) {
      operator.noteRevision(version, effective, editMillis);
    }
    if (!Double.isNaN(revisions.exitMarginMeters(revision))) {
      operator.noteOwnMargin();
    }
    if (operator.noteLimits(version, revisions, revision)) {
      catalog.noteConfigured(version);
    }
    owners.add(operator);
    ZoneUsage usage = operator.usage();
    usage.addRevision(shapeBytes(revision) - shapeBytes(revisions.previous(revision)));
    if (revisions.previous(revision) != NONE) {
      usage.count(-1, endMillis(revisions.previous(revision)), editMillis);
    }
    usage.count(1, endMillis(revision), editMillis);
  }

  /// What a revision takes, unless it is a deletion or [Revisions#NONE].
  private int shapeBytes(int revision) {
    return revision == NONE || revisions.deleted(revision)
        ? 0
        : ZoneCodec.length(records.memory(), revisions.record(revision))
            + ZoneUsage.BYTES_PER_REVISION;
  }

  private long endMillis(int revision) {
    return revisions.deleted(revision) ? revisions.effectiveMillis(revision) : Long.MAX_VALUE;
  }
}
