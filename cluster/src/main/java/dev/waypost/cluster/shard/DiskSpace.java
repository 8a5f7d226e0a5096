package dev.waypost.cluster.shard;

import dev.waypost.cluster.peer.NodeId;
import java.io.File;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicInteger;

/// The room left on the node's disk, as of the last [#measure].
///
/// Positions and edits are refused while some is still left, so that checkpoints, retention and the
/// other groups' logs can go on and free more.
public final class DiskSpace {
  private static final long LARGEST_SEGMENT_BYTES = 64 << 20;

  private static final Cleaner CLEANER = Cleaner.create();

  private final File folder;
  private final AtomicInteger namelessFiles = new AtomicInteger();
  private volatile long freeBytes;
  private volatile long totalBytes;

  public DiskSpace(File folder) {
    this.folder = folder;
    measure();
  }

  /// The words that refuse something for a node's disk.
  public static String refusal(NodeId node) {
    return "the disk of node %s is nearly full: free some room, set a retention or add nodes"
        .formatted(node);
  }

  public void measure() {
    freeBytes = folder.getUsableSpace();
    totalBytes = folder.getTotalSpace();
  }

  /// Notes a file with no name, which takes its room until this mapping of it is collected.
  void onMapped(MemorySegment mapping) {
    namelessFiles.incrementAndGet();
    CLEANER.register(mapping.scope(), namelessFiles::decrementAndGet);
  }

  int namelessFiles() {
    return namelessFiles.get();
  }

  /// Frees the unused ones among those files if the disk is short. With room on the heap, the
  /// collector may otherwise never come to them.
  public void reclaim() {
    if (namelessFiles() > 0 && freeBytes < 2 * reserveBytes()) {
      System.gc();
    }
  }

  public long freeBytes() {
    return freeBytes;
  }

  long totalBytes() {
    return totalBytes;
  }

  public long reserveBytes() {
    return Math.clamp(totalBytes / 20, 32L << 20, 2L << 30);
  }

  /// Whether so little is left that one more segment may not fit.
  boolean isSpent() {
    return isFull() && freeBytes < Math.max(reserveBytes() / 2, LARGEST_SEGMENT_BYTES);
  }

  public boolean isFull() {
    return freeBytes < reserveBytes();
  }
}
