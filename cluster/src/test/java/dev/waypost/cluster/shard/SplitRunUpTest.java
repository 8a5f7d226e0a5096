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
  void itWantsACheckpointOnEveryFollowerAndThenThatAllJudgeAndThenTheRestWritten() {
    runUp.look(90, List.of(follower(false, true), follower(false, true)), true, true, 1);
    assertThat(runUp.wantsCheckpoint(90)).isTrue();

    runUp.look(110, List.of(follower(false, true), follower(false, false)), true, true, 2);
    assertThat(runUp.wantsCheckpoint(110)).isFalse();
    assertThat(runUp.wantsJudge(2)).isFalse();

    runUp.look(110, List.of(follower(false, true), follower(false, true)), true, true, 3);
    assertThat(runUp.wantsJudge(3)).isTrue();
    assertThat(runUp.wantsCut()).isFalse();
    assertThat(runUp.ready()).isNotDone();

    runUp.look(110, List.of(follower(true, true), follower(false, true)), true, true, 4);
    assertThat(runUp.wantsCut()).as("while one is behind").isFalse();

    List<Seen> allJudge = List.of(follower(true, true), follower(true, true));
    runUp.look(110, allJudge, false, true, 4);
    assertThat(runUp.wantsCut()).as("while a node is late").isFalse();

    runUp.look(110, allJudge, true, true, 4);
    assertThat(runUp.wantsCut()).isTrue();

    runUp.onCutOrdered(4);
    runUp.look(110, allJudge, true, false, 5);
    assertThat(runUp.wantsCut()).isFalse();
    assertThat(runUp.ready()).isNotDone();

    runUp.look(110, allJudge, true, true, 6);
    assertThat(runUp.ready()).isDone();
    assertThat(runUp.wantsJudge(7)).as("until the split is logged").isTrue();
    assertThat(runUp.wantsJudge(7 + SplitRunUp.LASTS.toNanos())).isFalse();
  }

  @Test
  void afterAWhileOneFollowerThatJudgesIsEnough() {
    long later = SplitRunUp.FOR_ALL.toNanos() + 1;
    runUp.look(110, List.of(follower(false, true), follower(false, false)), true, true, later);
    assertThat(runUp.wantsJudge(later)).isTrue();
    assertThat(runUp.wantsCut()).isFalse();

    runUp.look(110, List.of(follower(true, true), follower(false, false)), false, true, later);
    assertThat(runUp.wantsCut()).isTrue();
  }

  @Test
  void aWitnessThatDoesNotWriteItHoldsTheSplitUpOnlyBriefly() {
    List<Seen> judging = List.of(follower(true, true));
    runUp.look(110, judging, true, false, 1);
    runUp.onCutOrdered(1);

    runUp.look(110, judging, true, false, 1 + SplitRunUp.WRITING.toNanos());
    assertThat(runUp.ready()).isNotDone();
    runUp.look(110, judging, true, false, 2 + SplitRunUp.WRITING.toNanos());
    assertThat(runUp.ready()).isDone();
  }

  @Test
  void itGivesUpAfterAWhileAndThenServesTheNextTries() {
    long end = SplitRunUp.PATIENCE.toNanos() + 1;
    runUp.look(90, List.of(follower(false, false)), true, false, end);

    assertThat(runUp.ready()).isDone();
    assertThat(runUp.wantsCheckpoint(90)).isFalse();
    assertThat(runUp.isStale(end + SplitRunUp.LASTS.toNanos())).isFalse();
    assertThat(runUp.isStale(end + SplitRunUp.LASTS.toNanos() + 1)).isTrue();
  }
}
