package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadStartTest {
  private static final long SECOND = 1_000_000_000;
  private static final long FAR_MICROS = 30_000_000;

  @Test
  void anHeirThatIsStillFarBehindAfterThreeSecondsGetsOneCheckpoint() {
    var start = new HeadStart(0);
    assertThat(start.isWanted(-1, 10 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, 12 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS / 3, 13 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, 13 * SECOND)).isTrue();

    start.onOrdered();
    assertThat(start.isWanted(FAR_MICROS, 600 * SECOND)).isFalse();

    assertThat(start.isWanted(-1, 601 * SECOND)).isFalse();
    assertThat(start.isWanted(FAR_MICROS, 604 * SECOND)).isTrue();
  }
}
