package dev.waypost.fleet.world;

/// How a tracker of the `rough` workload departs from a well-behaved one. Each has one at most.
public enum Quirk {
  NONE,
  /// Sends no `seq`.
  NO_COUNTER,
  /// Stops reporting once it has stood for a minute, until it has been moved some way.
  SLEEPS,
  SLEEPS_WITH_NO_COUNTER,
  /// Sleeps, and counts from 0 again each time that it wakes.
  FORGETS_ITS_COUNT,
  /// Counts in steps of 6 or 10.
  COUNTS_IN_STEPS,
  /// Also counts messages that hold no position.
  COUNTS_HEARTBEATS,
  /// Its `seq` is always 0.
  STUCK_COUNTER,
  /// Its clock is hours ahead until it is corrected.
  CLOCK_STEPS,
  CLOCK_STEPS_WITH_NO_COUNTER,
  /// Now and then loses its fix for minutes, and repeats its last place.
  FREEZES,
  /// Now and then sends one old place again and again among true ones, with fresh times.
  RESENDS_AN_OLD_FIX,
  /// Now and then is placed further away than an airliner could get, for minutes.
  SPOOFED;

  private static final Quirk[] ALL = values();

  /// A quarter have none, and the others are equally common. Picked by a uniform number.
  static Quirk of(double unit) {
    return unit < 0.25 ? NONE : ALL[1 + (int) ((unit - 0.25) / 0.75 * (ALL.length - 1))];
  }

  public boolean sleeps() {
    return this == SLEEPS || this == SLEEPS_WITH_NO_COUNTER || this == FORGETS_ITS_COUNT;
  }

  public boolean stepsItsClock() {
    return this == CLOCK_STEPS || this == CLOCK_STEPS_WITH_NO_COUNTER;
  }

  /// Whether its nth position has `seq` n.
  public boolean countsPlainly() {
    return switch (this) {
      case NONE, CLOCK_STEPS, FREEZES, RESENDS_AN_OLD_FIX, SPOOFED -> true;
      default -> false;
    };
  }
}
