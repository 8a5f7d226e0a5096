package dev.waypost.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// The unit in which a speed was read, if its sender gave none and may have meant the other. A row
/// has no flag to spare, so such speeds are kept in ranges that no real one reaches.
public enum GuessedSpeed {
  MPS(1 << 27),
  KNOTS((1 << 27) + (1 << 20));

  public static final double MPS_PER_KNOT = 1852 / 3600.0;

  private static final int FASTEST_DMPS = 100_000;

  private final int first;

  GuessedSpeed(int first) {
    this.first = first;
  }

  /// As an export has it.
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int mark(int speedDmps) {
    return speedDmps > 0 && speedDmps <= FASTEST_DMPS ? first + speedDmps : speedDmps;
  }

  /// Null if a row's speed has no mark.
  public static @Nullable GuessedSpeed of(int speedDmps) {
    return MPS.marks(speedDmps) ? MPS : KNOTS.marks(speedDmps) ? KNOTS : null;
  }

  private boolean marks(int speedDmps) {
    return speedDmps > first && speedDmps <= first + FASTEST_DMPS;
  }

  public static boolean isMarked(int speedDmps) {
    return of(speedDmps) != null;
  }

  public static int unmark(int speedDmps) {
    GuessedSpeed guess = of(speedDmps);
    return guess == null ? speedDmps : speedDmps - guess.first;
  }
}
