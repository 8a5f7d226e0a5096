package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.RatisSettings.ELECTION_MAX;
import static dev.waypost.cluster.raft.RatisSettings.ELECTION_MIN;
import static dev.waypost.cluster.raft.RatisSettings.LONGEST_ELECTION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/// One replica's election time-out, which Ratis reads in place of its fixed one. It grows with the
/// node's [Strain], and with each round of an election that was too short. Thread-safe.
///
/// A round that nobody answers does not count, so a healed network gets its leader at once.
final class Timeouts implements DivisionProperties {
  private static final double GROWTH = 1.5;

  /// Ratis reads the least and then the most, and fails if the time-out has shrunk in between.
  private static final ThreadLocal<Integer> LEAST_READ = ThreadLocal.withInitial(() -> 0);

  private final Strain strain;
  private long lastTerm;
  private int candidacies;
  private volatile long roundNanos = ELECTION_MAX.toNanos();
  private volatile boolean leaderGone;

  Timeouts(Strain strain) {
    this.strain = strain;
  }

  /// The longest silence that is borne, and the longest round of an election.
  Duration most() {
    return Duration.ofNanos(Math.max(roundNanos, leaderGone ? 0 : strain.patience().toNanos()));
  }

  Duration least() {
    return stretch(ELECTION_MIN);
  }

  /// Lengthens a time that suits [RatisSettings#ELECTION_MAX] in proportion.
  Duration stretch(Duration usual) {
    return Duration.ofMillis(usual.toMillis() * most().toMillis() / ELECTION_MAX.toMillis());
  }

  boolean isStretched() {
    return most().compareTo(ELECTION_MAX) > 0;
  }

  /// This replica asks for real votes, so a majority was willing. From its third term in a row on,
  /// chance no longer explains that nobody was elected.
  synchronized void onCandidacy(long term) {
    if (term > lastTerm) {
      lastTerm = term;
      if (++candidacies > 2) {
        lengthenTo((long) (GROWTH * most().toNanos()));
      }
    }
  }

  /// A round must outlast a vote's round trip, also if that is too long for the present one.
  synchronized void onVoteAfter(Duration roundTrip) {
    lengthenTo(2 * roundTrip.toNanos());
  }

  private void lengthenTo(long nanos) {
    if (nanos > ELECTION_MAX.toNanos()) {
      roundNanos = Math.clamp(nanos, roundNanos, LONGEST_ELECTION.toNanos());
    }
  }

  /// The leader's process refuses calls, so no strain explains its silence.
  void onLeaderGone() {
    leaderGone = true;
  }

  /// This replica leads, or has heard its leader.
  synchronized void onLed() {
    leaderGone = false;
    candidacies = 0;
    roundNanos = ELECTION_MAX.toNanos();
  }

  @Override
  public TimeDuration minRpcTimeout() {
    return RatisSettings.time(least());
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    return RatisSettings.time(most());
  }

  @Override
  public int minRpcTimeoutMs() {
    LEAST_READ.set(minRpcTimeout().toIntExact(MILLISECONDS));
    return LEAST_READ.get();
  }

  @Override
  public int maxRpcTimeoutMs() {
    int least = LEAST_READ.get();
    LEAST_READ.set(0);
    return Math.max(least, maxRpcTimeout().toIntExact(MILLISECONDS));
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return RaftServerConfigKeys.Rpc.SLEEP_TIME_DEFAULT;
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return RaftServerConfigKeys.Rpc.SLOWNESS_TIMEOUT_DEFAULT;
  }
}
