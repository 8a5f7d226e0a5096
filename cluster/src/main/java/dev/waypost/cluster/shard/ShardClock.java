package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Follower;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/// The time of day that an owner logs. For the owner's thread only. Arguments are by
/// [System#nanoTime].
final class ShardClock {
  private static final long TOLERATED_SKEW_MICROS = 2_000_000;

  private long lastWallMicros;
  private long lastWallNanos;

  ShardClock(long nowNanos, long lastStamp) {
    lastWallMicros = lastStamp;
    lastWallNanos = nowNanos;
  }

  long wallMicros(long nowNanos, List<Follower> followers) {
    return wallMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), nowNanos, followers);
  }

  /// This node's clock, unless the other replicas outvote it. Stamps never go back, so one clock
  /// that jumped ahead would otherwise mark the shard for good. The log's last time breaks a tie.
  long wallMicros(long ownMicros, long nowNanos, List<Follower> followers) {
    List<Long> votes = new ArrayList<>(List.of(ownMicros));
    for (Follower follower : followers) {
      votes.add(
          Report.of(follower).wallMillis() * 1000 + (nowNanos - follower.heardNanos()) / 1000);
    }
    if (votes.size() % 2 == 0) {
      votes.add(lastWallMicros + (nowNanos - lastWallNanos) / 1000);
    }
    votes.sort(null);
    long median = votes.get(votes.size() / 2);
    lastWallMicros = Math.abs(ownMicros - median) <= TOLERATED_SKEW_MICROS ? ownMicros : median;
    lastWallNanos = nowNanos;
    return lastWallMicros;
  }
}
