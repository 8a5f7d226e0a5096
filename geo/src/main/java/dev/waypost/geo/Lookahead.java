package dev.waypost.geo;

import static dev.waypost.geo.Layouts.BYTE;
import static dev.waypost.geo.Layouts.INT;

import java.lang.foreign.MemorySegment;

/// Brings into the CPU's cache what a batch of look-ups is about to read. For one thread.
///
/// A look-up reads a directory slot, then a cell, then shapes and their rows. In a large catalog
/// each is a miss that waits for the one before, at up to 450 ns. Here each stage is a tight loop
/// over the batch, so that the misses of different positions overlap and cost about 20 ns each.
final class Lookahead {
  private static final int MOST_CELLS = 256;
  private static final int LINE_BYTES = 64;

  /// A zone's rules and id lie just before its shape.
  private static final int PREAMBLE_BYTES = 24;

  private final Revisions revisions;
  private final Grid grid;
  private final TileLookahead tiles;
  private final long[] points = new long[2 * MOST_CELLS];
  private final Cell cell = new Cell();
  private final int[] hashes = new int[MOST_CELLS];
  private final int[] boxes = new int[MOST_CELLS];
  private final int[] blocks = new int[MOST_CELLS];
  private final long[] entries = new long[2 * MOST_CELLS];
  private final long[] lines = new long[8 * MOST_CELLS];
  private int size;

  /// Keeps the compiler from dropping the reads.
  long sink;

  Lookahead(Revisions revisions, Grid grid, TileCache cache) {
    tiles = new TileLookahead(cache, 2 * MOST_CELLS);
    this.revisions = revisions;
    this.grid = grid;
  }

  void add(OperatorZones operator, int levels, int fromLon, int fromLat, int toLon, int toLat) {
    if (size + 2 * Grid.LEVELS > MOST_CELLS) {
      load();
    }
    long from = TileLookahead.point(fromLon, fromLat);
    long to = TileLookahead.point(toLon, toLat);
    for (int rest = levels & operator.levels(); rest != 0; rest &= rest - 1) {
      int level = Integer.numberOfTrailingZeros(rest);
      long key = Grid.key(operator, level, toLon, toLat);
      long fromKey = Grid.key(operator, level, fromLon, fromLat);
      addCell(key, Cell.box(key, fromLon, fromLat, toLon, toLat), fromKey == key ? from : to, to);
      if (fromKey != key) {
        addCell(fromKey, Cell.box(fromKey, fromLon, fromLat, toLon, toLat), from, from);
      }
    }
  }

  private void addCell(long key, int box, long from, long to) {
    hashes[size] = Grid.hash(key);
    points[2 * size] = from;
    points[2 * size + 1] = to;
    boxes[size++] = box;
  }

  void load() {
    MemorySegment cells = loadCells();
    loadShapes(cells, nominate(cells));
    sink += tiles.load();
    size = 0;
  }

  /// Loads only the cells, and the slots of some zone ids.
  void loadForWriting(int[] idHashes, int ids) {
    long sum = 0;
    for (int i = 0; i < ids; i++) {
      sum += revisions.zonesById().peek(idHashes[i]);
    }
    sink += sum;
    loadCells();
    size = 0;
  }

  private MemorySegment loadCells() {
    HashSlots directory = grid.directory();
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += directory.peek(hashes[i]);
    }
    for (int i = 0; i < size; i++) {
      blocks[i] = directory.guess(hashes[i]);
    }
    MemorySegment cells = grid.blocks().memory();
    for (int i = 0; i < size; i++) {
      sum += cells.get(INT, Cell.address(blocks[i]) + Cell.COUNT);
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      cell.open(cells, blocks[i]);
      long end = cell.entry(cell.tileSlot() == 0 ? cell.count() : 0);
      count = addLines(count, Cell.address(blocks[i]) + LINE_BYTES, end);
    }
    sink += sum;
    touchLines(cells, count);
    return cells;
  }

  /// Lists the addresses of the entries whose boxes meet a step.
  private int nominate(MemorySegment cells) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      cell.open(cells, blocks[i]);
      if (cell.tileSlot() != 0) {
        tiles.add(cell.tileSlot(), points[2 * i], points[2 * i + 1]);
        continue;
      }
      int direct = Math.min(cell.count(), entries.length - count);
      for (int entry = 0; entry < direct; entry++) {
        entries[count] = cell.entry(entry);
        count += Cell.overlap(cell.box(entry), boxes[i]) ? 1 : 0;
      }
    }
    return count;
  }

  private void loadShapes(MemorySegment cells, int shapes) {
    MemorySegment records = revisions.records();
    long sum = 0;
    for (int i = 0; i < shapes; i++) {
      long shape = Cell.shapeAddress(cells, entries[i]);
      sum += records.get(BYTE, Math.max(0, shape - PREAMBLE_BYTES));
      sum += records.get(BYTE, shape + ShapeCursor.NODE_BYTES);
      sum += revisions.zone(Cell.revision(cells, entries[i]));
    }
    int count = 0;
    for (int i = 0; i < shapes; i++) {
      long shape = Cell.shapeAddress(cells, entries[i]);
      long nextLine = (shape + ShapeCursor.NODE_BYTES + LINE_BYTES) & -LINE_BYTES;
      long end = Math.min(ShapeCursor.end(records, shape), shape + Grid.LARGE_SHAPE_BYTES);
      count = addLines(count, nextLine, end);
    }
    sink += sum;
    touchLines(records, count);
  }

  private int addLines(int count, long from, long end) {
    int added = count;
    for (long line = from; line < end && added < lines.length; line += LINE_BYTES) {
      lines[added++] = line;
    }
    return added;
  }

  private void touchLines(MemorySegment memory, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memory.get(BYTE, lines[i]);
    }
    sink += sum;
  }
}
