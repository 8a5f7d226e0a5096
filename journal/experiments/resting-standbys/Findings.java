package dev.waypost.cluster.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The [Finding]s of an owner's newest entries, with none left out in between. Safe for any thread.
final class Findings {
  private static final long MOST_HEAP_BYTES =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 256);

  private final Deque<Finding> kept = new ArrayDeque<>();
  private long heapBytes;

  /// Takes that of the next entry. Null stands for one that every replica must judge for itself.
  synchronized void add(@Nullable Finding finding) {
    if (finding == null) {
      forgetThrough(Long.MAX_VALUE);
      return;
    }
    kept.add(finding);
    heapBytes += finding.heapBytes();
    while (heapBytes > MOST_HEAP_BYTES || kept.size() > Takeover.ENTRIES_KEPT) {
      heapBytes -= kept.remove().heapBytes();
    }
  }

  synchronized void forgetThrough(long stamp) {
    while (!kept.isEmpty() && kept.getFirst().afterStamp() < stamp) {
      heapBytes -= kept.remove().heapBytes();
    }
  }

  /// Those of all entries after the one with this stamp.
  ///
  /// @throws IllegalStateException if any is missing
  synchronized List<Finding> after(long stamp) {
    List<Finding> later = kept.stream().dropWhile(each -> each.afterStamp() != stamp).toList();
    if (later.isEmpty()) {
      throw new IllegalStateException("not all entries after " + stamp + " can be copied");
    }
    return later;
  }
}
