package dev.waypost.catalog;

import static dev.waypost.geo.zone.Revisions.NONE;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.EffectiveDates;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Timetable;
import dev.waypost.geo.zone.Traces;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneUsage;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Packs the zones of one edit into stages, the records that change nothing until a commit names
/// them, and works out what the edit would add for each operator. For one thread.
///
/// A zone that the catalog has already is sent as the handle of that revision. So importing a file
/// again adds four bytes a zone to the journal, and still means what it says if another edit comes
/// first.
public final class StagedZones {
  /// The most that one record holds.
  public static final int MAX_STAGE_BYTES = 1_800_000;

  private static final int RECENT_REVISIONS = 32;

  /// No quota refuses an undated deletion, so it keeps its properties only up to this length.
  private static final int FREE_PROPERTIES = 256;

  /// What an edit would add for one operator, unless another comes first.
  public static final class Growth {
    private long bytes;
    private int zones;
    private final LongSet dates = new LongOpenHashSet(0);

    /// Leaves out unchanged zones and plain deletions, which must be possible at any quota.
    public long bytes() {
      return bytes;
    }

    public int zones() {
      return zones;
    }

    /// The seconds to come in which the operator has no revision take effect yet.
    public int dates() {
      return dates.size();
    }
  }

  /// A zone's timetable, and what the edit has said of the zone so far.
  private static final class Scheduled {
    final Timetable timetable;
    boolean charged;

    Scheduled(Timetable timetable) {
      this.timetable = timetable;
    }
  }

  private final ZoneCatalog catalog;
  private final Revisions revisions;
  private final long version;
  private final long timeMillis;
  private final List<byte[]> full = new ArrayList<>();
  private final ByteWriter last = new ByteWriter().u8(CatalogRecords.STAGE);
  private final Map<String, Growth> growth = new HashMap<>();

  /// By a hash of operator and id: 1 for a zone that the edit adds, and -1 for one that it deletes.
  private final Long2IntMap counted = new Long2IntOpenHashMap();

  /// The zones whose deletion has gone free, by the same hash.
  private final LongSet deleted = new LongOpenHashSet();

  /// By handle, the zones that have revisions after the one in force.
  private final Int2ObjectMap<Scheduled> scheduled = new Int2ObjectOpenHashMap<>();

  /// By handle, the date of a zone's last state so far whose time has come, if that is before the
  /// horizon.
  private final Int2LongMap backdated = new Int2LongLinkedOpenHashMap();

  private int count;
  private int lastSame = NONE;

  /// Whether the zone being added has `only_devices`, so that its dates cost other devices nothing.
  private boolean ofJob;

  /// The generation that a handle at the end of the last stage would be taken for.
  private int marked;

  /// @param catalog any copy of the catalog that the edit is for
  public StagedZones(ZoneCatalog catalog, long timeMillis) {
    this.catalog = catalog;
    this.revisions = catalog.revisions();
    this.version = catalog.version();
    this.timeMillis = timeMillis;
  }

  /// @throws InvalidZoneException if one zone is larger than a record
  public StagedZones addAll(List<Zone> zones) {
    for (Zone zone : zones) {
      ofJob = zone.rules().onlyDevices() != null;
      zone.states().forEach(this::add);
    }
    return this;
  }

  /// Whether a zone would be saved without its properties.
  public static boolean losesProperties(Zone zone) {
    return goes(zone) && zone.propertiesJson().length() > FREE_PROPERTIES;
  }

  private static boolean goes(Zone zone) {
    return zone.deleted() && zone.effectiveAtMillis() == null;
  }

  private void add(Zone given) {
    Zone zone = losesProperties(given) ? Zone.deletion(given.operator(), given.id()) : given;
    byte[] encoded = ZoneCodec.encode(zone);
    if (encoded.length >= MAX_STAGE_BYTES) {
      throw new InvalidZoneException(
          "zone %s takes %d bytes with its properties, and the limit is %d"
              .formatted(zone.id(), encoded.length, MAX_STAGE_BYTES - 1));
    }
    int handle = revisions.find(zone.operator(), zone.id());
    Timetable timetable = handle == NONE ? null : timetable(handle);
    int current =
        timetable == null
            ? NONE
            : sameAmong(
                IntStream.of(timetable.inForce(), timetable.pendingAt(revisions, date(zone))),
                zone,
                encoded);
    int same =
        current != NONE || timetable == null
            ? current
            : sameAmong(likelyHistory(handle), zone, encoded);
    lastSame = same;
    if (handle != NONE && mayBeDroppedHistory(handle, zone)) {
      backdated.put(handle, date(zone));
    } else if (date(zone) <= timeMillis) {
      backdated.remove(handle);
    }
    if (same == NONE) {
      makeRoom(encoded.length);
      last.raw(encoded);
    } else {
      addHandle(same);
    }
    count++;
    tally(zone, current != NONE ? 0 : same != NONE ? Integer.BYTES : encoded.length, timetable);
    Scheduled known = scheduled.get(handle);
    if (known != null) {
      tallyRemade(zone, known, current == NONE);
    }
  }

  private boolean mayBeDroppedHistory(int zone, Zone state) {
    int latest = revisions.latest(zone);
    return state.effectiveAtMillis() != null
        && !(revisions.deleted(latest) && (state.deleted() || !revisions.dated(latest)))
        && date(state) < catalog.horizon().timeMillis();
  }

  /// @throws InvalidZoneException if a state may as well be old history as a correction, which
  ///   would undo the zone's later edits
  public void requireClearOfDroppedHistory() {
    for (int zone : backdated.keySet()) {
      if (backdated.get(zone) < Traces.of(revisions, zone).knownFromMillis(revisions, zone)) {
        throw new InvalidZoneException(
            "zone %s is dated before all that retention has kept of its history, so this may be an old state that would undo later edits; leave it out, or save it with no effective_at"
                .formatted(revisions.id(zone)));
      }
    }
  }

  private void addHandle(int revision) {
    makeRoom(CatalogRecords.GENERATION_MARK_BYTES + Integer.BYTES);
    int generation = catalog.horizon().generation();
    if (marked != generation) {
      last.i32(CatalogRecords.GENERATION_MARK).i32(generation);
      marked = generation;
    }
    last.i32(~revision);
  }

  private void makeRoom(int bytes) {
    if (last.size() + bytes > MAX_STAGE_BYTES) {
      full.add(last.toByteArray());
      last.truncate(1);
      marked = 0;
    }
  }

  private Timetable timetable(int zone) {
    Scheduled known = scheduled.get(zone);
    Timetable timetable =
        known != null ? known.timetable : Timetable.of(revisions, zone, version, timeMillis);
    if (known == null && timetable.pending().length > 0) {
      scheduled.put(zone, new Scheduled(timetable));
    }
    return timetable;
  }

  private static long date(Zone zone) {
    return Objects.requireNonNullElse(zone.effectiveAtMillis(), Long.MIN_VALUE);
  }

  /// A new state makes again the pending revisions that are dated later.
  private void tallyRemade(Zone zone, Scheduled known, boolean isNew) {
    int[] pending = known.timetable.pending();
    if (isNew && !known.charged && !goes(zone)) {
      known.charged = true;
      long later =
          Arrays.stream(pending).filter(r -> revisions.effectiveMillis(r) > date(zone)).count();
      growthOf(zone).bytes += later * ZoneUsage.BYTES_PER_REVISION;
    }
  }

  private Growth growthOf(Zone zone) {
    return growth.computeIfAbsent(zone.operator(), _ -> new Growth());
  }

  /// Where a file of history is likely to be: at its start, going on, or near its end.
  private IntStream likelyHistory(int zone) {
    int following =
        lastSame != NONE && revisions.zone(lastSame) == zone ? revisions.next(lastSame) : NONE;
    int latest = revisions.governing(zone, ZoneView.saved(version));
    return IntStream.concat(
        IntStream.of(following <= latest ? following : NONE, zone),
        IntStream.iterate(latest, r -> r != NONE, revisions::previous).limit(RECENT_REVISIONS));
  }

  /// Exports wind every ring one way, and each release may start a repaired one elsewhere.
  private int sameAmong(IntStream candidates, Zone zone, byte[] encoded) {
    Shape shape = zone.shape();
    Bounds bounds = shape != null && shape.kind() == Shape.Kind.AREA ? shape.bounds() : null;
    long millis = date(zone);
    return candidates
        .filter(r -> r != NONE && revisions.effectiveMillis(r) == millis)
        .filter(
            r ->
                revisions.isEncodedAs(r, encoded)
                    || (!revisions.deleted(r)
                        && revisions.bounds(r).equals(bounds)
                        && isRedrawnAlike(revisions.read(r).zone(), zone)))
        .findFirst()
        .orElse(NONE);
  }

  private static boolean isRedrawnAlike(Zone stored, Zone given) {
    return stored.propertiesJson().equals(given.propertiesJson())
        && stored.rules().equals(given.rules())
        && Objects.requireNonNull(stored.shape())
            .normalized()
            .equals(Objects.requireNonNull(given.shape()).normalized());
  }

  private void tally(Zone zone, int newBytes, @Nullable Timetable timetable) {
    boolean exists = timetable != null && timetable.shown(revisions) != NONE;
    Growth own = growthOf(zone);
    Long date = zone.effectiveAtMillis();
    if (date != null && date > timeMillis && !ofJob) {
      long second = EffectiveDates.second(date);
      if (catalog.operator(zone.operator(), version).filter(o -> o.dates().has(second)).isEmpty()) {
        own.dates.add(second);
      }
    }
    boolean goes = goes(zone);
    long key =
        Hashing.xxh3_64().hashStream().putString(zone.operator()).putString(zone.id()).getAsLong();
    int before = counted.get(key);
    int change = zone.deleted() && !goes ? before : (goes ? 0 : 1) - (exists ? 1 : 0);
    if (change != before) {
      counted.put(key, change);
      own.zones += change - before;
    }
    boolean plain = timetable != null && zone.propertiesJson().equals(Zone.NO_PROPERTIES);
    if (newBytes > 0 && !(goes && (exists || plain) && deleted.add(key))) {
      own.bytes += newBytes + ZoneUsage.BYTES_PER_REVISION;
    }
  }

  /// How many states were added.
  public int count() {
    return count;
  }

  public long bytes() {
    return (long) full.size() * MAX_STAGE_BYTES + last.size();
  }

  public Map<String, Growth> growth() {
    return growth;
  }

  /// The same zones for a later generation of the catalog, in which these handles mean nothing.
  public StagedZones stagedAgain(ZoneCatalog later) {
    var again = new StagedZones(later, timeMillis);
    byStage().forEach(again::addAll);
    return again;
  }

  /// One of the states that were added, counted from 0. It decodes those before it.
  public Zone state(int place) {
    return byStage().flatMap(List::stream).skip(place).findFirst().orElseThrow();
  }

  private Stream<List<Zone>> byStage() {
    return Stream.concat(full.stream(), Stream.of(lastStage()))
        .map(stage -> CatalogRecords.zones(stage, catalog));
  }

  /// The stages that must be logged before the commit.
  public List<byte[]> earlierStages() {
    return full;
  }

  /// The stage that rides in the commit.
  public byte[] lastStage() {
    return last.toByteArray();
  }
}
