package dev.waypost.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MqttLingerTest {
  private static final long MILLI = 1_000_000;

  private final MqttLinger linger = new MqttLinger(0);

  @Test
  void aClientThatPublishesOnIsSavedOnceAPeriod() {
    for (long millis = 3; millis < 1_000; millis += 100) {
      linger.onSaving(millis * MILLI);
      assertThat(linger.nanosToGather((millis + 20) * MILLI)).isEqualTo(77 * MILLI);
      linger.onArrived((millis + 80) * MILLI);
      linger.onGathered(77 * MILLI, (millis + 97) * MILLI);
    }
  }

  @Test
  void aSaveThatTookMostOfThePeriodIsFollowedAtOnce() {
    linger.onSaving(0);

    assertThat(linger.nanosToGather(70 * MILLI)).isZero();
  }

  @Test
  void oneWhoseWindowIsFullIsKeptWaitingOnlyNowAndThen() {
    for (long millis = 0; millis < 200; millis += 100) {
      linger.onSaving(millis * MILLI);
      assertThat(linger.nanosToGather((millis + 20) * MILLI)).isPositive();
      linger.onArrived((millis + 21) * MILLI);
      linger.onGathered(80 * MILLI, (millis + 100) * MILLI);
    }
    linger.onSaving(200 * MILLI);
    assertThat(linger.nanosToGather(220 * MILLI)).isZero();

    long later = 200 * MILLI + MqttLinger.RESPITE.toNanos();
    linger.onSaving(later);
    assertThat(linger.nanosToGather(later + 20 * MILLI)).isEqualTo(80 * MILLI);
  }
}
