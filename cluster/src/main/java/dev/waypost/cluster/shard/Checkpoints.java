package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.PageCache;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;

/// Says when a replica writes a checkpoint, and tidies up after each. As a rule only the owner
/// writes them. Any thread may ask; the rest is for the thread that applies entries.
public final class Checkpoints {
  /// These bound the disk that the log takes and the time that a restart spends on it.
  private static final long MOST_LOG_BYTES = 256 << 20;

  private static final long MOST_ENTRIES = 20_000;
  private static final Duration MOST_WORK = Duration.ofSeconds(5);

  /// A large state waits for more work, so that writing it takes a tenth of the time at most.
  private static final long WORK_NANOS_PER_BYTE = 100;

  private volatile long splitStamp;
  private volatile long markedStamp;
  private volatile long savedStamp;
  private volatile boolean logIsLong;

  /// Positions up to here have left the page cache, once followers had had time to copy them.
  private volatile long forgottenStamp;

  private long cutStamp;
  private long workNanos;

  void onApplied(ShardState.Effects effects, long stamp, long tookNanos) {
    markedStamp = effects.needsCheckpoint() ? stamp : markedStamp;
    cutStamp = effects.cutSegment() ? stamp : cutStamp;
    workNanos += tookNanos;
  }

  void onBlank() {
    splitStamp = 0;
    markedStamp = 0;
    savedStamp = 0;
  }

  void onSplit(long stamp) {
    splitStamp = stamp;
  }

  /// The state is now that of a checkpoint, which it was loaded from or is being written to.
  void startOver() {
    workNanos = 0;
    logIsLong = false;
  }

  /// That of the checkpoint on disk.
  long savedStamp() {
    return savedStamp;
  }

  /// Whether a restart would apply a split again.
  public boolean hasUnsavedSplit() {
    return splitStamp > savedStamp;
  }

  /// Whether some entry awaits its checkpoint.
  boolean isOwed() {
    return Math.max(splitStamp, markedStamp) > savedStamp;
  }

  /// Whether the owner should order one, for the sake of the log.
  boolean isLogLong() {
    return logIsLong;
  }

  /// Right after the history has cut a segment, a checkpoint has no open head to copy. A follower
  /// writes its own only after a split, or if the owner's do not come.
  boolean isDue(boolean owner, long entriesSince, long bytesSince, long lastBytes) {
    logIsLong =
        bytesSince >= MOST_LOG_BYTES
            || entriesSince >= MOST_ENTRIES
            || workNanos >= Math.max(MOST_WORK.toNanos(), lastBytes * WORK_NANOS_PER_BYTE);
    if (cutStamp > savedStamp && bytesSince >= lastBytes) {
      markedStamp = Math.max(markedStamp, cutStamp);
    }
    cutStamp = 0;
    return hasUnsavedSplit()
        || (owner && isOwed())
        || bytesSince >= 2 * MOST_LOG_BYTES
        || entriesSince >= 2 * MOST_ENTRIES;
  }

  /// The replica will never restart from anything older than this.
  void onSaved(ShardHistory history, Preamble preamble) throws IOException {
    long previousStamp = savedStamp;
    savedStamp = preamble.ledger().stamp();
    history.keepOnly(preamble.manifest());
    preamble.manifest().positions().segments().stream()
        .filter(
            segment -> segment.madeStamp() > forgottenStamp && segment.madeStamp() <= previousStamp)
        .map(history.folder()::file)
        .forEach(PageCache::forget);
    forgottenStamp = previousStamp;
  }
}
