package dev.waypost.geo.tile;

import org.jspecify.annotations.Nullable;

/// A square of a crowded cell, or of one with a large and detailed zone, compiled on demand into a
/// node of a quadtree.
///
/// A revision that covers the whole tile is listed once, at the highest such tile. One whose edge
/// passes through has a **band**: two parallel lines that hold all of that edge. A point on either
/// side of the band is settled by two multiplications, and only one within it needs the exact test.
///
/// Tiles know only geometry, not which revisions govern. Threads share them without locks: the
/// contents are final, and a lost update to the counter or the children only repeats some work.
public final class Tile {
  /// ```
  /// revision
  /// a:16 b:16    a point's height is a * x + b * y, where |a| + |b| is 2^UNIT_SHIFT
  /// low          bit 0: lower points are inside. bit 1: the revision has crossings on
  /// high         bit 0: higher points are inside
  /// ```
  public static final int BAND_INTS = 4;

  public static final int UNIT_SHIFT = 14;
  static final int INSIDE = 1;
  public static final int CROSSINGS = 2;

  /// Coordinates within a tile are cut to 15 bits, so that heights fit an int.
  private static final int COORDINATE_BITS = 15;

  /// 11 m. Smaller tiles would hardly ever be visited twice.
  private static final int LEAST_SHIFT = 10;

  /// 45 m, about one step of a truck: below this, paths grow as fast as lists shrink.
  private static final int STEP_SHIFT = 12;

  private static final int DENSE_LIST = 4;
  private static final int SHORT_LIST = 6;
  private static final int LONG_LIST = 128;
  private static final int BANDS_PER_EXACT_TEST = 16;

  public final int westE7;
  public final int southE7;
  public final int shift;
  public final int[] interior;
  public final int[] bands;
  public final boolean hasCrossings;

  /// A bound on the work of compiling a child. See [Builders#cost].
  final int cost;

  private boolean split;

  // Fields, since an array would be one more cache miss at each level.
  private @Nullable Tile southWest;
  private @Nullable Tile southEast;
  private @Nullable Tile northWest;
  private @Nullable Tile northEast;
  private int work;

  Tile(int westE7, int southE7, int shift, int[] interior, int[] bands, int cost) {
    this.cost = cost;
    this.westE7 = westE7;
    this.southE7 = southE7;
    this.shift = shift;
    this.interior = interior;
    this.bands = bands;
    int flags = 0;
    for (int i = 0; i < bands.length; i += BAND_INTS) {
      flags |= bands[i + 2];
    }
    this.hasCrossings = (flags & CROSSINGS) != 0;
  }

  /// The bits dropped from coordinates within a tile of this size.
  public static int scale(int shift) {
    return Math.max(0, shift - COORDINATE_BITS);
  }

  public static int height(int normal, int x, int y) {
    return (normal >> 16) * x + (short) normal * y;
  }

  /// 1 if a height is beyond a limit that is marked inside, else 0.
  public static int inside(int height, int low, int high) {
    return ((high - height) >>> 31 & high) | ((height - low) >>> 31 & low);
  }

  public int quarter(int lonE7, int latE7) {
    return (lonE7 >> (shift - 1) & 1) | (latE7 >> (shift - 1) & 1) << 1;
  }

  /// Whether searches go on to the children.
  boolean isSplit() {
    return split;
  }

  /// Null until it is compiled.
  public @Nullable Tile child(int quarter) {
    Tile south = (quarter & 1) == 0 ? southWest : southEast;
    Tile north = (quarter & 1) == 0 ? northWest : northEast;
    return quarter < 2 ? south : north;
  }

  void setChild(int quarter, Tile child) {
    switch (quarter) {
      case 0 -> southWest = child;
      case 1 -> southEast = child;
      case 2 -> northWest = child;
      default -> northEast = child;
    }
  }

  /// Counts one search of this leaf, and splits it once searching has cost about what compiling its
  /// children will. So tiles are fine only where devices go.
  void noteSearch(int exactTests, int splitWork) {
    int count = bands.length / BAND_INTS;
    boolean crowded = count > (shift > STEP_SHIFT ? SHORT_LIST : LONG_LIST);
    boolean vague = exactTests > 0 && (shift > STEP_SHIFT || count <= SHORT_LIST);
    if (shift > LEAST_SHIFT && (crowded || vague)) {
      work += count + exactTests * BANDS_PER_EXACT_TEST;
      if (work > (long) splitWork * (count + SHORT_LIST)) {
        split = true;
      }
    }
  }

  /// Whether a square of a [Patch]'s size in this tile is likely to have several edges.
  public boolean isDense() {
    return (bands.length / BAND_INTS) >> Math.max(0, shift - Patch.SHIFT) >= DENSE_LIST;
  }

  long bytes() {
    return 96 + 4L * (interior.length + bands.length);
  }
}
