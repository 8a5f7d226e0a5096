package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LaneStartsTest {
  private static final int LANES = 1_000;

  private record Started(int lane, int unread, Runnable onRead) {}

  @Test
  void lanesStartInTheirOrderAndOnlyAsEarlierOnesHaveRead() throws InterruptedException {
    BlockingQueue<Started> started = new LinkedBlockingQueue<>();
    var unread = new AtomicInteger();
    List<Integer> order = new ArrayList<>();
    try (var starts = new LaneStarts(() -> 0, () -> 0, Duration.ofDays(1))) {
      for (int i = 0; i < LANES; i++) {
        int lane = i;
        starts.add(onRead -> started.add(new Started(lane, unread.incrementAndGet(), onRead)));
      }
      while (order.size() < LANES) {
        Started next = started.take();
        assertThat(next.unread).isLessThanOrEqualTo(LaneStarts.AT_ONCE);
        order.add(next.lane);
        unread.decrementAndGet();
        next.onRead.run();
      }
    }
    assertThat(order).isEqualTo(IntStream.range(0, LANES).boxed().toList());
  }

  @Test
  void noLaneStartsUntilTheCarriersHaveWorkedOffTheirQueue() throws InterruptedException {
    var queued = new AtomicLong(LaneStarts.MOST_QUEUED + 10);
    BlockingQueue<Long> queuedAtStart = new LinkedBlockingQueue<>();
    try (var starts = new LaneStarts(() -> 0, queued::decrementAndGet, Duration.ofDays(1))) {
      starts.add(_ -> queuedAtStart.add(queued.get()));
      assertThat(queuedAtStart.take()).isEqualTo(LaneStarts.MOST_QUEUED);
    }
  }

  @Test
  void webhooksPayForTheirRequestsOnlyWhileLivePositionsAreLate() {
    var late = new AtomicBoolean();
    var requests = new AtomicLong(1_000_000);
    var way = new GivingWay(late::get, requests::get, 4);
    assertThat(way.nanosToWait()).isZero();

    late.set(true);
    requests.addAndGet(GivingWay.REQUESTS_A_SECOND);
    assertThat(Duration.ofNanos(way.nanosToWait())).hasMillis(250);
    assertThat(way.nanosToWait()).isZero();
    requests.addAndGet(1_000_000);
    assertThat(Duration.ofNanos(way.nanosToWait())).hasSeconds(1);
  }

  @Test
  void neitherLanesWhoseReadsHangNorBusyCarriersStopThem() throws InterruptedException {
    var waiting = new CountDownLatch(LANES);
    try (var starts = new LaneStarts(() -> 0, () -> Long.MAX_VALUE, Duration.ofMillis(1))) {
      for (int i = 0; i < LANES; i++) {
        starts.add(_ -> waiting.countDown());
      }
      waiting.await();
    }
    assertThat(waiting.getCount()).isZero();
  }

  @Test
  void aLaneThatCannotStartIsTriedAgainAndStopsNoOther() throws InterruptedException {
    BlockingQueue<String> started = new LinkedBlockingQueue<>();
    var hasFailed = new AtomicBoolean();
    try (var starts = new LaneStarts(() -> 0, () -> 0, Duration.ofMillis(1))) {
      starts.add(
          _ -> {
            if (!hasFailed.getAndSet(true)) {
              throw new OutOfMemoryError("unable to create native thread");
            }
            started.add("first");
          });
      starts.add(_ -> started.add("second"));

      assertThat(List.of(started.take(), started.take()))
          .containsExactlyInAnyOrder("first", "second");
    }
  }
}
