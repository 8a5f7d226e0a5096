package dev.waypost.engine.lane;

import dev.waypost.model.Halves;

/// Columns of 32-bit numbers, which a [Kernel] reads and writes. Each position has one lane.
public final class Frame {
  /// So that a `long` has a bit for each.
  public static final int LANES = Long.SIZE;

  /// The columns that a [Formula] may name. The kernel has the rest for itself.
  static final int COLUMNS = 56;

  static final int CELLS = (COLUMNS + 32) * LANES;

  final int[] cells = new int[CELLS];

  public int get(int column, int lane) {
    return cells[column * LANES + lane];
  }

  public float getFloat(int column, int lane) {
    return Float.intBitsToFloat(get(column, lane));
  }

  /// The high half is in this column, and the low half in the next.
  public long getPair(int column, int lane) {
    return Halves.pair(get(column, lane), get(column + 1, lane));
  }

  public void set(int column, int lane, int value) {
    cells[column * LANES + lane] = value;
  }

  public void setPair(int column, int lane, long word) {
    set(column, lane, Halves.high(word));
    set(column + 1, lane, Halves.low(word));
  }
}
