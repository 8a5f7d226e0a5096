package dev.waypost.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.testing.KnownBug;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MqttResumptionsTest {
  private static final MqttResumptions.Client VAN = new MqttResumptions.Client("key", "van");

  private long nowSeconds;
  private final MqttResumptions resumptions =
      new MqttResumptions(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void aClientThatHangsUpOnEverySessionGetsInAfterTwoMinutes() {
    for (; nowSeconds < 1_000 && resumptions.isPresent(VAN); nowSeconds += 5) {
      resumptions.refused(VAN, false);
    }
    assertThat(nowSeconds).isEqualTo(125);
    assertThat(resumptions.isPresent(VAN)).isTrue();
  }

  @Test
  @KnownBug("k15-mqtt-session-said-absent")
  void aBadLinkOnWhichNoConnectionWorksNeverCostsTheSession() {
    resumptions.accepted(VAN);
    for (; nowSeconds < 1_000; nowSeconds += 5) {
      assertThat(resumptions.isPresent(VAN)).isTrue();
      resumptions.refused(VAN, false);
    }
  }

  @Test
  void aBadLinkOnWhichSomeConnectionsWorkNeverCostsTheSession() {
    for (int i = 1; i < 1_000; i++, nowSeconds += 30) {
      assertThat(resumptions.isPresent(VAN)).isTrue();
      if (i % 10 == 0) {
        resumptions.accepted(VAN);
      } else {
        resumptions.refused(VAN, false);
      }
    }
  }
}
