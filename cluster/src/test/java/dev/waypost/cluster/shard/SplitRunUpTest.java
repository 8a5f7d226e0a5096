package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Roles.Seen;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitRunUpTest {
  private final SplitRunUp runUp = new SplitRunUp(100, 0);

  private static Seen follower(boolean warm, boolean hasCheckpoint) {
    return new Seen(Voter.founder(new NodeId("b")), false, warm, warm, hasCheckpoint);
  }

  @Test
  void itWantsACheckpointOnEveryFollowerAndThenOneThatJudges() {
    runUp.look(90, List.of(follower(false, true), follower(false, true)), 1);
    assertThat(runUp.wantsCheckpoint(90)).isTrue();

    runUp.look(110, List.of(follower(false, true), follower(false, false)), 2);
    assertThat(runUp.wantsCheckpoint(110)).isFalse();
    assertThat(runUp.wantsJudge()).isFalse();

    runUp.look(110, List.of(follower(false, true), follower(false, true)), 3);
    assertThat(runUp.wantsJudge()).isTrue();
    assertThat(runUp.ready()).isNotDone();

    runUp.look(110, List.of(follower(true, true), follower(false, true)), 4);
    assertThat(runUp.ready()).isDone();
  }

  @Test
  void itGivesUpAfterAWhileAndThenServesTheNextTries() {
    long end = SplitRunUp.PATIENCE.toNanos() + 1;
    runUp.look(90, List.of(follower(false, false)), end);

    assertThat(runUp.ready()).isDone();
    assertThat(runUp.wantsCheckpoint(90)).isFalse();
    assertThat(runUp.isStale(end + SplitRunUp.LASTS.toNanos())).isFalse();
    assertThat(runUp.isStale(end + SplitRunUp.LASTS.toNanos() + 1)).isTrue();
  }
}
