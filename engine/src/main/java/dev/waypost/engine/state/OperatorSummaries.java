package dev.waypost.engine.state;

import java.util.Arrays;

/// All that an ordinary position needs of each [Operator], by its number. With thousands of them,
/// each operator's own object is a cache miss or two.
///
/// ```
/// word: last undated version (50 bits) | is particular (1) | has dates (1) | default accuracy (12)
/// ```
public final class OperatorSummaries {
  private static final int MOST_ACCURACY_DM = (1 << 12) - 1;
  private static final int HAS_DATES = 1 << 12;
  private static final int IS_PARTICULAR = 1 << 13;
  private static final int VERSION_SHIFT = 14;

  private long[] words = {};
  private OperatorClock[] clocks = {};

  void update(Operator operator) {
    if (operator.index >= words.length) {
      words = Arrays.copyOf(words, 2 * operator.index + 1);
      clocks = Arrays.copyOf(clocks, words.length);
    }
    boolean isParticular =
        operator.strict
            || operator.watched
            || operator.hasSpeedLimits
            || operator.defaultAccuracyDm > MOST_ACCURACY_DM;
    words[operator.index] =
        operator.lastUndatedVersion() << VERSION_SHIFT
            | (isParticular ? IS_PARTICULAR : 0)
            | (operator.lastDatedVersion() > 0 ? HAS_DATES : 0)
            | (operator.defaultAccuracyDm & MOST_ACCURACY_DM);
    clocks[operator.index] = operator.clock;
  }

  public long of(Device device) {
    return words[device.operatorIndex()];
  }

  public OperatorClock clockOf(Device device) {
    return clocks[device.operatorIndex()];
  }

  /// Unless it is too large to be kept here.
  public static int defaultAccuracyDm(long summary) {
    return (int) summary & MOST_ACCURACY_DM;
  }

  /// Whether the operator asks for nothing but visits, and the device has met all its zones for
  /// good. It may be false on one replica alone.
  public static boolean isSettled(long summary, Device device) {
    if ((summary & IS_PARTICULAR) != 0 || device.viewUndatedVersion() < summary >>> VERSION_SHIFT) {
      return false;
    }
    return (summary & HAS_DATES) == 0
        || !(device.operator().isAheadOf(device)
            || device.operator().zones.hasEffectiveAfter(device.viewTimeMillis()));
  }

  /// See `ReadAhead`.
  public long touch(Device device) {
    return of(device) + clockOf(device).pausedMillis;
  }
}
