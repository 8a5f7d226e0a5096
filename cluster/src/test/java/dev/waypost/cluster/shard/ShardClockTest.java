package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.Voter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardClockTest {
  private static final long NOON = 1_800_000_000_000_000L;
  private static final long YEAR = 365 * 86_400_000_000L;

  private final ShardClock clock = new ShardClock(0, NOON);

  @Test
  void aClockThatJumpedIsOutvoted() {
    assertThat(clock.wallMicros(NOON + YEAR, 0, List.of(at(NOON), at(NOON)))).isEqualTo(NOON);
    assertThat(clock.wallMicros(NOON + YEAR, 0, List.of(at(NOON)))).isEqualTo(NOON);
    assertThat(clock.wallMicros(NOON + 7, 0, List.of(at(NOON - YEAR)))).isEqualTo(NOON + 7);
  }

  private static Follower at(long wallMicros) {
    byte[] report = new Report(0, wallMicros / 1000, false, -1, 0).toBytes();
    return new Follower(Voter.founder(NodeId.random()), 0, 0, report, 0);
  }
}
