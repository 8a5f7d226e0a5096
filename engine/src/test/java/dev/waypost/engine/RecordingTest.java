package dev.waypost.engine;

import static dev.waypost.engine.Trip.EDGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A tracker that reports every five minutes, with a clock that is a month behind ours, and that
/// ends just inside a zone.
class RecordingTest {
  private final Trip trip = Trip.nearA();

  private List<Position> positions() {
    trip.stepMillis = 5 * Limits.MINUTE;
    trip.timeMillis -= 30 * Limits.DAY;
    return IntStream.range(0, 9)
        .mapToObj(i -> trip.record(EDGE.east(798 - 100 * i), 1).getFirst())
        .toList();
  }

  @Test
  void theEndOfARecordingIsAwaitedForAMinute() {
    trip.send(positions()).seconds(59).expect();
    assertThat(trip.status().waits())
        .extracting(DeviceStatus.Wait::endsInMillis)
        .containsExactly(1_000L);
    trip.seconds(1).expect("enter A 9 presumed");
  }

  @Test
  void aLiveTrackerIsAwaitedForThreeIntervals() {
    trip.trickle(positions(), 300).seconds(899).expect().seconds(1).expect("enter A 9 presumed");
  }
}
