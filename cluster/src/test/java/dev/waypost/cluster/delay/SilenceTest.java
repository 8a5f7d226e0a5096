package dev.waypost.cluster.delay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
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
  private static final Placement SHARD = Placement.ofShard(SlotRange.ALL, List.of(A, B, C));

  private final Set<NodeId> dead = new HashSet<>();
  private final Set<NodeId> frozen = new HashSet<>();
  private final ControlView view = view();
  private final Bystanders bystanders =
      new Bystanders(
          A, this::ping, recovery -> this.standUntilMillis = this.nowMillis + recovery.toMillis());
  private final Reach reach = new Reach(() -> List.of(B, C), this::ping, 0);
  private long nowMillis;
  private long standUntilMillis;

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

  private boolean isCutOff() {
    return reach.isCutOffFrom(SHARD, A, nowMillis * MILLI);
  }

  /// Lets time pass, and returns how much of it was an outage.
  private long stood(long millis) {
    long stoodMillis = 0;
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 50) {
      bystanders.look(view, nowMillis * MILLI);
      reach.look(nowMillis * MILLI);
      stoodMillis += nowMillis < standUntilMillis ? 50 : 0;
    }
    return stoodMillis;
  }

  private CompletableFuture<Boolean> ping(NodeId node) {
    return frozen.contains(node)
        ? new CompletableFuture<>()
        : completedFuture(!dead.contains(node));
  }

  private static ControlView view() {
    Change change = new Change().put(Placement.TABLE, SHARD.group(), SHARD);
    for (NodeId node : List.of(A, B, C, DRAINED)) {
      change.put(
          Member.TABLE,
          node.text(),
          new Member(node, new Address(node.text(), 1), "", Member.State.ACTIVE));
    }
    return ControlView.EMPTY.with(change).orElseThrow();
  }
}
