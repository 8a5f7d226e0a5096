package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.RatisSettings.ELECTION_MAX;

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
  private static final int SPREAD_MILLIS = 200;

  /// Followers otherwise have nothing to say to each other, and a vote would wait for a handshake.
  private static final Duration KEEP_IN_TOUCH = Duration.ofSeconds(20);

  private final Replica replica;
  private Duration patience = ELECTION_MAX;
  private long checkedNanos = System.nanoTime();
  private long touchedNanos = checkedNanos - KEEP_IN_TOUCH.minusSeconds(2).toNanos();
  private long silentNanos;
  private CompletableFuture<Void> standing = CompletableFuture.completedFuture(null);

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
        var _ = Standing.ask(replica.wire(), voter, ELECTION_MAX);
      }
    }
    long byRatis = ElectionTimer.silence(replica.division()).toNanos();
    if (byRatis < silentNanos || silentNanos == 0) {
      patience = ELECTION_MAX.minusMillis(ThreadLocalRandom.current().nextInt(SPREAD_MILLIS));
    }
    silentNanos = Math.min(silentNanos + awakeNanos, byRatis);
    if (silentNanos >= patience.toNanos() && standing.isDone()) {
      Duration borne = patience;
      standing =
          CompletableFuture.runAsync(
              () -> ElectionTimer.standIfSilent(replica.division(), borne),
              task -> Thread.ofPlatform().daemon().name(replica.name() + "-stand").start(task));
    }
  }
}
