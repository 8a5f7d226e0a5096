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

  /// A load also leaves garbage and cold caches, so resting must save this many times its length.
  private static final int LEAST_SKIPPED_PER_LOAD = 5;

  /// A hand-off costs about as much as a load, and what it skips is the budget less a load.
  private static final double LEAST_LOADS_IN_BUDGET = 2.5;

  private static final long LOAD_NANOS_PER_CHECKPOINT_BYTE = 7;

  /// An order to judge takes this long to be sent and obeyed.
  static final Duration REACTION = Duration.ofMillis(500);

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
    byStamp.put(next.stamp(), new Applied(next.load().workNanos(), nowNanos));
    if (byStamp.size() > ENTRIES_KEPT) {
      byStamp.pollFirstEntry();
    }
  }

  /// The most that a follower may have to do. Its node may be slower than ours, and busy on every
  /// core.
  long budgetNanos(Report follower) {
    double share = follower.cores() / (follower.cores() + RIVAL_THREADS);
    double slowness = Math.max(1, follower.nanosPerByte() / owners.nanosPerByte());
    return (long) (BUDGET.toNanos() * share / slowness);
  }

  /// Loading its checkpoint if need be, and judging all since. `Long.MAX_VALUE` if it is too far
  /// behind to tell.
  long workNanos(Report follower) {
    Map.Entry<Long, Applied> reached = byStamp.floorEntry(follower.reachedStamp());
    return reached == null
        ? Long.MAX_VALUE
        : progress.load().workNanos()
            - reached.getValue().workNanos()
            + (follower.stamp() < 0 ? loadNanos() : 0);
  }

  boolean isWithinLimit(Report follower) {
    return workNanos(follower) <= LIMIT.toNanos();
  }

  /// Whether it will have too much to do after so long, at the present load.
  boolean isOverBudgetAfter(Duration period, Report follower, long nowNanos) {
    return workNanos(follower) > budgetNanos(follower) - workWithin(period, nowNanos);
  }

  /// The same for one that has just been brought up to date.
  boolean usesUpBudgetWithin(Duration period, Report follower, long nowNanos) {
    return loadNanos() + workWithin(period, nowNanos) > budgetNanos(follower);
  }

  long ownersStamp() {
    return progress.stamp();
  }

  boolean isWorthHandingOff(Report follower) {
    return budgetNanos(follower) > LEAST_LOADS_IN_BUDGET * loadNanos();
  }

  /// How long ago the owner applied the first entry that a follower has not.
  long lagNanos(Report follower, long nowNanos) {
    Map.Entry<Long, Applied> next = byStamp.higherEntry(follower.reachedStamp());
    return next == null ? 0 : nowNanos - next.getValue().atNanos();
  }

  /// Whether it would skip enough to pay for loading checkpoints, even with no hand-offs.
  boolean isWorthResting(Report follower) {
    return budgetNanos(follower) > LEAST_SKIPPED_PER_LOAD * loadNanos();
  }

  /// The share of a core that the owner has lately spent on this shard.
  double coreShare(long nowNanos) {
    return (double) workWithin(LATELY, nowNanos) / LATELY.toNanos();
  }

  /// The stamp up to which a resting standby must judge to stay within its budget, or 0 if it need
  /// not yet.
  long mark(Report follower, long nowNanos) {
    long allowedNanos = budgetNanos(follower) - workWithin(REACTION, nowNanos);
    if (workNanos(follower) <= allowedNanos) {
      return 0;
    }
    long leastWorkNanos = progress.load().workNanos() - allowedNanos;
    for (var each : byStamp.tailMap(follower.reachedStamp(), false).entrySet()) {
      if (each.getValue().workNanos() >= leastWorkNanos) {
        return each.getKey();
      }
    }
    return progress.stamp();
  }

  /// The last stamp that was applied so long ago, or 0.
  long stampBefore(Duration period, long nowNanos) {
    for (var each : byStamp.descendingMap().entrySet()) {
      if (nowNanos - each.getValue().atNanos() >= period.toNanos()) {
        return each.getKey();
      }
    }
    return 0;
  }

  private long workWithin(Duration period, long nowNanos) {
    Applied before = byStamp.get(stampBefore(period, nowNanos));
    return before == null ? 0 : progress.load().workNanos() - before.workNanos();
  }

  private long loadNanos() {
    return progress.load().checkpointBytes() * LOAD_NANOS_PER_CHECKPOINT_BYTE;
  }
}
