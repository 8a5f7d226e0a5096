package dev.waypost.engine.state;

import dev.waypost.engine.storage.Spill;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/// Bounds the heap that devices with many open episodes take. Past the room that the [Spill] gives,
/// those that changed longest ago are packed and go there, and come back when they are needed.
/// Replicas may differ in which those are: it never affects an alert.
final class EpisodeCache {
  /// Devices with about this many pairs or fewer stay on the heap, and are not listed here.
  static final int FEW = 8;

  /// The room can shrink, so it is asked for this often while it fills.
  private static final int LOOKS = 16;

  private final Spill spill;

  /// The bytes of each listed device when it was last noted, oldest first.
  private final Int2LongLinkedOpenHashMap listed = new Int2LongLinkedOpenHashMap(0);

  private long bytes;
  private long roomBytes;

  EpisodeCache(Spill spill) {
    this.spill = spill;
  }

  /// Notes that a device's episodes have changed, or have come onto the heap.
  void note(int device, Episodes episodes) {
    long now = episodes.heapBytes();
    if (now > 0) {
      bytes += now - listed.putAndMoveToLast(device, now);
    }
  }

  /// Only for when no caller has a device's episodes in hand.
  void trim(@Nullable Episodes[] byDevice, @Nullable OpeningOrder order) {
    if (bytes > roomBytes) {
      long mostBytes = spill.heapBytesForEpisodes();
      while (bytes > mostBytes) {
        int device = listed.firstIntKey();
        bytes -= listed.removeFirstLong();
        Episodes episodes = byDevice[device];
        if (episodes != null && episodes.heapBytes() > 0) {
          byDevice[device] = episodes.spilled(spill, order);
        }
      }
      roomBytes = Math.min(mostBytes, bytes + mostBytes / LOOKS);
    }
  }
}
