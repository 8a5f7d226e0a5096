package dev.waypost.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MajorityClockTest {
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long YEAR = 365 * 86_400_000_000L;

  @Test
  void aClockThatJumpedIsOutvoted() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), NOON, 0);
    assertThat(clock.vote(NOON + YEAR, List.of(NOON, NOON), 0)).isEqualTo(NOON);
    assertThat(clock.vote(NOON + YEAR, List.of(NOON), 0)).isEqualTo(NOON);
    assertThat(clock.vote(NOON + 7, List.of(NOON - YEAR), 0)).isEqualTo(NOON + 7);
  }

  @Test
  void withNoPastTheEarlierOfTwoWins() {
    MajorityClock clock = new MajorityClock(Duration.ZERO, 0, 0);
    assertThat(clock.vote(NOON + 7, List.of(NOON), 0)).isEqualTo(NOON);
    assertThat(clock.micros(5_000)).isEqualTo(NOON + 5);
  }
}
