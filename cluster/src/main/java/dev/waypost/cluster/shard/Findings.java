package dev.waypost.cluster.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/// The [Finding]s of a shard's newest entries, with none missing. Safe for any thread.
final class Findings {
  private final Deque<Finding> all = new ArrayDeque<>();
  private long bytes;

  synchronized void add(Finding next) {
    all.add(next);
    bytes += next.heapBytes();
  }

  /// Keeps only those after a checkpoint, and only if they have room. A shard with more has no save
  /// until its next checkpoint.
  synchronized void trim(long checkpointStamp, long roomBytes) {
    dropThrough(checkpointStamp);
    if (bytes > roomBytes) {
      breakOff();
    }
  }

  /// For an entry that only an engine can apply.
  synchronized void breakOff() {
    all.clear();
    bytes = 0;
  }

  private void dropThrough(long stamp) {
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
