package dev.waypost.engine.state;

import java.util.Arrays;

/// All that an ordinary position needs of each [Operator], by its number. With thousands of them,
/// each operator's own objects are three cache misses.
///
/// ```
/// summary: last undated version, from the generation's first (30 bits) | the clock's number (20)
///          | is particular (1) | has dates (1) | default accuracy (12)
/// ```
public final class OperatorSummaries {
  private static final int MOST_ACCURACY_DM = (1 << 12) - 1;
  private static final int HAS_DATES = 1 << 12;
  private static final int IS_PARTICULAR = 1 << 13;
  private static final int CLOCK_SHIFT = 14;
  private static final int LAST_CLOCK = (1 << 20) - 1;
  private static final int VERSION_SHIFT = 34;

  /// Stands for an operator that does not fit one.
  private static final long NONE = -1L << VERSION_SHIFT | IS_PARTICULAR;

  private static final int WORDS_IN_LINE = 8;

  private final long firstVersion;
  private long[] summaries = {};
  private ClockTable clocks = new ClockTable();
  private boolean isSlice;

  OperatorSummaries(long firstVersion) {
    this.firstVersion = firstVersion;
    clocks.set(0, 0, 0);
  }

  /// Each operator must then be updated.
  void shareClocksOf(OperatorSummaries shards) {
    clocks = shards.clocks;
    isSlice = true;
  }

  void update(Operator operator) {
    if (operator.index >= summaries.length) {
      summaries = Arrays.copyOf(summaries, 2 * operator.index + 1);
    }
    if (!isSlice) {
      operator.clock.listIn(clocks, operator.index);
    }
    int clock = operator.clock.numberIn(clocks);
    long version = Math.max(0, operator.lastUndatedVersion() - firstVersion);
    boolean fits =
        clock >= 0
            && clock <= LAST_CLOCK
            && version < NONE >>> VERSION_SHIFT
            && operator.defaultAccuracyDm <= MOST_ACCURACY_DM;
    summaries[operator.index] =
        !fits
            ? NONE
            : version << VERSION_SHIFT
                | (long) clock << CLOCK_SHIFT
                | (operator.strict || operator.watched || operator.hasSpeedLimits
                    ? IS_PARTICULAR
                    : 0)
                | (operator.lastDatedVersion() > 0 ? HAS_DATES : 0)
                | operator.defaultAccuracyDm;
  }

  public long of(Device device) {
    return summaries[device.operatorIndex()];
  }

  /// Or 0, if something does not fit its summary.
  public static int defaultAccuracyDm(long summary) {
    return (int) summary & MOST_ACCURACY_DM;
  }

  /// Whether the operator asks for nothing but visits, and the device has met all its zones for
  /// good. It may be false on one replica alone.
  public boolean isSettled(long summary, Device device) {
    return (summary & IS_PARTICULAR) == 0
        && device.viewUndatedVersion() >= firstVersion + (summary >>> VERSION_SHIFT)
        && ((summary & HAS_DATES) == 0 || hasMetAllDates(device));
  }

  private static boolean hasMetAllDates(Device device) {
    return !device.operator().isAheadOf(device)
        && !device.operator().zones.hasEffectiveAfter(device.viewTimeMillis());
  }

  /// Whether it says what its operator's clock shows, as one that [#isSettled] does.
  static boolean hasClock(long summary) {
    return summary != NONE;
  }

  /// Reads them all, if so many positions would come to that anyway. In their order that takes a
  /// fifth of the time.
  long touchAllFor(int positions, int operators) {
    long read = 0;
    if (2 * WORDS_IN_LINE * positions >= operators) {
      for (int index = 0; index < Math.min(operators, summaries.length); index += WORDS_IN_LINE) {
        read += summaries[index];
      }
      read += clocks.touchAllFor(positions);
    }
    return read;
  }

  long pausedMillis(long summary) {
    return clocks.pausedMillis((int) (summary >>> CLOCK_SHIFT) & LAST_CLOCK);
  }

  long leadMillis(long summary) {
    return clocks.leadMillis((int) (summary >>> CLOCK_SHIFT) & LAST_CLOCK);
  }
}
