package dev.waypost.legacy.frozen.storage;

import java.lang.foreign.MemorySegment;

/// Where the engine puts blocks of positions that wait on a gap, and episodes for which the heap
/// has no room. It never affects an alert.
@FunctionalInterface
public interface Spill {
  /// Keeps everything on the heap.
  Spill HEAP = MemorySegment::ofArray;

  /// Returns the same bytes, readable from any thread for as long as the result is reachable. Never
  /// refuses: the positions are acknowledged.
  MemorySegment keep(byte[] block);

  /// The heap that one engine's `EpisodeCache` may take.
  default long heapBytesForEpisodes() {
    return Long.MAX_VALUE;
  }
}
