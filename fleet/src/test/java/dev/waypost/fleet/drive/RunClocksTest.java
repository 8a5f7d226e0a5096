package dev.waypost.fleet.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RunClocksTest {
  /// Latencies count from `scheduledMillis`, so it must name the very batch that carries a
  /// position.
  @Test
  void aPositionIsScheduledInTheFirstBatchThatReachesIt() {
    RunClocks pace = RunClocks.starting(null, 0.8, Duration.ofMillis(100));
    pace.changeSpeed(3_000, 1);
    pace.changeSpeed(6_000, 7.3);
    for (int gateway = 0; gateway < 5; gateway++) {
      long due = 0;
      for (long batch = pace.nextBatchMillis(gateway, 0);
          batch < 9_000;
          batch = pace.nextBatchMillis(gateway, batch + 1)) {
        for (; due < pace.timetableAt(batch); due++) {
          assertThat(pace.scheduledMillis(gateway, due)).isEqualTo(batch);
        }
      }
    }
  }

  @Test
  void aStartThatHasPassedIsRefused() {
    assertThatThrownBy(() -> RunClocks.starting(0L, 1, Duration.ofMillis(100)))
        .hasMessageContaining("choose a later one");
  }
}
