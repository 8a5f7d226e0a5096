package dev.waypost.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.model.Origin;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/// A shard puts `silent` off if it has had nothing of the operator for as long as a report says.
class LimitRefusalsTest {
  private final LimitRefusals refusals = new LimitRefusals();

  @Test
  void aFirstRefusalMeansNothingToAShardThatGoesOnHearingTheOperator() {
    assertThat(refuseAt(Duration.ZERO, false)).isEqualTo(Holdup.GRACE);
  }

  @Test
  void aTrackerThatSeldomTriesDoesNotBeginAnewEachTime() {
    refuseAt(Duration.ZERO, false);
    assertThat(refuseAt(Duration.ofMinutes(20), false)).hasMinutes(20);
    assertThat(refuseAt(Duration.ofDays(1), false)).hasDays(1);
    assertThat(refuseAt(Duration.ofDays(4), false)).isEqualTo(Holdup.GRACE);
  }

  @Test
  void aKnownQueueStillStopsWaitsAfterEarlierRefusals() {
    refuseAt(Duration.ZERO, false);
    assertThat(refuseAt(Duration.ofMinutes(20), true)).isPositive();
  }

  private Duration refuseAt(Duration time, boolean hasQueue) {
    assertThat(refusals.take(time.toNanos())).isEmpty();
    refusals.note("acme", Origin.ANONYMOUS, hasQueue, Duration.ofSeconds(1), time.toNanos());
    return Duration.ofNanos(refusals.take(time.toNanos()).getFirst().delayNanos());
  }
}
