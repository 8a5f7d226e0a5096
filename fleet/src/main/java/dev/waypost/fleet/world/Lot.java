package dev.waypost.fleet.world;

/// Where one zone stands, known without drawing it.
///
/// @param radiusMeters the first revision lies within this distance of (x, y), which is inside it
public record Lot(int number, Fence.Kind kind, double x, double y, double radiusMeters) {
  private static final double GROWN = 1.4;
  private static final double SHRUNK = 0.7;

  /// Steady edits make a zone larger and smaller by turns.
  static double sizeOfRevision(int index) {
    if (index == 0) {
      return 1;
    }
    return index % 2 == 1 ? GROWN : SHRUNK;
  }

  /// No revision reaches further than this from (x, y).
  public double reachMeters() {
    return reachMeters(radiusMeters);
  }

  static double reachMeters(double radiusMeters) {
    return radiusMeters * GROWN;
  }

  /// The same seed gives the same shape at every size.
  Outline draw(long seed, double size) {
    Dice dice = new Dice(seed);
    double radius = radiusMeters * size;
    return switch (kind) {
      case SITE -> Outline.star(dice, x, y, radius, dice.nextInt(5, 31));
      case TOWN -> Outline.star(dice, x, y, radius, dice.nextInt(32, 257));
      case DEPOT -> throw new IllegalStateException("a depot draws its own zones");
      case CIRCLE, SERVICE_AREA -> Outline.circle(x, y, radius);
      case CORRIDOR -> corridor(dice, radius);
      case DOCK -> {
        double a = 10 * size;
        double b = 4 * size;
        yield Outline.turned(
            dice, x, y, new double[] {-a, a, a, -a}, new double[] {-b, -b, b, b}, 0);
      }
    };
  }

  private Outline corridor(Dice dice, double radius) {
    double[] along = {-0.8 * radius, -0.4 * radius, 0, 0.4 * radius, 0.8 * radius};
    double[] across = new double[along.length];
    for (int i = 0; i < along.length; i++) {
      across[i] = along[i] * dice.between(-0.25, 0.25);
    }
    return Outline.turned(dice, x, y, along, across, radius * dice.between(0.08, 0.15));
  }
}
