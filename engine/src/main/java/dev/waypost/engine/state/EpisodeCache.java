package dev.waypost.engine.state;

import dev.waypost.engine.storage.Spill;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/// Bounds the heap that devices with many open episodes take. Past the room that the [Spill] gives,
/// those that changed longest ago are packed and go there, and come back when they are needed.
/// Replicas may differ in which those are: it never affects an alert.
public final class EpisodeCache {
  /// Devices with about this many pairs or fewer stay on the heap, and are not listed here.
  static final int FEW = 8;

  private final Rows rows;
  private final Spill spill;

  /// The bytes of each listed device when it was last noted, oldest first.
  private final Int2LongLinkedOpenHashMap listed = new Int2LongLinkedOpenHashMap(0);

  private long bytes;
  private long roomBytes;

  EpisodeCache(Rows rows, Spill spill) {
    this.rows = rows;
    this.spill = spill;
  }

  /// Notes that a device's episodes have changed, or have come onto the heap.
  public void note(int device) {
    Episodes episodes = rows.episodes[device];
    long now = episodes == null ? 0 : episodes.heapBytes();
    if (now > 0) {
      bytes += now - listed.putAndMoveToLast(device, now);
    }
  }

  /// Only for when no caller has a device's episodes in hand.
  public void trim() {
    if (bytes > roomBytes) {
      roomBytes = spill.heapBytesForEpisodes();
      while (bytes > roomBytes) {
        int device = listed.firstIntKey();
        bytes -= listed.removeFirstLong();
        Episodes episodes = rows.episodes[device];
        if (episodes != null && episodes.heapBytes() > 0) {
          rows.episodes[device] = episodes.spilled(spill);
        }
      }
    }
  }
}
