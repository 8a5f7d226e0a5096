package dev.waypost.engine.state;

import java.util.Arrays;

/// What an ordinary position needs of a shard's [OperatorClock]s, side by side. Each clock keeps
/// its own part up to date.
final class ClockTable {
  private static final int WORDS_IN_LINE = 8;

  private long[] cells = {};
  private int end;

  void set(int number, long pausedMillis, long leadMillis) {
    if (2 * number >= cells.length) {
      cells = Arrays.copyOf(cells, 4 * number + 2);
    }
    end = Math.max(end, 2 * number + 2);
    cells[2 * number] = pausedMillis;
    cells[2 * number + 1] = leadMillis;
  }

  /// See [OperatorSummaries#touchAllFor].
  long touchAllFor(int positions) {
    long read = 0;
    for (int at = 0; at < Math.min(end, 2L * WORDS_IN_LINE * positions); at += WORDS_IN_LINE) {
      read += cells[at];
    }
    return read;
  }

  long pausedMillis(int number) {
    return cells[2 * number];
  }

  long leadMillis(int number) {
    return cells[2 * number + 1];
  }
}
