package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/// The owner has a checkpoint every 50 s, whose stamp is its number.
class ShippingTest {
  private static final long LARGE = 50 << 20;

  private final Shipping shipping = new Shipping();
  private long keepersStamp;

  private static Report follower(boolean judges, long savedStamp) {
    return new Report(0, 0, false, 4, 1, false, judges, savedStamp, -1, 0, 0, 0, 0);
  }

  private boolean keeperGets(long stamp, long neededStamp, long bytes, Report other, int later) {
    long now = TimeUnit.SECONDS.toNanos(50 * stamp);
    shipping.follow(stamp, neededStamp, bytes, now);
    now += TimeUnit.SECONDS.toNanos(later);
    shipping.follow(stamp, neededStamp, bytes, now);
    Report keeper = follower(false, keepersStamp);
    boolean gets = shipping.isFor(keeper, true, List.of(other, keeper), now);
    keepersStamp = gets ? stamp : keepersStamp;
    return gets;
  }

  private List<Long> sentOfSeven(long neededStamp, long bytes) {
    List<Long> sent = new ArrayList<>();
    for (long stamp = 1; stamp <= 7; stamp++) {
      if (keeperGets(
          stamp, stamp < neededStamp ? 0 : neededStamp, bytes, follower(true, stamp), 1)) {
        sent.add(stamp);
      }
    }
    return sent;
  }

  @Test
  void aKeeperGetsEveryThirdLargeCheckpoint() {
    assertThat(sentOfSeven(0, LARGE)).containsExactly(1L, 4L, 7L);
  }

  @Test
  void itGetsAllSmallOnes() {
    assertThat(sentOfSeven(0, 1 << 20)).hasSize(7);
  }

  @Test
  void itGetsOneThatAnErasureOrARetentionNeeds() {
    assertThat(sentOfSeven(3, LARGE)).containsExactly(1L, 3L, 6L);
  }

  @Test
  void itGetsOneThatNoStandbyHas() {
    assertThat(keeperGets(1, 0, LARGE, follower(true, 1), 1)).isTrue();
    assertThat(keeperGets(2, 0, LARGE, follower(true, 1), 1)).as("while it may come").isFalse();
    assertThat(keeperGets(2, 0, LARGE, follower(true, 1), 11)).isTrue();
    assertThat(keeperGets(3, 0, LARGE, follower(false, 3), 1)).isTrue();
  }

  @Test
  void itGetsTheLastAfterAWhile() {
    assertThat(keeperGets(1, 0, LARGE, follower(true, 1), 1)).isTrue();
    assertThat(keeperGets(2, 0, LARGE, follower(true, 2), 1)).isFalse();
    assertThat(shipping.sharedStamp()).isEqualTo(1);
    assertThat(keeperGets(2, 0, LARGE, follower(true, 2), 181)).isTrue();
  }
}
