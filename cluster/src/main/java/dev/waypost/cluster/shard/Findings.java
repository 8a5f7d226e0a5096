package dev.waypost.cluster.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/// The [Finding]s of a shard's newest entries, with none missing. Safe for any thread.
final class Findings {
  /// Several times what the alerts of a round take. With more, there is no save until the next.
  private static final long MOST_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 200);

  private final Deque<Finding> all = new ArrayDeque<>();
  private long bytes;

  synchronized void add(Finding next) {
    all.add(next);
    bytes += next.heapBytes();
    while (bytes > MOST_BYTES) {
      bytes -= all.remove().heapBytes();
    }
  }

  /// For an entry that only an engine can apply.
  synchronized void breakOff() {
    all.clear();
    bytes = 0;
  }

  /// Forgets those of the entries that a checkpoint covers.
  synchronized void dropThrough(long stamp) {
    while (!all.isEmpty() && all.element().afterStamp() < stamp) {
      bytes -= all.remove().heapBytes();
    }
  }

  /// Those of all entries after a checkpoint's, if there are any and all are here.
  synchronized Optional<List<Finding>> after(long stamp) {
    dropThrough(stamp);
    return all.isEmpty() || all.element().afterStamp() != stamp
        ? Optional.empty()
        : Optional.of(List.copyOf(all));
  }
}
