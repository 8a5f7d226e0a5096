package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Roles.Candidate;
import dev.waypost.cluster.shard.Roles.Need;
import dev.waypost.cluster.shard.Roles.Seen;
import java.util.List;
import org.junit.jupiter.api.Test;

class RolesTest {
  private static final Voter A = Voter.founder(new NodeId("a"));
  private static final Voter B = Voter.founder(new NodeId("b"));
  private static final long MINUTE_MICROS = 60_000_000;

  @Test
  void theOldStandbyJudgesUntilTheNewOneIsWarm() {
    Seen old = new Seen(B, false, true, true, true);
    assertThat(judges(Need.STANDBY, new Seen(A, false, false, false, false), old))
        .containsExactly(B);
    assertThat(judges(Need.STANDBY, new Seen(A, false, false, false, true), old))
        .containsExactly(A, B);
    assertThat(judges(Need.STANDBY, new Seen(A, false, true, true, true), old)).containsExactly(A);
  }

  @Test
  void aFollowerThatPrecedesTheOwnerIsItsHeirOnceItHasTheCheckpointEvenIfItIsAlone() {
    Seen lacking = new Seen(A, true, false, false, false);
    Seen ready = new Seen(A, true, false, false, true);
    assertThat(Roles.roleOf(lacking, List.of(lacking), Need.STANDBY)).isEqualTo(Role.KEEPER);
    assertThat(Roles.roleOf(ready, List.of(ready), Need.NO_JUDGE)).isEqualTo(Role.HEIR);
  }

  @Test
  void aStandbyRestsOnlyOnceItHasTheCheckpointThatItConfirmed() {
    assertThat(judges(Need.NO_JUDGE, new Seen(A, false, true, true, false))).containsExactly(A);
    assertThat(judges(Need.NO_JUDGE, new Seen(A, false, true, true, true))).isEmpty();
  }

  @Test
  void aSlowNodeIsSparedOnceOverloadedAndUntilItIsNoLongerSlow() {
    assertThat(Roles.isSpared(false, false, 3)).isFalse();
    assertThat(Roles.isSpared(false, true, 1.5)).isFalse();
    assertThat(Roles.isSpared(false, true, 3)).isTrue();
    assertThat(Roles.isSpared(true, false, 1.5)).isTrue();
    assertThat(Roles.isSpared(true, true, 1.1)).isFalse();
  }

  @Test
  void oneFollowerOfTwoCouldNotBeElected() {
    assertThat(Roles.canFailOver(1, 3)).isFalse();
    assertThat(Roles.canFailOver(2, 3)).isTrue();
    assertThat(Roles.canFailOver(0, 1)).isFalse();
  }

  @Test
  void anElectedReplicaHandsOverToAWarmerOneAndNeverBack() {
    for (long stampOfA : new long[] {-1, 0, MINUTE_MICROS}) {
      for (long stampOfB : new long[] {-1, 0, MINUTE_MICROS}) {
        Candidate a = new Candidate(A, stampOfA, Math.max(0, stampOfA), 1, 0);
        Candidate b = new Candidate(B, stampOfB, Math.max(0, stampOfB), 1, 0);
        assertThat(Roles.successor(a, List.of(a, b)).isPresent()).isEqualTo(stampOfB > stampOfA);
        assertThat(Roles.successor(b, List.of(a, b)).isPresent())
            .isEqualTo(stampOfA > stampOfB || stampOfB < 0);
      }
    }
  }

  @Test
  void afterARestartTheReplicaWithTheLeastToReplayLeads() {
    Candidate old = new Candidate(A, -1, MINUTE_MICROS, 1, 0);
    Candidate replaying = new Candidate(A, MINUTE_MICROS, MINUTE_MICROS, 1, 0);
    Candidate saved = new Candidate(B, -1, 2 * MINUTE_MICROS, 1, 0);
    Candidate lackingZones = new Candidate(B, -1, 2 * MINUTE_MICROS, 0, 0);

    assertThat(Roles.successor(old, List.of(old, saved))).contains(B);
    assertThat(Roles.successor(replaying, List.of(replaying, saved))).contains(B);
    assertThat(Roles.successor(saved, List.of(old, saved))).isEmpty();
    assertThat(Roles.successor(saved, List.of(replaying, saved))).isEmpty();
    assertThat(Roles.successor(old, List.of(old, lackingZones))).isEmpty();
  }

  @Test
  void aReplicaWithASplitToCarryOutLeadsOnlyIfTheOtherHasMoreToLoad() {
    Candidate before = new Candidate(A, MINUTE_MICROS, MINUTE_MICROS, 1, 200);
    Candidate unloadedBefore = new Candidate(A, -1, MINUTE_MICROS, 1, 200);
    Candidate after = new Candidate(B, MINUTE_MICROS + 1, MINUTE_MICROS + 1, 1, 100);
    Candidate unloadedAfter = new Candidate(B, -1, MINUTE_MICROS + 1, 1, 100);
    Candidate ofOldRelease = new Candidate(B, MINUTE_MICROS + 1, MINUTE_MICROS + 1, 1, 0);

    assertThat(Roles.successor(before, List.of(before, after))).contains(B);
    assertThat(Roles.successor(after, List.of(before, after))).isEmpty();
    assertThat(Roles.successor(unloadedBefore, List.of(unloadedBefore, unloadedAfter))).contains(B);
    assertThat(Roles.successor(unloadedAfter, List.of(unloadedBefore, unloadedAfter))).isEmpty();
    assertThat(Roles.successor(before, List.of(before, unloadedAfter))).isEmpty();
    assertThat(Roles.successor(before, List.of(before, ofOldRelease))).isEmpty();
  }

  private static List<Voter> judges(Need need, Seen... followers) {
    List<Seen> all = List.of(followers);
    return all.stream()
        .filter(each -> Roles.roleOf(each, all, need) != Role.KEEPER)
        .map(Seen::voter)
        .toList();
  }
}
