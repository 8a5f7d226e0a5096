package dev.waypost.geo;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/// One search for an operator's zones in a box, as a map asks for them.
final class BoxSearch {
  /// Beyond this many cells it is quicker to read through the operator's zones.
  private static final int MOST_CELLS = 250_000;

  private final Revisions revisions;
  private final Grid grid;
  private final ZoneView view;
  private final Bounds box;
  private final int limit;
  private final Cell cell = new Cell();
  private final ShapeCursor shape = new ShapeCursor();
  private final IntSet found = new IntLinkedOpenHashSet();

  BoxSearch(Revisions revisions, Grid grid, ZoneView view, Bounds box, int limit) {
    this.revisions = revisions;
    this.grid = grid;
    this.view = view;
    this.box = box;
    this.limit = limit;
  }

  int[] run(OperatorZones operator) {
    for (int level = Grid.LEVELS - 1; level >= 0 && found.size() < limit; level--) {
      if ((operator.levels() >> level & 1) == 0) {
        continue;
      }
      if (Grid.cellsUnder(box, level) > MOST_CELLS) {
        searchAll(operator);
        break;
      }
      for (long key : Grid.keys(operator, level, box)) {
        if (found.size() < limit && grid.open(key, cell)) {
          searchCell(Cell.box(key, box));
        }
      }
    }
    return found.toIntArray();
  }

  private void searchCell(int boxInCell) {
    do {
      for (int i = 0; i < cell.count(); i++) {
        if (Cell.overlap(cell.box(i), boxInCell) && revisions.governs(cell.revision(i), view)) {
          offer(cell.revision(i));
        }
      }
    } while (cell.openOlder(view));
  }

  private void searchAll(OperatorZones operator) {
    int[] zones = operator.zones();
    for (int i = 0; i < zones.length && found.size() < limit; i++) {
      int revision = revisions.governing(zones[i], view);
      if (revision != Revisions.NONE && !revisions.deleted(revision)) {
        offer(revision);
      }
    }
  }

  private void offer(int revision) {
    if (found.size() < limit && revisions.open(revision, shape).bounds().intersects(box)) {
      found.add(revision);
    }
  }
}
