package dev.waypost.cluster.recompute;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class JobAgesTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private long steadyMillis;
  private final JobAges ages = new JobAges(() -> steadyMillis);

  @Test
  void aLeapOfTheClocksEndsNoJobEarly() {
    assertThat(ages.isOver("seen before", 0)).isFalse();
    assertThat(ages.isOver("seen before", 365 * DAY)).isFalse();
    assertThat(ages.isOver("seen after", 365 * DAY)).isFalse();

    steadyMillis = 2 * DAY;
    assertThat(ages.isOver("seen after", 2 * DAY)).isFalse();
    steadyMillis = 7 * DAY + 1;
    assertThat(ages.isOver("seen before", steadyMillis)).isTrue();
    assertThat(ages.isOver("seen after", steadyMillis)).isTrue();
  }
}
