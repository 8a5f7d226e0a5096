package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TurnstileTest {
  @Test
  void beyondItsPlacesItLetsOneThroughAtATimeThoughNoTurnEnds() throws InterruptedException {
    var turnstile = new Turnstile(2);
    long began = System.nanoTime();
    for (int i = 0; i < 7; i++) {
      var _ = turnstile.enter();
    }

    assertThat(Duration.ofNanos(System.nanoTime() - began))
        .isGreaterThanOrEqualTo(Duration.ofMillis(5 * 20));
  }
}
