package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.RatisSettings.ELECTION_MAX;
import static dev.waypost.cluster.raft.RatisSettings.LONGEST_ELECTION;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
  private final Strain strain = new Strain(RatisSettings.PULSE, 0);
  private final Timeouts timeouts = new Timeouts(strain);
  private long nowNanos;

  @Test
  void oneLongPauseSlowsNoFailover() {
    pulse(1, Duration.ofMinutes(1));
    assertThat(timeouts.most()).isEqualTo(ELECTION_MAX);
  }

  @Test
  void aStarvedNodeBearsLongSilencesUntilItHasRecovered() {
    pulse(3, Duration.ofMillis(550));
    assertThat(timeouts.most()).isEqualTo(Duration.ofSeconds(4));
    pulse(9, Duration.ofSeconds(9));
    assertThat(timeouts.most()).isEqualTo(LONGEST_ELECTION);

    pulse(320, RatisSettings.PULSE);
    assertThat(timeouts.most()).isEqualTo(ELECTION_MAX);
  }

  @Test
  void aLeaderThatIsPlainlyGoneIsNotWaitedFor() {
    pulse(3, Duration.ofMillis(550));
    int least = timeouts.minRpcTimeoutMs();
    timeouts.onLeaderGone();

    assertThat(timeouts.most()).isEqualTo(ELECTION_MAX);
    assertThat(timeouts.maxRpcTimeoutMs()).as("as Ratis reads the two").isEqualTo(least);
  }

  @Test
  void roundsGrowUntilThereIsALeader() {
    LongStream.of(1, 1, 2, 2).forEach(timeouts::onCandidacy);
    assertThat(timeouts.most()).as("after one split vote").isEqualTo(ELECTION_MAX);
    LongStream.of(3, 3, 4, 4).forEach(timeouts::onCandidacy);
    assertThat(timeouts.most()).isEqualTo(Duration.ofMillis(2_250));
    timeouts.onVoteAfter(Duration.ofSeconds(2));
    assertThat(timeouts.most()).isEqualTo(Duration.ofSeconds(4));
    timeouts.onLed();
    assertThat(timeouts.most()).isEqualTo(ELECTION_MAX);
  }

  private void pulse(int times, Duration apart) {
    for (int i = 0; i < times; i++) {
      nowNanos += apart.toNanos();
      strain.observe(nowNanos);
    }
  }
}
