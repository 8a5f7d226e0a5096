package dev.waypost.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MajorityClockTest {
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long YEAR = 365 * 86_400_000_000L;

  @Test
  void aClockThatJumpedIsOutvoted() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), NOON, 0);
    assertThat(clock.vote(NOON + YEAR, List.of(NOON, NOON), 3, 0)).isEqualTo(NOON);
    assertThat(clock.vote(NOON + YEAR, List.of(NOON), 3, 0)).isEqualTo(NOON);
    assertThat(clock.vote(NOON + 7, List.of(NOON - YEAR), 3, 0)).isEqualTo(NOON + 7);
  }

  @Test
  void aClockWhoseFellowsAreSilentDecidesNothing() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), 0, 0);
    clock.vote(NOON + YEAR, List.of(), 3, 0);
    assertThat(clock.isSet()).isFalse();
    clock.vote(NOON + YEAR, List.of(NOON, NOON), 3, 0);
    assertThat(clock.isSet()).isTrue();
    assertThat(clock.vote(NOON + YEAR, List.of(), 3, 600_000_000)).isEqualTo(NOON + 600_000);
  }

  @Test
  void aLeapForwardIsBelievedOnlyOnceItHasLasted() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), Duration.ofSeconds(1), 0, 0);
    assertThat(vote(clock, 0, 0)).isZero();
    assertThat(vote(clock, 10, YEAR)).isZero();
    assertThat(vote(clock, 11, 0)).isZero();
    assertThat(vote(clock, 20, YEAR)).isZero();
    assertThat(vote(clock, 21, YEAR)).isEqualTo(YEAR);
  }

  @Test
  void nothingIsDatedWhileALeapSettles() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), Duration.ofSeconds(2), 0, 0);
    assertThat(clock.isSure(0)).isFalse();
    assertThat(isSure(clock, 0, 0)).isTrue();
    assertThat(isSure(clock, 10, YEAR)).isFalse();
    assertThat(isSure(clock, 11, 0)).isTrue();
    assertThat(isSure(clock, 20, YEAR)).isFalse();
    assertThat(isSure(clock, 21, YEAR)).isFalse();
    assertThat(isSure(clock, 22, YEAR)).isTrue();
  }

  @Test
  void votesThatCameLateHoldNothingUp() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), Duration.ofSeconds(2), 0, 0);
    assertThat(isSure(clock, 0, 0)).isTrue();
    assertThat(isSure(clock, 10, -5_000_000)).isTrue();
    assertThat(isSure(clock, 11, 0)).isTrue();
  }

  @Test
  @KnownBug("one-slow-clock-at-start-erases-rows")
  void aClockThatStoodStillDatesNothingInThePast() {
    long stopped = NOON - YEAR;
    MajorityClock clock =
        new MajorityClock(Duration.ofSeconds(2), Duration.ofSeconds(2), stopped, 0);
    long agreed = clock.vote(NOON, List.of(stopped), 3, 0);
    assertThat(clock.isSure(0) && agreed < NOON).as("dates rows a year ago").isFalse();
  }

  private static boolean isSure(MajorityClock clock, long second, long ahead) {
    vote(clock, second, ahead);
    return clock.isSure(second * 1_000_000_000);
  }

  /// Two clocks of three are `ahead`. Returns how far ahead the agreed time is.
  private static long vote(MajorityClock clock, long second, long ahead) {
    long now = NOON + second * 1_000_000;
    return clock.vote(now + ahead, List.of(now + ahead, now), 3, second * 1_000_000_000) - now;
  }

  @Test
  void aLoneVoterIsAMajority() {
    assertThat(new MajorityClock(Duration.ZERO, 0, 0).vote(NOON, List.of(), 1, 0)).isEqualTo(NOON);
  }

  @Test
  void withNoPastTheEarlierOfTwoWins() {
    MajorityClock clock = new MajorityClock(Duration.ZERO, 0, 0);
    assertThat(clock.vote(NOON + 7, List.of(NOON), 3, 0)).isEqualTo(NOON);
    assertThat(clock.micros(5_000)).isEqualTo(NOON + 5);
  }
}
