package dev.waypost.cluster.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/// The committed entries that a follower has put off applying, oldest first. For one thread at a
/// time.
///
/// It keeps only their places in the log. Most are never applied, and would otherwise live just
/// long enough for the collector to copy them into the old generation.
final class Deferred {
  private static final long MAX_BYTES = 256 << 20;

  record Entry(long index, int bytes) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long bytes;

  boolean hasRoom() {
    return bytes < MAX_BYTES;
  }

  void add(Entry entry) {
    entries.add(entry);
    bytes += entry.bytes();
  }

  @Nullable Entry poll() {
    Entry first = entries.poll();
    if (first != null) {
      bytes -= first.bytes();
    }
    return first;
  }

  /// Whether a checkpoint at this index would spare it some.
  boolean startsBy(long index) {
    return !entries.isEmpty() && entries.getFirst().index() <= index;
  }

  void dropThrough(long index) {
    while (startsBy(index)) {
      poll();
    }
  }
}
