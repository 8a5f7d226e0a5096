package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class CrowdingTest {
  private static final long MILLI = 1_000_000;

  private long cpuNanos;
  private final Crowding crowding = new Crowding(() -> cpuNanos);

  private double after(int entries, long cpuMillis, long tookMillis) {
    for (int i = 0; i < entries; i++) {
      cpuNanos += 100 * MILLI;
      crowding.onBegun();
      cpuNanos += cpuMillis * MILLI;
      crowding.onApplied(tookMillis * MILLI);
    }
    return crowding.factor();
  }

  @Test
  void itFollowsTheEntriesOfTheLastSecondOrSo() {
    assertThat(after(20, 30, 30)).isOne();
    assertThat(after(20, 30, 60)).isCloseTo(2, within(0.01));
    assertThat(after(40, 30, 30)).isCloseTo(1, within(0.01));
  }

  @Test
  void aStarvedNodeGetsNoLongerEntriesThanABusyOne() {
    assertThat(after(20, 30, 3_000)).isCloseTo(Crowding.MOST, within(0.01));
  }

  @Test
  void aSystemWithNoClockForThreadsIsNeverCrowded() {
    assertThat(after(20, 0, 60)).isOne();
  }
}
