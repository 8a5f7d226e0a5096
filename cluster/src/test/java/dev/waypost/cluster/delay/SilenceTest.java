package dev.waypost.cluster.delay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.model.SlotRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/// What node `a` makes of the others' silence, in steps of 50 ms. Node `drained` votes nowhere.
class SilenceTest {
  private static final long MILLI = 1_000_000;
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final NodeId DRAINED = new NodeId("drained");
  private static final GroupPlacement SHARD =
      GroupPlacement.ofShard(SlotRange.ALL, List.of(A, B, C));

  private final Set<NodeId> dead = new HashSet<>();
  private final Set<NodeId> frozen = new HashSet<>();
  private final ControlView view = view();
  private long nowMillis;
  private int questions;
  private final Gossip gossip = new Gossip(A, () -> view, new Others(), () -> nowMillis * MILLI, 1);
  private boolean busy = true;

  @Test
  void waitsStandWhileANodeWithNoReplicaIsFrozenButNotForEver() {
    assertThat(stood(5_000)).isZero();
    frozen.add(DRAINED);
    assertThat(stood(1_000)).isPositive();
    assertThat(stood(13_000)).isEqualTo(13_000);
    assertThat(stood(60_000)).isBetween(3_000L, 4_500L);
  }

  @Test
  void andBrieflyWhenItDies() {
    assertThat(stood(5_000)).isZero();
    dead.add(DRAINED);
    assertThat(stood(60_000)).isBetween(2_900L, 3_100L);
  }

  @Test
  void butNotIfItWasDeadAlready() {
    dead.add(DRAINED);
    assertThat(stood(60_000)).isZero();
  }

  @Test
  void aNodeIsCutOffOnceMostVotersHaveBeenSilentForLongerThanAFailover() {
    dead.add(B);
    stood(20_000);
    assertThat(isCutOff()).isFalse();
    dead.add(C);
    stood(4_000);
    assertThat(isCutOff()).isFalse();
    stood(3_000);
    assertThat(isCutOff()).isTrue();
    dead.remove(B);
    stood(300);
    assertThat(isCutOff()).isFalse();
  }

  @Test
  void andNotByAFreezeOfItsOwn() {
    stood(2_000);
    nowMillis += 30_000;
    assertThat(isCutOff()).isFalse();
  }

  @Test
  void anIdleNodeAsksEachNeighbourOnceASecond() {
    busy = false;
    assertThat(stood(60_000)).isZero();
    assertThat(questions).isEqualTo(3 * 60);
  }

  @Test
  void waitsStandWhileANodeFailsToLookAtItsOwnRequests() {
    gossip.onRequestsSeen(List.of());
    assertThat(stood(500)).isZero();
    assertThat(stood(5_000)).isGreaterThan(4_800);
    assertThat(gossip.answer().holdups()).isNotEmpty();
  }

  private boolean isCutOff() {
    return gossip.isCutOffFrom(SHARD);
  }

  /// Lets time pass, and returns how much of it was an outage.
  private long stood(long millis) {
    long stoodMillis = 0;
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 50) {
      if (busy) {
        gossip.stir();
      }
      gossip.look();
      stoodMillis += gossip.at(nowMillis * MILLI).isEmpty() ? 0 : 50;
    }
    return stoodMillis;
  }

  private final class Others implements Gossip.Calls {
    @Override
    public void tell(NodeId node, Word word) {}

    @Override
    public CompletableFuture<Word> ask(NodeId node) {
      questions++;
      if (dead.contains(node)) {
        return failedFuture(new PeerException(PeerException.Reason.UNREACHABLE, "refused"));
      }
      return frozen.contains(node)
          ? new CompletableFuture<>()
          : completedFuture(new Word(List.of(), 0));
    }
  }

  private static ControlView view() {
    Change change = new Change().put(GroupPlacement.TABLE, SHARD.group(), SHARD);
    for (NodeId node : List.of(A, B, C, DRAINED)) {
      change.put(
          Member.TABLE,
          node.text(),
          new Member(node, new Address(node.text(), 1), "", Member.State.ACTIVE));
    }
    return ControlView.EMPTY.with(change).orElseThrow();
  }
}
