package dev.waypost.cluster.owner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final long SECOND = 1_000_000_000;
  private static final double NANOS_PER_BYTE = 100;

  private final Throttle throttle = new Throttle(0);

  @Test
  void aBusyNodeHasOnePortionInFlightAndAnIdleOneTwo() {
    long portion = throttle.allowanceBytes(NANOS_PER_BYTE, true, false, 0);
    assertThat(portion).isEqualTo(400_000);

    throttle.onLogged(portion, 0);
    assertThat(throttle.allowanceBytes(NANOS_PER_BYTE, true, false, 0)).isZero();
    assertThat(throttle.allowanceBytes(NANOS_PER_BYTE, true, true, 0)).isEqualTo(portion);

    throttle.onLogged(portion, 0);
    assertThat(throttle.allowanceBytes(NANOS_PER_BYTE, true, true, 0)).isZero();

    throttle.onLanded(2 * portion);
    assertThat(throttle.allowanceBytes(NANOS_PER_BYTE, true, false, 0)).isEqualTo(portion);
  }

  @Test
  void behindALaggingFollowerBacklogOnlyTrickles() {
    throttle.onLogged(100, 0);
    throttle.onLanded(100);

    assertThat(throttle.allowanceBytes(NANOS_PER_BYTE, false, true, SECOND / 10)).isZero();
    assertThat(throttle.allowanceBytes(NANOS_PER_BYTE, false, true, SECOND)).isEqualTo(1);
  }
}
