package dev.waypost.cluster.clock;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SteadinessTest {
  private static final Duration WEEK = Duration.ofDays(7);
  private static final long YEAR_S = Duration.ofDays(365).toSeconds();

  @Test
  void aClockThatBootsAYearAheadDropsNothingIfItIsSetRightWithinAMinute() {
    var clock = new Steadiness(at(0, YEAR_S));

    assertThat(clock.vouchesFor(WEEK, at(59, YEAR_S))).isFalse();
    assertThat(clock.vouchesFor(WEEK, at(60, 0))).isTrue();
  }

  @Test
  void aLeapForwardMustLastAMinute() {
    var clock = new Steadiness(at(0, 0));

    assertThat(clock.vouchesFor(WEEK, at(600, 5))).isTrue();
    assertThat(clock.vouchesFor(WEEK, at(601, YEAR_S))).isFalse();
    assertThat(clock.vouchesFor(WEEK, at(660, YEAR_S))).isFalse();
    assertThat(clock.vouchesFor(WEEK, at(661, YEAR_S))).isTrue();
  }

  @Test
  void aShortAgeIsPutOffByASmallPartOfItself() {
    var clock = new Steadiness(at(0, 0));

    assertThat(clock.vouchesFor(Duration.ofMinutes(2), at(1, 0))).isFalse();
    assertThat(clock.vouchesFor(Duration.ofMinutes(2), at(2, 0))).isTrue();
  }

  private static ClockReading at(long second, long aheadS) {
    long nanos = SECONDS.toNanos(second);
    return new ClockReading(SECONDS.toMicros(second + aheadS), nanos, nanos);
  }
}
