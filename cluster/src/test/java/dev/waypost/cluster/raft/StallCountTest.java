package dev.waypost.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallCountTest {
  private final StallCount stall = new StallCount();

  @Test
  void aFellowThatRestartsEveryEighteenLooksDoesNotHideAStall() {
    assertThat(IntStream.range(0, 120).map(i -> stall.look(i % 18 < 16)).max().orElseThrow())
        .isGreaterThan(60);
  }

  @Test
  void aLongTimeWithNoMajorityIsNoStall() {
    IntStream.range(0, 100).forEach(i -> stall.look(i < 10));

    assertThat(stall.look(true)).isOne();
  }
}
