package dev.waypost.cluster.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.impl.ElectionTimer;

/// Restarts a voter that has had no leader for many elections' time, although a majority answers.
/// What keeps such a group from electing can only be in memory, and a restart from the files is
/// always safe.
///
/// It also has a leader give way whose machine is held up, as its heartbeats keep all others down.
final class StallWatch {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration LOOK = Duration.ofSeconds(1);

  private final Replica replica;
  private long lookedNanos = System.nanoTime();
  private CompletableFuture<Void> handOver = CompletableFuture.completedFuture(null);

  private final StallCount stall = new StallCount();
  private final AtomicInteger answers = new AtomicInteger();

  StallWatch(Replica replica) {
    this.replica = replica;
  }

  /// Called often, by one thread. Never blocks.
  void check() {
    long now = System.nanoTime();
    if (now - lookedNanos < LOOK.toNanos()) {
      return;
    }
    boolean led = replica.division().getInfo().isLeader() || replica.heardLeaderSince(lookedNanos);
    lookedNanos = now;
    int answered = answers.getAndSet(0);
    if (replica.division().getInfo().isLeader() && replica.machine().isHeldUp()) {
      giveWay();
    }
    if (led) {
      stall.end();
      return;
    }
    List<Voter> voters = Voter.allOf(replica.division().getRaftConf().getCurrentPeers());
    if (!voters.contains(replica.self())) {
      stall.end();
    } else if (2 * answered <= voters.size()) {
      var _ = stall.look(false);
    } else if (stall.look(true) > replica.timeouts().stretch(PATIENCE).dividedBy(LOOK)) {
      replica.fail(new IOException("a majority answers, but has elected nobody: " + describe()));
    }
    for (Voter voter : voters) {
      var _ =
          replica
              .wire()
              .standingOf(voter)
              .thenAccept(
                  standing -> {
                    if (standing.led()) {
                      stall.end();
                    } else if (!standing.abstains()) {
                      answers.incrementAndGet();
                    }
                  });
    }
  }

  private void giveWay() {
    if (handOver.isDone()) {
      replica.followers().stream()
          .filter(
              each ->
                  each.heardWithin(replica.timeouts().most()) && replica.machine().couldGoOn(each))
          .max(Comparator.comparingLong(Follower::matchIndex))
          .ifPresent(next -> handOver = replica.membership().handOver(next.voter()));
    }
  }

  private String describe() {
    return "%s, %s, all synced: %s"
        .formatted(
            ElectionTimer.describe(replica.division()),
            replica.division().getRaftConf(),
            replica.isAllSynced());
  }
}
