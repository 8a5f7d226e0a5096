package dev.waypost.engine.slice;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.PositionBatch;
import java.util.stream.Stream;

/// Deals one tick to the slices: its rows, each slice's in their order, and its room for held
/// positions. It is used again for each tick.
final class Deal {
  /// A part that a rare large entry has made larger than this is not kept.
  private static final long MOST_KEPT_BYTES = 2 << 20;

  private PositionBatch[] parts = {};
  private byte[] slicesOfRows = {};
  private long held;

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
    if (slicesOfRows.length < batch.size()) {
      slicesOfRows = new byte[batch.size() + batch.size() / 2];
    }
    if (parts.length != slices.size()) {
      parts =
          Stream.generate(PositionBatch::new).limit(slices.size()).toArray(PositionBatch[]::new);
    }
    int[] sizes = new int[parts.length];
    for (int row = 0; row < batch.size(); row++) {
      int slice = slices.numberAt(batch.slot(row));
      slicesOfRows[row] = (byte) slice;
      sizes[slice]++;
    }
    batch.deal(slicesOfRows, sizes, parts);
  }

  /// Has one slice apply its part. Different slices may do so at once.
  void apply(Slices slices, int number, Tick tick, PositionBatch batch) {
    Slice slice = slices.get(number);
    if (slices.size() == 1) {
      slice.apply(tick, batch);
      return;
    }
    slice.apply(shareOf(tick, slice, slices.size()), parts[number]);
    if (parts[number].heldBytes() > MOST_KEPT_BYTES) {
      parts[number] = new PositionBatch();
    }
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
}
