package dev.waypost.geo.tile;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.EdgeClipper;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.geo.shape.ShapeTests;
import dev.waypost.geo.zone.Revisions;

/// Collects the edges of a [Patch] from the shapes of its cell. For one thread.
public final class PatchCompiler {
  /// Beyond this, a shape's own tree of boxes is the quicker way to its edges.
  public static final int MOST_EDGES_PER_REVISION = 32;

  private static final int SIDE_E7 = 1 << Patch.SHIFT;
  private static final int MOST_REACH_E7 = (Patch.SPAN_E7 - SIDE_E7) / 2 - Patch.RIM_E7;

  private final Revisions revisions;
  private final ShapeCursor shape = new ShapeCursor();
  private final ShapeTests tests = new ShapeTests(shape);
  private final EdgeClipper clipper = new EdgeClipper(shape);
  private final IntList candidates = new IntList();
  private final IntList owners = new IntList();
  private final IntList starts = new IntList();
  private final IntList ways = new IntList();
  private final IntList unlisted = new IntList();

  PatchCompiler(Revisions revisions) {
    this.revisions = revisions;
  }

  /// The patch round the square that holds a point, from as many of the cell's first entries as
  /// `patches` has revisions.
  Patch compile(Cell cell, Patches patches, int lonE7, int latE7, int reachMeters) {
    Bounds box = boxAround(lonE7, latE7, reachMeters);
    int inCell = Cell.box(cell.key(), box);
    candidates.clear();
    for (int i = 0; i < patches.revisions.length; i++) {
      if (Cell.overlap(cell.box(i), inCell)) {
        candidates.add(cell.revision(i));
      }
    }
    candidates.sort();
    owners.clear();
    starts.clear();
    ways.clear();
    unlisted.clear();
    boolean hasCrossings = false;
    for (int i = 0; i < candidates.size(); i++) {
      int revision = candidates.get(i);
      revisions.open(revision, shape);
      boolean near = shape.isArea() ? addArea(revision, box) : addRound(revision, box);
      hasCrossings |= near && revisions.crossings(revision);
    }
    for (int i = 0; i < Patch.STOPS; i++) {
      owners.add(Integer.MAX_VALUE);
    }
    return new Patch(
        box,
        reachMeters,
        owners.toArray(),
        starts.toArray(),
        ways.toArray(),
        unlisted.toArray(),
        patches.revisions,
        hasCrossings);
  }

  private static Bounds boxAround(int lonE7, int latE7, int reachMeters) {
    int latReach = (int) Ground.latReachE7(reachMeters);
    int lonReach = (int) Math.min(Ground.lonReachE7(reachMeters, Math.abs(latE7)), MOST_REACH_E7);
    int west = lonE7 & -SIDE_E7;
    int south = latE7 & -SIDE_E7;
    return new Bounds(
        west - lonReach,
        south - latReach,
        west + SIDE_E7 - 1 + lonReach,
        south + SIDE_E7 - 1 + latReach);
  }

  private boolean addArea(int revision, Bounds box) {
    int first = owners.size();
    int west = box.westE7() - Patch.RIM_E7;
    int south = box.southE7() - Patch.RIM_E7;
    clipper.start(box, Patch.RIM_E7);
    while (clipper.next()) {
      int from = rounded(clipper.fromX - west, clipper.fromY - south);
      int to = rounded(clipper.toX - west, clipper.toY - south);
      if (owners.size() - first == MOST_EDGES_PER_REVISION) {
        owners.setSize(first);
        starts.setSize(first);
        ways.setSize(first);
        unlisted.add(revision);
        return true;
      }
      if (from != to) {
        addEdge(revision, shape.insideIsLeft() ? from : to, shape.insideIsLeft() ? to : from);
      }
    }
    return owners.size() > first;
  }

  private void addEdge(int revision, int from, int to) {
    owners.add(revision);
    starts.add(from);
    ways.add(Patch.pack(Patch.x(to) - Patch.x(from), Patch.y(to) - Patch.y(from)));
  }

  private static int rounded(double x, double y) {
    return Patch.pack((int) Math.rint(x), (int) Math.rint(y));
  }

  private boolean addRound(int revision, Bounds box) {
    int halfX = (box.eastE7() - box.westE7()) / 2;
    int halfY = (box.northE7() - box.southE7()) / 2;
    double corner = (Math.max(halfX, halfY) + 1) * Ground.MAX_METERS_PER_DIAGONAL_E7;
    double radius = shape.radiusMeters();
    double slack = corner + 2 * ShapeTests.errorMeters(radius + corner);
    double meters =
        tests.metersToEdges(box.westE7() + halfX, box.southE7() + halfY, radius + slack);
    boolean near = Math.abs(meters - radius) <= slack;
    if (near) {
      unlisted.add(revision);
    }
    return near;
  }
}
