package dev.waypost.server.binary;

/// Works out how long a connection's batches lay unread, which their stated age leaves out. Times
/// are in milliseconds, by any steady clock.
final class Transit {
  /// Two clocks drift apart by less than one part in this many.
  private static final int DRIFT = 1_000;

  /// A client that does not say when it sent a batch may send it again after 10 s without an
  /// answer.
  private static final long LONGEST_UNREAD_MILLIS = 4_000;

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

  /// Whether what is unread had better be refused than be saved after its sender has given it up.
  boolean isStale(long now) {
    return !measured && behind && now - behindSince > LONGEST_UNREAD_MILLIS;
  }

  /// For a batch that was sent at `sent` by its sender's clock, or 0 if it does not say. Then it
  /// may have lain for as long as the node has been behind.
  long millis(long sent, long now) {
    if (sent == 0) {
      return behind ? now - behindSince : 0;
    }
    long beyondLeast = now - sent - leastOffset - (now - leastAt) / DRIFT;
    if (measured && beyondLeast > 0) {
      return beyondLeast;
    }
    long lay = !measured && behind ? now - behindSince : 0;
    measured = true;
    leastOffset = now - sent - lay;
    leastAt = now;
    return lay;
  }
}
