package dev.waypost.server.api;

import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.StagedZones.Growth;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.cluster.route.Shards;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/// The catalog as the API sees it: what is saved, and whether the shards have caught up with it.
public record CatalogAccess(
    Catalog catalog, Shards shards, Control control, DiskRoom disks, TaggedZones tagged) {
  /// Long enough to outlast a shard's failover.
  private static final Duration IN_FORCE_WAIT = Duration.ofSeconds(5);

  public CatalogAccess(Catalog catalog, Shards shards, Control control, DiskRoom disks) {
    this(catalog, shards, control, disks, new TaggedZones(catalog::zones));
  }

  /// Returns every edit acknowledged so far, or throws if this node cannot be sure to have them.
  SavedZones saved() {
    return catalog.current().saved();
  }

  /// Returns the revisions of the zone in the path, oldest first, or throws a 404.
  List<ZoneRevision> history(Call call) {
    return history(call, catalog.checked());
  }

  List<ZoneRevision> history(Call call, SavedZones saved) {
    List<ZoneRevision> history = revisions(call.operator(), call.pathParam("id"), saved);
    if (history.isEmpty()) {
      throw noSuchZone(call);
    }
    return history;
  }

  /// As [#history], but empty if there is no such zone.
  List<ZoneRevision> revisions(String operator, String zone, SavedZones saved) {
    return ErasedZones.of(control.view(), operator).restOf(saved.revisions(operator, zone));
  }

  /// The [#revisions] of every zone that an operator has had.
  Stream<List<ZoneRevision>> histories(String operator, SavedZones saved) {
    return saved
        .histories(operator)
        .map(ErasedZones.of(control.view(), operator)::restOf)
        .filter(history -> !history.isEmpty());
  }

  static Problem noSuchZone(Call call) {
    return noSuchZone(call.operator(), call.pathParam("id"));
  }

  static Problem noSuchZone(String operator, String id) {
    return Problem.notFound("operator '%s' has no zone '%s'".formatted(operator, id));
  }

  /// Throws unless every node's disk has room for these zones. Each is written to a log, a journal
  /// and an index. One zone can always be deleted.
  void takeRoomFor(StagedZones zones) {
    Collection<Growth> growth = zones.growth().values();
    long addedBytes = growth.stream().mapToLong(Growth::bytes).sum();
    long bytes = 2 * (zones.bytes() + addedBytes) + DiskRoom.LEAST_BYTES;
    if (addedBytes > 0) {
      disks.take(bytes);
    } else if (zones.count() != 1 || growth.stream().allMatch(each -> each.zones() >= 0)) {
      disks.takeFromReserve(bytes);
    }
  }

  /// Waits a while for every shard to log `version`, and returns whether they did.
  boolean inForce(long version) {
    return shards
        .awaitCatalog(version, IN_FORCE_WAIT)
        .handle((_, failure) -> failure == null)
        .join();
  }
}
