package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.Voter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardClockTest {
  private static final long MILLI = 1_000_000;
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long YEAR = 365 * 86_400_000_000L;

  private final ShardClock clock = new ShardClock(0, NOON);
  private long nowMillis;

  @Test
  void waitsRunOnlyAfterTheGraceOfANewOwner() {
    run(3_000);
    assertThat(clock.takeElapsedMillis()).isZero();
    run(1_000);
    assertThat(clock.takeElapsedMillis()).isEqualTo(1_000);
    assertThat(clock.takeElapsedMillis()).isZero();
  }

  @Test
  void neitherAFreezeNorTheGraceAfterItCounts() {
    run(4_000);
    nowMillis += 60_000;
    run(3_600);
    assertThat(clock.takeElapsedMillis()).isEqualTo(1_000 + 500);
  }

  @Test
  void aClockThatJumpedIsOutvoted() {
    assertThat(clock.wallMicros(NOON + YEAR, 0, List.of(at(NOON), at(NOON)))).isEqualTo(NOON);
    assertThat(clock.wallMicros(NOON + YEAR, 0, List.of(at(NOON)))).isEqualTo(NOON);
    assertThat(clock.wallMicros(NOON + 7, 0, List.of(at(NOON - YEAR)))).isEqualTo(NOON + 7);
  }

  private void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis += 100;
      clock.look(nowMillis * MILLI);
    }
  }

  private static Follower at(long wallMicros) {
    byte[] report = new Report(0, wallMicros / 1000, false, -1, 0).toBytes();
    return new Follower(Voter.founder(NodeId.random()), 0, 0, report, 0);
  }
}
