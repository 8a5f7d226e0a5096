package dev.waypost.geo;

import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.search.BoxSearch;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.tile.TileCache;
import dev.waypost.geo.zone.DeviceJobs;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Versions;
import dev.waypost.geo.zone.ZoneView;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/// The reading side of a node's zones: every version from [#horizon] to [#version], shared by all
/// shards. Safe for any thread, and never blocked by a [CatalogWriter].
///
/// What a [ZoneView] sees never changes, whatever is edited, cached or compacted later.
public final class ZoneCatalog {
  private final Map<String, OperatorZones> operators = new ConcurrentHashMap<>();
  private final AtomicInteger operatorNumbers = new AtomicInteger();
  private final Horizon horizon;
  private final Region zoneLists;
  private final Versions versions;
  private final Revisions revisions;
  private final DeviceJobs jobs;
  private final Grid grid;
  private final TileCache tiles;
  private final EditSummaries summaries = new EditSummaries();

  private volatile long lastConfiguredVersion;

  ZoneCatalog(Region records, Memory index, IndexOptions options, Horizon horizon) {
    this.horizon = horizon;
    versions = new Versions(index, horizon);
    revisions = new Revisions(records, index, versions, horizon);
    grid = new Grid(index, horizon);
    zoneLists = index.newRegion();
    jobs = new DeviceJobs(revisions, index);
    tiles = new TileCache(options, revisions);
  }

  public long version() {
    return versions.current();
  }

  public Horizon horizon() {
    return horizon;
  }

  /// Counts from 1 the versions up to [#version] that are kept, and is 0 for any other. Before the
  /// horizon, those are kept that made a revision which is.
  public long ordinalOf(long version) {
    long row = versions.rowOf(version);
    return versions.versionIn(row) == version ? row : 0;
  }

  /// The first version after this one that is kept, or may yet be made.
  public long versionAfter(long version) {
    return versions.versionIn(versions.rowOf(version) + 1);
  }

  /// The last version made at or before this time, but none before the horizon's.
  public long versionAt(long timeMillis) {
    return versionAt(timeMillis, version());
  }

  /// The same among the versions up to `newest`, so that later ones cannot change the answer.
  public long versionAt(long timeMillis, long newest) {
    return versions.lastAt(timeMillis, newest);
  }

  /// Less than the time of the version before only by [CatalogWriter#setClock].
  public long editTimeMillis(long version) {
    return versions.timeMillis(version);
  }

  /// Also for an operator that has no zones yet.
  public OperatorZones operator(String name) {
    return operators.computeIfAbsent(
        name, _ -> new OperatorZones(name, operatorNumbers.incrementAndGet(), zoneLists));
  }

  /// Only if it exists at a version. Unlike the other form, this keeps nothing for unknown names.
  public Optional<OperatorZones> operator(String name, long version) {
    return Optional.ofNullable(operators.get(name)).filter(operator -> operator.exists(version));
  }

  /// The operators that exist at a version, by name.
  public List<OperatorSettings> operators(long version) {
    return operators.values().stream()
        .filter(operator -> operator.exists(version))
        .map(operator -> operator.settings(version))
        .sorted(Comparator.comparing(OperatorSettings::name))
        .toList();
  }

  /// False if no later version changes any operator's settings, or brings its first limit on
  /// silence or speed. It varies between replicas.
  public boolean mayBeConfiguredAfter(long version) {
    return lastConfiguredVersion > version;
  }

  /// Before that version is published.
  void noteConfigured(long version) {
    lastConfiguredVersion = Math.max(lastConfiguredVersion, version);
  }

  /// The operators that a version made revisions for, in the order of their first.
  public List<EditedOperator> edited(long version) {
    return summaries.of(version, this);
  }

  public Revisions revisions() {
    return revisions;
  }

  public DeviceJobs jobs() {
    return jobs;
  }

  public ZoneProbe newProbe() {
    return new ZoneProbe(revisions, grid, tiles);
  }

  /// The governing revisions whose bounds meet a box, at most `limit`, largest kinds of zone first.
  /// Those with `only_devices` are found under [OperatorZones#jobs] alone.
  public int[] inBox(OperatorZones operator, ZoneView view, Bounds box, int limit) {
    return new BoxSearch(revisions, grid, view, box, limit, Double.POSITIVE_INFINITY).run(operator);
  }

  /// As [#inBox], but it may leave out zones whose bounds are more than `mostMeters` long or wide.
  public int[] smallInBox(OperatorZones operator, ZoneView view, Bounds box, double mostMeters) {
    return new BoxSearch(revisions, grid, view, box, Integer.MAX_VALUE, mostMeters).run(operator);
  }

  /// The operators that have had thousands of zones in one cell. It varies between replicas.
  public Set<String> crowdedOperators() {
    return Collections.unmodifiableSet(grid.crowded());
  }

  /// The size of the tables and cells, without the zones' own records.
  public long indexBytes() {
    return versions.bytes()
        + revisions.bytes()
        + grid.bytes()
        + zoneLists.usedBytes()
        + jobs.bytes();
  }

  /// The zones of all operators that exist at a time, or will later.
  public long zoneCount(long timeMillis) {
    return operators.values().stream()
        .mapToLong(operator -> operator.usage().zones(timeMillis))
        .sum();
  }

  /// The heap held by compiled tiles.
  public long tileBytes() {
    return tiles.bytes();
  }

  /// Forgets what was compiled from the records, some of which were damaged.
  public void dropTiles() {
    tiles.clear();
  }

  /// Whether a horizon follows this one, and names only what the catalog has.
  public boolean canMoveTo(Horizon next) {
    long newest = version();
    return next.follows(horizon)
        && next.version() <= newest
        && next.erased().stream().allMatch(last -> last < revisions.endOf(newest));
  }

  /// The time from which an operator's dated revisions apply as they did before any compaction.
  public long wholeFromMillis(String operator) {
    OperatorZones own = operator(operator);
    return (horizon().traced() || !own.exists(horizon().version()))
        ? own.wholeFromMillis()
        : horizon().timeMillis();
  }

  void save(Image.Out out) {
    versions.save(out);
    revisions.save(out);
    grid.save(out);
    zoneLists.save(out);
    jobs.save(out);
    List<OperatorZones> all = List.copyOf(operators.values());
    out.fields().varint(all.size());
    all.forEach(
        operator -> operator.save(out.fields().text(operator.name()).varint(operator.number())));
    summaries.save(out.fields());
    if (horizon().traced()) {
      all.forEach(operator -> out.fields().text(operator.name()).i64(operator.wholeFromMillis()));
    }
  }

  void load(Image.In in) {
    versions.load(in);
    revisions.load(in);
    grid.load(in);
    zoneLists.load(in);
    jobs.load(in);
    int count = in.fields().count();
    for (int i = 0; i < count; i++) {
      var operator = new OperatorZones(in.fields().text(), in.fields().count(), zoneLists);
      operator.load(in.fields());
      operators.put(operator.name(), operator);
      operatorNumbers.accumulateAndGet(operator.number(), Math::max);
    }
    summaries.load(in.fields(), this);
    noteConfigured(version());
    for (int i = 0; i < count && horizon().traced(); i++) {
      operator(in.fields().text()).noteWholeFrom(in.fields().i64());
    }
  }

  EditSummaries summaries() {
    return summaries;
  }

  Versions versions() {
    return versions;
  }

  Grid grid() {
    return grid;
  }
}
