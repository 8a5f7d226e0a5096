package dev.waypost.server.binary;

import dev.waypost.cluster.delay.Holdup;

/// Works out how long a connection's batches lay unread, which their stated age leaves out. Times
/// are in milliseconds, by any steady clock.
final class Transit {
  /// Two clocks drift apart by less than one part in this many.
  private static final int DRIFT = 1_000;

  private boolean measured;
  private long leastOffset;
  private long leastAt;
  private boolean behind;
  private long behindSince;

  /// The node has stopped reading.
  void onPaused(long now) {
    behindSince = behind ? behindSince : now;
    behind = true;
  }

  /// The node has read all that the sender had written.
  void onCaughtUp() {
    behind = false;
  }

  /// For a batch that was sent at `sent` by its sender's clock, or 0 if it does not say. Then it
  /// may have lain for as long as the node has been behind.
  long millis(long sent, long now) {
    if (sent == 0) {
      return behind ? Math.min(now - behindSince, Holdup.LONGEST_ABSENCE.toMillis()) : 0;
    }
    long beyondLeast = now - sent - leastOffset - (now - leastAt) / DRIFT;
    if (measured && beyondLeast > 0) {
      return beyondLeast;
    }
    measured = true;
    leastOffset = now - sent;
    leastAt = now;
    return 0;
  }
}
