package dev.waypost.cli;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/// Notices from a sample of positions that either they or the zones have latitude and longitude the
/// other way round. Both readings are valid over much of the Earth, so no reader can tell alone.
final class SwappedAxes {
  private static final int SAMPLE = 1_000;
  private static final int ROWS_PER_BATCH = 20;
  private static final double NEAR_METERS = 20_000;

  private final List<Position> sample = new ArrayList<>();

  void add(PositionWriter rows) {
    PositionCursor row = rows.cursor();
    for (int i = 0; i < ROWS_PER_BATCH && sample.size() < SAMPLE && row.next(); i++) {
      sample.add(row.toPosition());
    }
  }

  /// What to tell the user, if no position comes near a zone and some would if it were swapped.
  Optional<String> hint(ZoneCatalog catalog) {
    if (sample.stream()
        .anyMatch(p -> zoneNear(catalog, p.operator(), p.lonE7(), p.latE7()).isPresent())) {
      return Optional.empty();
    }
    return sample.stream()
        .filter(p -> Math.abs(p.lonE7()) <= Ground.POLE_E7)
        .flatMap(p -> zoneNear(catalog, p.operator(), p.latE7(), p.lonE7()).stream())
        .findFirst()
        .map(
            id ->
                "No position is near a zone, but some would be near '"
                    + id
                    + "' with latitude and longitude swapped. GeoJSON, WKT and KML give the longitude first; check the positions' columns too.");
  }

  private static Optional<String> zoneNear(
      ZoneCatalog catalog, String operator, int lonE7, int latE7) {
    Bounds box = new Bounds(lonE7, latE7, lonE7, latE7).widened(NEAR_METERS);
    ZoneView view = ZoneView.saved(catalog.version());
    return Arrays.stream(catalog.inBox(catalog.operator(operator), view, box, 1))
        .mapToObj(catalog.revisions()::id)
        .findFirst();
  }
}
