package dev.waypost.geo.search;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.tile.TileCache.Tree;
import dev.waypost.geo.tile.TileSource;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import org.jspecify.annotations.Nullable;

/// Finds the zones that hold one end of a step and not the other. For one thread.
///
/// Whatever the two ends share is never read: a tile above both is skipped with all that covers it.
/// So the cost follows the edges near the step, not the zones that overlap there.
final class PointSearch {
  /// Measuring to the edges of a shape pays only for a device that hardly moves: 20 m a step.
  private static final int SLOW_STEP_E7 = 2_000;

  /// How far it is worth looking for an edge: 200 m among small zones, and 6 km among large ones.
  private static final int FINE_REACH_E7 = 20_000;

  private static final int COARSE_REACH_E7 = 1 << 19;

  private static final int SHARED = Integer.MIN_VALUE;

  private final SearchStep step = new SearchStep();
  final IntList entered = step.entered;
  final IntList left = step.left;
  final PatchSearch patches;

  private final Revisions revisions;
  private final TileSearch tileSearch;
  private final Grid grid;
  private final TileSource tiles;
  private final Cell cell;
  private final StepScan scan = new StepScan();

  /// A hash table of `left` as revision + 1, plus [#SHARED] if `entered` has it. Empty between
  /// runs.
  private int[] marks = new int[64];

  private int[] leftSlots = new int[16];

  /// Keeps the compiler from dropping early reads.
  long sink;

  private @Nullable OperatorZones operator;
  private long viewVersion;
  private long coarseClearance;

  /// Whether a tile or a shape bounds the clearance, as [SearchStep#clearanceE7] says, besides the
  /// boxes.
  private boolean measured;

  PointSearch(Revisions revisions, Grid grid, TileSource tiles) {
    this.revisions = revisions;
    this.grid = grid;
    cell = grid.newCell();
    this.tiles = tiles;
    patches = new PatchSearch(revisions, step);
    tileSearch = new TileSearch(revisions, tiles, step, patches);
  }

  /// With `hasFrom` false, the step starts outside everything. If the start's coarse clearance
  /// covers the step, the coarse levels need no search.
  void run(
      OperatorZones operator,
      ZoneView view,
      boolean hasFrom,
      int fromLon,
      int fromLat,
      int toLon,
      int toLat,
      long fromCoarseClearance) {
    this.operator = operator;
    step.begin(fromLon, fromLat, toLon, toLat);
    viewVersion = view.version();
    step.mayCross = !hasFrom;
    // Never beyond the cell, which is as far as `ZoneProbe.edits` watches.
    scan.start(1, fromLon, fromLat, toLon, toLat);
    if (Clearance.covers(fromCoarseClearance, 1, fromLon, fromLat, toLon, toLat)) {
      coarseClearance = fromCoarseClearance;
      scan.keepWithin(coarseClearance, 1);
    } else {
      step.measureEdges = true;
      searchLevels(operator, operator.levels() & ~1, view, hasFrom, COARSE_REACH_E7);
      coarseClearance = scan.clearance(1);
    }
    scan.keepInCell(0);
    step.measureEdges = step.lengthE7 < SLOW_STEP_E7;
    searchLevels(operator, 1, view, hasFrom, FINE_REACH_E7);
    conclude(view);
  }

  /// As a [#run] with a start, for a step that is complete among some surveys.
  void run(OperatorZones operator, ZoneView view, Surveys surveys, int number) {
    this.operator = operator;
    step.begin(
        surveys.coordinate(number, 0),
        surveys.coordinate(number, 1),
        surveys.coordinate(number, 2),
        surveys.coordinate(number, 3));
    viewVersion = view.version();
    step.mayCross = false;
    step.mayShare =
        Grid.key(operator, 0, step.toLon, step.toLat)
            != Grid.key(operator, 0, step.fromLon, step.fromLat);
    step.measureEdges = step.lengthE7 < SLOW_STEP_E7;
    step.clearanceE7 = FINE_REACH_E7;
    coarseClearance = surveys.coarseClearance(number);
    measured = false;
    for (int entry = surveys.firstEntry(number); entry < surveys.endEntry(number); entry++) {
      searchEntry(surveys.revision(entry), surveys.shapeAddress(entry), surveys.flags(entry), true);
    }
    surveys.resume(number, scan);
    if (measured) {
      scan.keepNearerThan(step.clearanceE7);
    }
    conclude(view);
  }

  private void conclude(ZoneView view) {
    if (step.mayShare && !entered.isEmpty() && !left.isEmpty()) {
      cancelShared();
    }
    if (entered.size() + left.size() > 2) {
      sink += revisions.touchRows(entered) + revisions.touchRows(left);
    }
    keepGoverning(entered, view);
    keepGoverning(left, view);
  }

  /// As a [#run] with no start, but only at some levels. The others bound the clearance as before.
  void runAt(
      OperatorZones operator, int levels, ZoneView view, int lon, int lat, long fine, long coarse) {
    this.operator = null;
    step.begin(lon, lat, lon, lat);
    boolean known =
        Clearance.covers(fine, 0, lon, lat, lon, lat)
            && Clearance.covers(coarse, 1, lon, lat, lon, lat);
    step.measureEdges = known;
    scan.start(1, lon, lat, lon, lat);
    if (known) {
      scan.keepWithin(coarse, 1);
    }
    searchLevels(operator, levels & ~1, view, false, COARSE_REACH_E7);
    coarseClearance = known ? scan.clearance(1) : Clearance.NONE;
    scan.keepInCell(0);
    if (known) {
      scan.keepWithin(fine, 0);
    } else {
      scan.keepNearerThan(0);
    }
    searchLevels(operator, levels & 1, view, false, FINE_REACH_E7);
    keepGoverning(entered, view);
  }

  long clearance() {
    return scan.clearance(0);
  }

  long coarseClearance() {
    return coarseClearance;
  }

  /// Whether the last run was this very step, and came near no zone with crossings on.
  boolean ruledOutCrossings(
      OperatorZones operator, ZoneView view, int fromLon, int fromLat, int toLon, int toLat) {
    return !step.mayCross
        && operator.equals(this.operator)
        && view.version() == viewVersion
        && ((fromLon ^ step.fromLon) | (fromLat ^ step.fromLat)) == 0
        && ((toLon ^ step.toLon) | (toLat ^ step.toLat)) == 0;
  }

  private void searchLevels(
      OperatorZones operator, int levels, ZoneView view, boolean hasFrom, int reachE7) {
    step.clearanceE7 = reachE7;
    measured = false;
    for (int rest = levels; rest != 0; rest &= rest - 1) {
      searchLevel(operator, Integer.numberOfTrailingZeros(rest), view, hasFrom);
    }
    if (measured) {
      scan.keepNearerThan(step.clearanceE7);
    }
  }

  private void searchLevel(OperatorZones operator, int level, ZoneView view, boolean hasFrom) {
    long key = Grid.key(operator, level, step.toLon, step.toLat);
    long fromKey = Grid.key(operator, level, step.fromLon, step.fromLat);
    searchCell(key, view, hasFrom && fromKey == key, true);
    if (fromKey != key) {
      step.mayShare = true;
      step.mayCross |=
          !Grid.holdWholeStep(level, step.fromLon, step.fromLat, step.toLon, step.toLat);
      searchCell(fromKey, view, true, false);
    }
  }

  private void searchCell(long key, ZoneView view, boolean from, boolean to) {
    if (!grid.open(key, cell)) {
      return;
    }
    Tree tree = tiles.tree(cell);
    if (tree != null) {
      tileSearch.run(cell, tree, from, to);
      measured |= to;
    }
    searchEntries(tree == null ? 0 : tree.entries, from);
    if (cell.older() != 0) {
      searchOlder(view, from);
    }
  }

  private void searchOlder(ZoneView view, boolean from) {
    while (cell.openOlder(view)) {
      searchEntries(0, from);
    }
    step.mayCross = true;
    if (cell.takeSkippedDated()) {
      scan.keepNearerThan(0);
    }
  }

  private void searchEntries(int first, boolean from) {
    for (int i = 0, count = scan.scan(cell, first); i < count; i++) {
      int entry = scan.near(i);
      searchEntry(cell.revision(entry), cell.shapeAddress(entry), scan.flags(i), from);
    }
  }

  private void searchEntry(int revision, long shapeAddress, int flags, boolean from) {
    boolean atStart = from && (flags & StepScan.AT_START) != 0;
    boolean atEnd = (flags & StepScan.AT_END) != 0;
    step.mayCross |= (flags & StepScan.CROSSABLE) != 0;
    measured |= atEnd;
    if (atStart || atEnd) {
      revisions.open(revision, shapeAddress, step.shape);
      step.testShape(revision, atStart, atEnd);
    }
  }

  /// Drops the revisions that both lists have. About half go, so only a collision takes a branch,
  /// and the table is sparse enough to make those rare.
  private void cancelShared() {
    int bits = 36 - Integer.numberOfLeadingZeros(left.size());
    if (marks.length < 1 << bits) {
      marks = new int[1 << bits];
    }
    if (leftSlots.length < left.size()) {
      leftSlots = new int[2 * left.size()];
    }
    for (int i = 0; i < left.size(); i++) {
      leftSlots[i] = slot(left.get(i), bits);
      marks[leftSlots[i]] = left.get(i) + 1;
    }
    int kept = 0;
    for (int i = 0; i < entered.size(); i++) {
      int revision = entered.get(i);
      int slot = slot(revision, bits);
      int shared = -marks[slot] & SHARED;
      marks[slot] |= shared;
      entered.set(kept, revision);
      kept += ~shared >>> 31;
    }
    entered.setSize(kept);
    kept = 0;
    for (int i = 0; i < left.size(); i++) {
      left.set(kept, left.get(i));
      kept += ~marks[leftSlots[i]] >>> 31;
      marks[leftSlots[i]] = 0;
    }
    left.setSize(kept);
  }

  /// Where a revision is in `marks`, or the empty slot where it would be.
  private int slot(int revision, int bits) {
    int slot = (revision * 0x9e3779b9) >>> (32 - bits);
    // Neither empty nor this revision, in one comparison.
    while ((long) marks[slot] * (marks[slot] ^ (revision + 1)) != 0) {
      slot = (slot + 1) & ((1 << bits) - 1);
    }
    return slot;
  }

  private void keepGoverning(IntList found, ZoneView view) {
    if (!found.isEmpty()) {
      revisions.keepGoverning(found, view);
      found.sort();
    }
  }
}
