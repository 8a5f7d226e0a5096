package dev.waypost.geo.search;

import dev.waypost.geo.grid.Cell;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.Grid;
import it.unimi.dsi.fastutil.ints.IntArrays;

/// Holds one step against the boxes of cells' entries. It finds the entries that the step comes
/// near, and the room that the others leave round the step's end. For one thread.
///
/// The room is stretched the way that the step points, since the next steps will mostly follow.
final class StepScan {
  /// Flags of a [#near] entry: its box holds the step's start, or its end.
  static final int AT_START = 1;

  static final int AT_END = 2;

  /// Its zone has crossings on.
  static final int CROSSABLE = 4;

  /// About 15 m. A step this short says nothing of the next one's direction.
  private static final int WANDER_E7 = 1_500;

  private static final int LONGEST_E7 = 1 << 17;
  private static final int WEIGHT_BITS = 22;

  private int fromLon;
  private int fromLat;
  private int lon;
  private int lat;

  // The room, edges included.
  private int west;
  private int south;
  private int east;
  private int north;

  // How far the next step may go each way.
  private int westPace;
  private int southPace;
  private int eastPace;
  private int northPace;

  // Their inverses, rounded down: how long it takes to go a unit.
  private int westWeight;
  private int southWeight;
  private int eastWeight;
  private int northWeight;

  private int[] near = new int[128];
  private int[] flags = new int[128];

  /// Starts on a step, with all the room of its end's cell at a level.
  void start(int level, int fromLon, int fromLat, int lon, int lat) {
    this.fromLon = fromLon;
    this.fromLat = fromLat;
    this.lon = lon;
    this.lat = lat;
    int eastward = within(lon - fromLon, -LONGEST_E7, LONGEST_E7);
    int northward = within(lat - fromLat, -LONGEST_E7, LONGEST_E7);
    int stray = WANDER_E7 + Math.max(Math.abs(eastward), Math.abs(northward)) / 8;
    westPace = stray - Math.min(eastward, 0);
    westWeight = weight(westPace);
    southPace = stray - Math.min(northward, 0);
    southWeight = weight(southPace);
    eastPace = stray + Math.max(eastward, 0);
    eastWeight = weight(eastPace);
    northPace = stray + Math.max(northward, 0);
    northWeight = weight(northPace);
    int mask = (1 << Grid.shift(level)) - 1;
    west = lon & ~mask;
    south = lat & ~mask;
    east = lon | mask;
    north = lat | mask;
  }

  /// Returns how many of a cell's entries, from `first` on, may matter to the step. The room is
  /// kept out of all boxes but those that hold the step's end.
  int scan(Cell cell, int first) {
    long key = cell.key();
    int shift = Grid.shift(Grid.level(key)) - 8;
    int cellWest = Grid.westE7(key) >> shift;
    int cellSouth = Grid.southE7(key) >> shift;
    int x = within((lon >> shift) - cellWest, -1, 256);
    int y = within((lat >> shift) - cellSouth, -1, 256);
    int fromX = within((fromLon >> shift) - cellWest, -1, 256);
    int fromY = within((fromLat >> shift) - cellSouth, -1, 256);
    int stepWest = Math.min(x, fromX);
    int stepSouth = Math.min(y, fromY);
    int stepEast = Math.max(x, fromX);
    int stepNorth = Math.max(y, fromY);
    int count = cell.count();
    if (count > near.length) {
      near = IntArrays.grow(near, count);
      flags = new int[near.length];
    }
    int found = 0;
    int soonest = Integer.MAX_VALUE;
    for (int i = first; i < count; i++) {
      int box = cell.box(i);
      int boxWest = box & 0xff;
      int boxSouth = box >> 8 & 0xff;
      int boxEast = box >> 16 & 0xff;
      int boxNorth = box >>> 24;
      int reached =
          Math.max(
              Math.max((boxWest - x) * eastWeight, (x - boxEast) * westWeight),
              Math.max((boxSouth - y) * northWeight, (y - boxNorth) * southWeight));
      // A box that holds the end is reached at 0 or less, which the mask makes very late.
      soonest = Math.min(soonest, (reached - 1) & Integer.MAX_VALUE);
      int overlap =
          (stepEast - boxWest)
              | (boxEast - stepWest)
              | (stepNorth - boxSouth)
              | (boxNorth - stepSouth);
      near[found] = i;
      found += ~overlap >>> 31;
    }
    if ((x | y) >>> 8 == 0) {
      keepWithin(
          ((lon >> shift) - Math.min(distance(soonest, westPace), x)) << shift,
          ((lat >> shift) - Math.min(distance(soonest, southPace), y)) << shift,
          ((lon >> shift) + Math.min(distance(soonest, eastPace), 255 - x) + 1) << shift,
          ((lat >> shift) + Math.min(distance(soonest, northPace), 255 - y) + 1) << shift);
    }
    int kept = 0;
    for (int i = 0; i < found; i++) {
      int entry = near[i];
      int box = cell.box(entry);
      int why =
          ((Cell.gap(box, fromX, fromY) - 1) >>> 31) * AT_START
              + ((Cell.gap(box, x, y) - 1) >>> 31) * AT_END
              + (cell.crossings(entry) ? CROSSABLE : 0);
      near[kept] = entry;
      flags[kept] = why;
      kept += -why >>> 31;
    }
    return kept;
  }

  /// One of the entries that the last [#scan] counted.
  int near(int index) {
    return near[index];
  }

  int flags(int index) {
    return flags[index];
  }

  /// Keeps the room in a clearance that covers the step.
  void keepWithin(long clearance, int level) {
    keepWithin(
        Clearance.sideE7(clearance, level, 0, lon),
        Clearance.sideE7(clearance, level, 1, lat),
        Clearance.sideE7(clearance, level, 2, lon),
        Clearance.sideE7(clearance, level, 3, lat));
  }

  /// Keeps the room in the end's cell at a level.
  void keepInCell(int level) {
    int mask = (1 << Grid.shift(level)) - 1;
    keepWithin(lon & ~mask, lat & ~mask, (lon | mask) + 1, (lat | mask) + 1);
  }

  /// Keeps the room less than this far from the step's end, which it always holds.
  void keepNearerThan(int distanceE7) {
    int reach = Math.max(0, distanceE7 - 1);
    keepWithin(lon - reach, lat - reach, lon + reach + 1, lat + reach + 1);
  }

  /// The room, which must lie in one cell of the level, as a [Clearance].
  long clearance(int level) {
    return Clearance.of(level, west, south, east, north);
  }

  /// Takes four numbers.
  void saveRoom(int[] into, int at) {
    into[at] = west;
    into[at + 1] = south;
    into[at + 2] = east;
    into[at + 3] = north;
  }

  /// Goes on with a step's end and the room that was saved for it, but can scan no more.
  void resume(int lon, int lat, int[] room, int at) {
    this.lon = lon;
    this.lat = lat;
    west = room[at];
    south = room[at + 1];
    east = room[at + 2];
    north = room[at + 3];
  }

  private void keepWithin(int westE7, int southE7, int beyondEastE7, int beyondNorthE7) {
    west = Math.max(west, westE7);
    south = Math.max(south, southE7);
    east = Math.min(east, beyondEastE7 - 1);
    north = Math.min(north, beyondNorthE7 - 1);
  }

  /// Float division is several times quicker, and the factor keeps it from rounding up.
  private static int weight(int pace) {
    return (int) (0.999f * (1 << WEIGHT_BITS) / pace);
  }

  private static int distance(int time, int pace) {
    return (int) (((long) time * pace) >> WEIGHT_BITS);
  }

  /// As [Math#clamp], without its check.
  private static int within(int value, int least, int most) {
    return Math.max(least, Math.min(value, most));
  }
}
