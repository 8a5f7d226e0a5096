package dev.waypost.engine;

import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Usage;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateBacklogUsageTest {
  private final Trip trip = new Trip();

  @Test
  void aBacklogWithAHoleCountsForAsLongAsItIsKept() throws IOException {
    trip.stay(FAR, 10);
    List<Position> backlog = trip.record(FAR, 500);
    trip.wallMillis = trip.timeMillis;
    trip.stay(FAR, 30);

    trip.send(backlog.subList(0, 300)).sleep(Duration.ofMinutes(2));
    assertThat(usage().heldPositions()).isZero();
    assertThat(usage().latePositions()).isEqualTo(300);

    trip.restart();
    assertThat(usage().latePositions()).isEqualTo(300);

    trip.sleep(Duration.ofHours(25));
    assertThat(usage().latePositions()).isZero();
  }

  private Usage usage() {
    return trip.engine.queries().usage(OPERATOR).values().iterator().next();
  }
}
