package dev.waypost.geo.tile;

import static dev.waypost.geo.shape.Ground.HALF_TURN_E7;
import static dev.waypost.geo.shape.Ground.POLE_E7;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.EdgeClipper;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.shape.ShapeTests;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneCodec;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.lang.foreign.MemorySegment;

/// Works out, for one [Tile], which shapes cover it and the band of each edge that passes through.
/// Every approximation widens a band, so a tile never disagrees with [ShapeTests]. For one thread.
final class TileCompiler {
  private static final int UNIT = 1 << Tile.UNIT_SHIFT;

  /// Covers cutting coordinates to 15 bits, rounding the normal, and the flags in a band's limits.
  private static final int SLACK = 4 * UNIT;

  private static final int NO_LIMIT = (1 << 29) + (1 << 20);

  /// A round edge gets a band only where the map is nearly flat: within 12 km, below 80 degrees.
  private static final int FLAT_SHIFT = 20;

  private static final int FLAT_LAT_E7 = 800_000_000;
  private static final double MAP_CURVATURE_PER_METER = 4e-6;

  private final Revisions revisions;
  private final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);
  private final EdgeClipper clipper = new EdgeClipper(shape);
  private final IntList interior = new IntList();
  private final IntList bands = new IntList();

  /// The ends of the edges within the tile, as x and y from its south-west corner.
  private final DoubleArrayList ends = new DoubleArrayList();

  private int westE7;
  private int southE7;
  private int shift;
  private long cost;

  /// The part of the tile that is on the map.
  private Bounds box = new Bounds(0, 0, 0, 0);

  TileCompiler(Revisions revisions) {
    this.revisions = revisions;
  }

  Tile root(Cell cell) {
    long key = cell.key();
    begin(Grid.westE7(key), Grid.southE7(key), Grid.shift(Grid.level(key)));
    for (int i = 0; i < cell.count(); i++) {
      add(cell.revision(i));
    }
    return finish();
  }

  Tile child(Tile parent, int quarter) {
    int shift = parent.shift - 1;
    begin(
        parent.westE7 + ((quarter & 1) << shift), parent.southE7 + (quarter >> 1 << shift), shift);
    for (int i = 0; i < parent.bands.length; i += Tile.BAND_INTS) {
      if (!settledByParent(parent, i)) {
        add(parent.bands[i]);
      }
    }
    return finish();
  }

  private void begin(int westE7, int southE7, int shift) {
    this.westE7 = westE7;
    this.southE7 = southE7;
    this.shift = shift;
    long side = (1L << shift) - 1;
    box =
        new Bounds(
            Math.clamp(westE7, -HALF_TURN_E7, HALF_TURN_E7),
            Math.clamp(southE7, -POLE_E7, POLE_E7),
            Math.clamp(westE7 + side, -HALF_TURN_E7, HALF_TURN_E7),
            Math.clamp(southE7 + side, -POLE_E7, POLE_E7));
    interior.clear();
    bands.clear();
    cost = 0;
  }

  private Tile finish() {
    return new Tile(
        westE7,
        southE7,
        shift,
        interior.toArray(),
        bands.toArray(),
        (int) Math.min(cost, Integer.MAX_VALUE));
  }

  /// Whether the whole tile lies to one side of its parent's band, which saves reading the shape.
  private boolean settledByParent(Tile parent, int band) {
    int normal = parent.bands[band + 1];
    int low = parent.bands[band + 2];
    int high = parent.bands[band + 3];
    int scale = Tile.scale(parent.shift);
    int least = cornerHeight(normal, false, parent.westE7, parent.southE7, scale);
    int most = cornerHeight(normal, true, parent.westE7, parent.southE7, scale);
    if (least <= high && most >= low) {
      return false;
    }
    if (((least > high ? high : low) & Tile.INSIDE) != 0) {
      interior.add(parent.bands[band]);
    }
    return true;
  }

  private void add(int revision) {
    revisions.open(revision, shape);
    if (shape.isArea()) {
      addArea(revision);
    } else {
      addRound(revision);
    }
  }

  private void addArea(int revision) {
    clipEdges();
    int size = ends.size();
    if (size == 0) {
      if (tests.contains(box.westE7(), box.southE7())) {
        interior.add(revision);
      }
      return;
    }
    // The band runs along the longest edge, or along the chord of them all if that is longer.
    double dx = ends.getDouble(size - 2) - ends.getDouble(0);
    double dy = ends.getDouble(size - 1) - ends.getDouble(1);
    for (int i = 0; i < size; i += 4) {
      double edgeX = ends.getDouble(i + 2) - ends.getDouble(i);
      double edgeY = ends.getDouble(i + 3) - ends.getDouble(i + 1);
      if (edgeX * edgeX + edgeY * edgeY > dx * dx + dy * dy) {
        dx = edgeX;
        dy = edgeY;
      }
    }
    int normal = normal(-dy, dx);
    double low = Double.POSITIVE_INFINITY;
    double high = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < size; i += 2) {
      double height = height(normal, ends.getDouble(i), ends.getDouble(i + 1));
      low = Math.min(low, height);
      high = Math.max(high, height);
    }
    addBand(revision, normal, low, high);
  }

  private void clipEdges() {
    ends.clear();
    for (clipper.start(box, 1); clipper.next(); ) {
      ends.add(clipper.fromX - westE7);
      ends.add(clipper.fromY - southE7);
      ends.add(clipper.toX - westE7);
      ends.add(clipper.toY - southE7);
    }
  }

  private void addRound(int revision) {
    int halfX = (box.eastE7() - box.westE7()) / 2;
    int halfY = (box.northE7() - box.southE7()) / 2;
    int lon = box.westE7() + halfX;
    int lat = box.southE7() + halfY;
    double width = (halfX + 1) * Ground.metersPerLonE7(Math.clamp(0, box.southE7(), box.northE7()));
    double depth = (halfY + 1) * Ground.metersPerLatE7(POLE_E7);
    double corner = Math.sqrt(width * width + depth * depth);
    double radius = shape.radiusMeters();
    double error = 2 * ShapeTests.errorMeters(radius + corner);
    double reach = radius + 3 * (corner + error);
    double meters = tests.metersToEdges(lon, lat, reach);
    if (Math.abs(meters - radius) > corner + error) {
      if (meters < radius) {
        interior.add(revision);
      }
      return;
    }
    boolean flat = shift <= FLAT_SHIFT && Math.abs(lat) < FLAT_LAT_E7 && halfX > 0 && halfY > 0;
    if (!flat || tests.edgesInReach() != 1 || meters < 2 * corner) {
      addBand(revision, normal(1, 0), -NO_LIMIT, NO_LIMIT);
      return;
    }
    // The distance to one edge bends by at most 1 / distance. A plane through it with slopes from
    // central differences is therefore off by at most corner^2 / distance anywhere in the tile.
    double east = tests.metersToEdges(lon + halfX, lat, reach);
    double north = tests.metersToEdges(lon, lat + halfY, reach);
    double slopeX = (east - tests.metersToEdges(lon - halfX, lat, reach)) / (2 * halfX);
    double slopeY = (north - tests.metersToEdges(lon, lat - halfY, reach)) / (2 * halfY);
    double bend = corner * corner * (1 / (meters - corner) + MAP_CURVATURE_PER_METER) + error;
    int normal = normal(slopeX, slopeY);
    double perMeter = UNIT / (Math.abs(slopeX) + Math.abs(slopeY)) / (1 << Tile.scale(shift));
    double edge = height(normal, lon - westE7, lat - southE7) - (meters - radius) * perMeter;
    addBand(revision, normal, edge - bend * perMeter, edge + bend * perMeter);
  }

  /// What lies beyond either limit is convex and free of edges, so its corner speaks for all of it.
  private void addBand(int revision, int normal, double low, double high) {
    int lowLimit = (int) Math.max(low - SLACK, -NO_LIMIT) & ~3;
    int highLimit = (int) Math.min(high + SLACK, NO_LIMIT) & ~3;
    int scale = Tile.scale(shift);
    if (cornerHeight(normal, false, westE7, southE7, scale) < lowLimit + 4
        && tests.contains(cornerLon(normal, false), cornerLat(normal, false))) {
      lowLimit |= Tile.INSIDE;
    }
    if (cornerHeight(normal, true, westE7, southE7, scale) > highLimit
        && tests.contains(cornerLon(normal, true), cornerLat(normal, true))) {
      highLimit |= Tile.INSIDE;
    }
    MemorySegment memory = revisions.memoryOf(revision);
    cost +=
        Builders.cost(memory, ZoneCodec.shapeAddress(memory, revisions.recordIn(memory, revision)));
    bands.add(revision);
    bands.add(normal);
    bands.add(revisions.crossings(revision) ? lowLimit | Tile.CROSSINGS : lowLimit);
    bands.add(highLimit);
  }

  private int cornerHeight(int normal, boolean highest, int fromLon, int fromLat, int scale) {
    int x = (cornerLon(normal, highest) - fromLon) >> scale;
    return Tile.height(normal, x, (cornerLat(normal, highest) - fromLat) >> scale);
  }

  private int cornerLon(int normal, boolean highest) {
    return (normal >> 16 > 0) == highest ? box.eastE7() : box.westE7();
  }

  private int cornerLat(int normal, boolean highest) {
    return ((short) normal > 0) == highest ? box.northE7() : box.southE7();
  }

  private double height(int normal, double x, double y) {
    return ((normal >> 16) * x + (short) normal * y) / (1 << Tile.scale(shift));
  }

  private static int normal(double x, double y) {
    double length = Math.abs(x) + Math.abs(y);
    int a = length == 0 ? UNIT : (int) Math.rint(x / length * UNIT);
    int b = y < 0 ? Math.abs(a) - UNIT : UNIT - Math.abs(a);
    return a << 16 | (b & 0xffff);
  }
}
