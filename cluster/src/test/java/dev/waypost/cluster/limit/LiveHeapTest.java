package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.LiveHeap.Reach;
import dev.waypost.model.HeapPlan;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LiveHeapTest {
  private final HeapPlan plan = new HeapPlan(1_000);
  private final LiveHeap heap = new LiveHeap(plan, () -> this.heap.onCollected(Reach.WHOLE, 100));

  @Test
  void garbageThatOnlyAwaitsItsRoundIsNotLive() {
    round(900, 950, 600, 400);
    assertThat(plan.liveBytes()).isZero();
    round(950, 960, 700, 450);
    assertThat(plan.liveBytes()).isEqualTo(400);
  }

  @Test
  void itRisesWithWhatRoundsLeaveAndFallsAtOnce() {
    round(900, 950, 920, 910);
    round(950, 960, 940, 930);
    assertThat(plan.liveBytes()).isEqualTo(910);
    heap.onCollected(Reach.YOUNG, 500);
    assertThat(plan.liveBytes()).isEqualTo(500);
    heap.onCollected(Reach.WHOLE, 800);
    assertThat(plan.liveBytes()).isEqualTo(800);
  }

  @Test
  void aHighFigureDoesNotLastForWantOfARound() {
    heap.onCollected(Reach.WHOLE, 950);
    IntStream.range(0, LiveHeap.MOST_CALLS_IN_A_ROUND).forEach(_ -> heap.refresh());
    assertThat(plan.liveBytes()).isEqualTo(950);
    heap.refresh();
    assertThat(plan.liveBytes()).isEqualTo(100);
  }

  @Test
  void thisProcessHearsOfItsCollections() {
    LiveHeap.HERE.refresh();
    System.gc();
    await().atMost(Duration.ofMinutes(1)).until(() -> HeapPlan.HERE.liveBytes() > 0);
  }

  /// The two pauses of a marking, and the collections that free what it found.
  private void round(long first, long second, long... later) {
    heap.onCollected(Reach.MARKING, first);
    heap.onCollected(Reach.MARKING, second);
    Arrays.stream(later).forEach(bytes -> heap.onCollected(Reach.YOUNG, bytes));
  }
}
