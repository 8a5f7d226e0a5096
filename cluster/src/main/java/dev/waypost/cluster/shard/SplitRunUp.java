package dev.waypost.cluster.shard;

import dev.waypost.cluster.shard.Roles.Seen;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// What the owner of a large shard sees to before it logs a split, since the new shard has no owner
/// until a follower has applied that too. First every follower takes a checkpoint that ends a
/// segment, so that the split has little history to write and a keeper little log to judge. Then
/// they must be judging, and no node may be late. That can take long, so last they all write the
/// positions since as a segment too. For one thread at a time. Times are by [System#nanoTime].
final class SplitRunUp {
  /// After this, one follower that judges is enough, and the nodes may be late.
  static final Duration FOR_ALL = Duration.ofSeconds(40);

  /// A split that waits for ever would be worse than a slow one.
  static final Duration PATIENCE = Duration.ofMinutes(1);

  /// A split that fails is tried again and again, and must not call for a checkpoint each time.
  static final Duration LASTS = Duration.ofSeconds(10);

  /// By then the split has about as much to write again as that segment has spared it.
  static final Duration WRITING = Duration.ofSeconds(4);

  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final long startStamp;
  private final long startNanos;
  private long readyNanos;
  private boolean isShipped;
  private boolean mayBegin;
  private boolean isCut;
  private long cutNanos;

  /// @param startStamp that of the last entry so far
  SplitRunUp(long startStamp, long startNanos) {
    this.startStamp = startStamp;
    this.startNanos = startNanos;
  }

  CompletableFuture<Void> ready() {
    return ready;
  }

  /// @param savedStamp that of the owner's checkpoint
  /// @param isCalm whether its node and the followers' keep up with their own shards
  /// @param isSettled whether it and the followers that judge are in step, and have written all
  ///   that has ended
  void look(long savedStamp, List<Seen> followers, boolean isCalm, boolean isSettled, long now) {
    boolean takesLess = now - startNanos > FOR_ALL.toNanos();
    long shipped = followers.stream().filter(Seen::hasCheckpoint).count();
    long warm = followers.stream().filter(Seen::warm).count();
    int needed = takesLess ? Math.min(1, followers.size()) : followers.size();
    isShipped |= savedStamp > startStamp && shipped >= needed;
    mayBegin = warm >= needed && (isCalm || takesLess);
    boolean isWritten = isCut && (isSettled || now - cutNanos > WRITING.toNanos());
    if (!ready.isDone() && ((isWritten && mayBegin) || now - startNanos > PATIENCE.toNanos())) {
      readyNanos = now;
      ready.complete(null);
    }
  }

  boolean isStale(long now) {
    return ready.isDone() && now - readyNanos > LASTS.toNanos();
  }

  boolean wantsCheckpoint(long savedStamp) {
    return !ready.isDone() && savedStamp <= startStamp;
  }

  /// Whether the followers must judge now, though their nodes would rather not.
  boolean wantsJudge(long now) {
    return isShipped && !isStale(now);
  }

  boolean wantsCut() {
    return !ready.isDone() && isShipped && mayBegin && !isCut;
  }

  void onCutOrdered(long now) {
    isCut = true;
    cutNanos = now;
  }

  /// Up to which a replica's history is in files, or 0 while it has a segment yet to write.
  static long writtenStamp(ShardHistory history) {
    long savedStamp = history.savedStamp();
    List<SegmentId> later =
        history.segments().stream().filter(each -> each.lastStamp() > savedStamp).toList();
    return later.stream().allMatch(each -> history.sizeBytes(each) > 0)
        ? later.stream().mapToLong(SegmentId::lastStamp).max().orElse(savedStamp)
        : 0;
  }
}
