package dev.waypost.engine.slice;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.PositionBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;

/// Deals one tick to the slices: its rows, each slice's in their order, and its room for held
/// positions. It is used again for each tick.
final class Deal {
  /// Threads take turns with these, so that a thread which does all slices keeps one in its cache.
  private final ArrayDeque<PositionBatch> spare = new ArrayDeque<>();

  private byte[] slicesOfRows = new byte[0];
  private int[] rows = new int[0];

  /// Where each slice's part of [#rows] ends.
  private int[] ends = new int[0];

  private long held;

  /// Keeps early reads from being optimised away.
  long readSum;

  void prepare(Slices slices, PositionBatch batch) {
    held = 0;
    for (Slice slice : slices.all()) {
      held += slice.engine.count(Counter.HELD);
    }
    if (slices.size() > 1) {
      sort(slices, batch);
    }
  }

  private void sort(Slices slices, PositionBatch batch) {
    if (rows.length < batch.size()) {
      rows = new int[batch.size() + batch.size() / 2];
      slicesOfRows = new byte[rows.length];
    }
    ends = ends.length == slices.size() ? ends : new int[slices.size()];
    Arrays.fill(ends, 0);
    for (int row = 0; row < batch.size(); row++) {
      int slice = slices.numberAt(batch.slot(row));
      slicesOfRows[row] = (byte) slice;
      ends[slice]++;
    }
    readSum += touch(batch);
    for (int slice = 0, start = 0; slice < ends.length; slice++) {
      int count = ends[slice];
      ends[slice] = start;
      start += count;
    }
    for (int row = 0; row < batch.size(); row++) {
      rows[ends[slicesOfRows[row]]++] = row;
    }
  }

  /// Reads the batch from end to end, as another core may have made it. Each slice would wait for
  /// its own rows one by one.
  private static long touch(PositionBatch batch) {
    byte[] keys = batch.keys();
    long read = 0;
    for (int row = 0; row < batch.size(); row++) {
      read += keys[batch.offset(row)] + batch.flags(row) + batch.tableHash(row) + batch.seq(row);
    }
    return read;
  }

  /// Has one slice apply its part. Different slices may do so at once.
  void apply(Slices slices, int number, Tick tick, PositionBatch batch) {
    Slice slice = slices.get(number);
    if (slices.size() == 1) {
      slice.apply(tick, batch);
      return;
    }
    PositionBatch own = take();
    own.select(batch, rows, number == 0 ? 0 : ends[number - 1], ends[number]);
    slice.apply(shareOf(tick, slice, slices.size()), own);
    giveBack(own);
  }

  /// The room for held positions goes where they are.
  private Tick shareOf(Tick tick, Slice slice, int slices) {
    long room = tick.backlog().heldPositions();
    if (room == Long.MAX_VALUE) {
      return tick;
    }
    double share = (slice.engine.count(Counter.HELD) + 1.0) / (held + slices);
    return tick.with(new Tick.Portion(tick.backlog().rowBytes(), (long) Math.ceil(room * share)));
  }

  private synchronized PositionBatch take() {
    return Objects.requireNonNullElseGet(spare.pollLast(), PositionBatch::new);
  }

  private synchronized void giveBack(PositionBatch batch) {
    spare.addLast(batch);
  }
}
