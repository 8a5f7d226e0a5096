package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.RatisSettings.ELECTION_MAX;

import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.impl.ElectionTimer;

/// Bounds how long a follower bears a silent leader. Ratis looks only after sleeping a whole
/// time-out, and not even then if it overslept, as it does on a busy machine.
final class LeaderWatch {
  /// After a pause of this node's own, the leader's messages may still be waiting to be read.
  private static final Duration OWN_PAUSE = Duration.ofMillis(200);

  /// Keeps two followers from standing at once.
  private static final double SPREAD = 0.2;

  /// Followers otherwise have nothing to say to each other, and a vote would wait for a handshake.
  private static final Duration KEEP_IN_TOUCH = Duration.ofSeconds(20);

  private final Replica replica;
  private double share = 1;
  private long checkedNanos = System.nanoTime();
  private long touchedNanos = checkedNanos - KEEP_IN_TOUCH.minusSeconds(2).toNanos();
  private long silentNanos;
  private CompletableFuture<Void> standing = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> knocking = standing;

  LeaderWatch(Replica replica) {
    this.replica = replica;
  }

  /// Called often, by one thread. Never blocks.
  void check() {
    long now = System.nanoTime();
    long awakeNanos = Math.min(now - checkedNanos, OWN_PAUSE.toNanos());
    checkedNanos = now;
    if (now - touchedNanos > KEEP_IN_TOUCH.toNanos()) {
      touchedNanos = now;
      for (Voter voter : Voter.allOf(replica.division().getRaftConf().getCurrentPeers())) {
        var _ = replica.wire().standingOf(voter);
      }
    }
    long byRatis = ElectionTimer.silence(replica.division()).toNanos();
    if (byRatis < silentNanos || silentNanos == 0) {
      share = 1 - ThreadLocalRandom.current().nextDouble(SPREAD);
    }
    silentNanos = Math.min(silentNanos + awakeNanos, byRatis);
    if (byRatis > ELECTION_MAX.toNanos() / 2 && replica.timeouts().isStretched()) {
      knock();
    }
    Duration borne = Duration.ofNanos((long) (share * replica.timeouts().most().toNanos()));
    if (silentNanos >= borne.toNanos() && standing.isDone()) {
      standing =
          CompletableFuture.runAsync(
              () -> ElectionTimer.standIfSilent(replica.division(), borne),
              task -> Thread.ofPlatform().daemon().name(replica.name() + "-stand").start(task));
    }
  }

  /// Tells a leader that has died from one that is late, by whether a call to it fails at once.
  private void knock() {
    NodeId leader = replica.standing().leader();
    if (leader != null && knocking.isDone()) {
      long askedNanos = System.nanoTime();
      knocking =
          replica
              .wire()
              .standingOf(Wire.anyOn(leader))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null
                        && System.nanoTime() - askedNanos < ELECTION_MAX.toNanos() / 2) {
                      replica.timeouts().onLeaderGone();
                    }
                  });
    }
  }
}
