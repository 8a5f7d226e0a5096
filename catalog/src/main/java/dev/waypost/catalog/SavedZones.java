package dev.waypost.catalog;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Timetable;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneView;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The catalog as its editors see it at one version and moment. Later edits do not show, so a long
/// export is consistent. Lists of revisions are read as they are used. Safe for any thread.
public final class SavedZones {
  private final ZoneCatalog catalog;
  private final Revisions revisions;
  private final long version;
  private final long timeMillis;
  private final @Nullable JournalCheck check;

  public SavedZones(ZoneCatalog catalog, long version, long timeMillis) {
    this(catalog, version, timeMillis, null);
  }

  private SavedZones(
      ZoneCatalog catalog, long version, long timeMillis, @Nullable JournalCheck check) {
    this.check = check;
    this.catalog = catalog;
    this.revisions = catalog.revisions();
    this.version = version;
    this.timeMillis = Math.max(timeMillis, catalog.editTimeMillis(version));
  }

  /// The same, but each revision's record is checked before it is read, and mended if need be.
  public SavedZones checkedBy(JournalCheck journal) {
    return new SavedZones(catalog, version, timeMillis, journal);
  }

  public long version() {
    return version;
  }

  public long timeMillis() {
    return timeMillis;
  }

  /// Those with settings or zones, by name.
  public List<OperatorSettings> operators() {
    return catalog.operators(version());
  }

  public Optional<OperatorSettings> operator(String name) {
    return catalog.operator(name, version()).map(zones -> zones.settings(version()));
  }

  /// How many zones the operator has on this node, with those that are still to come.
  public int count(String operator) {
    return catalog.operator(operator, version).map(o -> o.usage().zones(timeMillis)).orElse(0);
  }

  /// The bytes of the operator's edits that count against its quota.
  public long bytes(String operator) {
    return catalog.operator(operator, version).map(o -> o.usage().bytes(timeMillis)).orElse(0L);
  }

  /// In how many different seconds the operator's revisions are yet to take effect.
  public int dates(String operator) {
    return catalog.operator(operator, version).map(o -> o.dates().countAfter(timeMillis)).orElse(0);
  }

  /// Whether the operator has ever had this zone.
  public boolean has(String operator, String id) {
    return find(operator, id) != NONE;
  }

  /// Empty for a deleted zone too.
  public Optional<SavedZone> get(String operator, String id) {
    return live(IntStream.of(find(operator, id))).findFirst();
  }

  /// Oldest first, deletions included.
  public List<ZoneRevision> revisions(String operator, String id) {
    return history(find(operator, id));
  }

  /// See [Precondition#failure].
  public OptionalInt mismatch(Zone edit, int expected) {
    return Precondition.failure(revisions, version, timeMillis, edit, expected);
  }

  /// An operator's zones in the order of their creation.
  public Stream<SavedZone> export(String operator) {
    return live(zones(operator));
  }

  /// The [#revisions] of every zone that an operator has had, in the order of their creation.
  public Stream<List<ZoneRevision>> histories(String operator) {
    return zones(operator).mapToObj(this::history);
  }

  /// The zones whose bounds meet some box, the very large ones first. More than `limit` may be left
  /// out.
  public Stream<SavedZone> inBoxes(String operator, List<Bounds> boxes, int limit) {
    return live(zonesInBoxes(operator, boxes, limit));
  }

  /// The zones in force whose bounds hold a point, given as a box with no size.
  public Stream<SavedZone> inForceAround(String operator, Bounds point) {
    return inBoxes(operator, List.of(point), Integer.MAX_VALUE)
        .filter(
            zone -> {
              Long from = zone.shown().zone().effectiveAtMillis();
              return from == null || from <= timeMillis;
            });
  }

  /// As [#inBoxes], but reads only their ids.
  public Stream<String> idsInBox(String operator, Bounds box, int limit) {
    return zonesInBoxes(operator, List.of(box), limit).mapToObj(revisions::id);
  }

  private IntStream zonesInBoxes(String operator, List<Bounds> boxes, int limit) {
    OperatorZones zones = catalog.operator(operator, version).orElse(null);
    if (zones == null) {
      return IntStream.empty();
    }
    ZoneView now = ZoneView.at(version, timeMillis);
    boolean pending =
        zones.hasEffectiveAfter(timeMillis) || zones.jobs().hasEffectiveAfter(timeMillis);
    IntSet found = new IntLinkedOpenHashSet();
    for (ZoneView view : pending ? List.of(now, ZoneView.saved(version)) : List.of(now)) {
      for (Bounds box : boxes) {
        Stream.of(zones, zones.jobs())
            .flatMapToInt(part -> Arrays.stream(catalog.inBox(part, view, box, limit)))
            .map(revisions::zone)
            .forEach(found::add);
      }
    }
    return found.intStream();
  }

  private IntStream zones(String operator) {
    return catalog
        .operator(operator, version)
        .map(o -> o.zones().stream())
        .orElse(IntStream.empty())
        .filter(zone -> revisions.version(zone) <= version);
  }

  private int find(String operator, String id) {
    int zone = revisions.find(operator, id);
    return zone == NONE || revisions.version(zone) > version ? NONE : zone;
  }

  private int latest(int zone) {
    return revisions.governing(zone, ZoneView.saved(version));
  }

  private List<ZoneRevision> history(int zone) {
    return zone == NONE
        ? List.of()
        : read(IntStream.iterate(latest(zone), r -> r != NONE, revisions::previous)).reversed();
  }

  private Stream<SavedZone> live(IntStream zones) {
    return zones.filter(zone -> zone != NONE).mapToObj(this::ifLive).filter(Objects::nonNull);
  }

  private @Nullable SavedZone ifLive(int zone) {
    Timetable timetable = Timetable.of(revisions, zone, version, timeMillis);
    int shown = timetable.shown(revisions);
    return shown == NONE
        ? null
        : new SavedZone(
            read(shown),
            read(Arrays.stream(timetable.pending()).filter(r -> r > shown)),
            revisions.number(latest(zone)));
  }

  private ZoneRevision read(int revision) {
    if (check != null) {
      check.require(revisions.record(revision));
    }
    return revisions.read(revision);
  }

  private List<ZoneRevision> read(IntStream listed) {
    int[] handles = listed.toArray();
    return new AbstractList<>() {
      @Override
      public ZoneRevision get(int index) {
        return read(handles[index]);
      }

      @Override
      public int size() {
        return handles.length;
      }
    };
  }
}
