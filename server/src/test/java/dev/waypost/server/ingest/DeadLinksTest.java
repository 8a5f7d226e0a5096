package dev.waypost.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadLinksTest {
  @Test
  void bytesAtHandTakeTurnsWithUploadsThatNeverCome() {
    var nanos = new AtomicLong();
    var credit = new Credit(32 << 20, nanos::get);
    var flow = new FlowKey("acme", false);
    var uploads = new AtomicInteger();
    var live = new AtomicInteger();
    for (int i = 0; i < 2_000; i++) {
      var _ = credit.ask(flow, 40_000, uploads::incrementAndGet);
    }
    for (int i = 0; i < 20_000; i++) {
      var _ = credit.askAtHand(flow, 100, live::incrementAndGet);
    }

    nanos.set(1_100_000_000);
    var _ = credit.tick();

    assertThat(live).hasValueGreaterThan(2_000);
    assertThat(uploads).hasValueGreaterThan(5);
  }

  @Test
  void uploadsGoInOrderAgainOnceTheOldestArrives() {
    var nanos = new AtomicLong();
    var credit = new Credit(32 << 20, nanos::get);
    var flow = new FlowKey("acme", false);
    List<Integer> order = new ArrayList<>();
    List<Credit.Grant> grants =
        IntStream.range(0, 100)
            .mapToObj(i -> credit.ask(flow, 40_000, () -> order.add(i)))
            .toList();
    nanos.set(1_100_000_000);
    var _ = credit.tick();
    int oldest = order.getFirst();
    assertThat(order).startsWith(oldest, 99, 98);
    order.clear();

    grants.get(oldest).arrived(flow).answered(null);
    grants.get(99).arrived(flow).answered(null);

    assertThat(order).startsWith(oldest + 1, oldest + 2);
  }

  @Test
  void anUploadThatGivesUpItsTurnCountsAsDead() {
    var credit = new Credit(32 << 20, () -> 0);
    var flow = new FlowKey("acme", false);

    credit.ask(flow, 40_000, () -> {}).cancel();

    assertThat(credit.isStalled(flow)).isTrue();
  }

  @Test
  void uploadsThatQueuedForMemoryDoNotPassForNewOnes() {
    var nanos = new AtomicLong();
    var credit = new Credit(32 << 20, nanos::get);
    var flow = new FlowKey("acme", false);
    var sound = new AtomicInteger();
    for (int i = 0; i < 200; i++) {
      var _ =
          i == 100
              ? credit.ask(flow, 40_000, sound::incrementAndGet)
              : credit.ask(flow, 40_000, Duration.ofSeconds(2), () -> {});
    }

    nanos.set(1_100_000_000);
    var _ = credit.tick();

    assertThat(sound).hasValue(1);
    assertThat(credit.isStalled(flow)).isTrue();
  }

  @Test
  void anUploadOnASoundLinkWaitsOnlySecondsBehindDeadOnes() {
    waitsOnlySecondsAt(2_000);
  }

  @Test
  @KnownBug("mqtt-stalled-uploads-stop-live-positions")
  void anUploadOnASoundLinkWaitsOnlySecondsAmidDeadOnes() {
    waitsOnlySecondsAt(1_000);
  }

  private static void waitsOnlySecondsAt(int place) {
    var nanos = new AtomicLong();
    var credit = new Credit(32 << 20, nanos::get);
    var sound = new AtomicInteger();
    for (int i = 0; i <= 2_000; i++) {
      var _ =
          credit.ask(
              new FlowKey("acme", false), 40_000, i != place ? () -> {} : sound::incrementAndGet);
    }

    while (nanos.addAndGet(Credit.TICK.toNanos()) < 5_000_000_000L) {
      var _ = credit.tick();
    }

    assertThat(sound).hasValue(1);
  }
}
