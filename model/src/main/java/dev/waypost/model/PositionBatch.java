package dev.waypost.model;

import java.util.Arrays;

/// Rows of positions decoded once, into columns, for all who need them. Reused from batch to batch.
/// The getters take a row's number, and give the units of [Position].
public final class PositionBatch {
  private byte[] bytes = new byte[0];
  private int end;
  private int size;
  private int[] offsets = new int[0];
  private int[] latsE7 = offsets;
  private int[] lonsE7 = offsets;
  private int[] accuraciesDm = offsets;
  private int[] speedsDmps = offsets;
  private long[] tableHashes = new long[0];
  private long[] seqs = tableHashes;
  private long[] timesMillis = tableHashes;
  private long[] epochs = tableHashes;
  private long[] floors = tableHashes;

  /// Replaces the contents. The bytes are not copied, and must stay as they are.
  public PositionBatch decode(byte[] rows, int offset, int length) {
    bytes = rows;
    end = offset + length;
    int count = 0;
    for (PositionCursor row = new PositionCursor().wrap(rows, offset, length); row.next(); ) {
      if (count == offsets.length) {
        grow(count + count / 2 + 64);
      }
      offsets[count] = row.offset();
      latsE7[count] = row.latE7();
      lonsE7[count] = row.lonE7();
      accuraciesDm[count] = row.accuracyDm();
      speedsDmps[count] = row.speedDmps();
      seqs[count] = row.seq();
      timesMillis[count] = row.timeMillis();
      epochs[count] = row.epoch();
      floors[count] = row.floor();
      count++;
    }
    for (int i = 0; i < count; i++) {
      tableHashes[i] = DeviceKey.tableHash(rows, offsets[i]);
    }
    size = count;
    return this;
  }

  private void grow(int capacity) {
    offsets = Arrays.copyOf(offsets, capacity);
    latsE7 = Arrays.copyOf(latsE7, capacity);
    lonsE7 = Arrays.copyOf(lonsE7, capacity);
    accuraciesDm = Arrays.copyOf(accuraciesDm, capacity);
    speedsDmps = Arrays.copyOf(speedsDmps, capacity);
    tableHashes = Arrays.copyOf(tableHashes, capacity);
    seqs = Arrays.copyOf(seqs, capacity);
    timesMillis = Arrays.copyOf(timesMillis, capacity);
    epochs = Arrays.copyOf(epochs, capacity);
    floors = Arrays.copyOf(floors, capacity);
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
    return epochs[row];
  }

  public long seq(int row) {
    return seqs[row];
  }

  public long timeMillis(int row) {
    return timesMillis[row];
  }

  public int latE7(int row) {
    return latsE7[row];
  }

  public int lonE7(int row) {
    return lonsE7[row];
  }

  public int accuracyDm(int row) {
    return accuraciesDm[row];
  }

  public int speedDmps(int row) {
    return speedsDmps[row];
  }

  public long floor(int row) {
    return floors[row];
  }
}
