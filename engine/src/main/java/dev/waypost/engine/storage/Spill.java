package dev.waypost.engine.storage;

import java.lang.foreign.MemorySegment;

/// Where the engine puts blocks of positions that wait on a gap, and episodes and pasts for which
/// the heap has no room. It never affects an alert.
@FunctionalInterface
public interface Spill {
  /// Keeps everything on the heap.
  Spill HEAP = MemorySegment::ofArray;

  int SHEET_BYTES = 32 << 10;

  /// Returns the same bytes, readable from any thread for as long as the result is reachable. Never
  /// refuses: the positions are acknowledged.
  MemorySegment keep(byte[] block);

  /// Whether blocks can stay on a disk after an erasure, so that places in them must be [Sealed].
  default boolean outlivesErasures() {
    return false;
  }

  /// As [#keep], for a block that has places or devices' ids.
  default Sealed seal(byte[] block) {
    return Sealed.of(block, outlivesErasures(), this);
  }

  /// The heap that one engine's `EpisodeCache` may take.
  default long heapBytesForEpisodes() {
    return Long.MAX_VALUE;
  }

  /// The same for its `PastCache`.
  default long heapBytesForPasts() {
    return Long.MAX_VALUE;
  }

  /// [#SHEET_BYTES] of any content, for a [Tape].
  default byte[] lendSheet() {
    return new byte[SHEET_BYTES];
  }

  /// Any thread may call this, or none.
  default void takeBack(byte[] sheet) {}

  /// One whose blocks share no file with those of this.
  default Spill apart() {
    return this;
  }
}
