package dev.waypost.catalog;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneView;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The catalog as its editors see it at one version: each zone as last saved, even if that takes
/// effect later. Later edits do not show, so a long export is consistent. Safe for any thread.
public final class SavedZones {
  private final ZoneCatalog catalog;
  private final Revisions revisions;
  private final ZoneView view;

  public SavedZones(ZoneCatalog catalog, long version) {
    this.catalog = catalog;
    this.revisions = catalog.revisions();
    this.view = ZoneView.saved(version);
  }

  public long version() {
    return view.version();
  }

  /// Those with settings or zones, by name.
  public List<OperatorSettings> operators() {
    return catalog.operators(version());
  }

  public Optional<OperatorSettings> operator(String name) {
    return catalog.operator(name, version()).map(zones -> zones.settings(version()));
  }

  /// How many zones the operator has had until now, deleted ones included.
  public int count(String operator) {
    return catalog.operator(operator, version()).map(zones -> zones.zoneCount()).orElse(0);
  }

  /// Empty for a deleted zone too.
  public Optional<ZoneRevision> get(String operator, String id) {
    return live(IntStream.of(latest(operator, id))).findFirst();
  }

  /// Oldest first, deletions included.
  public List<ZoneRevision> revisions(String operator, String id) {
    return IntStream.iterate(latest(operator, id), r -> r != NONE, revisions::previous)
        .mapToObj(revisions::read)
        .toList()
        .reversed();
  }

  /// An operator's zones in the order of their creation, read as the stream is consumed.
  public Stream<ZoneRevision> export(String operator) {
    int[] zones = catalog.operator(operator, version()).map(o -> o.zones()).orElse(new int[0]);
    return live(Arrays.stream(zones).map(zone -> revisions.governing(zone, view)));
  }

  /// At most `limit` zones whose bounds meet the box, the very large ones first.
  public Stream<ZoneRevision> inBox(String operator, Bounds box, int limit) {
    return catalog.operator(operator, version()).stream()
        .flatMap(zones -> live(Arrays.stream(catalog.inBox(zones, view, box, limit))));
  }

  private int latest(String operator, String id) {
    int zone = revisions.find(operator, id);
    return zone == NONE ? NONE : revisions.governing(zone, view);
  }

  private Stream<ZoneRevision> live(IntStream handles) {
    return handles.filter(r -> r != NONE && !revisions.deleted(r)).mapToObj(revisions::read);
  }
}
