package dev.waypost.server.api;

import dev.waypost.catalog.SavedZones;
import dev.waypost.formats.ZoneReader.Entry;
import dev.waypost.formats.ZoneReader.Naming;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.server.problem.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Matches the zones of one request that take their ids from their names with those that are
/// stored. A reader gives the bare name to the first row that has it, so without this the order of
/// the rows would move a stored zone. For one thread at a time.
final class NamedZones {
  private static final int BYTES_PER_NAME = 200;
  private static final int BYTES_PER_ZONE = 400;

  private record Name(String operator, String id) {}

  /// The rows of one name.
  private static final class Group {
    /// Those whose ids depend on the others.
    final List<Zone> doubtful = new ArrayList<>(0);

    /// The id that the first row would have if it came later.
    @Nullable String firstByShape;

    boolean repeated;
  }

  private final Supplier<SavedZones> source;
  private final Map<Name, Group> groups = new LinkedHashMap<>();
  private final Set<Name> hashedIds = new HashSet<>();
  private @Nullable SavedZones saved;
  private long bytes;

  /// `source` is asked once, and only if some zone takes its id from its name.
  NamedZones(Supplier<SavedZones> source) {
    this.source = source;
  }

  /// Keeps a zone for [#rest] unless its id is plain already, and returns whether it did.
  boolean holds(Entry entry) {
    Naming naming = entry.naming();
    Zone zone = entry.zone();
    if (naming == null || zone.deleted()) {
      return false;
    }
    Shape stored = shapeOf(zone.operator(), naming.name());
    boolean first = zone.id().equals(naming.name());
    boolean known = shapeOf(zone.operator(), first ? naming.byShape() : zone.id()) != null;
    if (stored == null && !known && first) {
      return false;
    }
    bytes += BYTES_PER_NAME;
    Group group =
        groups.computeIfAbsent(new Name(zone.operator(), naming.name()), _ -> new Group());
    if (first) {
      group.firstByShape = naming.byShape();
    } else {
      group.repeated = true;
      hashedIds.add(new Name(zone.operator(), zone.id()));
    }
    if (first ? isSame(stored, zone) : known || stored == null) {
      return false;
    }
    bytes += BYTES_PER_ZONE + shape(zone).bytes().length + 2L * zone.propertiesJson().length();
    group.doubtful.add(zone);
    return true;
  }

  /// About the memory that it takes.
  long bytes() {
    return bytes;
  }

  /// The zones that were kept, under their final ids.
  List<Zone> rest() {
    List<Zone> rest = new ArrayList<>();
    groups.forEach(
        (name, group) -> {
          Zone heir = heir(name, group);
          for (Zone zone : group.doubtful) {
            if (heir != null && zone.id().equals(heir.id())) {
              rest.add(withId(zone, name.id));
            } else {
              rest.add(zone.id().equals(name.id) ? withId(zone, freeId(name, group)) : zone);
            }
          }
        });
    return rest;
  }

  /// The doubtful row that is the stored zone with the bare name, as it was or redrawn.
  private @Nullable Zone heir(Name name, Group group) {
    Shape stored = shapeOf(name.operator, name.id);
    Zone first = find(group.doubtful, zone -> zone.id().equals(name.id));
    if (stored == null || (first == null && group.firstByShape != null)) {
      return null;
    }
    Zone same = find(group.doubtful, zone -> isSame(stored, zone));
    if (same != null || first == null) {
      return same;
    }
    boolean firstIsKnown =
        shapeOf(name.operator, Objects.requireNonNull(group.firstByShape)) != null;
    List<Zone> near =
        group.doubtful.stream()
            .filter(zone -> !(firstIsKnown && zone.id().equals(name.id)))
            .filter(zone -> !group.repeated || shape(zone).bounds().intersects(stored.bounds()))
            .toList();
    if (near.size() == 1) {
      return near.getFirst();
    }
    if (near.isEmpty() && firstIsKnown) {
      return null;
    }
    throw Problem.badRequest(
        "several zones are named '%s', and it is not plain which is the stored one of that name; give each an id, or take ids from elsewhere with --property id=NAME"
            .formatted(name.id));
  }

  private String freeId(Name name, Group group) {
    String byShape = Objects.requireNonNull(group.firstByShape);
    String id = byShape;
    for (int copy = 2; hashedIds.contains(new Name(name.operator, id)); copy++) {
      id = byShape + "-" + copy;
    }
    return id;
  }

  private @Nullable Shape shapeOf(String operator, String id) {
    saved = saved != null ? saved : source.get();
    return saved.get(operator, id).map(zone -> zone.shown().zone().shape()).orElse(null);
  }

  private static @Nullable Zone find(List<Zone> zones, Predicate<Zone> test) {
    return zones.stream().filter(test).findFirst().orElse(null);
  }

  private static boolean isSame(@Nullable Shape stored, Zone zone) {
    return stored != null
        && (stored.equals(shape(zone)) || stored.wound().equals(shape(zone).wound()));
  }

  private static Shape shape(Zone zone) {
    return Objects.requireNonNull(zone.shape());
  }

  private static Zone withId(Zone zone, String id) {
    return new Zone(
        zone.operator(),
        id,
        zone.shape(),
        zone.rules(),
        zone.effectiveAtMillis(),
        zone.propertiesJson());
  }
}
