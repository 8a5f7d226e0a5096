package dev.waypost.legacy.frozen.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/// Bytes that are put away until they are needed: a few on the heap, and more in the [Spill]. They
/// never change, so snapshots share them.
public record Stowed(MemorySegment bytes) {
  /// Fewer than this stay on the heap.
  private static final int SPILLED_BYTES = 1_024;

  public static Stowed of(byte[] bytes, Spill spill) {
    return new Stowed((bytes.length < SPILLED_BYTES ? Spill.HEAP : spill).keep(bytes));
  }

  /// Puts away state, with its blocks, for [#open].
  public static Stowed of(StateWriter state, Spill spill) {
    ByteWriter all = new ByteWriter(state.bytes.size() + 16).varint(state.blocks.size());
    state.blocks.forEach(block -> all.blob(block.toArray(JAVA_BYTE)));
    return of(all.raw(state.bytes.array(), 0, state.bytes.size()).toByteArray(), spill);
  }

  public StateReader open(Spill spill) {
    ByteReader in = new ByteReader(bytes.toArray(JAVA_BYTE));
    List<byte[]> blocks = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      blocks.add(in.blob());
    }
    return new StateReader(in, blocks.iterator(), spill);
  }

  /// An estimate.
  public long heapBytes() {
    return 80 + (bytes.byteSize() >= SPILLED_BYTES ? 0 : bytes.byteSize());
  }

  public void writeTo(StateWriter out) {
    out.blocks.add(bytes);
  }

  public static Stowed readFrom(StateReader in) {
    return of(in.blocks().next(), in.spill());
  }
}
