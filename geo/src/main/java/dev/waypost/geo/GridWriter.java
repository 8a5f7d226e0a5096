package dev.waypost.geo;

import static dev.waypost.geo.Layouts.INT;
import static dev.waypost.geo.Layouts.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/// Lists revisions in the cells of a [Grid], in the layout that [Cell] describes. For one thread.
final class GridWriter {
  /// Smaller blocks are not worth an older one.
  private static final int LEAST_RETIRED = 4;

  /// A box that covers its whole cell means an exact test at every look-up, worth this many
  /// entries.
  private static final int ENTRIES_PER_EXACT_TEST = 24;

  private final Grid grid;
  private final Revisions revisions;
  private final int crowdedEntries;
  private final Cell cell = new Cell();
  private final ShapeCursor shape = new ShapeCursor();
  private int tileSlots;

  GridWriter(Grid grid, Revisions revisions, IndexOptions options) {
    this.grid = grid;
    this.revisions = revisions;
    this.crowdedEntries = options.crowdedEntries();
  }

  /// Lists a new revision, and marks as changed the cells of those that it may take over from.
  ///
  /// @param effectiveMillis `Long.MIN_VALUE` for an undated revision
  void add(OperatorZones operator, int revision, long effectiveMillis, long editTimeMillis) {
    long version = revisions.version(revision);
    int second = Cell.effectiveSecond(effectiveMillis);
    int replaced = revisions.previous(revision);
    // A view that the previous revision does not apply to finds that one's cells unsettled already.
    if (replaced != Revisions.NONE && !revisions.deleted(replaced)) {
      Bounds bounds = revisions.open(replaced, shape).bounds();
      int level = Grid.levelOf(bounds);
      operator.noteChange(level, version, effectiveMillis);
      for (long key : Grid.keys(operator, level, bounds)) {
        grid.open(key, cell);
        stamp(cell.block(), (int) version, second);
        set(cell.block(), Cell.SUPERSEDED, get(cell.block(), Cell.SUPERSEDED) + 1);
        retireIfMostlySuperseded(editTimeMillis);
      }
    }
    if (revisions.deleted(revision)) {
      return;
    }
    Bounds bounds = revisions.open(revision, shape).bounds();
    int level = Grid.levelOf(bounds);
    long address = ZoneCodec.shapeAddress(revisions.records(), revisions.record(revision));
    long target = revisions.crossings(revision) ? address | Long.MIN_VALUE : address;
    operator.noteChange(level, version, effectiveMillis);
    operator.noteLevel(level, revisions.crossings(revision));
    boolean large =
        level > 0
            && ShapeCursor.end(revisions.records(), address) - address > Grid.LARGE_SHAPE_BYTES;

    for (long key : Grid.keys(operator, level, bounds)) {
      openWithRoom(key);
      int block = cell.block();
      stamp(block, (int) version, second);
      MemorySegment memory = grid.blocks().memory();
      long entry = cell.entry(cell.count());
      memory.set(INT, entry, revision);
      memory.set(INT, entry + 4, Cell.box(key, bounds));
      memory.set(LONG, entry + 8, target);
      if (cell.tileSlot() == 0 && (large || isCrowded())) {
        set(block, Cell.TILE_SLOT, ++tileSlots);
      }
      VarHandle.releaseFence();
      set(block, Cell.COUNT, cell.count() + 1);
    }
  }

  private boolean isCrowded() {
    long area = 0;
    for (int i = 0; i < cell.count(); i++) {
      area += Cell.area(cell.box(i));
    }
    return cell.count() + area * ENTRIES_PER_EXACT_TEST / Cell.AREA >= crowdedEntries;
  }

  private void openWithRoom(long key) {
    int old = HashSlots.ABSENT;
    int block;
    if (!grid.open(key, cell)) {
      block = allocate(capacity(0));
      grid.blocks().memory().set(LONG, Cell.address(block), key);
    } else if (cell.count() == capacity(cell.count())) {
      old = cell.block();
      block = allocate(capacity(cell.count() + 1));
      copy(Cell.address(old), Cell.address(block), cell.entry(cell.count()) - Cell.address(old));
    } else {
      return;
    }
    grid.directory().put(Grid.hash(key), old, block);
    cell.open(grid.blocks().memory(), block);
  }

  /// Moves revisions that no current view needs to an older block, so that a place that is edited
  /// all the time stays as quick as any other.
  private void retireIfMostlySuperseded(long nowMillis) {
    int old = cell.block();
    int superseded = get(old, Cell.SUPERSEDED);
    if (superseded < LEAST_RETIRED || 2 * superseded < cell.count()) {
      return;
    }
    IntList kept = new IntList();
    IntList retired = new IntList();
    int lastSecond = 0;
    for (int i = 0; i < cell.count(); i++) {
      int successor = revisions.next(cell.revision(i));
      long effectiveMillis =
          successor == Revisions.NONE ? Long.MAX_VALUE : revisions.effectiveMillis(successor);
      if (successor == Revisions.NONE || effectiveMillis > nowMillis) {
        kept.add(i);
      } else {
        retired.add(i);
        lastSecond = laterSecond(lastSecond, Cell.effectiveSecond(effectiveMillis));
      }
    }
    set(old, Cell.SUPERSEDED, 0);
    if (retired.size() < LEAST_RETIRED || 4 * retired.size() < cell.count()) {
      return;
    }
    int older = copyEntries(retired, retired.size());
    set(older, Cell.TILE_SLOT, 0);
    int before = cell.older() == 0 ? 0 : get(cell.older(), Cell.LAST_EFFECTIVE);
    set(older, Cell.LAST_EFFECTIVE, laterSecond(lastSecond, before));
    int block = copyEntries(kept, capacity(kept.size()));
    set(block, Cell.OLDER, older);
    grid.directory().put(Grid.hash(cell.key()), old, block);
  }

  /// A new block with the open one's header and some of its entries.
  private int copyEntries(IntList entries, int capacity) {
    int block = allocate(capacity);
    long to = Cell.address(block);
    copy(Cell.address(cell.block()), to, Cell.HEADER_BYTES);
    for (int i = 0; i < entries.size(); i++) {
      long entry = to + Cell.HEADER_BYTES + (long) i * Cell.ENTRY_BYTES;
      copy(cell.entry(entries.get(i)), entry, Cell.ENTRY_BYTES);
    }
    set(block, Cell.COUNT, entries.size());
    return block;
  }

  private void stamp(int block, int version, int effectiveSecond) {
    set(block, Cell.LAST_VERSION, version);
    set(block, Cell.LAST_EFFECTIVE, laterSecond(effectiveSecond, get(block, Cell.LAST_EFFECTIVE)));
  }

  private static int laterSecond(int second, int other) {
    return Integer.compareUnsigned(second, other) > 0 ? second : other;
  }

  /// The room in a block that holds this many entries: whole cache lines, doubling.
  private static int capacity(int count) {
    return Math.max(2, 2 * Integer.highestOneBit(count + 1) - 2);
  }

  private int allocate(int entries) {
    long bytes = Cell.HEADER_BYTES + (long) entries * Cell.ENTRY_BYTES;
    long units = Math.ceilDiv(bytes, Cell.BLOCK_UNIT_BYTES);
    return (int) (grid.blocks().allocate(units * Cell.BLOCK_UNIT_BYTES) / Cell.BLOCK_UNIT_BYTES);
  }

  private void copy(long from, long to, long bytes) {
    MemorySegment memory = grid.blocks().memory();
    MemorySegment.copy(memory, from, memory, to, bytes);
  }

  private int get(int block, int field) {
    return grid.blocks().memory().get(INT, Cell.address(block) + field);
  }

  private void set(int block, int field, int value) {
    grid.blocks().memory().set(INT, Cell.address(block) + field, value);
  }
}
