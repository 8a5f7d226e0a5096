package dev.waypost.geo.search;

import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.tile.Patch;
import dev.waypost.geo.tile.PatchCompiler;
import dev.waypost.geo.tile.TileSource;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/// Measures from one point to the edges that several revisions have in a [Patch]. For one thread.
///
/// Each stage is a loop over all of them with no branch that hangs on the data, so the processor
/// works on several at once.
final class MarginSearch {
  /// In a verdict: the point is certainly within the margin.
  static final int WITHIN = 1;

  /// In a verdict: the point may be within the margin. A verdict of 0 says that it is not.
  static final int PERHAPS = 2;

  /// Covers rounded ends, and taking the patch to be flat.
  private static final double ERROR_METERS = 0.05;

  /// Few revisions have more edges than this in a patch.
  private static final int USUAL_EDGES = Patch.STOPS;

  private int[] firstEdges = new int[32];

  /// Each edge to be measured, and beside it the number of the revision that asks.
  private int[] edges = new int[256];

  private int[] askers = new int[256];

  /// Sets a verdict for each revision, none of which holds the point. The patch's box does.
  void run(
      Patch patch,
      int[] revisions,
      double[] meters,
      int count,
      int lonE7,
      int latE7,
      int[] verdicts) {
    Arrays.fill(verdicts, 0, count, 0);
    findFirstEdges(patch.revisions, revisions, count);
    int listed = listEdges(patch, revisions, count, verdicts);
    measure(patch, listed, patch.localX(lonE7), patch.localY(latE7), meters, verdicts);
    double room = roomMeters(patch, lonE7, latE7) - ERROR_METERS;
    double wanted = 0;
    for (int i = 0; i < count; i++) {
      if (meters[i] > room) {
        verdicts[i] |= PERHAPS;
        wanted = meters[i] + ERROR_METERS;
      }
    }
    TileSource.noteShortfall(patch, wanted);
  }

  /// Binary searches, side by side. Each ends on the last edge of an earlier revision, or on the
  /// patch's first.
  private void findFirstEdges(int[] owners, int[] revisions, int count) {
    firstEdges = IntArrays.grow(firstEdges, count);
    int[] at = firstEdges;
    Arrays.fill(at, 0, count, 0);
    for (int size = owners.length; size > 1; size -= size >> 1) {
      int half = size >> 1;
      for (int i = 0; i < count; i++) {
        at[i] += ((owners[at[i] + half] - revisions[i]) >> 31) & half;
      }
    }
  }

  private int listEdges(Patch patch, int[] revisions, int count, int[] verdicts) {
    int[] owners = patch.revisions;
    int most = count * PatchCompiler.MOST_EDGES_PER_REVISION + USUAL_EDGES;
    edges = IntArrays.grow(edges, most);
    askers = IntArrays.grow(askers, most);
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int revision = revisions[i];
      int first = firstEdges[i] + ((owners[firstEdges[i]] - revision) >>> 31);
      int found = 0;
      for (int k = 0; k < USUAL_EDGES; k++) {
        edges[listed + k] = first + k;
        askers[listed + k] = i;
        found += (owners[first + k] - revision - 1) >>> 31;
      }
      for (; owners[first + found] == revision; found++) {
        edges[listed + found] = first + found;
        askers[listed + found] = i;
      }
      listed += found;
      if (found == 0 && !patch.wouldList(revision)) {
        verdicts[i] = PERHAPS;
      }
    }
    return listed;
  }

  /// Compares squared distances times the edge's squared length, which needs no division.
  private void measure(Patch patch, int listed, int x, int y, double[] meters, int[] verdicts) {
    double perLon = patch.metersPerLonE7;
    double perLat = patch.metersPerLatE7;
    for (int i = 0; i < listed; i++) {
      int start = patch.starts[edges[i]];
      int way = patch.ways[edges[i]];
      double east = (x - Patch.x(start)) * perLon;
      double north = (y - Patch.y(start)) * perLat;
      double wayEast = Patch.x(way) * perLon;
      double wayNorth = Patch.y(way) * perLat;
      double length = wayEast * wayEast + wayNorth * wayNorth;
      double along = east * wayEast + north * wayNorth;
      double across = east * wayNorth - north * wayEast;
      double pastEnd = (Math.abs(along) + Math.abs(along - length) - length) / 2;
      double distance = across * across + pastEnd * pastEnd;
      double within = meters[askers[i]] - ERROR_METERS;
      double perhaps = meters[askers[i]] + ERROR_METERS;
      verdicts[askers[i]] |=
          isNegative(distance - within * Math.abs(within) * length) * WITHIN
              | isNegative(distance - perhaps * perhaps * length) * PERHAPS;
    }
  }

  private static int isNegative(double value) {
    return (int) (Double.doubleToRawLongBits(value) >>> 63);
  }

  /// The distance to the patch's border.
  private static double roomMeters(Patch patch, int lonE7, int latE7) {
    Bounds box = patch.box;
    return Math.min(
        Math.min(lonE7 - box.westE7(), box.eastE7() - lonE7) * patch.metersPerLonE7,
        Math.min(latE7 - box.southE7(), box.northE7() - latE7) * patch.metersPerLatE7);
  }
}
