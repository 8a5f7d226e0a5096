package dev.waypost.cluster.shard;

import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/// A made-up town whose zones a [Rehearsal] may edit, as it may not the node's own.
final class Scenery {
  private static final int ZONES = 4_000;
  private static final int OPERATORS = 2;
  private static final double LON = 21;
  private static final double LAT = 52;
  private static final double DEGREES = 0.2;
  private static final double METERS_A_DEGREE = 111_320;
  private static final ZoneRules LINGERS = ZoneRules.DEFAULT.withLingerMillis(60_000);

  private final CatalogWriter writer;
  private final RandomGenerator random;

  /// @param spill keeps its shapes in the same kind of memory as a node's, so that no code is
  ///   compiled for two kinds
  Scenery(Spill spill, long drawnMillis, RandomGenerator random) {
    this.random = random;
    var records =
        new Region(
            (current, bytes) ->
                spill
                    .keep(new byte[Math.toIntExact(Math.max(bytes, 2 * current.byteSize()))])
                    .copyFrom(current));
    writer = new CatalogWriter(records, Memory.PLAIN, IndexOptions.DEFAULT, Horizon.NONE);
    List<Zone> zones = new ArrayList<>();
    for (int number = 0; number < ZONES; number++) {
      zones.add(site(number));
    }
    zones.add(region(-1));
    writer.edit(drawnMillis, zones);
  }

  ZoneCatalog zones() {
    return writer.catalog();
  }

  /// How many revisions are of sites, and come first.
  int sites() {
    return ZONES;
  }

  /// Moves one operator's region from the west of the town to the east, and a few sites.
  void redraw(long millis) {
    List<Zone> zones = new ArrayList<>(List.of(region(1)));
    for (int number = 0; number < ZONES; number += 200) {
      zones.add(number % 400 == 0 ? site(number) : Zone.deletion(operatorOf(number), "z" + number));
    }
    writer.edit(millis, zones);
  }

  private static Zone region(int side) {
    double lon = LON + side * 10;
    return Zone.of(
        operatorOf(0), "region", Shape.box(lon - 10.01, LAT - 10, lon + 10.01, LAT + 10));
  }

  private Zone site(int number) {
    double lon = LON + random.nextDouble(-DEGREES, DEGREES);
    double lat = LAT + random.nextDouble(-DEGREES, DEGREES);
    double meters = 10 * Math.pow(60, random.nextDouble());
    double degrees = meters / METERS_A_DEGREE;
    Zone zone =
        Zone.of(
            operatorOf(number),
            "z" + number,
            random.nextBoolean()
                ? Shape.circle(lon, lat, meters)
                : Shape.box(lon - degrees, lat - degrees, lon + degrees, lat + degrees));
    return random.nextInt(3) == 0 ? zone.withRules(LINGERS) : zone;
  }

  private static String operatorOf(int number) {
    return "o" + number % OPERATORS;
  }
}
