package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.model.Provision;

/// Tells the pauses of a device that sends in bursts from its losses, where no `seq` does. A gap is
/// a pause if it follows as many positions as the last one did, or if long gaps keep coming. Such a
/// device has no numbers to be [Missed], so this has their bits, and all ones is a fresh start:
///
/// ```
/// 0 (8 bits) | pause (1) | habit (2) | last burst (10) | steps of this one (10) | skipped (1)
/// ```
final class Bursts {
  private static final int STEPS_AT = 1;
  private static final int LAST_AT = 11;
  private static final int HABIT_AT = 21;
  private static final int PAUSE = 1 << 23;

  /// Stands for a burst that is too long to count, or unknown.
  private static final int ENDLESS = (1 << 10) - 1;

  private static final int FRESH = ENDLESS << LAST_AT;

  /// So many gaps that recur are a habit.
  private static final int HABIT = 3;

  /// A gap is long if it lacks so many beats. A poor link mostly loses one at a time.
  private static final int LONG_BEATS = 2;

  /// A long gap recurs if it comes within so many steps of the last.
  private static final int UNEVEN_STEPS = 64;

  private Bursts() {}

  static boolean areTold(Device device, Fix fix) {
    return fix.byTime && device.follows(Provision.UNEVEN_STEPS_ARE_OBSERVED);
  }

  /// Notes a position that comes `millis` after the last, and has missed so many beats.
  static void note(Device device, long millis, long beats) {
    int bits = device.missed() < 0 ? FRESH : device.missed();
    if (beats == 0) {
      device.setMissed((bits & ~(PAUSE | 1)) + (steps(bits) < ENDLESS ? 1 << STEPS_AT : 0));
    } else {
      device.setMissed(Unobserved.isSilence(device, millis) ? -1 : afterGap(bits, beats));
    }
  }

  private static int afterGap(int bits, long beats) {
    int steps = steps(bits);
    int habit = bits >>> HABIT_AT & HABIT;
    boolean isLong = beats >= LONG_BEATS;
    boolean repeats = steps < ENDLESS && steps == (bits >>> LAST_AT & ENDLESS);
    if (repeats || (isLong && steps <= UNEVEN_STEPS)) {
      habit = Math.min(HABIT, habit + 1);
    } else {
      habit = steps <= UNEVEN_STEPS ? Math.max(0, habit - 1) : 0;
    }
    boolean isPause = habit == HABIT || (repeats && isLong);
    return (isPause ? PAUSE : 0) | habit << HABIT_AT | steps << LAST_AT | 1;
  }

  /// Whether the last step was a pause.
  static boolean paused(Device device) {
    return device.missed() >= 0 && (device.missed() & PAUSE) != 0;
  }

  private static int steps(int bits) {
    return bits >>> STEPS_AT & ENDLESS;
  }
}
