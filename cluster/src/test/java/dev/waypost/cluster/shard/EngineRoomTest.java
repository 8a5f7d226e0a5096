package dev.waypost.cluster.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.EngineRoom.Claim;
import dev.waypost.cluster.shard.EngineRoom.Stage;
import dev.waypost.cluster.shard.EngineRoom.Tenant;
import dev.waypost.model.HeapPlan;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/// Each engine takes three tenths of the budget, which is 12% of the heap.
class EngineRoomTest {
  private final HeapPlan heap = new HeapPlan(2L << 30);
  private final long engineBytes = heap.stayingBytes() / 10 * 3;
  private final Map<String, Tenant> tenants = new TreeMap<>();
  private final EngineRoom room = new EngineRoom(heap, () -> List.copyOf(tenants.values()));
  private final AtomicInteger polls = new AtomicInteger();

  EngineRoomTest() {
    put("own", Claim.OWNER, Stage.LOADED);
    put("standby", Claim.STANDBY, Stage.LOADED);
  }

  @Test
  void onlyAsManyStandbysBeginAsFitTogether() {
    put("a", Claim.STANDBY, Stage.ASKED);
    put("b", Claim.STANDBY, Stage.ASKED);
    assertThat(room.look(0).allowed()).containsExactly("a");
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.EASY));
    assertThat(room.look(0).allowed()).isEmpty();
  }

  @Test
  void anEngineCountsBeforeTheLiveHeapShowsIt() {
    tenants.remove("standby");
    heap.setLiveBytes(heap.heapBytes() / 100 * 60);
    put("a", Claim.STANDBY, Stage.ASKED);
    put("b", Claim.STANDBY, Stage.ASKED);
    assertThat(room.look(0).allowed()).containsExactly("a");

    put("a", Claim.STANDBY, Stage.LOADED);
    assertThat(room.look(SECONDS.toNanos(2)).allowed()).isEmpty();
    assertThat(room.look(SECONDS.toNanos(20)).allowed()).containsExactly("b");
  }

  @Test
  void aStandbyMakesWayBeforeTheEngineOfAnElectedReplicaIsLoaded() {
    put("other", Claim.OWNER, Stage.LOADED);
    assertThat(room.look(0).evicted()).isEmpty();
    put("elected", Claim.OWNER, Stage.LOADING);
    assertThat(room.look(0).evicted()).containsExactly("standby");
  }

  @Test
  void anHeirMayHaveAStandbysRoomButNoOwners() {
    put("other", Claim.OWNER, Stage.LOADED);
    put("a", Claim.HEIR, Stage.ASKED);
    put("b", Claim.HEIR, Stage.ASKED);
    assertThat(room.look(0).allowed()).containsExactly("a");
  }

  @Test
  void aShortHeapLosesNoMoreStandbysThanItMustAndGetsThemBackLater() {
    put("second", Claim.STANDBY, Stage.LOADED);
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.SHORT) + 1);
    assertThat(room.look(0).evicted()).containsExactly("second");

    put("second", Claim.ERRAND, Stage.LOADED);
    assertThat(room.look(SECONDS.toNanos(1)).evicted()).isEmpty();

    put("second", Claim.STANDBY, Stage.ASKED);
    heap.setLiveBytes(0);
    assertThat(room.look(SECONDS.toNanos(2)).allowed()).isEmpty();
    assertThat(room.look(SECONDS.toNanos(20)).allowed()).containsExactly("second");
  }

  @Test
  void withNoRoomOneWitnessOrErrandGoesAtATime() {
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.TIGHT));
    put("a", Claim.WITNESS, Stage.ASKED);
    put("b", Claim.WITNESS, Stage.ASKED);
    assertThat(room.look(0).allowed()).containsExactly("a");

    put("a", Claim.WITNESS, Stage.LOADED);
    room.awaitErrand(engineBytes, atThirdPoll(() -> tenants.remove("a")), () -> {});
    assertThat(polls).hasValue(3);
  }

  @Test
  void copiesThatDoNotFitTogetherTakeTurns() {
    heap.setLiveBytes(heap.heapBytes() / 2);
    EngineRoom.Lease first = room.awaitCopy(engineBytes, () -> false);
    try (var _ = room.awaitCopy(engineBytes, () -> false)) {
      assertThat(room.fits(engineBytes)).isFalse();
      room.awaitCopy(engineBytes, atThirdPoll(first::close)).close();
    }
    assertThat(polls).hasValue(3);
    assertThat(room.fits(2 * engineBytes)).isTrue();
  }

  private BooleanSupplier atThirdPoll(Runnable makeRoom) {
    return () -> {
      if (polls.incrementAndGet() == 3) {
        makeRoom.run();
      }
      return polls.get() > 3;
    };
  }

  private void put(String group, Claim claim, Stage stage) {
    tenants.put(group, new Tenant(group, claim, stage, engineBytes, false));
  }
}
