package dev.waypost.server.ingest;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;

/// Tells which shards keep this node's batches waiting while another has time for more.
///
/// If all are slow, none is late: the node then does better to leave its sockets unread. A shard is
/// known by its first slot. Not thread-safe. Times are by [System#nanoTime].
final class LateShards {
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  private static final class Shard {
    boolean late;
    boolean hasSaved;
    boolean savedSinceOverdue;
    long seenNanos;

    /// Of the batches that it holds, since the last review.
    long longestNanos;
  }

  private final long promptNanos;
  private final Int2ObjectMap<Shard> shards = new Int2ObjectOpenHashMap<>();

  /// @param prompt how long a shard may keep a batch
  LateShards(Duration prompt) {
    promptNanos = prompt.toNanos();
  }

  boolean isLate(int slot) {
    Shard shard = shards.get(slot);
    return shard != null && shard.late;
  }

  void onSaved(int slot, long nowNanos) {
    Shard shard = seen(slot, nowNanos);
    shard.hasSaved = true;
    shard.savedSinceOverdue = true;
  }

  /// To be called before each review, for every batch that is unanswered.
  void onHeld(int slot, long heldNanos, long nowNanos) {
    Shard shard = seen(slot, nowNanos);
    shard.longestNanos = Math.max(shard.longestNanos, heldNanos);
  }

  /// A shard stays late until it has saved something, since one with no owner also refuses batches.
  void review(long nowNanos) {
    shards.values().removeIf(shard -> nowNanos - shard.seenNanos > REMEMBERED.toNanos());
    boolean anotherHasTime = shards.values().stream().anyMatch(this::hasTime);
    for (Shard shard : shards.values()) {
      if (shard.longestNanos > promptNanos) {
        shard.late |= anotherHasTime;
        shard.savedSinceOverdue = false;
      } else if (shard.savedSinceOverdue) {
        shard.late = false;
      }
      shard.longestNanos = 0;
    }
  }

  /// Shards that stall together become overdue one after another, so it takes a margin.
  private boolean hasTime(Shard shard) {
    return shard.hasSaved && !shard.late && shard.longestNanos < promptNanos / 2;
  }

  private Shard seen(int slot, long nowNanos) {
    Shard shard = shards.computeIfAbsent(slot, _ -> new Shard());
    shard.seenNanos = nowNanos;
    return shard;
  }
}
