package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.PageCache;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;

/// Says when a replica takes a checkpoint, and tidies up after each. What has been saved may be
/// asked on any thread; the rest is for the thread that applies entries.
public final class Checkpoints {
  /// These bound the disk that the log takes and the time that a restart spends on it.
  private static final long MOST_LOG_BYTES = 256 << 20;

  private static final long MOST_ENTRIES = 20_000;
  private static final Duration MOST_WORK = Duration.ofSeconds(20);

  private volatile long splitStamp;
  private volatile long roundStamp;
  private volatile long savedStamp;

  /// Positions up to here have left the page cache, once followers had had time to copy them.
  private volatile long forgottenStamp;

  private boolean cutSegment;
  private long workNanos;

  void onApplied(Rounds.Ruling ruling, long stamp, boolean cut, long tookNanos) {
    roundStamp = ruling.endsRound() ? stamp : roundStamp;
    cutSegment |= cut && !ruling.isDeferrable();
    workNanos += tookNanos;
  }

  void onSplit(long stamp) {
    splitStamp = stamp;
  }

  /// The state is now that of a checkpoint, which it was loaded from or is being written to.
  void startOver() {
    cutSegment = false;
    workNanos = 0;
  }

  /// Whether a restart would apply a split again.
  public boolean hasUnsavedSplit() {
    return splitStamp > savedStamp;
  }

  /// Whether a split or the end of a round awaits its checkpoint.
  public boolean isOwed() {
    return Math.max(splitStamp, roundStamp) > savedStamp;
  }

  /// Right after the history has cut a segment, a checkpoint has no open head to copy. The replicas
  /// on a node take turns, unless one has ended a round or fallen far behind.
  boolean isDue(long entriesSince, long bytesSince, long lastBytes, boolean othersWrite) {
    boolean wanted =
        (cutSegment && bytesSince >= lastBytes)
            || bytesSince >= MOST_LOG_BYTES
            || entriesSince >= MOST_ENTRIES
            || workNanos >= MOST_WORK.toNanos()
            || hasUnsavedSplit();
    return roundStamp > savedStamp
        || (wanted && (!othersWrite || bytesSince >= 2 * MOST_LOG_BYTES));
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
