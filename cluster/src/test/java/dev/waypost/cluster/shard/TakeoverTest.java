package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.ShardMachine.Progress;
import org.junit.jupiter.api.Test;

/// An owner applies an entry each second, and each takes 100 ms.
class TakeoverTest {
  private static final long SECOND = 1_000_000_000;

  private static Takeover after20Entries(long checkpointBytes) {
    var takeover =
        new Takeover(new Speed(), new Progress(0, 0, 0, 0, false, 1, 0, checkpointBytes), 0);
    for (int stamp = 1; stamp <= 20; stamp++) {
      takeover.onApplied(
          new Progress(stamp, 0, 0, 0, false, 1, stamp * SECOND / 10, checkpointBytes),
          stamp * SECOND);
    }
    return takeover;
  }

  private static Report follower(int cores, double slowness, long savedStamp, long stamp) {
    return new Report(0, 0, false, cores, slowness, false, true, savedStamp, stamp, 0, 0, 0, 0);
  }

  @Test
  void aStandbyMayLackAtMost1400MillisOfWorkWithTheLoadOfItsCheckpoint() {
    Takeover takeover = after20Entries(50_000_000);

    assertThat(takeover.isWithinLimit(follower(4, 1, 0, 6))).isTrue();
    assertThat(takeover.isWithinLimit(follower(4, 1, 0, 5))).isFalse();
    assertThat(takeover.isWithinLimit(follower(4, 1, 10, -1))).isTrue();
    assertThat(takeover.isWithinLimit(follower(4, 1, 9, -1))).isFalse();
  }

  @Test
  void aSlowOrSmallNodeHasTimeForASmallerCheckpoint() {
    Takeover takeover = after20Entries(12_000_000);

    assertThat(takeover.loadsQuickly(follower(4, 1, 20, -1))).isTrue();
    assertThat(takeover.loadsQuickly(follower(2, 1, 20, -1))).isFalse();
    assertThat(takeover.loadsQuickly(follower(4, 1.5, 20, -1))).isFalse();
  }
}
