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
/// one of them must be judging. That can take long, so last the owner and that follower write the
/// positions since as a segment too. For one thread at a time. Times are by [System#nanoTime].
final class SplitRunUp {
  /// A split that waits for ever would be worse than a slow one.
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /// A split that fails is tried again and again, and must not call for a checkpoint each time.
  static final Duration LASTS = Duration.ofSeconds(10);

  /// By then the split has about as much to write again as that segment has spared it.
  static final Duration WRITING = Duration.ofSeconds(4);

  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final long startStamp;
  private final long startNanos;
  private long readyNanos;
  private boolean isShipped;
  private boolean hasJudge;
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
  /// @param isSettled whether owner and witness have written all that has ended, and all keep up
  void look(long savedStamp, List<Seen> followers, boolean isSettled, long now) {
    isShipped |= savedStamp > startStamp && followers.stream().allMatch(Seen::hasCheckpoint);
    hasJudge = followers.isEmpty() || followers.stream().anyMatch(Seen::warm);
    boolean isWritten = isCut && (isSettled || now - cutNanos > WRITING.toNanos());
    if (!ready.isDone() && ((isWritten && hasJudge) || now - startNanos > PATIENCE.toNanos())) {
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

  /// Whether a follower must judge now, though its node would rather not.
  boolean wantsJudge(long now) {
    return isShipped && !isStale(now);
  }

  boolean wantsCut() {
    return !ready.isDone() && isShipped && hasJudge && !isCut;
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
