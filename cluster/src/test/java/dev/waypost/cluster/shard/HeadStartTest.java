package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadStartTest {
  private static final long SECOND = 1_000_000_000;
  private static final long FAR_MICROS = 30_000_000;

  @Test
  void anHeirThatIsStillFarBehindAfterThreeSecondsGetsOneCheckpoint() {
    var start = new HeadStart(0);
    assertThat(start.isWanted(-1, false, 10 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, true, 12 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS / 3, true, 13 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, true, 13 * SECOND)).isTrue();

    start.onOrdered(100, 13 * SECOND);
    assertThat(start.isWanted(FAR_MICROS, true, 600 * SECOND)).isFalse();

    assertThat(start.isWanted(-1, false, 601 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, true, 604 * SECOND)).isTrue();
  }

  @Test
  void oneThatHasNotBegunGetsOneAtOnceAndWaitsForIt() {
    var start = new HeadStart(0);
    assertThat(start.isOnItsWay(90, 0)).isFalse();
    assertThat(start.isWanted(FAR_MICROS / 10, false, 0)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, false, 0)).isTrue();

    start.onOrdered(100, 0);

    assertThat(start.isOnItsWay(90, SECOND)).isTrue();
    assertThat(start.isOnItsWay(101, SECOND)).isFalse();
    assertThat(start.isOnItsWay(90, 5 * SECOND)).as("it could not be written").isFalse();
    assertThat(start.isWanted(FAR_MICROS, false, 600 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, true, 603 * SECOND)).isTrue();
  }
}
