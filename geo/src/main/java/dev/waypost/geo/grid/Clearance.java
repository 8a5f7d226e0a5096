package dev.waypost.geo.grid;

/// A box round a place that no zone's edge enters, as one word. Every point of it is in the same
/// zones, and no step within it crosses any.
///
/// It lies in one cell of the [Grid] and does not say which. So it is good only while it travels
/// with a place: the one that it was given for, and then each end of a step that it [#covers].
///
/// ```
/// north + 1:16  east + 1:16  south:16  west:16      in 16,384ths of the cell
/// ```
public final class Clearance {
  /// Covers nothing.
  public static final long NONE = 0;

  public static final int STEP_BITS = 14;
  private static final int STEP_MASK = (1 << STEP_BITS) - 1;

  private Clearance() {}

  /// Whether a step from the clearance's place stays in it.
  public static boolean covers(long clearance, int fromLonE7, int fromLatE7, int lonE7, int latE7) {
    return covers(clearance, 0, fromLonE7, fromLatE7, lonE7, latE7);
  }

  /// The same, for a clearance in a cell of any level. It has no branch to mispredict.
  public static boolean covers(
      long clearance, int level, int fromLon, int fromLat, int lon, int lat) {
    int shift = Grid.shift(level);
    int x = lon >> (shift - STEP_BITS) & STEP_MASK;
    int y = lat >> (shift - STEP_BITS) & STEP_MASK;
    int inCell = -(((fromLon ^ lon) | (fromLat ^ lat)) >>> shift);
    int fromLow = (x - side(clearance, 0)) | (y - side(clearance, 1));
    int toHigh = (side(clearance, 2) - 1 - x) | (side(clearance, 3) - 1 - y);
    return (inCell | fromLow | toHigh) >= 0;
  }

  /// The most that fits in a closed box, which lies in one cell of the level.
  public static long of(int level, int westE7, int southE7, int eastE7, int northE7) {
    int mask = (1 << Grid.shift(level)) - 1;
    int shift = Grid.shift(level) - STEP_BITS;
    long west = -(-(westE7 & mask) >> shift);
    long south = -(-(southE7 & mask) >> shift);
    long east = ((eastE7 & mask) + 1L) >> shift;
    long north = ((northE7 & mask) + 1L) >> shift;
    return west | south << 16 | east << 32 | north << 48;
  }

  /// The first coordinate in the box (west is side 0, and south 1) or beyond it (east 2, north 3).
  ///
  /// @param placeE7 the same coordinate of the clearance's place
  public static int sideE7(long clearance, int level, int side, int placeE7) {
    int shift = Grid.shift(level);
    return (placeE7 >> shift << shift) + (side(clearance, side) << (shift - STEP_BITS));
  }

  private static int side(long clearance, int side) {
    return (int) (clearance >>> (Short.SIZE * side)) & 0xffff;
  }
}
