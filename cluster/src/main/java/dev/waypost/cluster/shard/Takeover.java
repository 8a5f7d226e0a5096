package dev.waypost.cluster.shard;

import dev.waypost.cluster.shard.ShardMachine.Progress;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// What a follower would have to do if it were elected now, and how much of that is allowed. Work
/// is counted in the time that the owner took for it. Times are by [System#nanoTime].
final class Takeover {
  /// An election takes a second, senders need most of another, and an alert may take three.
  private static final Duration BUDGET = Duration.ofSeconds(1);

  /// With more than this left to do, a standby holds its owner back.
  private static final Duration LIMIT = Duration.ofMillis(1_400);

  /// A node that takes over has about so many more threads at work. On four cores, a takeover took
  /// twice as long as its entries had taken the owner.
  private static final double RIVAL_THREADS = 4;

  /// A load also leaves garbage and cold caches, so it is quick only if so many fit the budget.
  private static final int LOADS_IN_BUDGET = 5;

  private static final long LOAD_NANOS_PER_CHECKPOINT_BYTE = 7;

  private static final Duration LATELY = Duration.ofSeconds(3);

  /// More than the longest round has.
  static final int ENTRIES_KEPT = 4_096;

  /// @param workNanos all that the owner had done up to and including this entry
  private record Applied(long workNanos, long atNanos) {}

  private final NavigableMap<Long, Applied> byStamp = new TreeMap<>();
  private final Speed owners;
  private Progress progress;

  Takeover(Speed owners, Progress start, long nowNanos) {
    this.owners = owners;
    progress = start;
    onApplied(start, nowNanos);
  }

  void onApplied(Progress next, long nowNanos) {
    progress = next;
    byStamp.put(next.stamp(), new Applied(next.workNanos(), nowNanos));
    if (byStamp.size() > ENTRIES_KEPT) {
      byStamp.pollFirstEntry();
    }
  }

  /// The most that a follower may have to do. Its node may be slower than ours, and busy on every
  /// core.
  private long budgetNanos(Report follower) {
    double share = follower.cores() / (follower.cores() + RIVAL_THREADS);
    double slowness = Math.max(1, follower.nanosPerByte() / owners.nanosPerByte());
    return (long) (BUDGET.toNanos() * share / slowness);
  }

  /// Loading its checkpoint if need be, and judging all since. `Long.MAX_VALUE` if it is too far
  /// behind to tell.
  private long workNanos(Report follower) {
    Map.Entry<Long, Applied> reached = byStamp.floorEntry(follower.reachedStamp());
    return reached == null
        ? Long.MAX_VALUE
        : progress.workNanos()
            - reached.getValue().workNanos()
            + (follower.stamp() < 0 ? loadNanos() : 0);
  }

  boolean isWithinLimit(Report follower) {
    return workNanos(follower) <= LIMIT.toNanos();
  }

  /// How long ago the owner applied the first entry that a follower has not.
  long lagNanos(Report follower, long nowNanos) {
    Map.Entry<Long, Applied> next = byStamp.higherEntry(follower.reachedStamp());
    return next == null ? 0 : nowNanos - next.getValue().atNanos();
  }

  boolean loadsQuickly(Report follower) {
    return budgetNanos(follower) > LOADS_IN_BUDGET * loadNanos();
  }

  /// The share of a core that the owner has lately spent on this shard.
  double coreShare(long nowNanos) {
    return (double) workWithin(LATELY, nowNanos) / LATELY.toNanos();
  }

  /// The last stamp that was applied so long ago, or else the first.
  private long stampBefore(Duration period, long nowNanos) {
    for (var each : byStamp.descendingMap().entrySet()) {
      if (nowNanos - each.getValue().atNanos() >= period.toNanos()) {
        return each.getKey();
      }
    }
    return byStamp.firstKey();
  }

  private long workWithin(Duration period, long nowNanos) {
    Applied before = byStamp.get(stampBefore(period, nowNanos));
    return before == null ? 0 : progress.workNanos() - before.workNanos();
  }

  private long loadNanos() {
    return progress.checkpointBytes() * LOAD_NANOS_PER_CHECKPOINT_BYTE;
  }
}
