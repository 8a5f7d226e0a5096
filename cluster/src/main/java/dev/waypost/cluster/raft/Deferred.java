package dev.waypost.cluster.raft;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/// The committed entries that a follower has put off applying, oldest first. For one thread at a
/// time.
final class Deferred {
  private static final long MAX_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

  record Entry(long index, ByteBuffer bytes) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long bytes;

  boolean hasRoom() {
    return bytes < MAX_BYTES;
  }

  void add(Entry entry) {
    entries.add(entry);
    bytes += entry.bytes().remaining();
  }

  @Nullable Entry poll() {
    Entry first = entries.poll();
    if (first != null) {
      bytes -= first.bytes().remaining();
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
