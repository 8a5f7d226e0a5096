package dev.waypost.server.api;

import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Tokens;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.NearestScan.Found;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.ByteReader;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Where the members of some groups are. Each is looked up, since a group is often a small part of
/// its operator's fleet.
record GroupPlaces(ClusterQueries queries, NamedGroups named) {
  private static final int AT_ONCE = 8;

  /// By id.
  Page<List<DevicePlace>> inBoxes(List<Bounds> boxes, @Nullable String cursor, int limit) {
    String after = cursor == null ? "" : Tokens.MEMBERS.read(cursor, ByteReader::text);
    List<DevicePlace> found =
        placesOf(named.members().filter(id -> id.compareTo(after) > 0))
            .filter(
                place -> boxes.stream().anyMatch(box -> box.contains(place.lonE7(), place.latE7())))
            .limit(limit + 1L)
            .toList();
    return found.size() <= limit
        ? new Page<>(found, null)
        : new Page<>(
            found.subList(0, limit),
            Tokens.MEMBERS.write(out -> out.text(found.get(limit - 1).device())));
  }

  List<Found> nearest(int lonE7, int latE7, int limit) {
    return placesOf(named.members())
        .map(place -> new Found(place, Ground.meters(lonE7, latE7, place.lonE7(), place.latE7())))
        .sorted(Found.ORDER)
        .limit(limit)
        .toList();
  }

  private Stream<DevicePlace> placesOf(Stream<String> ids) {
    return ids.gather(
            Gatherers.mapConcurrent(AT_ONCE, id -> queries.device(named.groups().operator(), id)))
        .flatMap(status -> status.map(DeviceStatus::place).stream());
  }
}
