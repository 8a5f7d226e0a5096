package dev.waypost.model;

/// Marks a speed whose sender gave no unit, so that it may be knots or metres a second. A row has
/// no flag to spare, so such speeds are kept in a range that no real one reaches.
public final class GuessedSpeed {
  private static final int FIRST = 1 << 27;
  private static final int FASTEST_DMPS = 100_000;

  private GuessedSpeed() {}

  public static int mark(int speedDmps) {
    return speedDmps > 0 && speedDmps <= FASTEST_DMPS ? FIRST + speedDmps : speedDmps;
  }

  public static boolean isMarked(int speedDmps) {
    return speedDmps > FIRST && speedDmps <= FIRST + FASTEST_DMPS;
  }

  public static int unmark(int speedDmps) {
    return isMarked(speedDmps) ? speedDmps - FIRST : speedDmps;
  }
}
