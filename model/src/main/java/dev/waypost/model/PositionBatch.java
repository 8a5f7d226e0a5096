package dev.waypost.model;

import java.util.Arrays;

/// Rows of positions decoded once, for all who need them. Reused from batch to batch. The getters
/// take a row's number, and give the units of [Position].
public final class PositionBatch {
  private static final int SEQ = 0;
  private static final int TIME = 1;
  private static final int LAT_LON = 2;
  private static final int ACCURACY_SPEED = 3;
  private static final int EPOCH = 4;
  private static final int FLOOR = 5;
  private static final int WORDS = 6;

  private byte[] bytes = new byte[0];
  private int end;
  private int size;
  private int[] offsets = new int[0];
  private long[] tableHashes = new long[0];

  /// The other fields, row by row, so that reading all of one takes one check of bounds.
  private long[] fields = new long[0];

  /// Replaces the contents. The bytes are not copied, and must stay as they are.
  public PositionBatch decode(byte[] rows, int offset, int length) {
    bytes = rows;
    end = offset + length;
    size = 0;
    for (PositionCursor row = new PositionCursor().wrap(rows, offset, length); row.next(); ) {
      add(row);
    }
    return this;
  }

  private void add(PositionCursor row) {
    if (size == offsets.length) {
      int capacity = size + size / 2 + 64;
      offsets = Arrays.copyOf(offsets, capacity);
      tableHashes = Arrays.copyOf(tableHashes, capacity);
      fields = Arrays.copyOf(fields, capacity * WORDS);
    }
    int at = size * WORDS;
    fields[at + SEQ] = row.seq();
    fields[at + TIME] = row.timeMillis();
    fields[at + LAT_LON] = Halves.pair(row.latE7(), row.lonE7());
    fields[at + ACCURACY_SPEED] = Halves.pair(row.accuracyDm(), row.speedDmps());
    fields[at + EPOCH] = row.epoch();
    fields[at + FLOOR] = row.floor();
    offsets[size] = row.offset();
    tableHashes[size++] = DeviceKey.tableHash(bytes, row.offset());
  }

  public int size() {
    return size;
  }

  public byte[] array() {
    return bytes;
  }

  /// Where the row, and so its [DeviceKey], starts in [#array].
  public int offset(int row) {
    return offsets[row];
  }

  /// Where the last row ends in [#array].
  public int end() {
    return end;
  }

  /// See [DeviceKey#tableHash].
  public long tableHash(int row) {
    return tableHashes[row];
  }

  public long epoch(int row) {
    return fields[row * WORDS + EPOCH];
  }

  public long seq(int row) {
    return fields[row * WORDS + SEQ];
  }

  public long timeMillis(int row) {
    return fields[row * WORDS + TIME];
  }

  public int latE7(int row) {
    return Halves.high(fields[row * WORDS + LAT_LON]);
  }

  public int lonE7(int row) {
    return Halves.low(fields[row * WORDS + LAT_LON]);
  }

  public int accuracyDm(int row) {
    return Halves.high(fields[row * WORDS + ACCURACY_SPEED]);
  }

  public int speedDmps(int row) {
    return Halves.low(fields[row * WORDS + ACCURACY_SPEED]);
  }

  public long floor(int row) {
    return fields[row * WORDS + FLOOR];
  }
}
