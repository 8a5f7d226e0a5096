package dev.waypost.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SourceLagTest {
  private static final long MILLI = 1_000_000;

  private final SourceLag lag = new SourceLag(0);
  private long nowMillis;

  @Test
  void aCallerThatAFailureBlocksStaysBehindForAsLongAsItIsKeptWaiting() {
    send(100, 0);
    lag.onFailure(nowMillis * MILLI);
    assertThat(send(0, 20_000)).isEqualTo(20_000);
    for (int i = 0; i < 49; i++) {
      send(0, 200);
    }
    assertThat(send(0, 200)).isEqualTo(30_000);
    assertThat(send(10, 0)).as("working its queue off").isEqualTo(29_990);
    assertThat(send(100, 0)).as("with nothing queued").isZero();
  }

  @Test
  void soDoesOneThatAwaitsEachAnswer() {
    send(100, 0);
    lag.onFailure(nowMillis * MILLI);
    awaitAnswer(5_000);
    assertThat(send(0, 0)).isEqualTo(5_000);
    awaitAnswer(800);
    assertThat(send(0, 0)).isEqualTo(5_800);
  }

  @Test
  void butNotOneThatGoesOnCallingOnceASecondWhileAShardIsOut() {
    for (int i = 0; i < 3; i++) {
      send(900, 0);
      awaitAnswer(100);
    }
    lag.onFailure(nowMillis * MILLI);
    send(900, 0);
    for (int i = 0; i < 30; i++) {
      assertThat(send(1_000, 0)).isZero();
    }
    assertThat(send(5_000, 0)).as("after waiting for an answer in vain").isEqualTo(5_000);
  }

  @Test
  void steadySlownessAddsNothingUp() {
    for (int i = 0; i < 100; i++) {
      assertThat(send(0, 550)).isEqualTo(550);
    }
    lag.onFailure(nowMillis * MILLI);
    for (int i = 0; i < 1_000; i++) {
      assertThat(send(0, 550)).isLessThanOrEqualTo(60_000);
    }
  }

  private long send(long afterMillis, long blockedMillis) {
    long calledMillis = nowMillis + afterMillis;
    nowMillis = calledMillis + blockedMillis;
    return lag.onSend(calledMillis * MILLI, nowMillis * MILLI) / MILLI;
  }

  private void awaitAnswer(long millis) {
    nowMillis += millis;
    lag.onAnswered(nowMillis * MILLI);
  }
}
