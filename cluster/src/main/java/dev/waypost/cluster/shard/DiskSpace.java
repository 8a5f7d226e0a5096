package dev.waypost.cluster.shard;

import java.io.File;

/// The room left on the node's disk, as of the last [#measure].
///
/// Positions are refused while some is still left, so that checkpoints, retention and the other
/// groups' logs can go on and free more.
public final class DiskSpace {
  private static final long LARGEST_SEGMENT_BYTES = 64 << 20;

  private final File folder;
  private volatile long freeBytes;
  private volatile long totalBytes;

  public DiskSpace(File folder) {
    this.folder = folder;
    measure();
  }

  public void measure() {
    freeBytes = folder.getUsableSpace();
    totalBytes = folder.getTotalSpace();
  }

  long freeBytes() {
    return freeBytes;
  }

  long totalBytes() {
    return totalBytes;
  }

  long reserveBytes() {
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
