package dev.waypost.engine.storage;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/// Bytes that are put away until they are needed: a few on the heap, and more in the [Spill]. They
/// never change, so snapshots share them.
public record Stowed(Sealed bytes) {
  /// Fewer than this stay on the heap.
  private static final int SPILLED_BYTES = 1_024;

  /// For bytes that have no place and no device's id.
  public static Stowed of(byte[] bytes, Spill spill) {
    return new Stowed(Sealed.plain(homeOf(bytes, spill).keep(bytes)));
  }

  public static Stowed sealed(byte[] bytes, Spill spill) {
    return new Stowed(homeOf(bytes, spill).seal(bytes));
  }

  private static Spill homeOf(byte[] bytes, Spill spill) {
    return bytes.length < SPILLED_BYTES ? Spill.HEAP : spill;
  }

  /// Puts away state, with its blocks, for [#open].
  public static Stowed of(StateWriter state, Spill spill) {
    ByteWriter all = new ByteWriter(state.bytes.size() + 16).varint(state.blocks.size());
    state.blocks.forEach(block -> all.blob(block.open()));
    return sealed(all.raw(state.bytes.array(), 0, state.bytes.size()).toByteArray(), spill);
  }

  public StateReader open(Spill spill) {
    ByteReader in = new ByteReader(bytes.open());
    List<byte[]> blocks = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      blocks.add(in.blob());
    }
    return new StateReader(in, blocks.iterator(), spill);
  }

  /// An estimate.
  public long heapBytes() {
    return 80L + (bytes.size() >= SPILLED_BYTES ? 0 : bytes.size());
  }

  public void writeTo(StateWriter out) {
    out.blocks.add(bytes);
  }

  public static Stowed readFrom(StateReader in) {
    return of(in.blocks().next(), in.spill());
  }
}
