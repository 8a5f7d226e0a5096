package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.RatisSettings.ELECTION_MAX;
import static dev.waypost.cluster.raft.RatisSettings.LONGEST_ELECTION;

import java.time.Duration;

/// How long a silence this node should bear, given how late its own threads run. On a starved node
/// heartbeats are late too, and each needless election takes CPU from the next heartbeat. One
/// thread observes, and any may read.
final class Strain {
  /// A heartbeat and its answer pass four threads, each of which may be this late twice.
  private static final int LAGS_BORNE = 8;

  private static final double HARMLESS_NANOS = (double) ELECTION_MAX.toNanos() / LAGS_BORNE;
  private static final double WORST_NANOS = (double) LONGEST_ELECTION.toNanos() / LAGS_BORNE;
  private static final double HALF_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Duration period;
  private long observedNanos;
  private volatile double lagNanos;

  /// @param period how often [#observe] is called while nothing is late
  Strain(Duration period, long nowNanos) {
    this.period = period;
    observedNanos = nowNanos;
  }

  /// One pause, however long, is no strain: each observation at most doubles the estimate.
  void observe(long nowNanos) {
    long elapsedNanos = nowNanos - observedNanos;
    observedNanos = nowNanos;
    double most = Math.clamp(2 * lagNanos, HARMLESS_NANOS, WORST_NANOS);
    lagNanos =
        Math.max(
            lagNanos * Math.pow(0.5, elapsedNanos / HALF_LIFE_NANOS),
            Math.min((double) (elapsedNanos - period.toNanos()), most));
  }

  /// From [RatisSettings#ELECTION_MAX] to [RatisSettings#LONGEST_ELECTION].
  Duration patience() {
    return Duration.ofNanos((long) (LAGS_BORNE * Math.max(lagNanos, HARMLESS_NANOS)));
  }
}
