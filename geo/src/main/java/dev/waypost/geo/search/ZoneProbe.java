package dev.waypost.geo.search;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.Grid;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.shape.ShapeTests;
import dev.waypost.geo.tile.Patch;
import dev.waypost.geo.tile.TileCache;
import dev.waypost.geo.tile.TileSource;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Asks the catalog about places, for one thread. It keeps nothing about a device.
///
/// Coordinates are in units of 1e-7 degrees, longitude first. Results are revision handles in
/// ascending order, in lists that the next question of the same kind overwrites. They depend only
/// on the arguments, and so are the same on every replica; the exceptions say so.
public final class ZoneProbe {
  /// How many steps may be announced before [#loadAnnounced].
  public static final int MOST_ANNOUNCED = Lookahead.MOST_STEPS;

  public static final int NO_STEP = -1;

  private final Revisions revisions;
  private final Grid grid;
  private final PointSearch points;
  private final CrossingSearch crossings;
  private final EditSearch edits;
  private final TileCache cache;

  /// It is large, and few probes need one.
  private @Nullable Lookahead lookahead;

  private int expected = NO_STEP;

  private final MarginSearch margins = new MarginSearch();
  private final Cell cell;
  private final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);

  public ZoneProbe(Revisions revisions, Grid grid, TileCache cache) {
    this.revisions = revisions;
    this.grid = grid;
    cell = grid.newCell();
    TileSource tiles = new TileSource(cache, revisions);
    points = new PointSearch(revisions, grid, tiles);
    crossings = new CrossingSearch(revisions, grid, tiles);
    edits = new EditSearch(revisions, grid);
    this.cache = cache;
  }

  private Lookahead lookahead() {
    if (lookahead == null) {
      lookahead = new Lookahead(revisions, grid, cache);
    }
    return lookahead;
  }

  /// Announces a [#move], or with both ends the same a [#locate] or [#edits], and returns the
  /// step's number. Announce some dozens, then call [#loadAnnounced], and their cache misses
  /// overlap.
  public int prefetch(
      OperatorZones operator,
      int fromLonE7,
      int fromLatE7,
      int lonE7,
      int latE7,
      long coarseClearance) {
    return lookahead().add(operator, fromLonE7, fromLatE7, lonE7, latE7, coarseClearance);
  }

  public void loadAnnounced() {
    lookahead().load();
  }

  /// After [#loadAnnounced]: unless this is [Clearance#NONE], the step enters, leaves and crosses
  /// nothing in any view so far. This is then its end's [#clearance], and the coarse one stands.
  public long clearanceAfter(int step) {
    return step == NO_STEP ? Clearance.NONE : lookahead().clearanceAfter(step);
  }

  /// After [#loadAnnounced]: a [#move] that turns out to be this step need not read its cells
  /// again. Its view must be of a version that the catalog had by then. So this must be taken back,
  /// with [#NO_STEP], before any later one is used or another step announced.
  public void expect(int step) {
    expected = step;
  }

  /// Sets [#entered] to every zone that holds the point.
  public void locate(OperatorZones operator, ZoneView view, int lonE7, int latE7) {
    points.run(operator, view, false, lonE7, latE7, lonE7, latE7, Clearance.NONE);
  }

  /// As [#locate], but it may leave out revisions that applied to `before` already, so it reads
  /// only the cells that were edited since. The clearances that it gives are no larger than those
  /// given.
  ///
  /// @param clearance the point's for `before`, or [Clearance#NONE]; likewise `coarseClearance`
  public void locateEdited(
      OperatorZones operator,
      ZoneView before,
      ZoneView view,
      int lonE7,
      int latE7,
      long clearance,
      long coarseClearance) {
    points.runAt(
        operator,
        edits.unsettledLevels(operator, before, lonE7, latE7),
        view,
        lonE7,
        latE7,
        clearance,
        coarseClearance);
  }

  /// Sets [#entered] to the zones that hold only the second point, and [#left] to those that hold
  /// only the first.
  public void move(
      OperatorZones operator, ZoneView view, int fromLonE7, int fromLatE7, int lonE7, int latE7) {
    move(operator, view, fromLonE7, fromLatE7, lonE7, latE7, Clearance.NONE);
  }

  /// The same, but quicker for a step that stays clear of all large zones.
  ///
  /// @param coarseClearance the first point's [#coarseClearance], or [Clearance#NONE]
  public void move(
      OperatorZones operator,
      ZoneView view,
      int fromLonE7,
      int fromLatE7,
      int lonE7,
      int latE7,
      long coarseClearance) {
    if (expected != NO_STEP
        && lookahead()
            .surveys
            .has(
                expected, operator.number(), fromLonE7, fromLatE7, lonE7, latE7, coarseClearance)) {
      points.run(operator, view, lookahead().surveys, expected);
    } else {
      points.run(operator, view, true, fromLonE7, fromLatE7, lonE7, latE7, coarseClearance);
    }
  }

  /// How many revisions the cells at a point list, with those that are slow to test counted as
  /// many. It varies between replicas.
  public int zonesNear(OperatorZones operator, int lonE7, int latE7) {
    int count = 0;
    for (int rest = operator.levels(); rest != 0; rest &= rest - 1) {
      long key = Grid.key(operator, Integer.numberOfTrailingZeros(rest), lonE7, latE7);
      count += grid.open(key, cell) ? grid.weight(cell) : 0;
    }
    return count;
  }

  public IntList entered() {
    return points.entered;
  }

  public IntList left() {
    return points.left;
  }

  /// After [#locate] or [#move]: the [Clearance] of that point. It holds for later views until
  /// [#edits] returns true, and varies between replicas.
  public long clearance() {
    return points.clearance();
  }

  /// As [#clearance], but only for zones several kilometres wide, so it lasts much longer. It stays
  /// with the point through the steps that the other covers.
  public long coarseClearance() {
    return points.coarseClearance();
  }

  /// Sets [#crossed] to the zones with crossings on that hold neither point but touch the straight
  /// line between them.
  public void crossings(
      OperatorZones operator, ZoneView view, int fromLonE7, int fromLatE7, int lonE7, int latE7) {
    if (points.ruledOutCrossings(operator, view, fromLonE7, fromLatE7, lonE7, latE7)) {
      crossings.crossed.clear();
    } else {
      crossings.run(operator, view, fromLonE7, fromLatE7, lonE7, latE7);
    }
  }

  /// Whether one revision is as [#crossings] asks, whether or not it governs. False for a deletion
  /// and for [Revisions#NONE].
  public boolean isCrossed(int revision, int fromLonE7, int fromLatE7, int lonE7, int latE7) {
    return revision != Revisions.NONE
        && !revisions.deleted(revision)
        && revisions.crossings(revision)
        && crossings.isCrossed(revision, fromLonE7, fromLatE7, lonE7, latE7);
  }

  public IntList crossed() {
    return crossings.crossed;
  }

  /// What lies between two views, for one place.
  public enum Change {
    NONE,
    /// Only a clearance there is void. Replicas may differ on this and [#NONE].
    NEAR,
    /// A zone that holds the place in either view has another revision in the other.
    HERE
  }

  /// As [#edits], but for the two views alone. So zones that came and went between them cost
  /// nothing.
  public Change change(
      OperatorZones operator, ZoneView before, ZoneView after, int lonE7, int latE7) {
    return edits.change(operator, before, after, lonE7, latE7);
  }

  /// Sets [#steps] for the zones that changed between two views and held the point at any stage. No
  /// part of `after` may be earlier than `before`.
  ///
  /// @return true if there are steps or a clearance here is void; replicas may differ on the latter
  public boolean edits(
      OperatorZones operator, ZoneView before, ZoneView after, int lonE7, int latE7) {
    return edits.run(operator, before, after, lonE7, latE7);
  }

  /// False if [#edits] would return false for any later view so far. It is much quicker, and varies
  /// between replicas.
  public boolean mayHaveEdits(OperatorZones operator, ZoneView before, int lonE7, int latE7) {
    return edits.unsettledLevels(operator, before, lonE7, latE7) != 0;
  }

  /// Reads what [#mayHaveEdits] will, with no branch to keep the cache misses of a loop apart. The
  /// caller must keep the result.
  public long touchEdits(OperatorZones operator, int lonE7, int latE7) {
    return grid.lastChange(Grid.key(operator, 0, lonE7, latE7))
        + grid.lastChange(Grid.key(operator, 1, lonE7, latE7));
  }

  /// Sets [#steps] for one zone, wherever it is.
  public void editsOf(int zone, ZoneView before, ZoneView after) {
    edits.run(zone, before, after);
  }

  /// Pairs of a revision and the one that took over from it, by zone handle and then in order. The
  /// first of a pair is [Revisions#NONE] for a new zone, and either may be a deletion.
  public IntList steps() {
    return edits.steps;
  }

  /// False for a deletion and for [Revisions#NONE].
  public boolean contains(int revision, int lonE7, int latE7) {
    return open(revision) && tests.contains(lonE7, latE7);
  }

  /// Whether the point is inside, or at most `marginMeters` outside.
  public boolean within(int revision, int lonE7, int latE7, double marginMeters) {
    return open(revision) && tests.within(lonE7, latE7, marginMeters);
  }

  /// As [#within], but quicker, for a point that is known to be outside.
  public boolean inMargin(int revision, int lonE7, int latE7, double marginMeters) {
    return open(revision) && tests.inMargin(lonE7, latE7, marginMeters);
  }

  /// [#inMargin] for several revisions, each with its own margin. It is quickest at the end of the
  /// last [#move]. Sets `within` to 1 or 0 for each.
  public void inMargins(
      int[] listed, double[] marginMeters, int count, int lonE7, int latE7, int[] within) {
    Patch patch = points.patches.patch;
    if (patch != null && patch.box.contains(lonE7, latE7)) {
      margins.run(patch, listed, marginMeters, count, lonE7, latE7, within);
    } else {
      Arrays.fill(within, 0, count, MarginSearch.PERHAPS);
      points.sink += count > 2 ? revisions.touchShapes(listed, count) : 0;
    }
    for (int i = 0; i < count; i++) {
      if (within[i] == MarginSearch.PERHAPS) {
        within[i] = inMargin(listed[i], lonE7, latE7, marginMeters[i]) ? 1 : 0;
      }
      within[i] &= MarginSearch.WITHIN;
    }
  }

  /// Zero inside; infinity beyond `limitMeters`, and where there is no shape.
  public double metersOutside(int revision, int lonE7, int latE7, double limitMeters) {
    return open(revision)
        ? tests.metersOutside(lonE7, latE7, limitMeters)
        : Double.POSITIVE_INFINITY;
  }

  private boolean open(int revision) {
    if (revision == Revisions.NONE || revisions.deleted(revision)) {
      return false;
    }
    revisions.open(revision, shape);
    return true;
  }
}
