package dev.waypost.client.send;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/// The memory that one sender's unsaved rows may take, and how its shards share that.
///
/// Any shard may fill it. One that holds little can then still be sent to, and the rows of one that
/// holds much are [SetAside], so that a caller with devices of all shards can go on. That is of no
/// use if all shards are behind, or if the caller is behind anyway, and then the caller waits.
///
/// Guarded by the sender's lock. Times are by [System#nanoTime].
public final class Window {
  /// The file holds this many windows.
  private static final int FILE_WINDOWS = 16;

  /// A caller that has waited this much longer than it has run offers more than the shards take.
  private static final long BEHIND_NANOS = TimeUnit.SECONDS.toNanos(2);

  final long bytes;
  final SpillFile file;
  private long heldBytes;
  private long lostNanos;
  private long waitedUntilNanos = System.nanoTime();

  /// @param folder for the temporary file
  public Window(long bytes, Path folder) {
    this.bytes = Math.max(1, bytes);
    file = new SpillFile(folder, FILE_WINDOWS * bytes);
  }

  /// For a sender whose caller bounds what is outstanding.
  static Window unbounded() {
    return new Window(Long.MAX_VALUE / FILE_WINDOWS, Path.of(""));
  }

  /// For one lane. Rows that are in flight cannot be set aside.
  long mostInFlightBytes() {
    return Math.ceilDiv(bytes, 4);
  }

  boolean isFull() {
    return heldBytes >= bytes;
  }

  void onAdded(int length) {
    heldBytes += length;
  }

  void recount(List<ShardLanes> used) {
    heldBytes = 0;
    for (ShardLanes shard : used) {
      heldBytes += shard.bytes();
    }
  }

  /// Whether rows for this one of so many shards may pass a full window. That adds a quarter to it.
  boolean hasShareFor(ShardLanes shard, int shards) {
    return shard.holdsAtMost(bytes / 4 / shards);
  }

  /// Sets the rows of late shards aside, if that helps another.
  void makeRoom(List<ShardLanes> used, long nowNanos) {
    long share = bytes / used.size();
    if (used.stream().anyMatch(shard -> shard.holdsAtMost(share / 2) && shard.moves(nowNanos))) {
      boolean onTime = lostNanosAt(nowNanos) < BEHIND_NANOS;
      for (ShardLanes shard : used) {
        if (shard.bytes() >= share && (onTime || shard.isStopped(nowNanos))) {
          shard.setAside();
        } else {
          shard.keepAside();
        }
      }
      recount(used);
    }
  }

  /// A caller has waited for room between these times.
  void onWaited(long fromNanos, long toNanos) {
    long newNanos = Math.min(toNanos - fromNanos, toNanos - waitedUntilNanos);
    lostNanos = Math.min(2 * BEHIND_NANOS, lostNanosAt(toNanos - newNanos) + newNanos);
    waitedUntilNanos = toNanos;
  }

  private long lostNanosAt(long nanos) {
    return Math.max(0, lostNanos - (nanos - waitedUntilNanos));
  }
}
