package dev.waypost.cluster.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/// The newest entries that a follower has put off, so that a takeover need not read them back from
/// the disk. Safe for any thread.
final class Deferred {
  private static final long MOST_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

  private final Deque<LogEntryProto> entries = new ArrayDeque<>();
  private long bytes;

  synchronized void add(LogEntryProto entry) {
    entries.add(entry);
    bytes += entry.getSerializedSize();
    while (bytes > MOST_BYTES) {
      dropFirst();
    }
  }

  /// Lets go of that entry and all before it, and returns it if it was here.
  synchronized @Nullable LogEntryProto dropThrough(long index) {
    LogEntryProto last = null;
    while (!entries.isEmpty() && entries.getFirst().getIndex() <= index) {
      last = dropFirst();
    }
    return last != null && last.getIndex() == index ? last : null;
  }

  private LogEntryProto dropFirst() {
    LogEntryProto first = entries.remove();
    bytes -= first.getSerializedSize();
    return first;
  }
}
