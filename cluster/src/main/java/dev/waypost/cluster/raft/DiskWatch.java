package dev.waypost.cluster.raft;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Has a leader whose disk hangs give way. Nothing is committed that the leader has not synced
/// itself, so it would hold the group up for as long as its heartbeats flow.
///
/// A disk that is only slow is left to whoever calls [#fallSilent]. One that the others cannot do
/// without keeps the lead.
final class DiskWatch {
  private static final Duration HAND_OVER_AFTER = Duration.ofMillis(900);

  /// Ratis refuses a hand-over while voters change, and before the leader's first commit.
  private static final Duration FALL_SILENT_AFTER = Duration.ofMillis(1_200);

  /// Long enough for an election.
  private static final Duration ASKED_SILENCE = Duration.ofSeconds(3);

  private final Replica replica;
  private long progress;
  private long movedNanos = System.nanoTime();
  private CompletableFuture<Void> handOver = CompletableFuture.completedFuture(null);
  private volatile boolean silent;
  private volatile long silentUntilNanos = System.nanoTime();

  DiskWatch(Replica replica) {
    this.replica = replica;
  }

  /// Whether the leader should send nothing, so that the followers elect another.
  boolean isSilent() {
    return silent || System.nanoTime() - silentUntilNanos < 0;
  }

  /// Returns false if it is silent already, or the followers could elect nobody.
  boolean fallSilent() {
    if (isSilent() || !areMajority(replica.followers(), Follower.SLOWEST_ANSWER)) {
      return false;
    }
    silentUntilNanos = System.nanoTime() + ASKED_SILENCE.toNanos();
    return true;
  }

  /// Called often, by one thread. Never blocks.
  void check() {
    long now = System.nanoTime();
    long synced = replica.synced().index();
    List<Follower> followers = replica.followers();
    Follower ahead = null;
    for (Follower follower : followers) {
      if (follower.matchIndex() > (ahead == null ? synced : ahead.matchIndex())) {
        ahead = follower;
      }
    }
    long progressNow = replica.synced().progress();
    if (ahead == null || progressNow != progress) {
      progress = progressNow;
      movedNanos = now;
      silent = false;
    } else if (isStillFor(HAND_OVER_AFTER, now)
        && areMajority(followers, replica.timeouts().most())) {
      silent = isStillFor(FALL_SILENT_AFTER, now);
      if (handOver.isDone()) {
        handOver = replica.membership().handOver(ahead.voter());
      }
    }
  }

  /// On a starved node the writer's thread is late too.
  private boolean isStillFor(Duration usual, long now) {
    return now - movedNanos > replica.timeouts().stretch(usual).toNanos();
  }

  private boolean areMajority(List<Follower> followers, Duration heardWithin) {
    List<Voter> voters = Voter.allOf(replica.division().getRaftConf().getCurrentPeers());
    return followers.stream()
            .filter(each -> voters.contains(each.voter()) && each.heardWithin(heardWithin))
            .count()
        > voters.size() / 2;
  }
}
