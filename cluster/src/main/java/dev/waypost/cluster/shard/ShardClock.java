package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Follower;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/// The two times that an owner logs: the time of day, and the time that counts against waits. For
/// the owner's thread only. Arguments are by [System#nanoTime].
final class ShardClock {
  /// How long waits stand still after a delay of ours. It outlasts a client's longest retry.
  static final Duration GRACE = Duration.ofSeconds(3);

  /// The owner looks at least this often, so a much longer gap means that it was frozen.
  static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

  private static final Duration FROZEN = LOOK_INTERVAL.multipliedBy(3);
  private static final long TOLERATED_SKEW_MICROS = 2_000_000;

  private long lookedNanos;
  private long graceEndNanos;
  private long countedNanos;
  private long lastWallMicros;
  private long lastWallNanos;

  /// A new owner follows a delay of ours.
  ShardClock(long nowNanos, long lastStamp) {
    lookedNanos = nowNanos;
    lastWallMicros = lastStamp;
    lastWallNanos = nowNanos;
    onOurDelay(nowNanos);
  }

  void onOurDelay(long nowNanos) {
    graceEndNanos = nowNanos + GRACE.toNanos();
  }

  void look(long nowNanos) {
    if (nowNanos - lookedNanos > FROZEN.toNanos()) {
      onOurDelay(nowNanos);
    }
    countedNanos += Math.clamp(nowNanos - graceEndNanos, 0, nowNanos - lookedNanos);
    lookedNanos = nowNanos;
  }

  /// The counted time that no entry has carried yet.
  long elapsedMillis() {
    return countedNanos / 1_000_000;
  }

  long takeElapsedMillis() {
    long millis = elapsedMillis();
    countedNanos -= millis * 1_000_000;
    return millis;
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
