package dev.waypost.server.api;

import static java.util.Comparator.comparing;

import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Tokens;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.NearestScan.Found;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Where the members of some groups are. A few are looked up, since they are often a small part of
/// their operator's fleet. For many, the fleet is gone through.
record GroupPlaces(ClusterQueries queries, NamedGroups named) {
  private static final int AT_ONCE = 8;
  private static final int MOST_LOOKED_UP = 2_000;
  private static final int STEP_PLACES = 10_000;

  /// In the order, and with the cursors, of [ClusterQueries#devicesIn].
  Page<List<DevicePlace>> inBoxes(List<Bounds> boxes, @Nullable String cursor, int limit) {
    if (named.names().stream().mapToLong(named.groups()::size).sum() > MOST_LOOKED_UP) {
      Page<List<DevicePlace>> all =
          queries.devicesIn(named.groups().operator(), boxes, cursor, limit);
      return new Page<>(
          all.items().stream().filter(place -> named.admit(place.device())).toList(), all.cursor());
    }
    Long after = cursor == null ? null : Tokens.DEVICES.read(cursor, ByteReader::i64);
    Stream<String> ahead =
        named
            .members()
            .filter(id -> after == null || Long.compareUnsigned(hashOf(id), after) > 0)
            .sorted(comparing(this::hashOf, Long::compareUnsigned));
    List<DevicePlace> found =
        placesOf(ahead)
            .filter(
                place -> boxes.stream().anyMatch(box -> box.contains(place.lonE7(), place.latE7())))
            .limit(limit + 1L)
            .toList();
    return found.size() <= limit
        ? new Page<>(found, null)
        : new Page<>(
            found.subList(0, limit),
            Tokens.DEVICES.write(out -> out.i64(hashOf(found.get(limit - 1).device()))));
  }

  List<Found> nearest(List<Bounds> world, int lonE7, int latE7, int limit) {
    List<Found> nearest = List.of();
    String cursor = null;
    do {
      Page<List<DevicePlace>> page = inBoxes(world, cursor, STEP_PLACES);
      Stream<Found> more =
          page.items().stream()
              .map(
                  place ->
                      new Found(place, Ground.meters(lonE7, latE7, place.lonE7(), place.latE7())));
      nearest = Stream.concat(nearest.stream(), more).sorted(Found.ORDER).limit(limit).toList();
      cursor = page.cursor();
    } while (cursor != null);
    return nearest;
  }

  private long hashOf(String device) {
    return DeviceKey.hash(DeviceKey.of(named.groups().operator(), device), 0);
  }

  private Stream<DevicePlace> placesOf(Stream<String> ids) {
    return ids.gather(
            Gatherers.mapConcurrent(AT_ONCE, id -> queries.device(named.groups().operator(), id)))
        .flatMap(status -> status.map(DeviceStatus::place).stream());
  }
}
