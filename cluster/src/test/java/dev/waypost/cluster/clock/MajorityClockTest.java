package dev.waypost.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MajorityClockTest {
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long YEAR = 365 * 86_400_000_000L;

  @Test
  void aClockThatJumpedIsOutvoted() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), NOON, 0);
    assertThat(vote(clock, NOON + YEAR, List.of(NOON, NOON), 3, 0)).isEqualTo(NOON);
    assertThat(vote(clock, NOON + YEAR, List.of(NOON), 3, 0)).isEqualTo(NOON);
    assertThat(vote(clock, NOON + 7, List.of(NOON - YEAR), 3, 0)).isEqualTo(NOON + 7);
  }

  @Test
  void aClockWhoseFellowsAreSilentDecidesNothing() {
    MajorityClock clock = new MajorityClock(Duration.ofSeconds(2), 0, 0);
    vote(clock, NOON + YEAR, List.of(), 3, 0);
    assertThat(clock.isSet()).isFalse();
    vote(clock, NOON + YEAR, List.of(NOON, NOON), 3, 0);
    assertThat(clock.isSet()).isTrue();
    assertThat(vote(clock, NOON + YEAR, List.of(), 3, 600_000_000)).isEqualTo(NOON + 600_000);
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

  /// A starved thread reads both answers 7 s after they were given.
  @Test
  void answersThatCameLateOverruleNothing() {
    MajorityClock clock = new MajorityClock(Duration.ZERO, 0, 0);
    long now = 7_000_000_000L;
    List<ClockReading> late = Collections.nCopies(2, new ClockReading(NOON, 0, now));
    assertThat(clock.vote(at(NOON + 7_000_000, now), late, 3, now)).isEqualTo(NOON + 7_000_000);
    assertThat(clock.vote(at(NOON - YEAR, now), late, 3, now)).isEqualTo(NOON + 7_000_000);
  }

  @Test
  void butTheyStillOverruleWhatTheirRoundTripCannotExplain() {
    MajorityClock clock = new MajorityClock(Duration.ZERO, 0, 0);
    long now = 7_000_000_000L;
    List<ClockReading> late = Collections.nCopies(2, new ClockReading(NOON, 0, now));
    assertThat(clock.vote(at(NOON + YEAR, now), late, 3, now)).isEqualTo(NOON + 7_000_000);
  }

  static ClockReading at(long micros, long nowNanos) {
    return new ClockReading(micros, nowNanos, nowNanos);
  }

  private static long vote(MajorityClock clock, long own, List<Long> others, int voters, long now) {
    return clock.vote(at(own, now), others.stream().map(o -> at(o, now)).toList(), voters, now);
  }

  private static boolean isSure(MajorityClock clock, long second, long ahead) {
    vote(clock, second, ahead);
    return clock.isSure(second * 1_000_000_000);
  }

  /// Two clocks of three are `ahead`. Returns how far ahead the agreed time is.
  private static long vote(MajorityClock clock, long second, long ahead) {
    long now = NOON + second * 1_000_000;
    return vote(clock, now + ahead, List.of(now + ahead, now), 3, second * 1_000_000_000) - now;
  }

  @Test
  void aLoneVoterIsAMajority() {
    assertThat(vote(new MajorityClock(Duration.ZERO, 0, 0), NOON, List.of(), 1, 0)).isEqualTo(NOON);
  }

  @Test
  void withNoPastTheEarlierOfTwoWins() {
    MajorityClock clock = new MajorityClock(Duration.ZERO, 0, 0);
    assertThat(vote(clock, NOON + 7, List.of(NOON), 3, 0)).isEqualTo(NOON);
    assertThat(clock.micros(5_000)).isEqualTo(NOON + 5);
  }
}
