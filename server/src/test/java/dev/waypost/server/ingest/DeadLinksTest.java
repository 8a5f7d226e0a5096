package dev.waypost.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.testing.KnownBug;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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
  @KnownBug("mqtt-stalled-uploads-stop-live-positions")
  void anUploadOnASoundLinkWaitsOnlySecondsBehindDeadOnes() {
    var nanos = new AtomicLong();
    var credit = new Credit(32 << 20, nanos::get);
    var sound = new AtomicInteger();
    for (int i = 0; i <= 2_000; i++) {
      var _ =
          credit.ask(
              new FlowKey("acme", false), 40_000, i < 2_000 ? () -> {} : sound::incrementAndGet);
    }

    while (nanos.addAndGet(Credit.TICK.toNanos()) < 5_000_000_000L) {
      var _ = credit.tick();
    }

    assertThat(sound).hasValue(1);
  }
}
