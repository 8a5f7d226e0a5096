package dev.waypost.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.SlotRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A gateway has sent a backlog for two shards on one connection, and one of them has caught up.
class SenderKindTest {
  private static final SlotRange QUICK = new SlotRange(0, 100);
  private static final SlotRange SLOW = new SlotRange(100, 200);
  private static final int BATCH_BYTES = 100_000;

  private final SenderKind kind = new SenderKind();
  private long nowMillis;

  @BeforeEach
  void drainOneShard() {
    for (int batch = 0; batch < 10; batch++) {
      assertThat(old(QUICK, 15_000)).isTrue();
      assertThat(old(SLOW, 15_000)).isTrue();
    }
    assertThat(live(QUICK, 100)).isFalse();
  }

  @Test
  void theOtherShardsBacklogIsStillBacklog() {
    assertThat(old(SLOW, 15_000)).isTrue();
    assertThat(kind.isBehindItsBacklog()).isTrue();
  }

  @Test
  void soAreTheLiveRowsThatWaitedBehindIt() {
    assertThat(live(SLOW, 15_000)).isTrue();
  }

  @Test
  void aDelayOfTheShardThatHasCaughtUpIsOurs() {
    assertThat(live(QUICK, 5_000)).isFalse();
  }

  @Test
  void soIsOneOfTheOtherOnceThatHasToo() {
    assertThat(live(SLOW, 100)).isFalse();
    assertThat(live(SLOW, 5_000)).isFalse();
  }

  @Test
  void orOnceItsBacklogIsLongPast() {
    nowMillis += 30_000;
    assertThat(live(SLOW, 5_000)).isFalse();
  }

  private boolean old(SlotRange slots, long ageMillis) {
    return kind.isBacklog(slots, true, BATCH_BYTES, ageMillis, nowMillis += 100);
  }

  private boolean live(SlotRange slots, long ageMillis) {
    return kind.isBacklog(slots, false, BATCH_BYTES, ageMillis, nowMillis += 100);
  }
}
