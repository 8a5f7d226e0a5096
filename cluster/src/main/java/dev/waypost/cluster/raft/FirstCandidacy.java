package dev.waypost.cluster.raft;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.impl.ElectionTimer;

/// Has a founder stand the moment that a majority of the founders run. They open their replicas at
/// different times, and a round that begins too early is lost for a whole time-out.
record FirstCandidacy(Replica replica) implements Runnable {
  private static final Duration POLL = Duration.ofMillis(10);

  /// After so many looks, the time-outs are left to it.
  private static final int LOOKS = 300;

  @Override
  public void run() {
    List<Voter> voters = Voter.allOf(replica.division().getRaftConf().getCurrentPeers());
    for (int look = 0; look < LOOKS && isLeaderless(); look++) {
      if (majorityRuns(voters).join()) {
        if (isLeaderless()) {
          ElectionTimer.standIfSilent(replica.division(), Duration.ZERO);
        }
        return;
      }
      // It would otherwise stand by itself meanwhile.
      ElectionTimer.restart(replica.division());
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private boolean isLeaderless() {
    return replica.failure() == null && replica.standing().leader() == null;
  }

  /// It does not wait for a silent node once the others are enough.
  private CompletableFuture<Boolean> majorityRuns(List<Voter> voters) {
    var runs = new CompletableFuture<Boolean>();
    var running = new AtomicInteger();
    CompletableFuture<?>[] answers =
        voters.stream()
            .map(
                voter ->
                    replica
                        .wire()
                        .standingOf(voter)
                        .thenApply(
                            _ ->
                                running.incrementAndGet() > voters.size() / 2
                                    && runs.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> runs.complete(false));
    return runs;
  }
}
