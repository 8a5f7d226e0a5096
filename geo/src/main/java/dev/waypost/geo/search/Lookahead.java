package dev.waypost.geo.search;

import static dev.waypost.geo.memory.Layouts.BYTE;
import static dev.waypost.geo.memory.Layouts.INT;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.memory.HashSlots;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.tile.TileCache;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/// Looks over a batch of steps at once. It answers for those that come near no zone, and brings
/// into the CPU's cache what searching the others will read. For one thread.
///
/// A look-up reads a directory slot, then a cell, then shapes and their rows. In a large catalog
/// each is a miss that waits for the one before, at up to 450 ns. Here each stage is a tight loop
/// over the batch, so that the misses of different positions overlap and cost about 20 ns each.
final class Lookahead {
  static final int MOST_STEPS = 512;

  /// A review makes an engine for one device, which announces one step at a time.
  private static final int FEWEST_STEPS = 8;

  private static final int LINE_BYTES = 64;

  /// A zone's rules and id lie just before its shape.
  private static final int PREAMBLE_BYTES = 24;

  private final Revisions revisions;
  private final Grid grid;
  private final TileCache cache;
  private TileLookahead tiles;
  private final Cell cell;
  private final StepScan scan = new StepScan();

  final Surveys surveys = new Surveys();

  // By step.
  private long[] clearances = {};
  private int[] cellsEnd = {};
  private int steps;

  // By cell, in the order of their steps.
  private long[] keys = {};
  private int[] hashes = {};
  private int[] blocks = {};
  private int cells;

  private long[] lines = {};

  /// Keeps the compiler from dropping the reads.
  long sink;

  Lookahead(Revisions revisions, Grid grid, TileCache cache) {
    this.cache = cache;
    tiles = new TileLookahead(cache, 0);
    this.revisions = revisions;
    this.grid = grid;
    cell = grid.newCell();
  }

  /// Adds a step, and returns its number. It can be answered only if the coarse clearance of its
  /// start covers it.
  int add(
      OperatorZones operator, int fromLon, int fromLat, int lon, int lat, long coarseClearance) {
    if (steps == surveys.room()) {
      makeRoom(Math.max(FEWEST_STEPS, 8 * steps));
    }
    boolean covered = Clearance.covers(coarseClearance, 1, fromLon, fromLat, lon, lat);
    addCells(operator, 0, fromLon, fromLat, lon, lat);
    if (!covered) {
      for (int rest = operator.levels() & ~1; rest != 0; rest &= rest - 1) {
        addCells(operator, Integer.numberOfTrailingZeros(rest), fromLon, fromLat, lon, lat);
      }
    }
    surveys.begin(
        steps,
        operator.number(),
        fromLon,
        fromLat,
        lon,
        lat,
        covered ? coarseClearance : Clearance.NONE);
    cellsEnd[steps] = cells;
    return steps++;
  }

  private void makeRoom(int mostSteps) {
    surveys.makeRoom(mostSteps);
    clearances = Arrays.copyOf(clearances, mostSteps);
    cellsEnd = Arrays.copyOf(cellsEnd, mostSteps);
    keys = Arrays.copyOf(keys, 2 * Grid.LEVELS * mostSteps);
    hashes = new int[keys.length];
    blocks = new int[keys.length];
    lines = new long[16 * mostSteps];
    tiles = new TileLookahead(cache, 2 * keys.length);
  }

  private void addCells(
      OperatorZones operator, int level, int fromLon, int fromLat, int lon, int lat) {
    keys[cells] = Grid.key(operator, level, lon, lat);
    keys[cells + 1] = Grid.key(operator, level, fromLon, fromLat);
    cells += 1 + (-(((fromLon ^ lon) | (fromLat ^ lat)) >>> Grid.shift(level)) >>> 31);
  }

  void load() {
    MemorySegment memory = loadCells();
    surveys.dropEntries();
    for (int step = 0; step < steps; step++) {
      clearances[step] = survey(memory, step);
    }
    loadShapes();
    sink += tiles.load();
    steps = 0;
    cells = 0;
  }

  /// See [ZoneProbe#clearanceAfter].
  long clearanceAfter(int step) {
    return clearances[step];
  }

  private MemorySegment loadCells() {
    for (int i = 0; i < cells; i++) {
      hashes[i] = grid.hash(keys[i]);
    }
    sink += grid.directory().guessAll(hashes, cells, blocks);
    MemorySegment memory = grid.blocks().memory();
    long sum = 0;
    for (int i = 0; i < cells; i++) {
      sum += memory.get(INT, Cell.address(blocks[i]) + Cell.COUNT);
    }
    int count = 0;
    for (int i = 0; i < cells; i++) {
      long start = Cell.address(blocks[i]);
      count = addLines(count, start + LINE_BYTES, Cell.endOfDirectEntries(memory, start));
    }
    sink += sum;
    touchLines(memory, count);
    return memory;
  }

  /// Lists the shapes and tiles that a step needs. If there are none, returns its end's clearance.
  private long survey(MemorySegment memory, int step) {
    int fromLon = surveys.coordinate(step, 0);
    int fromLat = surveys.coordinate(step, 1);
    int lon = surveys.coordinate(step, 2);
    int lat = surveys.coordinate(step, 3);
    scan.start(0, fromLon, fromLat, lon, lat);
    long coarse = surveys.coarseClearance(step);
    int firstEntry = surveys.entryCount();
    boolean whole = coarse != Clearance.NONE && Grid.holdWholeStep(0, fromLon, fromLat, lon, lat);
    for (int i = step == 0 ? 0 : cellsEnd[step - 1]; i < cellsEnd[step]; i++) {
      if (blocks[i] == HashSlots.ABSENT) {
        continue;
      }
      cell.open(memory, blocks[i]);
      if (cell.key() != keys[i]) {
        whole = false; // Another cell has the same hash.
      } else if (cell.tileSlot() != 0) {
        long from = TileLookahead.point(fromLon, fromLat);
        long to = TileLookahead.point(lon, lat);
        tiles.add(
            cell.tileSlot(),
            Grid.holds(keys[i], fromLon, fromLat) ? from : to,
            Grid.holds(keys[i], lon, lat) ? to : from);
        whole = false;
      } else {
        for (int k = 0, near = scan.scan(cell, 0); k < near; k++) {
          whole &=
              surveys.addEntry(
                  cell.revision(scan.near(k)), cell.shapeAddress(scan.near(k)), scan.flags(k));
        }
        whole &= cell.older() == 0;
      }
    }
    if (!whole) {
      return Clearance.NONE;
    }
    scan.keepWithin(coarse, 1);
    surveys.complete(step, firstEntry, scan);
    return surveys.entryCount() == firstEntry ? scan.clearance(0) : Clearance.NONE;
  }

  private void loadShapes() {
    int shapes = surveys.entryCount();
    MemorySegment records = revisions.records();
    long sum = 0;
    for (int i = 0; i < shapes; i++) {
      long shape = surveys.shapeAddress(i);
      sum += records.get(BYTE, Math.max(0, shape - PREAMBLE_BYTES));
      sum += records.get(BYTE, shape + ShapeCursor.NODE_BYTES);
    }
    for (int i = 0; i < shapes; i++) {
      sum += revisions.zone(surveys.revision(i));
    }
    int count = 0;
    for (int i = 0; i < shapes; i++) {
      long shape = surveys.shapeAddress(i);
      long nextLine = (shape + ShapeCursor.NODE_BYTES + LINE_BYTES) & -LINE_BYTES;
      long end = Math.min(ShapeCursor.end(records, shape), shape + Grid.LARGE_SHAPE_BYTES);
      count = addLines(count, nextLine, end);
    }
    sink += sum;
    touchLines(records, count);
  }

  /// Lists the lines of a range. Most have under three, and those take no branch.
  private int addLines(int count, long from, long end) {
    int more = (int) (Math.max(0, end - from + LINE_BYTES - 1) / LINE_BYTES);
    if (count + more + 3 > lines.length) {
      return count;
    }
    lines[count] = from;
    lines[count + 1] = from + LINE_BYTES;
    lines[count + 2] = from + 2 * LINE_BYTES;
    for (int i = 3; i < more; i++) {
      lines[count + i] = from + (long) i * LINE_BYTES;
    }
    return count + more;
  }

  private void touchLines(MemorySegment memory, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memory.get(BYTE, lines[i]);
    }
    sink += sum;
  }
}
