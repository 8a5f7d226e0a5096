package dev.waypost.geo;

import static dev.waypost.geo.Layouts.BYTE;
import static dev.waypost.geo.Layouts.INT;

import java.lang.foreign.MemorySegment;

/// Brings into the CPU's cache what a batch of look-ups is about to read. For one thread.
///
/// A look-up reads a directory slot, then a cell, then shapes, and in a large catalog each is a
/// miss that waits for the one before. Here each stage is a tight loop over the batch, so that the
/// misses of different positions overlap.
final class Lookahead {
  private static final int BATCH = 256;
  private static final int LINE_BYTES = 64;

  private final Revisions revisions;
  private final Grid grid;
  private final Cell cell = new Cell();
  private final long[] keys = new long[BATCH];
  private final int[] places = new int[BATCH];
  private final int[] blocks = new int[BATCH];
  private final long[] shapes = new long[2 * BATCH];
  private int size;

  /// Keeps the compiler from dropping the reads.
  long sink;

  Lookahead(Revisions revisions, Grid grid) {
    this.revisions = revisions;
    this.grid = grid;
  }

  void add(OperatorZones operator, int lonE7, int latE7) {
    if (size == BATCH) {
      load();
    }
    keys[size] = Grid.key(operator, 0, lonE7, latE7);
    places[size++] = Cell.step(lonE7, Grid.shift(0)) << 8 | Cell.step(latE7, Grid.shift(0));
  }

  void loadIfDue() {
    if (size > 0) {
      load();
    }
  }

  private void load() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += grid.directory().peek(Grid.hash(keys[i]));
    }
    for (int i = 0; i < size; i++) {
      blocks[i] = grid.directory().find(Grid.hash(keys[i]), 0, (_, _) -> true);
    }
    MemorySegment cells = grid.blocks().memory();
    for (int i = 0; i < size; i++) {
      sum += cells.get(INT, Cell.address(blocks[i]) + Cell.COUNT);
    }
    for (int i = 0; i < size; i++) {
      cell.open(cells, blocks[i]);
      int entries = cell.tileSlot() == 0 ? cell.count() : 0;
      for (int entry = 2; entry < entries; entry += LINE_BYTES / Cell.ENTRY_BYTES) {
        sum += cell.box(entry);
      }
    }
    int count = nominateShapes(cells);
    MemorySegment records = revisions.records();
    long last = records.byteSize() - 1;
    for (int i = 0; i < count; i++) {
      sum +=
          records.get(BYTE, shapes[i]) + records.get(BYTE, Math.min(shapes[i] + LINE_BYTES, last));
    }
    sink += sum;
    size = 0;
  }

  private int nominateShapes(MemorySegment cells) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      cell.open(cells, blocks[i]);
      int entries = cell.tileSlot() == 0 ? cell.count() : 0;
      for (int entry = 0; entry < entries && count < shapes.length; entry++) {
        shapes[count] = cell.shapeAddress(entry);
        count += Cell.gap(cell.box(entry), places[i] >> 8, places[i] & 0xff) <= 0 ? 1 : 0;
      }
    }
    return count;
  }
}
